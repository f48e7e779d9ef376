# Reading a large stored result

**Problem.** A stored result of 8 or 64 MiB reached an HTTP caller at 0.17 to 0.23 of the rate of one loopback stream with SHA-256, so a test with a limit of
0.2 passed one run of three. The aim was 0.3. **It was missed:** the result is 0.20 to 0.23 for 8 MiB, and 0.26 to 0.29 for 64 MiB.

## Where the time goes

`perf` on a busy host showed four stages in a row. Each of the first three handles the whole content before the next begins.

| Stage, for 64 MiB | CPU, ms | Why |
|---|---|---|
| The node reads the segments into one buffer | About 60 on the event loop, and 40 on reader threads | Faulting in the buffer takes 35 to 49 ms |
| The node hashes it | 52 to 63 | No record has the digest, and the reply must name it |
| The router assembles and hashes it | 88 on one thread | The same two costs again |
| HTTP | About 30 | |

One SHA-256 takes most of the baseline's 50 ms. Two stages that each hash, and HTTP after them, therefore cannot exceed about 0.4.

## Options

The figures are medians in ms, from two quiet 32-core machines. Rows 2 to 5 are single runs of 7, 5 and 3 reads on one of them. The first row is from an earlier
day, and no row alternated with another.

| Option; the kept ones accumulate | 1 MiB | 8 MiB | 64 MiB | Kept |
|---|---|---|---|---|
| Before, three runs | | 35 to 38 | 256 to 259 | |
| The node hashes while it reads, and both it and the router copy and hash on two threads | 7.0 | 36.1 | 225 | Yes |
| A local download pauses 1 µs between windows instead of 50 | 5.3 | 33.7 | 207 | Yes |
| Twice the read-ahead, 4 MiB instead of 2 awaiting the threads, and no threads up to 2 MiB | 5.3 | 34.2 | 208 | No |
| The first two of those, and a router window of 1.5 MiB | 5.4 | 34.4 | 211 | No |
| HTTP writes 128 KiB in one system call instead of three, three runs | | 30 to 32 | 188 to 198 | Yes |

The pause mattered because timers have a resolution of 1 ms. While the event loop copied the segments, a batch outlasted 50 µs and the timer had already expired. Without
the copy, it waited for the next tick.

A second assembly thread had been tried for uploads and reverted ([blob-transfer](blob-transfer.md)). Inputs now stay in their frames, so it serves only results and
large parameters. Its effect on the p99 of small requests was not measured again.

| Not built | Why |
|---|---|
| Huge pages for the buffer | 2.5 to 196 ms for 64 MiB in a C program, depending on whether the hypervisor had backed them |
| `MADV_POPULATE_WRITE` | 30 to 35 ms instead of 35 to 49, but that thread now runs beside the hash |
| A later purge of free memory | It would only help a read that directly follows one of the same size |
| No `TCP_NOTSENT_LOWAT`, or Reno, for HTTP | 2.7 to 3.1 ms for 8 MiB in every combination, in a Python program on a busy host |
| **Store the digest, and serve the router's ranges from the store** | This is the next step. It removes the node's stage, which is by estimate a third of the time. It changes the stored record, offers and their failure cases, and results of earlier releases would still need the present path. |

## Wrong guesses

We expected 125 ms from the two-thread stages. On the quiet machine the response's header took 144 ms, and its body 63, against 25 on the busy host. Idle virtual CPUs wake
slowly, and this kernel packs threads onto few cores, so either may be the cause. That machine was not profiled.

## Clients and sizes

The shortest and the median of nine interleaved reads, in ms, on a host with a load average of 160 to 170. The Python package was built before these changes. `nearfield call` is the
Rust client, and includes the start of its process. Both clients hash the result a third time, and HTTP does not.

| Result | HTTP | Python | `nearfield call` |
|---|---|---|---|
| 100 bytes | 1.9, 2.1 | 0.8, 1.0 | 9.8, 15.5 |
| 100 KiB | 2.0, 2.7 | 1.6, 2.5 | 11, 18 |
| 1 MiB | 5.4, 7.1 | 5.2, 6.2 | 16, 32 |
| 8 MiB | 27, 38 | 37, 49 | 53, 72 |
| 64 MiB | 229, 300 | 321, 448 | 315, 422 |
