# The C and Java libraries

## Problem

Cameras run C or C++, and scanners Java. Callers written against HTTP took 111 and 82 lines, and needed 1.4 s to leave a silent
edge router. The targets were C within 10% of Rust's time per call and Java within 1 ms, with no second failover or canonical encoder.

## C

**Structures, not accessors.** A request is a structure whose zeros are the defaults, and replies, errors and blobs are read-only
structures that own their strings. Opaque handles would need about 35 more functions, each with an error to check. The price is a
soname for each minor release.

**Callbacks have their own thread.** On the connection's thread, a callback that writes to a slow flash card would delay deadlines and
failover. The callback thread runs a ten-line executor, because a callback may make a blocking call, and the executors of tokio and
futures refuse to nest. A waker built on `thread::park` would be wrong too: the inner wait can consume the outer one's token.

**SIGPIPE.** Rust and Python ignore the signal, so nobody had noticed that the transport's vectored writes used `writev`. A C program
would have died on a write to a connection that its edge router had closed. A test that blocks the signal showed it. Ignoring the
signal in the library would change the whole process, so the socket now uses `sendmsg` with `MSG_NOSIGNAL`.

**The sanitizer** instruments the C tests, and sees the library's allocations, frees and copies, but not Rust's own loads and stores.
Those would need an unstable compiler option and another build.

**Valgrind** does see those, and crashed in `nearfield_client_new`: rustix read the vDSO, which Valgrind unmaps. With the feature
`use-libc-auxv`, the tests show no invalid access. Under Valgrind the first call with TLS times out, because a process's start then takes
8 s of CPU time instead of 0.06 s.

## Java

| Option | Verdict |
|---|---|
| JNA over the C interface | Chosen. No further native code, and a fixed cost of 0.2 to 0.3 ms a call (the 64 KiB row below). |
| JNI | Not built. It could save part of that cost, for a second unsafe binding. |
| UniFFI | Not built or measured. Its own JVM target is Kotlin, which would add a compiler and a runtime, and a second interface beside the C one. |
| `java.lang.foreign` | Not final before Java 22 |

Every Java call, blocking or not, uses `nearfield_start`. That costs one more thread wakeup, and makes a blocking call interruptible.

A map becomes JSON, and the core canonicalizes that. Two standard methods would have given wrong identities. `String.getBytes` turns an
unpaired surrogate into `?`, which merges different requests. `Double.toString` of Java 17 can print more digits than the shortest
spelling, and from 2^53 on these name another integer than Python's or JavaScript's spelling.

A `Blob` holds a Java array, and a native copy exists only while a request is pending. A native blob behind a `Cleaner` would save a
copy, but the collector does not see its size, and 30 frames a second would pile up between collections.

## Measurements

Optimized libraries (thin LTO) called a Python worker on a local cluster of release 0.6.0, over TLS. The callers took turns call by
call, in random order, and every result was checked. Each cell has the medians of three runs of 200 calls. **The host was busy**: a load
average of 77 to 121 on 32 cores. A *repeated* image is hashed and answered from the edge router's cache, which isolates the binding. The
harness is `benchmarks/bindings` in the commit "Let callers lend an image without copying it".

First version, in ms:

| Image | Rust | C | Java |
|---|---|---|---|
| repeated 64 KiB | 0.22 0.20 0.19 | 0.23 0.21 0.19 | 0.49 0.44 0.37 |
| repeated 512 KiB | 0.67 0.66 0.68 | 0.72 0.70 0.74 | 1.43 1.06 1.07 |
| repeated 2 MiB | 2.33 2.28 2.32 | 2.68 2.57 2.59 | 5.43 4.14 3.79 |
| new 64 KiB | 7.9 7.8 7.4 | 8.7 7.8 7.5 | 8.2 8.1 7.4 |
| new 512 KiB | 11.7 11.8 11.7 | 11.7 11.8 12.5 | 12.0 12.6 12.2 |
| new 2 MiB | 19.8 20.2 19.3 | 20.9 21.0 20.0 | 23.7 22.9 21.3 |

I had expected a copy to be negligible beside the hash. It costs 0.3 ms for 2 MiB, and Java made three: into the `Blob`, into native
memory, and in `nearfield_blob_new`. `nearfield_blob_wrap` removes the last for both languages, and `Blob.wrap` removes the first:

| Image | Rust | C, copied | C, wrapped | Java, copied | Java, wrapped |
|---|---|---|---|---|---|
| repeated 64 KiB | 0.20 0.21 0.22 | 0.21 0.22 0.22 | 0.22 0.22 0.22 | 0.49 0.45 0.43 | 0.40 0.41 0.39 |
| repeated 512 KiB | 0.71 0.73 0.73 | 0.76 0.77 0.78 | 0.71 0.72 0.73 | 1.54 1.20 1.17 | 1.05 1.06 1.05 |
| repeated 2 MiB | 2.27 2.22 2.33 | 2.59 2.56 2.67 | 2.27 2.24 2.34 | 5.05 3.77 3.63 | 3.07 2.94 3.08 |
| new 64 KiB | 7.9 10.8 8.8 | 7.8 11.3 11.0 | 8.1 10.9 11.3 | 8.7 11.3 11.5 | 9.2 10.8 11.7 |
| new 512 KiB | 15.1 15.4 12.7 | 13.3 14.4 13.2 | 13.1 13.5 12.4 | 15.7 15.9 14.0 | 15.3 14.6 13.8 |
| new 2 MiB | 21.5 24.1 21.5 | 22.6 23.6 22.8 | 21.8 24.0 21.5 | 24.2 25.8 24.0 | 23.2 25.4 23.4 |

The rows for new images vary by up to 2.5 ms between callers that do the same work, so they resolve neither target. On repeated images,
both languages meet their targets with a wrapped image, and miss them at 2 MiB with a copied one: C by 14% to 15% against 10%, and Java
by 1.3 to 2.8 ms against 1 ms. Copying stays the default. Without it, a caller that reuses its frame buffer would silently send another image.

## On a quieter host

All libraries were timed together at bc4993fb, with new images and optimized packages. The aims were C within 10% of Rust and the others
within 1 ms. C and Python meet them. Java and Node.js miss them at 2 MiB, and Chromium at every size.

| Blob | Library | Median of each round (ms) | Median |
|---|---|---|---|
| 64 KiB | c | 1.84 1.94 1.70 1.75 1.67 | 1.75 |
| 64 KiB | chromium | 2.70 2.70 2.80 2.80 2.70 | 2.70 |
| 64 KiB | java | 2.93 2.50 2.60 2.32 2.70 | 2.60 |
| 64 KiB | python | 1.89 1.69 1.84 1.65 1.91 | 1.84 |
| 64 KiB | rust | 1.87 1.68 1.50 1.53 1.83 | 1.68 |
| 64 KiB | typescript | 2.57 2.23 2.28 2.06 2.42 | 2.28 |
| 512 KiB | c | 3.62 3.72 3.27 3.57 3.09 | 3.57 |
| 512 KiB | chromium | 9.35 9.30 9.25 9.40 8.15 | 9.30 |
| 512 KiB | java | 4.39 4.13 3.94 3.97 3.56 | 3.97 |
| 512 KiB | python | 3.54 3.42 3.46 3.52 3.13 | 3.46 |
| 512 KiB | rust | 3.56 3.23 3.27 3.42 3.05 | 3.27 |
| 512 KiB | typescript | 4.65 3.92 4.26 3.83 3.87 | 3.92 |
| 2 MiB | c | 7.29 7.28 7.32 7.05 6.88 | 7.28 |
| 2 MiB | chromium | 24.80 25.65 26.40 25.70 25.25 | 25.65 |
| 2 MiB | java | 8.52 9.58 9.48 9.47 10.07 | 9.48 |
| 2 MiB | python | 7.22 7.73 6.90 6.96 7.24 | 7.22 |
| 2 MiB | rust | 7.05 7.80 6.78 6.71 7.27 | 7.05 |
| 2 MiB | typescript | 8.76 8.95 8.14 7.98 8.92 | 8.76 |

Load average: 20.9 on 32 cores

## aarch64

The only Rust with an aarch64 standard library at hand was 1.94, which built the package once two features that 1.95 stabilized were
enabled. Under `qemu-aarch64` the example, linked statically and dynamically, sent 1 MB over TLS and got it back. The emulator lacks
`SO_TIMESTAMPNS`, so that run ignored the option's failure.
