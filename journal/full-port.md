# The full port, a dozen machines and a soak

All runs used commit f47f2d6 unless a change is named. [The measurements](measurements-0.5.0.md) have the tables. Two changes were tried, and
both were reverted.

## The first layout measured the test network

To save machines I put 14 edge routers on each of 30 eight-core machines. That was a wrong guess: more cores did not let a machine carry
more. None used over 4 of its 8, which points to its tunnel. I did not measure that limit with bare sockets.

| Router machines | 30 | 66 |
|---|---|---|
| Steady p50; p99, ms | 51; 272 | 36; 87 |
| The floor's p50; p99 | 19; 104 | 11; 49 |
| Slow results whose largest delay was outside the compute node | 95% | 46% |
| Retransmissions per second from router machines | 5,050 | 720 |
| Without a result during two zone losses | 18%, 13% | 0.017%, 0.013% |
| Missing replies | 267 | 2 |

The congested cluster did not return to its earlier latency in the 20 s between the two losses. Its edge routers refused about as many
requests as timed out, at a p50 of a second, so the window does not keep a congested network's queues short.

Most missing replies were sent within seconds of a heal. An upload that waits for retransmissions starts its deadline late at the edge router,
which may answer probes promptly again by then. That explains them without a dropped reply, and was later [reproduced](load-shares.md#missing-replies-reproduced).

## A zone's return is the remaining bottleneck

At 48 machines a return failed nothing. At 150 it failed 66,000 and 38,000 requests, nearly all `busy`. Medians of the results that
took over 70 ms:

| Period | Queue | Claim | Run | Store |
|---|---|---|---|---|
| The first 6 s of the cut | 31 | 12 | 21 | 16 |
| The first 2 s of the return | 234 | 15 | 21 | 11 |

A claim usually takes 4 ms. The executors with the most slow results were in a surviving zone. Compute machines went from 139 to 192 busy cores, with 22 more
stolen, and the busiest had 1.5 of its 2, with 0.3 stolen. Less than a third of their steady CPU time is the node's.
So the survivors seem to lose capacity to catch-up and reconfiguration while they still carry all devices, which return only after 2 to 8 s.
That was not profiled. [Zone loss](zone-loss.md) has what was tried at 48 machines. Not tried here: starting catch-up after the devices have
returned, and machines with a core reserved for the node. The sizing rule therefore stays at 75%.

## Scrapes and the first seconds

Every node's `/metrics` was read in the same second, every 10 s. Over a minute those seconds had a p99 of 82 ms, and the others 87.

The first second had a p99 of 334 ms against the floor's 69, and p99 was steady from the sixth. In the first three, 60% of the slow results
lost most of their time outside the compute node, and router machines retransmitted 3.4 times as much as later. The congested layout was slow again
when its load restarted after an idle minute, so the cause is not a new store. Twelve machines had 53 ms in their first second. By the code, an edge router
whose version lease has ended sends through a zone router, so 402 of them start on nine. That and TCP's first windows were not separated.

An emulated cluster later counted those requests, with twelve edge routers at 150 requests/s each and a 3 ms round trip. Two starts sent 23 and 20 through zone
routers, all in the first second. In proportion, the port sends about 700, which cannot explain five slow seconds. The first windows of 50,000 connections
remain the likely cause, and that is unconfirmed.

## A slow compute node (reverted)

One of twelve machines sent 20 ms late. Routers left it, its mean claim time decayed, and it regained its share every 3 s: about 80 requests
over 85 ms in one second, then about 10 in each of the next two. p99 was 94 ms against 50.

In the commit "Let one slow claim confirm a node's decayed delay", the first claim that is still slow restores the mean. Three machines were slowed in turn,
at a steady p99 of 63.

| Machine | p99 | Requests over 85 ms per second |
|---|---|---|
| The same one | 102 | 250 throughout: routers never left it |
| A second | 61 | About 6 |
| A third | 80 | About 15 |

The gain is not established, and one run was worse than before. A likely cause of that run: a node reports again only once its delay has doubled, while a share falls at
1.5 times the median plus 10 ms. A report just under that threshold can therefore hide a delay of nearly twice as much. That is the next thing to try.
The change also failed the simulator test `goodput_returns_within_3_s_of_a_cpu_shortage`, with ten `busy` replies after the third second.

## Ten thousand devices that wait for one plan (reverted)

Each progress report resets the back-off of a device's probes, so a waiting device probes about nine times a second. In the commit "Let a device's probes back
off during a long call" it probes once a second. One run each on twelve machines, with other commits between the two builds:

| | Before | After |
|---|---|---|
| Other requests' p99 during the plan's run; steady was about 48 | 68 | 54 |
| Of the 10,000, without a result | 1,121 | 1,004 |

It delays a long call's failover by up to 1.2 s, against the promised 300 ms, and does not remove the failures. Those come from the download: every
device pulls the result at once, into three load machines, and the floor's p99 passes 300 ms. A download that stalls for 3 s fails. The
second run also had 19 late failure notices. On the congested full port, with 36 load machines, 3 of the 10,000 failed, and about 24,000 image requests. Edge routers pace large
results only for stock clients. Native downloads now [start in turn](paced-downloads.md).

## 90% of the workers

With even zones p99 rose from 44 to 69 ms, with 0.10 hand-offs per execution. With 62% of the requests in one zone it was 103 to 127, with 0.36, and Interests at compute
nodes per request were 1.29 times steady. In a later, noisier period, with the reverted change to the mean, 79% with one busy zone gave 125 to 158 (floor: 69), and 90% with two gave
184 to 213 and four `busy` replies.

## The soak

Of 2,168,331 identities in the execution logs, one ran twice and none three times. Compute nodes were level from minute 20. Routers still gained about 1 MiB in
ten minutes at the end, so one hour does not show that they level off.
