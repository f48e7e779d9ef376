# The path to a worker, and batches

All figures are from a shared 32-vCPU host; its load average is given where it matters.

## One request

The least that a socket allows is one write and one read in the node, and two kernel copies of the image. 0.3.0 made five writes
for four chunks, each of which could wake the worker, and a task, two channels and a JSON tree for each request.

| Change | Effect |
|---|---|
| One `writev` of the header, the parameters and the blobs' own buffers | 5 writes to 1, and no copy in user space |
| The node's end is registered only for reading | A Unix socket becomes writable again at each of the peer's reads, which would wake the node. Not measured by itself. |
| A short read counts as an empty socket | `strace` showed a second, failing read after each reply |
| Python reads through `open` with a 128 KiB buffer, not `socket.makefile`, and formats the reply's line directly | 74–76 µs of worker CPU for an image request, to 40–46 µs (three alternating runs) |

In a profile of a node under `port-images`, the kernel's side of the write is 3.2% of its CPU, the read 0.7%, and this crate's
code about 1%. Shared memory could save part of the first, but the image would have to be decrypted straight into it, and
protocol 1 workers could not use it. It was not built.

## The protocol extension

A batch is ordinary request lines with a `batch_size`, and ordinary replies. A second message type with arrays would have needed a
second parser in each worker, and replies by id let a worker answer some members early. The worker opts in with its ready message, so
`max_batch_size` with an older worker is harmless.

If a Python batch handler raises, nothing says which input was at fault.

| Option | Outcome |
|---|---|
| Save the error for every member | One bad image permanently fails 31 good ones. |
| Report a crash | Uses an attempt of every member, and a restart. |
| Call the handler again for each request alone | Chosen. The handler may see a request twice within its one execution, so one with side effects returns its errors in the list. |

A crashed batch's message does not quote the worker's output, which could hold another caller's data.

## Measurements

`benchmarks/batching.py`, 15 ms plus 0.5 ms per request, three workers. The limits are 194/s unbatched and 3,097/s in batches of 32.
At 2,000/s a cycle takes 22.5 ms in theory, and a request waits for at most two.

| Setting | Results/s | p99 |
|---|---|---|
| Unbatched, overloaded | 184, 182, 179 | |
| Batched, 2,000/s, alternating with those (load 29–39) | 1,978, 1,983, 1,986 | 62, 116, 70 ms |
| The same with timestamps in the worker (load 36–40) | 1,965–1,987 | 63, 66, 65 ms |
| The same at load 67 | 1,987 | 98, 93 ms |
| The same with 64 KiB blobs (load 45, 31, 30) | 1,973–1,997 | 148, 69, 70 ms |
| Batched, overloaded | 2,807 | |
| 20/s, unbatched and batched | | p50 24.1 and 22.5 ms |

The first runs missed 80 ms, and the guess was a gap between batches. Timestamps showed a median gap of 1.1 ms, or 2.6 ms with 64 KiB
blobs, so sending the next batch during the current one was not built. The misses appear to follow the host's load.

all-MiniLM-L6-v2 on eight tokens went from 372 and 477/s to 1,208 and 1,327/s, since its weights are read once for each batch. The
PP-OCRv4 recognizer on one core took 28 ms alone, 36 ms each in a batch of 8 and 48 ms in a batch of 32. No accelerator was
available.
