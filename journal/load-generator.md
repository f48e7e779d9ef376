# Load generator

## Problem

The generator shares 32 cores with the cluster that it measures. It must hold 30,000 connections, send
60,000 requests a second within about 100 µs of schedule, and check 7.2 million records in seconds.

All figures here come from a 32-core machine that other builds kept saturated (load average 50 to 80).

## Decisions

**It runs the real device state machine on the nodes' own socket driver.** A special-purpose sender would
be cheaper, but fault runs would then test a failover that no user has. A profile of a whole run at 5,000
requests/s over 5,000 connections put 70% of the load process in the kernel and 25% in our code, so a
special sender could save at most a quarter. The generator used 0.28 to 0.34 cores there, the worst case
per request, since nearly every send and reply is its own wake-up.

**Every process generates the whole schedule before the start** and keeps its own devices' requests.
Bursts span neighbouring devices, and repeats refer to other devices' requests, so independent generators
per process could not produce them. The same property splits a run across machines with only a seed and a
start time in common.

**Sends follow a timerfd, rounded up to 50 µs.** tokio's timer has 1 ms granularity, a fifth of the latency
budget. Send lag p50 was 0.10 to 0.19 ms. Its p99 was 2 to 13 ms, which is time spent waiting for a core;
the report prints it so that nobody blames the cluster.

**Nothing large happens on the sending thread.** OCR parameters are patched into a canonical template.
Another thread builds manifests four plans ahead, and a third parses results above 4 KiB.

**The checkers see one identity at a time.** Every promise is about one identity, so a parallel sort
replaces all hash tables. Checking and summarizing 7.2 million requests and 3.6 million executions (a real
10 s history, replicated under changed digests) took 2.2, 2.5 and 2.7 s.

**History files are read in 16 MiB blocks.** The first reader allocated each line on one thread and freed
it on another. For that 5 GB history, `bench --check` took 27.6, 21.5 and 22.7 s before and 14.1, 9.7 and
8.5 s after, in alternating runs.

## What counts as a missing reply

The library fails a call itself at the deadline, so a checker that records only what the library returns
can never see an edge router drop a request.

1. The first version switched the library's timeout off for 2 s. Random faults then gave false
   `late_reply` violations: an edge paused for 50 to 200 ms across a deadline is never suspected and
   replies late, although a real caller had its answer on time.
2. The second recorded the library's timeout as the reply, but dated it when it was due, because timers
   were batched to 4 ms. It also turned any reply up to 300 ms after the deadline into such a timeout. So a
   library whose timer never fired would have passed, which is weaker than the promise.
3. Now every reply is dated when the library hands it over, and is late 1 µs after the deadline. Timers are
   exact, since the library's margin is only a fortieth of a short deadline. The call stays pending for
   300 ms to audit the edge: one that answers probes throughout and does not reply has dropped the request.

## Where its CPU time goes

At 60,000 requests/s the generator takes 3.1 cores. A profile at the same load per process (20,000
requests/s, 10,000 devices, two processes):

| Share | Work |
|---|---|
| 46% | `sendto`, which on loopback also delivers the segment; waking the edge router is about half |
| 11% | Context switches outside `epoll_wait` |
| 16% | `epoll_wait`, `recvfrom`, `timerfd_settime` |
| 6.5% | tokio and the socket driver |
| 5.4% | The client library, mostly in the first function to touch a device |
| 4.7% | The generator itself: inputs, timers, records, checking the answer |
| 2.4% | SHA-256 |

| Attempt, three alternating runs | Cores | Send lag p99 |
|---|---|---|
| Unchanged | 0.82, 0.78, 0.78 | 2.2, 3.8, 4.5 ms |
| One process in place of two | 0.64, 0.67, 0.66 | 46, 324, 163 ms |
| A 100 µs scheduler slice, so that a woken edge router does not preempt the sender | 0.81, 0.77, 0.77 | 2.8, 5.3, 6.6 ms |

Neither was kept. Each request's timer used to outlive its reply, and 100 ms later touch a cold device to
find nothing. A reply now removes it, which gained nothing measurable: 0.79 cores in three runs before, and
0.78, 0.80 and 0.78 in the runs between them. Hashing ahead of the run or checking answers after it would
move about 4% of the time out of the run for gigabytes of memory, so they were not built.

## Checker mistakes

- A rerun is legal only after a crash, but faults may come from another shell. The checker therefore takes
  process exits from `/proc` and the logs, not from the trace.
- Two executions are excused if each gave the first result of a different version. A log with one line
  doubled passed that rule, because both lines had the delivered execution ID. The unit tests missed it; a
  test that mutates a real cluster's log found it.
- Logs were opened by the node list at the start, so a node that joined later produced `wrong_result`.
