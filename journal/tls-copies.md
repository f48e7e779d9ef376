# The copies in TLS

## Problem

Once frames were shared buffers, `memmove` was still 14% of an edge router's samples in the frame mix, beside 16% for AES-GCM. A received byte was copied four times:
into rustls's deframer, into a vector after decryption, into the reactor's read buffer, and into its frame. rustls copies a sent byte once.

## Options

| Option | Outcome |
|---|---|
| **Frame straight from rustls's plaintext buffer** | One copy less on receipt. Its gain was not measured by itself; a cached copy of 64 KiB takes about 2 µs. |
| rustls's unbuffered interface | Not built. [As before](unbuffered-tls.md), it saves one copy on receipt and adds one on sending, so a router gains nothing. |
| Kernel TLS | Neither test kernel has it: `tcp_available_ulp` lists only `mptcp`. |
| Another cipher | Links already use AES-128-GCM. aws-lc runs it with AVX-512 where that exists, but with 128-bit instructions on the test machine's EPYC, at 3 GB/s. A second library for such processors was not tried. |
| rustls for the handshake and keys, and our own record layer | Built and measured. The cipher reads one buffer and writes the other, which leaves one copy on receipt and none on sending. |

CPU in µs per first-seen request, in three alternating runs of `benchmarks/dense.py --seconds 6` on 32 otherwise idle AMD EPYC cores:

| Load | Edge, rustls | Edge, own records | Compute, rustls | Compute, own records |
|---|---|---|---|---|
| Mix, 1,875/s per node | 903, 905, 880 | 804, 761, 744 | 927, 929, 921 | 907, 899, 890 |
| Mix, 3,750/s per node | 839, 797, 799 | 681, 726, 701 | 696, 636, 713 | 640, 699, 721 |
| 1,000 frames of 2 MiB a second | 6,852, 6,590, 6,433 | 5,607, 5,229, 5,150 | 5,921, 5,943, 5,799 | 5,920, 5,649, 5,704 |

`memmove` fell to 4.5% of the edge router's samples. At 3,750/s the share of results was 96.9%, 99.6% and 100%, against 97.8%, 94.9% and 99.98%.

## Decision

The record layer stays rustls's. The project [deleted one of its own](event-loop-libraries.md) before, after two denial-of-service defects, and I
found that entry only after writing this one. The new one would have repeated one of them, since it did not limit the records of a handshake. The
commit "Encrypt and decrypt the records of links without copies" has it, and the next one reverts it. Try again when rustls seals into the caller's buffer and
returns plaintext in place: that is worth about 15% of an edge router's CPU.
