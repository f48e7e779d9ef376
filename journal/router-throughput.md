# One router core

## Problem and roofline

The aim was 1,000,000 distinct 300-byte requests/s on one core, and twice nats-server. That is 1 µs for
two frames in and two out, about 1,700 bytes through sockets. The first complete router did 329,000
requests per CPU second against nats-server's 206,000 (one run).

Without sockets, in batches of 256, the forwarder now takes 290 to 330 ns per Interest and 180 to
200 ns per Data when the core is undisturbed. The kernel is about a third of a running router's profile,
and waking the idle readers is over a third of that. The limit of this design is therefore a little
above 1,000,000/s. The best single runs reach it; the median is 581,000.

All runs were on a shared host where the same binary varies twofold, apparently with the use of the
sibling hyperthread. Differences under about 20% below are not established. Current figures are in
[measurements-0.3.0.md](measurements-0.3.0.md).

## Designed in from the start

One allocation per entry; the PIT token is the entry's index; timers and per-face lists are linked by
index; the content store is a circular log, so an insertion neither allocates nor evicts. No
alternative to these was built.

## Changes, each by itself

Thousands of requests per CPU second, as median (range) of alternating runs.

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the log lines of the next cache record | 297 (265 to 308) | 343 (276 to 345) | yes |
| On Data, prefetch the next entries of that next hop and their index bucket | 297 | 345 (277 to 420) | yes |
| Prefetch the index bucket during the Interest's SHA-256 | 297 | 302 (264 to 323) | no: it hashed twice |
| All three | 297 | 372 (348 to 395) | |
| mimalloc | 372 | 365 (293 to 507) | no effect here |
| Read 1 MiB instead of 128 KiB from a node before yielding | 500 (404 to 767) | 504 (394 to 887) | no |
| Accept a native device's name digest unverified | 504 | 937 (627 to 1,209) | yes |
| Fat LTO with one codegen unit, without sockets | 788 ns | 758 ns | no |

The digest row overstates its gain, because the host was quieter for those runs: without sockets it is
240 ns of 712. It was rejected at first as a weakened identity check. It is not one, since bytes decide
equality; [identity.md](identity.md) has the argument. Three later series gave 2.16, 1.43 and 1.79
times nats-server, so twice is reached only in some runs.

Unmodified NDN clients stay at about half the native rate, slightly below nats-server. They need three
SHA-256 passes (their digest, the canonical digest, the Data signature) and a JSON conversion.

## Millions of pending entries

- The first attempt to fill the PIT from 400 pipelined connections never completed. Nothing limited the
  queue to the next hop, and the driver closes a link at 256 MiB. The forwarder now answers busy at
  64 MiB. The benchmark also paces its fill: progress reports for 3,600,000 entries take half a core.
- Freeing 3,600,000 entries took 45.8 s, 12 µs each, in allocations and wake-ups of the failure log's
  thread. Sharing one failure and its JSON across entries, together with sampling the log before
  allocating ([failure-log.md](failure-log.md)), gave 6.6 s; they were not measured apart. One core
  still cannot send 3,600,000 notices in the second after the timeout. 600,000, the share of one of six
  routers, are freed at 3.4 s.
- With mimalloc an entry grew from 208 to 220 bytes. The guess that leftovers of the doubling entry
  vector caused it was wrong: growing by chunks gave 223. The chunks stay because they remove a 285 MB
  copy from the event loop.
- An unmodified client's waiter also keeps its own name digest, 48 bytes, which puts it at 268 against
  the aim of 256.

## Second pass

### Instructions

On a shared host, time could not resolve changes under 20%, so these are user-space instructions per
request under cachegrind. It lacks the SHA extensions, so hashing is subtracted from the JSON row.

| Change | Client | Before | After |
|---|---|---|---|
| Check ASCII text in 8-byte words | native | 7,591 | 7,582; replaced by the next but one |
| Fast paths for two- and four-byte TLV headers and 8-byte tokens | native | 7,582 | 7,233 |
| Check ASCII in overlapping words of up to 16 bytes; no division for the deadline margin | native | 7,233 | 7,001 |
| Those, and JSON strings scanned by words, plain integers, keys compared by length first | JSON | 15,511 | 12,654 |

I expected the first row to save 700, and it saved nothing: the loop's exit test cost what the wider loads
gained. What remains is flat, with no function above 900 instructions.

The content store's bucket was one cache miss worth 5% of the time. Hashing a native request before its
canonical check, and prefetching meanwhile, cut the lookup's share of the profile from 7% to 4.4%. The kernel
is 35% to 40%, at about 150 requests per write. An HTTP cache hit is one `recv` and one `sendmsg`, and two
thirds kernel.

### Entry size

The canonical digest is needed a second time only after a refusal or a failover. An entry now keeps just its
first waiter's digest and recomputes the other, which took JSON clients from 268 to about 220 bytes.

That exposed a fault. With millions of entries the probe reply queues behind progress reports, so the only
next hop was suspected again and again. Each suspicion scanned every entry for an alternative, now with a
SHA-256 each, and a million live entries timed out. An edge without another zone router now skips the scan.
The false suspicions at that size remain.

### Mass expiry

Removing an entry from the identity index was 40% of the time per failure notice: two dependent misses, each
with a nested page walk. Seconds until 3,600,000 JSON requests are freed, one run each on the shared host:

| Design | Seconds |
|---|---|
| One removal at a time | 7.0 |
| Touch the buckets of 64 entries in one tight loop first; one wall-clock reading per batch; a notice that fits three SHA-256 blocks | 5.6 |
| A linear-probing index with one miss, prefetched eight entries ahead | 5.9 |
| The same, prefetched 64 at a time (commit cb17cf3, reverted) | 6.0 |

The third row was a wrong guess. A prefetch that misses the TLB stalled for its page walk, 30% of the profile
on one instruction; only misses that directly follow each other overlapped.

On a quiet machine the second row freed native requests in 4.1 to 4.3 s and JSON ones in 4.8 to 5.3 s. The
difference is the signature of each notice, which one core cannot fit into the second after the timeout.

The design that stays skips the removal. An expired entry's key remains in the index, where lookups ignore it,
until a later insertion removes it or the table empties. Side by side with the second row on the shared host,
native requests took 4.9, 4.6 and 4.6 s against 6.0, 6.4 and 4.6 s. On a quiet machine it takes 3.97 to 4.12 s, and 4.4 to 4.6 s with JSON.

### Result

On a quiet machine, pipelined native requests ran at 2.06, 1.83 and 2.19 times nats-server, and HTTP hits at
0.98, 1.15 and 1.21 times nginx. The shared host had shown 2.3 and 1.37, so its ratios do not carry over.
Transparent huge pages gave medians 10% higher there, within overlapping ranges; they stay off because
their faults stall the event loop.

At port load an edge's liveness timer still fires 12 to 25 times a second, beside 225 socket wake-ups
(calculated). Postponing it needs a system call each time, so I left it.

## Third pass: fewer writes

`send` is 31% of a saturated router, and half of that wakes the receiver. Each connection's 256 requests circulate as about four
fragments, so I guessed that postponing a small write to a face that was just written would merge them and save 15% (commit 93627d1,
reverted). Throughput varied twofold between runs, so the table has the profile's share, one run each.

| Least time between writes below 64 KiB | None | 1.2 ms | 1.8 ms | 2.4 ms | 3 ms | 4.8 ms |
|---|---|---|---|---|---|---|
| `send` and `recv` | 40.6% | 39.3% | 38.3% | 36.3% | 35.2% | 38.2% |

About 5% for 3 ms per hop is a bad trade.

Release 0.1.0 seemed faster with one request per connection: 71,000 to 90,000 against 67,000 in three alternating runs. The profiles
had the same shape, and six more rounds on another machine gave medians of 63,000 and 69,000, so it is not established. The short
scheduler slice made no difference.

Nine rounds on a quiet machine gave 1.74 times nats-server, and three on another 2.04, 2.24 and 1.52. On the development machine, idle, seven
runs gave 2.4 times. There the profile-guided build had a median of 1,000,000 against 985,000, within the noise.
