# I/O threads

## Problem

One thread did a node's sockets, TLS, framing, hashing and protocol. A compute process stopped at about 1,750 first-seen
requests a second of the frame mix, with the host half idle, and slow crops spent their time in a socket behind frames
([where the time goes](where-the-time-goes.md)). The aim is 3,750. A prototype by an independent reviewer (a model) gave edge links
to two fixed threads. It doubled the ceiling, but cost a small node 8% more CPU, and made small requests wait longer.

## Design

| Option | Outcome |
|---|---|
| Fixed I/O threads | Every message wakes a second thread, at any load. That is the prototype's 8%. |
| A loop for each core, with its own forwarder | Not built. Per-device limits, merging, revocation and drain would each need to cross shards. The busiest edge router's protocol thread uses 22% to 33% of a core at the target, so it is not the limit. |
| tokio's work-stealing runtime for the connections | Not built. It offers no cheap way to learn that every socket has been read before a timeout. |
| **Connections move, by load** | A connection starts on the protocol thread, with the same code path as before. Above 50% of a core it moves to an I/O thread, with its socket's registration, TLS state, partial frame and output queue. |

Details that mattered:

- An I/O thread never closes an NDN connection. It returns it through the queue that carries its frames, so closing, aborting and
  the order of the last frames have one implementation. A draining node recalls its connections for the same reason.
- tokio writes to an eventfd for each task that another thread wakes. Each direction therefore has one list with one waker.
- Links between replicas never move. Their messages are small, and would otherwise share a thread with uploads. The price is that the protocol thread
  still decrypts and hashes the inputs of handed-off jobs and of references.
- A socket that has just been registered with another runtime is not known to be writable until that runtime polls. The last
  write before a close was lost that way, which a test found. Writes now try the socket first.
- For HTTP and WebSocket only the socket and TLS move, so that limits and credentials need no locks. The protocol thread still copies
  a body about twice, and a WebSocket message more often. While it is busy, the blocking pool hashes HTTP bodies from 32 KiB.

## Results

Unless a figure is called local, it is from one virtual machine with 32 AMD EPYC cores and no other work, with TLS, ext4 and thin LTO. Each cell has
three runs of `benchmarks/dense.py --seconds 6`, and CPU is µs per first-seen request. In the first two rounds of each series
the machine's host was busy (13 to 74 s of waiting vCPUs in a round, against 1 to 3 s in the last), which shows at 3,750.

With the threads, [shared input buffers](zero-copy-inputs.md) and the workers' shared memory, but before the last two changes below:

| Load | Results, % | Crops' p99, ms | Frames' p99 | Floor | Compute CPU | Edge CPU |
|---|---|---|---|---|---|---|
| Mix, 1,875/s per node (before: 94% to 96%) | 100, 100, 100 | 41, 38, 37 | 61, 56, 51 | 23 to 28 | 927, 929, 921 | 903, 905, 880 |
| Mix, 3,750/s per node (before: 59% to 66%) | 97.8, 94.9, 99.98 | Infinite, infinite, 100 | Infinite, infinite, 423 | 25 to 36 | 696, 636, 713 | 839, 797, 799 |
| One process on eight cores, 14,000 crops/s | 90.9, 95.3, 97.4 | Infinite | | | 324, 328, 344 | 498, 476, 488 |
| The same, 1,000 frames of 2 MiB a second | 90.1, 92.4, 95.5 | | Infinite | | 5,921, 5,943, 5,799 | 6,852, 6,590, 6,433 |

**Threads cost CPU.** At 1,875/s the old servers needed about 600 µs on each role, on saturated threads that never slept. With threads each
needs about 900. Switching tasks and waking threads is 19% of an edge router's samples and 15% of a compute node's.

The threads cannot be measured without the shared buffers, since the executor then hashes every input again on its own thread. With only
the threads, a local run of crops stayed at 5,000 to 7,000 a second, against 5,400 to 6,000 before.

### Hashing a link's backlog on other threads

SHA-256 was 60% of a link's thread, so a burst of segments held the crops behind it in the socket. While a read leaves input
behind, a link now hands its segments to a pool, in five lanes by transfer number.

| 1,875/s per node | Crops' p99 of the way to the node, ms | Crops' p99 | Frames' p99 | Compute CPU |
|---|---|---|---|---|
| On the link's thread | 9.2, 8.1, 8.6 | 38.1, 37.5, 35.9 | 57, 53, 58 | 912, 903, 884 |
| **In lanes** | 5.1, 5.0, 6.0 | 34.3, 33.9, 36.4 | 49, 49, 56 | 912, 919, 903 |

At 3,750/s the lanes gained nothing and cost 2% to 10% of the compute CPU, since the host had no core to spare. I almost removed them on that
evidence. A second TCP connection for segments would also separate them in the network and in TLS, and was not built.

### Fewer wake-ups

A quarter of a saturated protocol thread was kernel time, mostly once per batch: a write to each replica, and waking the log's and the I/O threads.
These runs have no lanes.

| | 3,750/s: results, % | Crops' p99 | Protocol threads' CPU | 15,000 crops/s on one process: results, % | 1,875/s: crops' p99; compute CPU |
|---|---|---|---|---|---|
| A batch after every poll | 99.4, 99.7, 99.9 | 152, 99, 120 | 207, 208, 217 | 95, 85, 88 | 38, 38, 36; 912, 903, 884 |
| **Up to 0.5 ms per batch, while input keeps coming** | 97.9, 98.4, 100 | Infinite, infinite, 64 | 186, 181, 209 | 99, 85, 99 | |
| That, and sleeping up to 0.25 ms instead of waiting on sockets | 99.7, 97.0, 100 | 110, infinite, 63 | 188, 186, 205 | 79, 95, 97 | 39, 42, 46; 831, 827, 817 |
| The same with 0.5 ms | 100, 100, 100 | 85, 62, 75 | 189, 191, 196 | | |

Longer batches save 4% to 13% of the protocol thread and never leave it idle, so they stay, although the results at 3,750/s vary too much
to rank them. Sleeping gave the best runs on the saturated host, but a higher p99 at the normal load, and the threads' own load does not tell
the two apart: the busiest protocol thread is 73% busy at 1,875/s and 85% at 3,750. The commit "Let busy threads sleep between their wake-ups" has it,
and the next one reverts it. An interval that follows the load [was kept later](paced-event-loop.md).

### Placement

A connection's load was at first the duration of its turns. On a saturated host that includes waiting for a core, so six edge routers
spread over 60 threads. Scaling the durations to each thread's CPU time, and gathering connections after an overload, left 22 to 31 threads at the same load.

### Handshakes

In a local overload over HTTP/1, slow replies made the client open more connections. Their TLS handshakes took about 40% of the edge router's protocol thread, and
checking their tokens 7%. While it is busy, I/O threads now run the handshakes of callers. The gain was not measured. Handshakes between nodes stay on the protocol thread.

### All changes together

In three more runs at commit 3c93abb5, other tenants took 30% to 43% of the machine's CPU time during the second and third.

| | First run | Second | Third |
|---|---|---|---|
| Crops/s of one process, with everything on eight cores, as a share of one core's SHA-256 rate (aim 0.5) | 0.55 | 0.35 | 0.40 |
| 1,875/s per node: results, %; p99 of crops and frames | 100; 35 and 51 | 98.0; infinite | 100; 104 and 211 |
| 3,750/s per node | 99.7; 125 and 438 | 62.9; infinite | 71.6; infinite |
| Violations that the generator reported, at those two loads | 0; 0 | 1; 6 | 0; 1 |

The summaries do not name the kind of those violations, and it is unknown. The comparison with the peer exceeded the 70 s that I had given it, so there is no
quiet figure for a small node. One local run, before the last three changes, had 1,530 µs of server CPU for 64 KiB, against 1,447 at b355f7fc and 1,487 for the peer. For 256 KiB it
had 2,920, 3,310 and 3,127. That is far from the aims of 0.7 and 0.5 times the peer. A later local run had 1,642 against 1,446 for 64 KiB, so the small node
seems to have lost, not gained. Which of the changes since b355f7fc costs that is not known.

## What limits it now

| Aim | Reached | Limit |
|---|---|---|
| 3,750/s on each of three nodes, p99 within 1.5 and 2 times the floor | At best all results, at 2.5 and 5 times the floor | The host: servers, workers and generator keep 70% of its cores busy, and threads wait for one up to 30% of the time. The node of the busiest zone gets 4,950/s, and its protocol thread is 85% busy. |
| 18,000 crops/s on one process, with as many duplicates | About 14,000 | The protocol thread, at about 70 µs a request |
| 1,000 frames of 2 MiB a second | About 930 | Its eight cores. Hashing and decrypting alone need 2.0 ms a frame, the process takes 5.9, and its workers 0.8. |

The protocol thread's profile is flat in a local run. Admission is about 20% of it, the exchange with workers 13%, system calls for links 10%, and the coordinator and the
replica together about 35%. Moving the replica role to a second thread could thus gain a third at most, less its wake-ups, and was not built.
[TLS](tls-copies.md) has the edge router's remaining copies.
