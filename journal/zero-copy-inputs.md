# Inputs stay in the buffers in which they arrive

## Problem

At saturation, per-byte work was two thirds of a compute node's event loop with 64 KiB images, and over 85% with frames of
2 MiB. An independent reviewer (a model) counted 4 to 5 copies of each byte in user space on a compute node and 6 to 7 on an
edge router, and found that images of 64 to 256 KiB were hashed twice. `Endpoint::handle_frame` borrowed its frame, and the
outbox took only bytes to append, so every table that kept an image, and every hop, had to copy it.

## The interface

An endpoint gets a `Frame`, which owns its bytes, and can send a frame as a list of shared parts.

A driver with I/O threads hashes inputs there with an `InputHasher`. Its results are private fields of the `Frame`, so no
peer can state them. For a segment the result is the SHA-256 state after it, and not only the final digest. The fetcher can
thus continue by itself when the hasher stops in the middle of a transfer, or when another source takes over.

Hashing on arrival is optional. Without I/O threads it would only add work, since a duplicate whose result is saved needs
no hash.

## Memory bounds

A slice retains its whole frame, so a table that charges the slice's length can be off by any factor: an Interest with one
new byte and 255 KiB of blobs that are already cached would cost the cache 257 bytes.

| Option for the caches | Why not |
|---|---|
| Copy into the cache | It is the copy that the edge router makes of every image. |
| Charge each slice the whole frame | A crop of four chunks would count four times. |
| Insert and evict a frame's blobs as one group | Kept. It also makes one cache entry of four. |

A blob that leaves a larger group for a pending request is copied, since it may outlive the group. A pending request is
charged the frame that it retains. A segment is shared only if its frame has at most 64 other bytes, and segments under
4 KiB are joined, so a device cannot multiply its memory by padding or by sending single bytes.

Results are still copied into their send queues. A slice there would retain a result of 64 MiB for a device that does not read.

## What it gains by itself

CPU time in µs per first-seen request, in three alternating local runs on a busy host. Both builds have one thread per process and write
blobs to the workers' sockets, so the new one still joins a pulled blob once for that. Half of the requests are duplicates.

| Image; first-seen/s per node | Compute, before | After | Edge, before | After |
|---|---|---|---|---|
| 4 × 16 KiB; 1,000 | 402, 426, 436 | 408, 430, 430 | 249, 251, 260 | 248, 250, 263 |
| 200 KiB; 300 | 1,178, 1,202, 1,225 | 928, 951, 992 | 621, 637, 659 | 550, 598, 637 |
| 2 MiB; 30 | 5,157, 5,808, 6,116 | 5,649, 6,301, 6,503 | 3,415, 4,192, 4,339 | 3,263, 3,744, 3,846 |

Only the second hash was a clear gain, of 21% on the compute node. The guess that two to four copies fewer would show for crops was wrong.
The likely reason is that the costly copy is the one into memory that is not in the processor's cache. That used to be the copy into a
table, and is now the one into the frame. The change's value is that the protocol thread no longer reads the bytes, which the I/O threads
and the workers' shared memory need.

An edge router without a blob store reuses its buffers sooner. Its CPU time with the frame mix was 437, 415 and 401 µs, against 453, 463
and 426 in the same rounds. The store stays, since without it every offer costs a round trip and an upload.

## Duplicates

Half of the frame mix's requests are duplicates. Those of pulled frames cost no bytes. Attached ones make up about 29% of the bytes that
edge routers receive, and 23% of those that compute nodes receive. Applied to the CPU time of the I/O threads, that is about 15% of the
servers' (derived from the mix and an earlier count of 2.0 uploads and 1.7 deliveries per first-seen image).

| Option, none built | Saves | Costs |
|---|---|---|
| Offer every crop first | The duplicates' uploads to the same edge router | A round trip of the device's link for each first-seen crop. A request can already choose it. |
| Let compute nodes pull crops from the edge router | About 10% of the servers' CPU time | A lookup, an election and a transfer for each first-seen crop, on the protocol thread, which is the bottleneck |
| Do not hash a duplicate on arrival | About 3% | The I/O threads would need the set of identities that the node has seen. |

## The protocol thread after that

With 3,750 first-seen requests/s per node, the busiest node gets 44% of the load, and its protocol thread saturates. Its profile is flat:

| Part | Share |
|---|---|
| Replication and the store's write buffer | About 35% |
| Sockets and TLS of the links between compute nodes, and the wake-ups of other threads | 16% |
| Admission and scheduling | About 15% |
| Encoding requests for workers, and reading their replies | 12% |
| Parsing Interests and listing their blobs | 7% |
| Segments of pulled frames | 4% |

No function has over 3%. Four small changes removed the largest ones: decoding digests with `const-hex`, a fast path for plain text in
JSON, counting attachments once, and a cheaper conversion in the prediction of a batch. They had about 4% of the samples. On a quiet
32-core host the gain was not measurable: 213, 211 and 193 µs per request before, and 210, 199 and 193 after. A saturated thread handles
larger batches, which hides a change of that size.

The roofline for that node is about 200 µs per request, and it needs to stay under half of that for a short queue. No local change gives a
factor of two. The next step is a second protocol thread for the replica role, with its links.
