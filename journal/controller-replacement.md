# Replacing a controller

**Problem.** The leader was stopped, and its empty replacement started at a new address within a second. The catch-up copied the group's
vote, which was for its own name, so it resumed leading. One compute node knew its address. It evicted the rest, and all 4,096 shards were
unavailable. That is three faults.

**It resumed a term that it had not won.** A controller now clears the committed mark of a vote for itself, unless its own disk had that
vote and every voter answered. Always clearing it would add an election to every restart of a whole cluster. With five controllers
this also closes a hole: a silent peer could hold an entry of that term, whose position the forgetful leader would reuse.

**Nodes could not find it.**

| Option | Verdict |
|---|---|
| Controllers dial the compute nodes | No new state, but a second link per pair, and a new direction through firewalls. |
| Addresses in Raft's membership | Changes the library's node type and so the file format, and nodes do not read the membership. |
| Addresses in the map | Chosen. The leader asks each voter for its own address. Followers pass changes on, since the leader may be the one that moved. |

A node dials the stored address and the one in its cluster file in turn. Preferring the map fails after every controller has moved, and
preferring the file fails after they moved one by one.

Names change by the library's learners and joint consensus. The catch-up takes its voters from the newest log that it reads, and needs a
majority of each set of a joint configuration. The first version failed when the leader was the one replaced: the new cluster file no longer
listed it, so the newcomer never dialed it. The catch-up now dials the published controllers, and followers forward the operator's request.

**It evicted a serving cluster.** A leader that hears a minority cannot tell its own isolation from the loss of the rest. I considered
asking the nodes that it does hear whether they still witness the silent ones, but they may be cut off with it. It now evicts nobody while more
than half are silent. That costs little: after a real loss of that size the witnesses are gone too, so the deaths could not be proved anyway.
