# Leases and fencing

**Problem.** Work may rerun only after its executor is dead, and a paused or partitioned node looks dead without being so.
Waiting for a lease costs about 11 s, which is too long for an ordinary crash.

## Proof from the host

| Option | Verdict |
|---|---|
| The supervisor remembers its own children | Fails when the supervisor is killed too. After a whole cluster is killed, nobody is provably dead and no witness is left to fence anyone, so it never recovers. |
| A pid file or `flock` in the data directory | Lost with the disk: every restart with an empty disk would wait for the lease. |
| Pid and start time in the map, checked against `/proc` | Says nothing about workers, and needs another round trip. |
| An abstract Unix socket that every descendant inherits | Chosen. Binding it proves that no holder is left, with no disk. Its identifier includes the boot and the network namespace. |

The socket misses a container restart (new namespace) and a changed port, so a `flock` on the directory and a small record cover those, and reboots.
These options were reasoned about, and only the last was built. A registration carries a launch sequence number: without it, a
delayed registration of a dead process would "prove" its living successor dead.

A crashed plan reruns after 0.05, 0.06 and 0.05 s. By lease, with the whole process group stopped, the kernel timer killed the node after 9.8,
9.8 and 9.2 s and the rerun began after 11.8, 11.3 and 10.3 s (debug build, load average about 50 on 32 cores).

To kill workers while the supervisor is stopped, one idea was a pipe with `F_SETSIG` that sends SIGCONT to the supervisor when the node dies.
It needs no extra process, but a paused node would then restart by itself. Each worker has a reaper process instead.

## Choosing witnesses

The obvious choice is the next node in each zone. It is even, and no small set of nodes witnesses only itself. But three holders then share one witness set, and a
witness renews only while it has a lease of its own. With 150 nodes on a virtual clock, no controllers, and two witnesses of one node killed:

| Offset of a witness | Nodes that still claim after 300 s |
|---|---|
| 1 in every zone | 49 |
| Different for each pair of zones | at least 145 |

With three nodes there are only two possible witnesses, and one death in a controller outage would stop the other two. Each node is
therefore its own third witness there. The price is that two lost nodes of three cannot be fenced, when the third could not serve anyway.

## A leader's own silence

A leader that is paused for over 10 s and resumes in the same term sees every node as silent. Evicting them is safe, but
restarts the whole cluster. The leader now restarts its eviction timers after 3 s without its quorum or without any heartbeat.
The controller-outage test fails when that is removed.

## Model check

stateright runs the production `Holder`, `Witness` and `Grantor` with one holder, four witnesses and a deposed leader, in time steps of 5.5 s.
All actions together were estimated at over 10^8 states, so three scenarios are enumerated and their union is sampled.

| Scenario | States, 2 time steps | 3 time steps |
|---|---|---|
| Leader change | 36,518 | 127,630 |
| Witness death | 237,798 | 1,265,245 |
| Witness set change | 657,524 | 2,671,399 |

None has a violation. Removing any of the ten rules in `rules.rs` gives a counterexample of 7 to 10 actions.
At first the rule about the acknowledged witness set seemed unnecessary. The model was wrong: the witness that leaves the set never had a
lease in that scenario, so it could not renew. Only the removal test showed that; the corrected scenario has four times the states.

An acknowledgement that retires a witness set must count as a controller renewal, because a lease from the old set may have begun just before it.
