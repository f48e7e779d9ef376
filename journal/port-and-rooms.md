# The full port and two rooms on separate machines (0.7.0)

## The questions, written before the runs

**A. Does the full port still hold?** That is 150 compute machines, 400 edge routers, 30,000 devices and 60,000 image requests/s, through a
zone's loss and return. Release 0.5.0 [had a p99 of 76 to 115 ms](zone-loss.md#the-full-port-with-four-cores-per-compute-machine). I/O threads, pacing, shared inputs and
result files have changed every hop since, and were tuned on three large nodes. One 32-core host saturates at this load even without images or TLS, and the
faults of 0.5.0's zone return appeared on 150 machines but not on 48. So only the full size answers it. It runs once, after a rehearsal on 12 compute machines.

**B. Does a dense node's load hold from a few nodes to 16, in two rooms with a witness, through a room's loss and return?** The load is 1,875 first-seen requests/s
of the frame mix per node, and 3,750 after the loss. Three nodes at 3,750 use two thirds of one host, so 16 need separate machines. Two rooms need at least
four nodes, which is the small size. The bare network is measured first, with all servers and with one room's. If it cannot carry the target, the run uses 70% of what it carries.

Both runs check every answer and every reply's deadline. An audit of 0.5.0 on separate machines had replies that were up to 148 ms late.

## Rehearsals

The port was rehearsed on nine compute machines at the same load per machine (dc4055a0, thin LTO). The hypervisor took 25% to 80% of single machines' cores, and moved
from one machine to another every 10 to 20 s. The floor's p99 went from 55 ms to 1,026 with it. In the worst 10 s, 3,000 of 36,000 requests failed, and one load machine, which
had lost 53% of its cores, handed over 149 replies up to 209 ms late. So every machine's stolen time is now sampled each second, to tell such periods from Nearfield's own.

## A. The full port holds

One run of dc4055a0 with fat LTO: 150 compute and 67 edge machines of four cores, 36 load machines of eight, and 110 s. The longest plan took 30 s instead of 90,
because the machines are held until it ends. Bare TCP carried 18 GB/s from the load machines and 27 from the edge machines, against the 3.9 that the devices need. The round trip was
1.5 ms, half of that in 0.5.0's run, and clocks agreed within 7 ms. A cut or a heal took 1.4 to 2.9 s to reach all machines.

Of 6,600,110 requests, 242 got `busy`, 1,160 `deadline-exceeded` and three plans `progress-timeout`. The checks, with every node's execution log, found no violation.
No reply was late, although the generators' send lag reached 89 ms. No load machine is omitted, and none had over 56 failures.

| Seconds | Situation | p50 | p99 | Floor's p99 | Without a result | 0.5.0, all load machines: p99; floor |
|---|---|---|---|---|---|---|
| 0 to 5 | A new cluster | 33 | 100 | 60 | 0 | |
| 5 to 25 | Steady | 33 | 74 | 55 | 0 | 77 to 201; 58 to 121 |
| 25 to 28 | The first zone is cut off | 42 | 491 | 63 | 683 | |
| 28 to 43 | The rest of the cut | 39 | 118 | 55 | 64 | 129 to 166; 75 to 91 |
| 43 to 52 | It returns | 43 | 286 | 68 | 34 | 156 to 360; 80 to 143 |
| 52 to 70 | Steady | 34 | 83 | 60 | 0 | |
| 70 to 73 | The second zone is cut off | 37 | 458 | 59 | 440 | |
| 73 to 88 | The rest of the cut | 37 | 116 | 53 | 75 | |
| 88 to 97 | It returns | 39 | 166 | 76 | 106 | |
| 97 to 110 | Steady | 34 | 85 | 66 | 0 | |

These are other machines and a faster network than 0.5.0's, so the lower p99 says nothing about the code. It is 1.3 to 1.4 times its floor when steady, against
1.0 to 1.7. During a cut it is worse, with 2.2 against 1.5 to 1.9. Each load machine now samples one compute machine of the third zone, so the floors are not quite alike either.

- **At a cut,** 1,123 requests timed out. Nearly all were sent within one second of each cut, and on all load machines. That fits requests that the lost zone had claimed, which must wait for
  its leases. 0.5.0 lost 4, 534 and 12 in this way. A slow cut makes more of them.
- **After the first return,** p99 was 364, 1,188, 874 and 428 ms in seconds 45 to 49, for a floor of at most 81. In the slowest requests the claim, the run and the store each
  took 200 to 600 ms, on dozens of executors. That fits jobs that a few very slow nodes had handed off, and four surviving machines lost 52% to 69% of their cores to the hypervisor then. The records
  do not name the coordinator, so that is unproven. The returning nodes' handshakes and catch-up raised the compute machines' CPU time from 21% to 36%.
- **The survivors' `blocking_reads_total`** rose by six a second each during the catch-up, and by at most 35. It is otherwise constant.
- No surviving node exited or lost its lease. Zone routers carried next to nothing, also during the cuts.

## A room's loss multiplied the images

The rooms were rehearsed on four compute machines (dc4055a0), at 4,720 requests/s. For the 11 s in which half of the shards lack a quorum, the other half suffered too: the median of
all first-seen crops was 93 to 470 ms or a failure, and 1,500 requests got `busy`. The counters showed why. Compute nodes received 7,500 Interests a second against 3,050 afterwards, the zone routers 3,300 against none, and
the two surviving machines 630 MB/s against 460. A node's `unavailable` does not say whether the node or the shard lacks a quorum, so the edge router and then its zone router tried other nodes, with the crop attached.
Each router's first move is exempt from its retry budget.

| Option | Outcome |
|---|---|
| The node marks its reply as final | A node that is itself cut off gives the same reply, and must be bypassed. Not built. |
| A move after a refusal is never free | One failed node of two needs half of the requests moved, and the budget is a fifth. Not built. |
| The edge router attaches no inputs after `unavailable` | Built. In the simulator at a low load, compute nodes received 5.5 times the devices' input bytes before, and 1.0 after. A request that another node can serve takes one more round trip, for the pull. |

The next run on four compute machines, below, had the change. In those 11 s each surviving machine sent 14 MB/s by its interface counters, against 200 before. From the third second, the crops' median was 73 to 91 ms
at nearly twice the load, and 38 requests got `busy`. These were other machines. The routers still try other nodes, so compute nodes get 2.4 times the Interests.

## B. Two rooms: not shown

Commit 95f32396 with fat LTO, one run of each kind at each size. Compute and load machines had eight cores. Edge machines had four, since those carry as many bytes, and one router each.

```sh
benchmarks/dense_machines.py prepare DIR --edges-per-host 1 --witness-hosts HOST ...
benchmarks/dense_machines.py network DIR HOST DATA_DIR --start-at TIME [--zone zone-1]
benchmarks/dense_machines.py load DIR HOST DATA_DIR --start-at TIME --node-rate 790 --seconds 80 --devices 30000
```

The last hop limits the load. A first-seen image has 157 kB, and the busier room gets 59% of them.

| Compute; edge; load machines | 4; 12; 5 | 16; 48; 20 |
|---|---|---|
| Bare TCP into each compute machine: both rooms; one room, MB/s | 469; 508 | 349; 356 |
| The first-seen rate per node that this allows: steady; through a loss | 2,550; 1,620 | 1,900; 1,130 |
| The rates of the runs, against the target of 1,875 | 1,875; 1,130 | 1,330; 790 |
| Steady, 20 s: with a result; crops' and frames' p50; their floors' p99 | 95.2%; 67, 100; 65, 87 | 87.9%; 227, 366; 339, 439 |
| CPU time of compute nodes and of edge routers per first-seen request, µs | 711; 620 | 887; 1,114 |
| Late replies: steady; through the loss | 0; 0 | 393; 214 |

| Seconds | Situation | 4 nodes: with a result | Crops' and frames' p50 | Floors' p99 | 16 nodes: with a result | p50 | Floors' p99 |
|---|---|---|---|---|---|---|---|
| 0 to 15 | Both rooms | 97.8% | 58, 85 | 53, 66 | 96.4% | 73, 105 | 195, 202 |
| 15 to 29 | The busier room is cut off | 69.6% | 83, 141 | 72, 93 | 63.6% | 668, infinite | 281, 299 |
| 29 to 47 | The other room has taken over | 97.2% | 58, 82 | 68, 85 | 80.1% | 260, 1,462 | 281, 369 |
| 47 to 60 | The room returns | 94.9% | 67, 99 | 65, 77 | 82.7% | 257, 434 | 345, 373 |
| 60 to 80 | Both rooms | 94.7% | 61, 90 | 60, 73 | 96.1% | 92, 132 | 199, 266 |

Every p99 is infinite, since over 1% failed in each period. The checks found no violation but the late replies. The rehearsal at 1,875 had one `missing_reply`, in its overloaded first second:
the device got its library's timeout, and no reply from the edge router within 300 ms more.

**My wrong guess was that 70% of the bare network is a safe load.** The tunnels run on the machines' own cores, so a link's capacity falls with the CPU time that the hypervisor takes, and that changes within seconds. It took
31% of the median compute machine in the steady run on 16, and about 60% of the worst compute and edge machines. Five seconds of bare TCP give the sum over fast and slow machines at one moment. The floor, which
has none of Nearfield's code, had a p99 of 200 to 440 ms. So these runs measure the machines, and the two sizes cannot be compared. I did not repeat them on other machines: four of this entry's five clusters had such hosts.

What they do show:

- **The nodes had room.** In the steady runs the busiest protocol thread was idle for 31% of the time, and a crop's p99 in the queue was under 10 ms. The slowest crops waited before the node. After the loss, the two machines that
  kept their cores ran 1,540 to 2,840 executions a second.
- **Shares route around a starved compute machine.** Those that lost 55% or more ran under a tenth of their neighbours' executions before the cut.
- **A room does not spill when its links are full.** With four nodes, the busier room's two machines lost about 30% each. Its edge routers' window refused 5% of its requests, while the other room refused none. A router leaves
  its zone only when no node there can serve. With two nodes in a room, one slow machine is half of its capacity.
- **The takeover took about 12 s at both sizes,** as on one host.
- **One starved survivor kept 151 of the 4,096 shards `unavailable`.** It had lost 60% of its cores and missed outcomes before the cut, which is the [documented case](../docs/two-rooms.md#what-happens). They resumed only 23 to 25 s after the heal, while the
  returning room caught up over those links.
- **Replies were late only where the generator was starved.** All 607 were on seven load machines that had lost 23% to 53% of their cores, and nearly all were timeouts. The latest was 107 ms after its deadline, and those
  machines also sent up to 62 ms late. The library's margin is 25 ms. The audit's power losses, in which 0.5.0 was 148 ms late, were not repeated on separate machines.
