# Where a client's connection runs

## Problem

The Rust client took 1.24 times the CPU time of the peer's, with 11 context switches per first-seen request. Each request woke the
client's thread to send, woke it again for the reply, and then woke the caller's runtime. The peer's client runs on that runtime.

## Options

| Option | Outcome |
|---|---|
| The caller's thread writes the request, under the connection's lock | Built, for every client. Only the task cancels, since a forked child may drop an inherited call. |
| Spare output buffers belong to a thread instead of a client | Built. Each of 48 clients had copied its image into its own cold buffer. |
| The connection's tasks run on the caller's tokio runtime | Built as `Client::new_on_runtime` |
| `Client::new` adopts the current runtime | Rejected. That runtime may lack I/O, be blocked, or end before the client, and 0.4.0 promises any executor. |
| Callbacks on the client's thread | Not built: a second API for the wake-ups that the previous row saves |
| Cancelling the probe timer at each reply | Not tried. It fires about once in five requests at this load (calculated). |

## Measurements

`benchmarks/images/compare.py`, `4x16KiB-tls`, on an idle machine: the generator's µs per first-seen request in three alternating runs.

| Client | Runs | Median against the peer |
|---|---|---|
| Before | 543, 564, 573 | 1.30 |
| `Client::new` | 448, 544, 511 | 1.17 |
| `Client::new_on_runtime` | 458, 461, 450 | 1.05 |
| The peer's | 475, 435, 392 | |

Each change alone, on a shared host, as the median ratio to the peer in two series of three and four runs:

| Client | CPU time | Voluntary context switches |
|---|---|---|
| Before | 1.15, 1.19 | 8.1 to 10.1 |
| The caller writes | 1.24, 1.09 | 7.7 to 8.8 |
| And shared buffers | 1.09 | 7.3 to 7.6 |
| The caller writes, on its runtime | 0.96, 1.09 | 5.1 to 6.5 |
| And shared buffers | 0.95 | 5.7 to 5.9 |
| The peer's | 1 | 4.9 to 6.1 |

The gain of the shared buffers is within that host's noise.

## Why not 0.8

The client now wakes as often as the peer's, and both hash, encrypt and send the same bytes. In its profile, switching and waking
threads take about a quarter, SHA-256 10%, copies 6%, zeroing new pages 5% and AES 3%. Most of those wake-ups are the generator's own, on both
sides. No image is hashed twice. What the client can still remove is the copy into its send buffer and the one inside TLS.
