# Losing a zone, and devices that fall behind

## Problem

The full port ran on 230 machines: 150 compute nodes with 8 workers each, 400 edge routers, 9 zone routers,
30,000 devices and 60,000 image requests/s. Steady p99 was about 105 ms.

- With one of three zones cut off, about 25% of requests were busy or late, although 800 workers remained and 600 were needed.
- Several of the 21 load processes fell 60 ms behind and stayed collapsed, with up to 430,000 resends for 390,000 requests.
- When a silent compute machine returned, p99 was 575 ms for one second.

## The failover list

The list was the edge routers an eighth, a half, a quarter and three quarters of the way round the cluster file. It assumed
that a zone's edge routers are consecutive. Here, machines of 8 edge routers took the zones in turn. An offset of 50 is 6.25
machines, so three devices in four dialed their own lost zone first. The others, and then those at the offset of 200, all
reached the next zone. That zone needed all of its 400 workers, while the third used half of its own.

| Option | Outcome |
|---|---|
| Other fixed offsets | Some layout defeats each set. Rejected. |
| Four random edge routers | One device in 81 (calculated) has its whole list in the lost zone. Rejected. |
| One random edge router of each other zone, then others, on distinct hosts | Built: `select_spread_edges` |

The cost is that a device whose edge router alone fails uses another zone until that router returns.

## Spilled images

A link was measured for congestion only while it carried 320 Interests a second. No edge router spills that many, but 133 of
them can saturate three zone routers, so none ever saw the backlog. On a link to a router, each attached KiB now counts as one
Interest. While its zone routers are congested, an edge router queues at the replica. This is tested in virtual time only.

Spilling without the image was considered and not built: the executor would pull it through the same zone routers.

## A late device

A suspicion costs a TLS handshake, an offer and an upload, and the spare connection is closed at the next idle moment. So a
process that was late for lack of CPU made more work for itself with every call. This is read from the code, not profiled.

| Change | Reason |
|---|---|
| A timer that is over 20 ms late extends the probe's timeout by four times its lateness | The probe and its answer wait for the same event loop |
| A false suspicion doubles the extension and adds 100 ms, up to 1 s | Timers can be on time while reads are behind |
| A reply within 100 ms resets the extension | A healthy device keeps its 200 ms failover |
| No spare connection is dialed early during an extension | Handshakes are the largest avoidable cost |
| A send queue that shrinks after the probe counts as a round trip | The probe waits behind uploads in the socket |
| A call attaches its inputs at most twice | Later attempts upload only if an executor pulls |

Each has a virtual-time test. No starved process was measured after the change. `bench` also starts one load process per
64 MB/s of images instead of 200, and a part of a divided run may use half of its machine's cores.

## A node that returns

After 2 s or more of silence, a next hop is the last choice for 2 s from its first reply. The guess is that it answers probes
before it has its lease and its links to other replicas. Twelve compute nodes did not show the 575 ms second without this
change, so its gain is unmeasured.

## Measurements

24 machines: 12 compute nodes with 8 workers, 3 zone routers, 30 edge routers and 3 load machines. One zone was cut off, which
left 64 workers. Each row is one run, and the changes were measured only together.

| Code | Requests/s | Cut off for | Result |
|---|---|---|---|
| Before | 4,800 | 14 s | No busy reply; 12 failures in the run, some of them from an earlier loss of one machine. p99 was 333, 294 and 237 ms, then 53 to 71. |
| After | 4,800 | 14 s | No busy reply; 44 failures in the first 200 ms, and 5 `unavailable` at the heal. p99 was 402, 252 and 239 ms, then 55 to 99. |
| Before | 5,600 | 22 s | 7,351 busy replies, about 5% of the requests until 3 s after the heal |
| After | 5,600 | 22 s | Invalid: the load of an aborted run overlapped the first 18 s. Busy replies continued after that. |
| After | 5,600 | 14 s | A second fault overlapped: a node of another zone had been cut off for 22 s, and returned as the zone was lost. 12,740 requests timed out, until 4 s after the heal. Not investigated. |

This size does not reproduce the collapse at 4,800 requests/s, and 5,600 needs about 90% of the remaining workers. So these runs
show no gain. The full port has not been run with the changes.

## Not explained

In the full port, p99 was 200 to 290 ms for 20 s after a rollback to version 1. The median did not move, the share of results
above 50 ms did not rise, and the slowest took 400 to 900 ms. That points to a few nodes, not to a change of path.

| Guess | Finding |
|---|---|
| Edge routers leave their direct links | That would move the median |
| The kernel writes the 200 MB package back 30 s after the deployment | Each chunk is synced as it arrives |
| The rollback itself | The same deployment, 5% share, switch, rollback and retirement on 12 nodes at 4,800 requests/s: p99 47 to 63 ms throughout the activations, against about 52 before |

Two more load processes collapsed during those 20 s, and a node had rejoined about 35 s earlier. Neither was ruled out.

## The full port after these changes

One zone was cut off from second 12 to second 32 of a 45 s run at 60,000 requests/s. 120,834 requests got `busy` and 105,699 failed, of
2,700,045. Load machines that kept up lost about 7,000 each, or a ninth of what they sent during the outage, against about a quarter
before. These were other machines, so the gain is not established, and the goal of 99.9% is far off. Zone routers used 1.3 cores against
0.1 when steady, so much still spills. `bench` also counted two missing replies, which are not diagnosed.

Three of the twenty load machines still collapsed under steady load, with four processes each. So the longer probe timeout did not cure
the starved device.

## Latency when a zone returns

On 48 compute machines at 19,200 requests/s, a zone returned after 17 s. No request failed, but p99 went from 70 ms to 304 and 210 ms
for two seconds. The goal is steady p99 plus 30 ms. The same layout was run seven more times on other machines, with temporary switches
and timers around the engine's inputs. Each row is one run, and no request failed after any heal. No variant met the goal, so none was kept.

| Variant | p99 in the 5 s before the heal, ms | p99 of each second from the heal, ms |
|---|---|---|
| Unchanged | 54 to 62 | 132, 91, 61 |
| Unchanged, again | 63 to 86 | 108, 121, 62 |
| Fetches of 48 keys, 4,000 keys/s per receiver | 67 to 117 | 190, 119, 97, 164, 67 |
| Fetches of 48 keys, 10,000 keys/s per receiver | 59 to 65 | 133, 92, 105, 81, 87, 82, 51 |
| A returned replica counts as slow for 5 s | 63 to 80 | 119, 139, 62 |
| A parked catch-up message resumes at its first missing key | 68 to 78 | 130, 155, 75 |
| Catch-up starts 4 s late, as a diagnostic | 51 to 57 | 108, 63, 58, 63, 85, 116, 63 |

The last row separates two causes of similar size.

- **The heal itself.** With catch-up delayed, the first second still reached 108 ms. The zone's nodes reconnect and rejoin then. The latency
  probe that bypasses Nearfield also rose, from a p99 of 23 to 42 ms, so part of it is the test network or its machines. Handshakes were not timed.
- **Catch-up and reconfiguration on the sources.** The returned nodes have restarted, so they vote only after they have copied. In the
  busiest half second, a source's engine took about 140 ms against 22 ms before: 44 ms after completed reads and syncs (mostly, it seems,
  on parked catch-up messages), 26 ms on listings, 25 ms at the ends of batches, 15 ms on 32 map versions and 13 ms on fetches. The sources'
  acknowledgements to each other went from 2.2 to 4.4 ms.

| Wrong guess | Finding |
|---|---|
| A busy returned replica delays the first quorum | It acknowledged in 3.7 to 3.9 ms, no slower than the sources. Bypassing it only added gap reports. |
| Pacing the fetches removes the delay | It lowered the sources' peak load, but the copy took 2 to 3.5 s instead of about 1 s, and p99 stayed high for longer. |
| Checking a parked message's keys again on each retry dominates | The time after completed reads and syncs did not fall: 76 ms in 2 s, against 60 ms without the change. |

Not tried: fewer map versions per return (about 60 a second now), and spreading the reconnections over a longer time. On a network that is
short of packets, [feedback](congestion-feedback.md) mattered more than either.

## Old against new on 48 machines

One cluster ran 0.4.0 and a build of the new load mechanisms, once each, at 19,200 requests/s with a 17 s partition.

| | 0.4.0 | New |
|---|---|---|
| Steady p99, ms | 58 | 63 |
| Without a result, from 2 s after the cut | 4.3% | 2 of 270,614, at a p99 of 73 |
| In the 18 s after the return | 3.9% | None |
| Interests at compute nodes during the cut, against steady | 3.1 | 1.11 |
| Without a result at 1.62 times the load | 12.3% | None |

A full-disk test later showed that `busy` relayed by a zone router carries no delay, so the edge window took full disks for a backlog, and
refused a request after space had returned. An edge router with direct links now ignores those replies.

## Six nodes observed a whole zone

At the full port 11% to 12% of the requests failed for 6 to 9 s after a return, and none did on 48 machines. Four changes followed.
The first two were guesses from a small cluster and from one host. The cause was found only by sampling every node's counters each second.

### Two limits that did not cure it

| Change | Evidence before | Gain by itself |
|---|---|---|
| A replica that is saving outcomes limits its copy rate | On twelve machines, the event loops' CPU time rose by up to 90% in the second of a return. | With the next row, that second's p99 went from 303 and 138 ms to 93 and 129. At twelve nodes the next row's limit is 12 ms, so it probably adds little. |
| Map versions are 1 ms apart per compute node | On one host, 50 returning nodes caused 300 versions, and each node applies and syncs every one. | About 50 versions per return at the full port. Its effect on latency was not measured alone. |

The copy limit is at the source, since several receivers share it. Its options:

| Option | Outcome |
|---|---|
| A fixed rate | Never ends if writes are faster. Each write therefore allows four more copies. |
| A pause in proportion to the receiver's round trip | Calculated: at 30 ms between zones it copies more slowly than the port writes. Not built. |
| Always 64 outcomes a reply | A test with 8,000 writes/s never caught up, at one reply per round trip. The batch now grows with the writes, to 256. |

With both limits the full port was worse than before: 16% failed in the 12 s after a return, and five surviving nodes were killed by their own lease timers.

### The cause

The nodes that stalled were the first three of each surviving zone. A replica's observers are the nodes that follow its ID in each other zone,
and `bootstrap` numbered the nodes in the order of the cluster file. So all 50 nodes of a zone had the same six observers. They recorded every gap
report of the cluster, and sent 40,000 segments a second against 14,000. For each map version they also searched all 250 copysets for each stored report,
and each closed gap searched all reports. I did not profile an observer, so which search stalled them is inferred from the code.

| Option | Outcome |
|---|---|
| Choose observers by the replica's rank in its zone | It would also help existing clusters. But a 0.4.0 coordinator would report to the old set while a survivor asks the new one, which could run a request twice. Rejected. |
| **`bootstrap` alternates the zones' IDs, and both searches use an index** | Chosen. No protocol changes. A cluster from 0.4.0, or one that grew a zone at a time, keeps its six observers and gains only the indexes. That case has not been run. |

The same run found a panic. A deferred lookup that timed out in the wake-up of a sweep was started again, and outlived its job.

### Hand-offs were a positive feedback

No node stalled after that, but claims still took 18 ms during a cut and 30 ms after it, against 5. A job moved once it would wait 10 ms, so slow claims moved
up to 28% of the jobs. Each move costs the image again, a claim on two remote replicas, and during a cut a gap report to six observers. The threshold
is now six round trips, which is 24 ms on a healthy test network. 48 machines, one run each, p99 in ms:

| Load; threshold | Seconds 2 to 6 of the cut | The 2 s after the return | The next 3 s | Hand-offs/s in those 3 s | `busy` |
|---|---|---|---|---|---|
| 1.1 times; 10 ms | 102 | 310 | 158 | 1,227 | 0 |
| 1.1 times; four round trips | 80 | 246 | 152 | 714 | 0 |
| 1.25 times; 10 ms | 234 | 369 | 325 | 4,077 | 111 |
| 1.25 times; eight round trips | 175 | 201 | 184 | 1,059 | 26 |

### The full port after each step

Each row is another set of machines, with two cores per compute machine, and a build without LTO.

| Build | From 1 s after the cut: p99; without a result | Without a result after the return |
|---|---|---|
| Both limits | 417; 0.14% | 16% for 12 s, and no recovery before the next cut |
| And the observers | 455, 348; 0.48%, 0.14% | 2.8% and 2.9% of 9 s |
| And the hand-off threshold | 229, 243; 0.008%, 0.006% | 3.3% and 1.8% of 8 s |
| The same machines, with the zone's packets dropped instead of its tunnels closed | 439; 0.32% | 0.17% of 9 s |

The remaining failures are `busy`, nearly all in the first 2 s. A partition of the test network closes its tunnels, so a heal opens about 70,000 connections, against 28,000
when packets are only dropped. The floor's p99 is then 210 to 310 ms, while the nodes' own CPU time has not yet risen. A surviving machine
already uses 1.4 of its 2 cores, of which the node has 0.45, and another 0.2 is stolen. A queue of eight per slot holds only 160 ms of the resulting backlog.
A longer default queue would hold it, but doubling it also doubles every latency under a lasting overload, so it stays.

The emulator's case with a limit on packets still fails: 0%, 12% and 18% had no result after the heal, on a busy host.

### The full port with four cores per compute machine

If the tunnels' CPU time caused the remaining failures, more cores should end them with no change to the product. One run of fd6d3e0, with LTO,
had three cuts of 18 s. In the 9 s after the returns, 224, 0 and 0 of about 523,000 requests failed, and all 224 came from one load machine.
These are other machines than above, so it is evidence and no controlled comparison.

The hosts were crowded: about 90 cores were stolen from the servers. Two load machines lost up to 5 of their 8 cores for seconds at a time, and retransmitted
ten times as much as the rest. They had 10,499 of the 11,034 failed images and all 1,243 late replies, with and without a fault. I first read their failures
as an effect of the leader's pause, which they overlapped. One more machine's records were lost, because I fetched before its last plan had ended.

| Seconds | Situation | All 35 machines: p99; floor; failed | Without those two |
|---|---|---|---|
| 10 to 22 | Steady | 123; 112; 0 | 115; 104; 0 |
| 51 to 63 | Steady | 78; 80; 0 | 76; 74; 0 |
| 91 to 102 | Steady | 201; 121; 187 | 105; 110; 0 |
| 130 to 142 | Steady | 77; 58; 0 | 77; 59; 0 |
| 25 to 41 | First cut, from 2 s | 137; 91; 0 | 136; 73; 0 |
| 65 to 81 | Second cut, from 1 s | 129; 75; 1 | 128; 72; 1 |
| 104 to 122 | Third cut, from 1 s | 166; 88; 2 | 134; 72; 0 |
| 41 to 50 | First return | 360; 114; 224 | 145; 86; 0 |
| 81 to 90 | Second return | 179; 143; 0 | 177; 117; 0 |
| 122 to 131 | Third return | 156; 80; 0 | 129; 71; 0 |
| 144 to 157 | After a compute machine fell silent | 105; 92; 0 | 106; 95; 0 |
| 158 to 169 | After a router machine did | 123; 117; 0 | 111; 110; 0 |
| 170 to 177 | The leader is paused | Over 1% failed; 94; 3,385 | 93; 85; 0 |
| 199 to 211 | A compute machine sends 20 ms late | 270; 126; 25 | 102; 102; 0 |
| 219 to 232 | A disk has 200 operations/s | 445; 117; 109 | 102; 98; 0 |

The second cut took about 0.3 s to reach all machines, and 534 requests of that interval timed out, on every load machine. They had probably been claimed
in the lost zone, and so waited for its leases. The other two cuts lost 4 and 12 in their first second.
