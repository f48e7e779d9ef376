# Back to tokio and rustls

## Problem

Release 0.3.0 had its own executor, its own TLS record layer, a `madvise` override, a SIGURG timer, huge-page and linker
tuning, and interval polling. Each had been measured with 560 nodes on one host, where every wake-up starts with cold
caches (`event-loop.md`, `tls-records.md`, `code-layout.md`). No port runs that way. Deleting them removed about 2,100 lines
and 16 `unsafe` sites. The record layer had already had two denial-of-service defects.

## The executor

The rule was to keep the private one only if tokio cost over 10% on the image request. Both sides had rustls and the old
nine-round-trip path. Six compute nodes and the generator ran on an otherwise idle 32-core machine, so that no two event loops
shared a core: TLS, tmpfs, 2,400 requests/s, three alternating runs of `benchmarks/images/compare.py`.

| | Private executor | tokio `LocalRuntime` |
|---|---|---|
| Server CPU per distinct request, µs | 2,274, 2,232, 2,181 | 2,304, 2,332, 2,404 |
| p99 beyond the work, ms | 5.5, 5.4, 5.2 | 5.4, 5.3, 5.7 |

tokio costs 4.5% of the CPU and nothing visible in the tail, so it stays. Three things needed care:

- After SIGCONT, tokio's wait ends with no events and its timers fire. A paused node would then see timeouts before the
  replies that wait in its sockets. The timeout task therefore yields once, which tokio resumes only after another poll.
- tokio's budget would end the driver's batch after 128 writes, so that task is unconstrained.
- Timers now have 1 ms granularity. No timer is on the image request's path. The in-process OCR stand-in and `bench`'s
  sender are each up to about 1 ms late, which shows in the figures without images.

## TLS records

Kernel TLS was not tried: the test kernels lack the module, and a fallback beside it would be two mechanisms. rustls reads
4 KiB at a time, which is 17 system calls for an image. A `BufReader` per connection would fix that, but would hold 80 KiB for
every idle device, so `read_ahead.rs` allocates its buffer for one arrival only. rustls's default send limit of 64 KiB would
split an Interest with its image into two writes, so it is 128 KiB.

## Names and idle connections

The 500 ms connect timeout covered the name lookup and only the first address, so a name server that took 600 ms kept every
link down. hyper's connector now resolves without that timeout and races address families. That alone would make each redial
take 5 s behind a silent name server, which is half a lease, so the last good address is tried beside a slow lookup.

For idle connections an idle timeout was rejected: a device may be silent for hours, and a caller that reconnects every
minute defeats any timeout. At three quarters of the descriptor limit, the address with the most connections loses its least
recently active sixteenth.
