# Work stealing at high utilization

## Problem

Once routers queue a short request at its in-zone replica, nothing but hand-offs balances the nodes. Release 0.4.0's hand-off
([late-binding.md](late-binding.md)) was built for backlogs of seconds: it announced one after 20 ms, again after 100 ms, and
only a worker that was already idle asked. At 90% utilization and uneven zones it refused requests beside idle workers.

`nearfield-sim balance` measures this: Poisson arrivals, 20 ms runs on eight workers per node, one-way delays of 1 to 3 ms and
syncs of up to 5 ms. Times are the p99 of a request's latency beyond its own run, in ms; about 18 are network and disks.
Each figure is one seed.

| 48 nodes | 0.4.0's hand-off | Now | Hand-offs per request now |
|---|---|---|---|
| 53% busy | 26 | 26 to 27 | under 0.005 |
| 90%, even zones | 46 | 37 | 0.04 |
| 90%, zones 4:3:3 | 119; 0.5% busy | 38 | 0.07 |
| 90%, zones 1:1:0 | 148; 5.7% busy | 39 to 41 | 0.28 to 0.30; at least 0.26 must move |
| 90%, zones 1:0:0 | 163; 19% busy | 41 | 0.63 |
| 90%, two workers per node | 88; 0.2% busy | 65 to 67; up to 0.03% busy | 0.23 to 0.28 |
| 90%, 32 workers, 4:3:3, 24 nodes | 66 | 38 | 0.03 |

The first figure of a range, or a single one, is from the prototype that the next table varies.

## Options

All are variations of one protocol: a *donor* notifies, a node with spare capacity makes an *offer*, and the job moves. Each row
changes one thing. 24 nodes at 90%; p99, and in parentheses the socket writes that compute nodes receive per request.

| Design | Zones 4:3:3 | Zones 1:1:0 | Two workers |
|---|---|---|---|
| Prototype | 38 (7.3) | 39 (9.6) | 66 (11.3) |
| Only idle workers offer, without looking ahead | 41 (7.3) | 113, 2.4% busy (11.0) | 94 (10.5) |
| Look ahead 2.5 claim times instead of 1.5 | 40 (7.7) | 41 (10.2) | 53 (12.2) |
| An offer is used at once or lost | 38 (7.6) | 43 (11.2) | 69 (11.0) |
| Move at a wait of 30 ms instead of 10 | 42 (7.9) | 44 (11.5) | 73 (11.2) |
| Notify one node first, or four, instead of two | 39, 37 | 39, 39 | 71, 67 |
| Offer the same capacity to every donor | 39 (7.5) | 42 (10.1) | 49 (13.3) |
| Ignore zones | 37 (7.2) | 39 (9.6) | 67 (11.3) |
| Also piggyback offers on replica messages | 35 (6.8) | 38 (8.6) | 47 (11.7) |
| Only piggyback | 36 (6.8) | 38 (8.5) | 51 (10.6) |

- **Looking ahead is the one change that matters.** A worker that asks only when idle stays idle for a round trip and a claim, 8 of
  every 28 ms, so a zone without devices cannot exceed about 70%. The look-ahead is now two claim times.
- **Piggybacking is the best at high load, and was not kept.** It gains 1 to 3 ms and a tenth of the writes with eight workers,
  and 20 ms with two. But it cannot replace notifications: long functions send no replica messages, and a function with `labels` may run on
  no copyset peer. So it would be a second mechanism, which adds a frame to most replica writes at steady load too. I did not measure that
  cost. It is the next step if nodes with two workers must run at 90%.
- Offering the same capacity to all is faster with two workers, but moves 0.40 of the requests instead of 0.23.

### Against choosing the better of two nodes

An abstract model of 48 FIFO queues without network time, zones 4:3:3, gives the p99 wait of a sender that leaves a full replica for one
random other node if that has fewer jobs. "Fresh" knows every queue exactly. "Stale" knows it as of the last 330 ms, which is how
often an edge router uses one link. The last column is the simulator's p99 with work stealing, less the 18 ms that the model lacks.

| Runtimes | Workers | Two choices, fresh | Two choices, stale | Work stealing |
|---|---|---|---|---|
| 20 ms, 90% | 2; 8; 32 | 25; 8; 1 | 276; 212; 194 | 47; 21; 22 |
| Mostly 5 to 20 ms, 1% of 2 s, 80% | 2; 8; 32 | 1,384; 16; 0 | 1,754; 272; 66 | 88; 34; 12 |
| 5 ms to 2 s, 80% | 2; 8; 32 | 1,952; 319; 0 | 2,286; 641; 156 | 154; 71; 57 |

Even exact knowledge loses to late binding when runtimes vary and nodes are small, and routers do not have exact knowledge. The last row
predates the fix for irregular runtimes below.

## Mistakes

- **Batches.** A node with one partial batch running looked full, so p99 was 313 ms at 80%. Spare capacity now counts the free positions of
  the next batch: 47 to 54 ms, but 0.45 of the requests move.
- **Predicted ends of irregular runs.** With runtimes of 5 ms to 2 s, a job claimed for a run that did not end, and could not move during its
  50 ms grant: p99 83 ms against 36. Offers for such ends did the same, 81 against 49. Neither now happens once a quarter of the runs are
  over 25 ms from the median. Letting a moved job move again after 15 ms instead of 50 gave 41, with no more hand-offs.
- **A p99 of 2 s** in my first tables was the measurement: the checker had sorted the history before I paired it with the runtimes. Later, devices
  that started before their edge routers settled in other zones and evened out the load.
- **Two claim loops.** Batch mates kept each other claiming for a slot that another function held. And after I made admission ignore an
  unreliable runtime, a grant's expiry still used it. The overload suite found both.
- **Large inputs never moved**, because the package relay consumed every Link frame between compute nodes, progress included. The two fetchers now have
  disjoint transfer identifiers, which needs no new message.

## `busy`

A full queue or a late finish used to be final. The job now waits 20 ms in *overflow* while every node is notified. Once all of them have owed an offer
for that long the cluster is full, refusals are immediate again, and no messages flow until a worker is free. A burst of twelve behind one
slow run still lost two requests, because all three workers were busy at that moment; so each handed-off job now lengthens the queue like a local
slot.

One slow run made an idle cluster refuse. A single sample cannot tell a 5 s model load from a 5 s function, so for a short function the first
`concurrency` runs do not justify a refusal if one exceeds 100 ms. Later, the slowest of the 16 samples counts as at most four times the next. Clamping it to the
next itself hid the real cost of a larger batch.

After a slow run, a sole caller's flow is many rounds ahead, and its own short jobs made those rounds look as if others would fill them. One caller's consecutive
jobs now count once in a round's size.

## On separate machines

48 two-core compute machines with images, one run each. The steady p99 was 63 ms beside a floor of 34.

| Workers busy | Failures | First-seen p99 | Floor's p99 | Mean queue; claim | Hand-offs per execution |
|---|---|---|---|---|---|
| 80% | 0 | 102 | 80 | 3 ms; 5 ms | 0.02 |
| 90% | 0 | 148 | 66 | 8 ms; 9.5 ms | 0.12 |
| 97% | 1.6% busy | | 76 | 60 ms; 12 ms | 0.15 |

So the goal of 30 ms above steady is missed at 90%, also after allowing for the floor. Claims and stores took over twice their steady 4 ms, with the
machines near CPU saturation. I could not separate that from the queueing.

## The event loop's cost

In the simulator, without images or storage, the compute and claims crates allocate about 28 times per request, and timers cause 0.2 wake-ups per request, nearly all from the
25 ms tick of hedged rounds. The allocator is about 5% of a real loop's profile. So I changed neither. Not starting a lookup for a job that claims at once was the one saving:
it is part of the fall from 24 to 18 frames per request at 90%.

## Load reports

A node reports twice its mean claim time, since a claim crosses its event loop, its links and a disk. Routers then avoid it, so it has no more
samples. The mean therefore decays instead of being probed: to a half after 1 s and a fifth after 2 s. A short function's queue counts only after 100 ms,
so that routers do not chase the waits that hand-offs remove. `overload.rs`, the policy that refused instead of queueing, and the free-slot count are gone.
