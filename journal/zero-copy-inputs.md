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
