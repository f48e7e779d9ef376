# Server CPU and highest rate against the peer

## Problem

The aims for 64 KiB, 256 KiB and 2 MB were 0.7, 0.5 and 0.4 of the server CPU of [NATS with Valkey](../benchmarks/images/README.md), and 1.5, 2 and 2.5 times
its highest rate. A small node was also to need less than release 0.6.0. **All are missed**, as [the final figures](#the-final-figures) show.

"Quiet" figures are from a virtual machine with 32 AMD EPYC cores (Zen 3) and no other work. "Local" ones are from a busy Intel host, on which the variants
ran at the same time. CPU is µs per first-seen request.

## Where it stands

These are three quiet runs of `compare.py`'s measurements with 64 workers per node. The three sides ran at the same time, on eight cores each and one disk. The new servers and the
peer's node had thin LTO and release 0.6.0 fat LTO, which is [worth 1% to 12%](fat-lto.md). The change to the I/O threads below came later.

| | Server CPU: new | 0.6.0 | Peer | Ratio to the peer | Highest rate: new | 0.6.0 | Peer | Ratio |
|---|---|---|---|---|---|---|---|---|
| 4 × 16 KiB | 1,954, 1,824, 1,985 | 1,703, 1,640, 1,799 | 1,985, 1,946, 1,996 | 0.98 | 6,086, 5,072, 6,667 | 8,000, 7,303, 6,667 | 7,668, 7,000, 7,000 | 0.87 |
| 16 × 16 KiB | 3,622, 3,183, 3,350 | 3,533, 3,389, 3,381 | 3,817, 3,561, 3,497 | 0.94 | 2,282, 2,500, 2,739 | 2,282, 2,500, 2,083 | 2,282, 2,500, 2,739 | 1.00 |
| 2 MB | 11,433, 12,517, 13,483 | 9,800, 11,783, 12,000 | 16,300, 17,800, 18,133 | 0.70 | 521, 625, 625 | 521, 625, 750 | 290, 382, 382 | 1.64 |

The equal rates at 256 KiB suggest a limit that the sides shared, such as the generator or the disk. That was not examined.

Locally, without any LTO, 4 × 16 KiB took 1,348, 1,390, 1,328 and 1,367, against 1,442, 1,520, 1,422 and 1,423 for release 0.6.0. So the hosts disagree about
the small node: 0.94 times on the busy one, and 1.11 to 1.15 on the quiet one.

## The limit

On the quiet machine a byte costs 0.41 ns to receive, 0.62 to send, 0.33 in AES-GCM, 0.65 in SHA-256 and 0.08 to copy. Half of the requests are duplicates. An attached
image reaches edge routers twice and compute nodes 1.7 times, and a pulled one once.

| | Bytes alone | Aim | Left for the request itself | It takes now |
|---|---|---|---|---|
| 64 KiB | 330 | 1,390 | 1,060 | 1,620 |
| 256 KiB | 1,330 | 1,780 | 450 | 2,020 |
| 2 MB | 6,310 | 7,120 | 810 | 6,200 |

A request without bytes already needs [four syncs and about ten wake-ups](request-cost.md), and in a local count the 64 KiB request had 32 system calls on compute nodes and 8.5 on edge routers.
So the aims for the larger sizes are below what this protocol can reach on that processor. A 2 MB frame also has 33 segments and about 60 context switches.
In a local profile of the edge routers in the frame mix, copies were 16%, AES-GCM 12%, the kernel's copies 9%, switching 9%, the allocator 7% and rustls 5%. The forwarder had 3%.

## Changes

| Change | Its own gain | Kept |
|---|---|---|
| **I/O threads start for a sustained load.** One interval of 25 ms at 50% had started them, and one each second at 40% kept them. Three frames do that on a node with a load of 17%. | Local, 2 MB: 9,140, 9,080 and 9,240 against 9,780, 9,940 and 9,860, with the same p50. Its effect on the frame mix's p99 was not measured. | Yes |
| **The usage of many workers is sampled less often.** For 192 workers on each of six nodes, reading `/proc` every 2 s took 154 µs, most of the regression since b355f7fc. | The interval is then 15 s, so by calculation 20 µs remain. | Yes |
| The benchmark's worker uses shared memory, as the Python worker does | Local: the servers gain 1% at most, and the worker 43% at 2 MB | Yes |

The first flush of a store trains its dictionary, which takes about 0.2 s on each node. If it falls into a run of 6 s, it adds 60 to 400 µs to any release's figure.

## What did not pay

The frame mix at 1,875 first-seen requests/s per node, on the quiet machine, in runs of 5 s:

| Variant | Edge routers | Compute nodes | Verdict |
|---|---|---|---|
| Unchanged | 787, 815 | 864, 882 | |
| ring's AES-GCM, which uses 256-bit VAES where aws-lc needs AVX-512 | 753, 756 | 851, 858 | 4% of the servers, and only on such processors. With a second provider, rustls's `ClientConfig::builder` panics in any program that links the client, which is how the peer failed to start. The commit "Encrypt links with ring" has it, and the next one reverts it. |
| `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=100000000` | 749 | 874 | It avoids glibc 2.36's slow `rep movsb` on this processor. That is a setting of the host, not of the product. |
| Two segments in one write | 800 | 892 | No gain |
| That, with turns and reads of 256 KiB | 802, 760 | 865, 852 | Within the noise, and crops' p99 was 39 ms against 34 |
| A window for the whole frame | 836, 814 | 900, 881 | No gain |
| No blob store, so that frames reuse warm buffers | 825 | 892 | No gain. I had expected its 64 MiB to cause most cache misses. |
| ring, the glibc setting, the larger turns and the window together | 652 | 829 | One run: 12% of the servers, and frames' p99 was 44 ms against 48 to 51 |

| Also considered | Finding |
|---|---|
| Pulling images of 256 KiB, so that duplicates upload nothing | Local, one blob: 3,096 and 3,038 pulled at 270 kB, against 2,975 and 2,938 attached at 260 kB. With 17 blobs against 16, pulling costs a fifth more. |
| A cipher adapter that encrypts out of place | Not built. It needs a record's plaintext in one piece, which holds for about half of the bytes. |
| rustls 0.24 | Its `SendTraffic::write_tls_into` and `ReceiveTraffic::read` are what [the copies in TLS](tls-copies.md) need. Only 0.24.0-dev.1 exists, so it was not tried. |
| Hashing at the edge router | There is none for native clients. |

## Why a run had become slower

Stopping the benchmark's 1,152 workers took 12.5 s on the quiet machine, against 4.7 s for release 0.6.0. Deleting the directory took 0.1 s. A reaper whose killed
child had not yet exited read the parent of every process of the host, which is quadratic in the workers. Since the changes to a [worker's clean-up](worker-cleanup.md), a local stop
takes 1.4 s, where it took 6.6 s and release 0.6.0 takes 2.4 to 3.8 s.

## Clients and workers

`benchmarks/clients.py` sends one call at a time. This is one local run, with the median latency in ms and the CPU of the edge router or the worker:

| | 3 KiB | 150 KiB | 1.3 MiB | 9 MiB |
|---|---|---|---|---|
| Rust client: latency; edge router | 6.5; 203 | 7.0; 470 | 11.9; 1,911 | 37.8; 10,979 |
| Python client | 6.2; 223 | 7.7; 399 | 11.4; 1,821 | 37.7; 9,912 |
| HTTPS, blob body | 7.4; 387 | 7.4; 760 | 15.2; 3,837 | 45.3; 24,371 |
| HTTPS, multipart | 7.7; 398 | 7.7; 842 | 13.7; 3,884 | 55.3; 27,843 |
| Rust worker: its CPU | 75 | 98 | 313 | 2,154 |
| Python worker with views | 286 | 321 | 484 | 1,840 |
| Python worker with `request.blobs` | 272 | 346 | 699 | 5,427 |

The Python client equals the Rust one, and the Python worker adds about 0.2 ms to a request. The largest gap is HTTPS, whose edge router must hash: that is a third of its CPU time.
It hashed only after the last byte, and its event loop copied the body into a buffer that another thread had zeroed.

Another thread now copies a large body, and hashes a blob body, while the rest arrives. With a sender at 1 Gbit/s, in three local rounds of 15 alternating calls:

| From the last byte to the reply, ms | Before | After |
|---|---|---|
| 1.3 MiB | 12.3, 12.7, 12.2 | 12.0, 12.4, 13.3 |
| 9 MiB | 44.5, 42.0, 40.2 | 39.0, 34.3, 35.7 |

I expected the event loop to gain too, but it fell only from 19.6 to 19.1 ms at 9 MiB, and the whole router needs about 5% more. My guess is that hyper now reads into new buffers, which are
as cold as the body's was. Multipart still has multer's copy and a hash after the last byte, and WebSocket messages are still unmasked on the event loop.

## The final figures

The method is that of the first table, with runs of 5 s and fat LTO for all three sides. They include [the pause on a host that is short of cores](core-shortage.md), whose entry has the other designs that were tried.

| | Server CPU: new | 0.6.0 | Peer | Ratio to the peer (aim) | Highest rate: new | 0.6.0 | Peer | Ratio (aim) |
|---|---|---|---|---|---|---|---|---|
| 4 × 16 KiB | 1,902, 1,942, 1,785 | 1,852, 1,838, 1,698 | 1,940, 2,003, 1,912 | 0.98 (0.7) | 6,847, 7,500, 7,500 | 6,250, 5,208, 6,847 | 5,705, 6,250, 6,250 | 1.20 (1.5) |
| 16 × 16 KiB | 3,297, 3,570, 3,247 | 3,657, 3,813, 3,313 | 3,903, 4,040, 3,683 | 0.84 (0.5) | 2,130, 2,130, 2,130 | 2,130, 1,775, 2,333 | 1,775, 2,333, 2,333 | 0.91 (2) |
| 2 MB | 11,320, 11,160, 10,080 | 11,680, 10,900, 11,140 | 19,580, 18,360, 17,680 | 0.61 (0.4) | 500, 600, 548 | 500, 500, 548 | 318, 381, 381 | 1.44 (2.5) |

**All six aims are missed, and the small node needs 1.03 to 1.06 times the CPU of release 0.6.0.** The 1.11 to 1.15 above was partly the build: with thin LTO on both sides it was 1.05 to 1.08.
The training of a store's dictionary fell into two of the new runs at 64 KiB, with about 90 µs, and into one of 0.6.0's, with 60. At 256 KiB it fell into two of 0.6.0's, with 139 and 188.
The usage of 64 workers is now sampled every 15 s instead of every 6.4 s, which by calculation saves 13 µs at 64 KiB.

### Profile and limit

| µs and context switches per first-seen request, in the second run | 64 KiB | 256 KiB | 2 MB |
|---|---|---|---|
| Compute nodes' event loops | 963; 10.4 | 1,646; 13.8 | 5,203; 34.6 |
| Their sync threads | 341; 11.0 | 446; 13.8 | 554; 17.3 |
| Edge routers | 510; 3.6 | 1,336; 6.5 | 4,864; 15.2 |
| All servers | 1,942 | 3,570 | 11,160 |
| [The bytes alone](#the-limit) | 330 | 1,330 | 6,310 |
| The aim | 1,360 | 1,950 | 7,340 |

These shares are of one run each under `perf` on a busy Zen 5 host, without the pause:

| Cause, % of the servers' samples | 64 KiB | 256 KiB | 2 MB |
|---|---|---|---|
| Sockets in the kernel, with the wake-ups of their readers | 18 | 14 | 14 |
| Switching, waking and `epoll` | 11 | 13 | 11 |
| Syncs | 12 | 12 | 6 |
| SHA-256 and AES-GCM | 6 | 13 | 20 |
| Copies in the kernel and in user space | 7 | 9 | 11 |
| The rest of TLS | 4 | 4 | 4 |
| The allocator and page faults | 6 | 6 | 6 |
| Our eight crates, with no function above 0.4% | 19 | 15 | 13 |
| tokio, libc, other libraries and the rest | 17 | 14 | 15 |

At 64 KiB, a request costs about 900 µs on saturated cores, and 1,050 with a pause of 4 ms at 2,400/s. So about 800 of the 1,900 µs are the price of handling each message at once, with cold caches, and the aim of 0.7
is a choice of CPU over latency. The peer also needs about 950 µs when saturated, so 1.5 times its rate would need a request of about 600 µs, over half of which are its bytes. No single cause is that large.
The aims for the larger sizes leave 620 and 1,030 µs beside the bytes, and a request of 64 KiB already needs 1,600. An idle cluster of this size also uses about 0.1 cores, which is 1,000 µs per request at the rate of the 2 MB case.

The difference to release 0.6.0 is spread over the compute node's loop: the exchange with workers, the executor, the result files' filter, the blob cache and the allocator each add under 1% of the samples.
