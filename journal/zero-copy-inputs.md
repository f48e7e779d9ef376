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
