# Sending small inputs with the Interest

## Problem

The image request carries four 16 KiB chunks. In 0.3.0 the executor looked the identity up, pulled each chunk through two
routers, and only then claimed. The simulator counted 9 sequential round trips and 53 messages.

## Options

| Option | Round trips before the run | Built |
|---|---|---|
| Pull, as in 0.3.0 | 6 | Kept for inputs above 256 KiB, and as the fallback |
| **Attach:** the inputs are in the Interest's frame | 2 | The default |
| **On demand:** the Interest offers its inputs, and the edge router asks for them if it must forward | 3 | `Request::with_upload_on_demand`, and whenever the client expects a refusal or a stored blob |
| Prefetch: as on demand, but the Interest goes ahead and the claim overlaps the upload | 2 | No |

Prefetch needs a phase on the executor in which it holds a claim without inputs, and a timer to abandon that claim. Its
messages are those of on demand plus one more write to the executor, so on demand is a lower bound of its CPU. Its round
trips equal those of attach. It could therefore win only where on demand saves CPU.

Microseconds of CPU per distinct request, at 2,400 requests/s with TLS. Three edge routers, six compute nodes and the generator
share an 8-core virtual machine; three alternating runs of 3 s of `image-load`.

| Distinct | Edge, attach | Edge, on demand | Client, attach | Client, on demand |
|---|---|---|---|---|
| 10% | 1,927, 2,003, 2,012 | 1,637, 2,123, 1,915 | 3,639, 3,476, 3,582 | 3,139, 3,746, 3,445 |
| 50% | 572, 623, 613 | 630, 702, 626 | 845, 922, 911 | 905, 1,013, 893 |
| 100% | 332, 334, 320 | 361, 345, 348 | 489, 500, 482 | 522, 508, 527 |

The guess was that on demand would win clearly at 10%, where it skips most uploads. It only ties. Receiving and decrypting
64 KiB is cheap beside the two wake-ups that every request costs, and asking adds two more to each forwarded one. So attach is
the default, and prefetch was not built. On demand still saves uplink bytes, which this measurement does not price.

With attach and [direct forwarding](direct-forwarding.md), the simulator counts 4 round trips and 10 messages.

## Details that took a second try

- **One frame, not a message after the Interest.** A separate message lets the claim overlap the transfer, but gives every hop a
  state in which inputs are promised and absent. In one frame, a slow uplink holds nothing anywhere until it has delivered.
- **The edge asks with `missing-blob`.** The first version had a link message for it. The simulator's check that a healthy
  edge answers every Interest failed, rightly: a device that had given up never resent, so its Interest had no reply.
- **Offers are tracked per edge router.** With one flag per call, the request of the edge that a call had left consumed it, and the new
  edge's request then failed the call. A CPU-starved load machine in a full-size run got 258 `missing-blob` in 57,000 requests. This
  sequence explains them and now has a test; the run was not repeated.
- **After a failover the client offers.** At first it sent no attachments and let the executor pull. Under overload that turned each
  false suspicion into the most expensive kind of request ([edge-shedding.md](edge-shedding.md)).

## The blob store

An edge router keeps 64 MiB of recent blobs without hashing them, since the executor must verify anyway. The first content for a
digest stays until an executor reports it corrupt, so a forged blob costs its victim one more transfer and no failure.

Blobs are copied out of their frame. Slices would save a copy, but a tiny new blob could then pin a 256 KiB frame.

Keeping pulled blobs has a price. With 2 MB frames an edge router uses 3,869 to 4,402 µs per distinct request, against 3,176 to
3,522 µs in 0.3.0, which also spent 3,239 to 3,563 µs in a zone router.

## Large inputs

The fetcher hashed inputs from 1 MiB on another thread, and polled for it every 200 µs. With tokio's millisecond timers that is a poor
trade for a 2 MB frame, so the limit is now 4 MiB. At 200 requests/s, three alternating runs: compute CPU 11.3, 11.3 and 12.3 ms per
distinct request before, and 10.2, 10.1 and 9.9 after; first-seen p99 63, 59 and 58 ms before, and 54, 58 and 47 after.

## Client threads

The client's threads were 54% of the generator's profile, and a third of that was the scheduler. Each request wakes the
connection's thread twice, and each of 48 clients had its own, cold thread. Sharing four threads among a process's clients
took the generator from 842, 848 and 1,001 µs per distinct request to 682, 656 and 769, on a busy 32-core host. A process with
one client gains nothing.

Writing from the caller's thread would remove one of the three wake-ups. It needs a connection that two threads can drive, and was
not built.

## Roofline of the edge router

At 7,000 requests/s an edge router used 374 µs per distinct request, of which half are duplicates. The part that the bytes need
is about 57 µs: 22 and 5 for the kernel's copies, and 16 and 14 for AES-GCM. Copies in user space are 56 µs, mostly inside rustls.
Most of the rest is TCP and wake-ups, which grow to about 600 µs in all at 2,400 requests/s, where nothing is batched.
Collecting TLS records before framing removes one copy, but its gain was below the noise of the host (528, 503 and 600 µs
before; 535, 707 and 609 after).
