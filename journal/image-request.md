# Measuring the image request

`small-inputs.md`, `direct-forwarding.md`, `late-binding.md` and `store-threads.md` have the designs. This entry has what the
whole path measured, against 0.3.0 and the peer. The current figures are in `docs/performance.md`.

## Five round trips fewer bought little CPU

The request went from nine round trips and 53 messages to four and ten. I expected the CPU to fall with the message count. On
eight quiet cores it fell by a fifth: the zone router's 400 µs vanished, and edge routers and compute nodes stayed level.

| µs per distinct request, 2,400 requests/s, medians of three | Edge | Zone router | Compute | Client |
|---|---|---|---|---|
| 0.3.0 | 412 | 404 | 900 | 636 |
| 0.4.0 | 428 | 0 | 938 | 587 |

Three things used up the saving:

- Most of the 53 messages had shared a write, and so a wake-up. A wake-up of an idle core with cold caches costs about 100 µs
  here, and a compute node still has about ten per request.
- Grants are now synced, and every sync goes through a thread. 0.3.0 synced inline on tmpfs, which this comparison uses.
- A duplicate may carry its image too. At 100% distinct the new path costs 0.71 of the old, and at 10% it costs the same.

The profile at 7,000 requests/s is flat. Of a compute node's 747 µs, the kernel has 343, SHA-256 56, copies 28 and AES 12. The
executor crate has about 30. The highest rate did not rise at all (11,800 against 13,000). The first version of the new path
even collapsed at 8,000 requests/s where 0.3.0 held, because a device's backlog now consists of images (`edge-shedding.md`).

| Tried on top | Result |
|---|---|
| Fat LTO with one codegen unit | 0.91 and 0.96 of the server CPU on two machines (three alternating runs each), and a tenth to a quarter off the added p99. Not adopted yet: its cost in build time on two cores is unmeasured. |
| No wake-up for a local sync while the remote vote is outstanding | No measurable CPU (`store-threads.md`) |

Not tried: io_uring or direct I/O to remove the sync thread's hand-offs, rustls's unbuffered API, and a client that runs on its
caller's thread.

## The whole port on one host got much worse

Without images or TLS, 562 processes on 32 cores: p99 71, 32 and 35 ms with 0.3.0 (steal 4.1, 1.3, 2.9), and 429, 1,115 and 219 ms now.
Compute nodes went from 13.5 to 20 cores and the host is saturated. The guess that fewer messages would repay the deleted tuning
was wrong. The second sync, the sync thread on tmpfs, tokio, and 20,000 direct links that batch nothing all add to it; they were
not measured apart at this size.

## Separate machines gained what the design promised

There a round trip takes 3 ms, so the tail follows the round trips and the time for which a slot is held. At the port's load per
node 0.3.0 was at the edge of its capacity: in one series it answered 2% to 7% of requests with `busy`. The new path answered all.

## The first run of the full port

150 compute machines, 50 for 400 edge routers, 9 for zone routers and controllers, and 20 for 30,000 devices. The network carried
the 60,000 requests/s. The bare floor's p99 rose from 44 ms on 24 machines to 106 ms under this load, so the tail is mostly the network's.

- One load process per machine could not encrypt 200 MB/s on the slower machines. Their send lag reached 560 ms, and their devices
  then failed over again and again. Whole-run percentiles of those runs measure the generator.
- A silent compute machine raised the per-second p99 from about 105 to 165-213 ms for four seconds. A silent edge machine, the
  controller leader's machine and a machine with 20 ms of added delay did not stand out from the noise.
- A lost zone collapsed the other two: 13% of a 130 s run's requests failed or were refused. `zone-loss.md` has the causes.
- A fresh 200 MB model reached all 150 nodes in 8.1, 8.4 and 7.4 s, against 7.8, 7.5 and 8.5 s for one node.

## A 1,500-byte MTU with BBR

In a network namespace with that MTU, the added p99 was 54, 46 and 47 ms, against 7 to 13 for 0.3.0. It comes and goes: over six more
machines it ranged from 2.9 to 50 ms. 40 ms is Linux's delayed acknowledgement. My guess is BBR's PROBE_RTT, which cuts the window to four
packets every ten seconds, so that an image in one frame needs a dozen acknowledgements. With Reno, nine runs on three machines gave 1.4
to 7.0 ms; a fourth machine was slow even at the median. `tcp_slow_start_after_idle=0` did not help. CUBIC was not permitted in the
namespace. No packet trace has confirmed the guess, and nothing is fixed.
