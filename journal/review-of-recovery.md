# A review of recovery, catch-up, leases and deletion

**Problem.** Directed schedules broke release 0.3.0 where random faults had not. After those fixes, a model that had written none of the
code read it for more schedules of that kind. Each finding below was first a failing test. The tests are in
`crates/nearfield-claims/tests/cluster` unless a finding names another file.

Findings 1 to 5 share one cause: an argument that holds if every node has the current map. The model check scripts the controllers and
omits gap reports, and these schedules need a particular node to miss particular versions.

## Findings

### 1. A survivor is bypassed after its check

A replica that is dead in the map is only known to hold no claim. It keeps voting until it hears of its death.

1. Replicas A and B lose their links to the controllers and their witnesses, and are declared dead.
2. Coordinator F misses that version. Survivor S asks its observers, and no gap is on record.
3. F claims and stores on A and B, reports the gap of S, and replies. Its operation ends.
4. F gets the map and has nothing to reassert. The shard opens from S, and the request runs again. No disk was lost.

| Option | Verdict |
|---|---|
| Replicas vote only with a lease | Not enough: F may hold votes from before the deaths, and report the gap later. |
| Check after every node has reasserted | Sound, but it adds a map version to each recovery. |
| Observers answer only once they have the recovery's map | Sound, but a query that overtakes the map waits 250 ms for its retransmission. |
| Observers record no gap of a shard without a quorum, and none while their map is older than a recovery that they have answered | Chosen. It adds no message. |

### 2. A late grant counts as informing the survivor

The same, except that F's repeated claim reaches S after S has marked its unfinished claims as in doubt. S granted it, so F needed no gap
report, and the grant was never in doubt. A grant now counts only if its vote could be part of a quorum.

### 3. A gap is reported to former observers

A join replaced one of six observers. S forgot the former set at its next poll, 750 ms later, which assumed that every coordinator had
the new map by then. A coordinator that had not reached the replaced observer and three others. S later heard from the new observer and the
remaining two, and passed.

| Option | Verdict |
|---|---|
| Keep former sets for longer | A one-way partition lets a map lag without limit. |
| A replaced observer refuses reports | It may lag too. |
| The controllers publish the oldest map in use | Sound, but it goes through the agent and every driver. |
| Each vote names the map version of its replica's observers, below which a coordinator bypasses nobody. S keeps a former set until it has polled a peer with the newer map | Chosen. A bypass needs that peer's vote, which either preceded the poll or names the version. |

### 4. A stale map that most nodes confirm

Only A and B receive the version that lists S as incomplete, so they bypass it without reports. They stop, and the controllers restart
from older disks. Most nodes confirm the old map, S passes its check, and delivered results run again. This had been recorded as a limit
of detection, not as a lost result.

| Option | Verdict |
|---|---|
| Nodes act on a version only once most have stored it | Closes most cases (see finding 8). It adds a round to each change, and stops all changes while half of the nodes are silent. Not built. |
| A new controller process waits for every node | One destroyed machine would stop the whole cluster. |
| A shard continues from a live survivor only if the controller process has heard from the missing members | Chosen. Followers hear from every node when a link opens, so losing the leader together with two replicas still recovers. |

A message from the leader could make a node send that first heartbeat to the leader alone. It now always goes to every controller.

### 5. A seal that a lost version has opened is abandoned

`bootstrap --recover` treats a sealed copyset as possibly open. A restarted controller that noticed nothing did not: it abandoned the seal
when a receiver stayed silent, and the former members served without that receiver's outcomes. The seal now stays until the process has
heard from every receiver, and `status` names them. The test, in `crates/nearfield-control/tests/membership/lineage.rs`, checks the
controller's decision and has no data.

### 6. A deleted outcome is reported after `delete` has returned

An executor's store is delayed, the deletion is confirmed, and a new request joins the operation. It got the deleted bytes, and the next
request got those of a rerun. The outcome is now checked when it is reported, and after a download. Checking only there would make a
coordinator spin against a replica that lacks the deletion, so such a vote counts as an abstention.

Two results reach a device after that check: the reply to a hand-off, and a large result that is being hashed. Neither carries a map
version, so a new deletion makes the node read both again (`crates/nearfield-compute/tests/node/deletion.rs`).

### 7. A transient error hides a saved result

A replica repeated a transient error in place of its vote for up to a run's duration, even if the notice had arrived late and it held the
rerun's result. It now repeats one only while it has no outcome.

### 8. Stale controllers together with other faults

The first pass left findings 8 to 10 as suspicions. Each schedule below then ran a delivered result again, or contradicted it, in a test.
In all of `stale_controllers.rs`, the nodes that have the lost versions stay down.

| Schedule | Fix | Cost |
|---|---|---|
| As in finding 4, but S restarts and A returns with a stale disk. Both disks pass their checks. | No recovery without a disk while the process has not heard from the missing replica. | A power loss that restarts every controller and destroys a machine waits for `node remove --force`. |
| A controller has heard from A and B, and misses the versions that its peers commit and then lose. | Unless it leads with a quorum from the last 600 ms, a controller discards the nodes' reports when a link to another controller opens, and asks for new ones. | One heartbeat per node. The controller then has the limits of a new process. |
| Five of nine nodes are dead in the map but running. The rest recover from S and stop. The five confirm the old map, and A and B serve again. | A `Survivor` recovery opens once half of the members have synced its seal. A confirmed controller then has the seal, which finding 5 keeps. | One sync and one step per node. No such recovery while most nodes are down. |
| Two of four nodes recover from S. Only S returns, with a stale disk, together with A and B. | With four or more nodes, a majority that includes a restarted node needs one node more. | After a restart of the controllers and of any node, 4 nodes need 4 running, 5 need 4, 6 need 5 and 9 need 6. |

The last schedule was found by checking the third fix, and also breaks the first option of finding 4: the two majorities may share only
the stale disk. That option also stops every change while half of the nodes are silent, so it was not built.

The first cost is the largest. A cheaper rule would announce in the map that S is about to be left out, and let A and B act only once a
third node has stored that. A power loss with no such announcement could then recover by itself. Four nodes with two lost have no third
node, so it needs at least five. It was not built.

Discarding the reports at each election was rejected: a leader that is lost together with two replicas would no longer recover.

### 9. Replicas disagree about a retention

| Schedule (`retention.rs`) | Fix |
|---|---|
| C misses a short retention, under which A and B run the request again. It receives the longer one that follows, and answers alone with the old bytes. | The map numbers each retention that has been lengthened. One replica answers only within the shortest that a result has ever had. After that a read takes a quorum, which sees the rerun. |
| A and B miss a longer retention, and expire a result that C has saved under it. | A replica whose map is older than a result keeps it until the expiry in its stamp. |
| A cut-off replica has missed a shorter retention. | `function deploy` confirms it like a deletion, clears the routers' caches, and fails with the names of the silent nodes. |

Deleting every result that any earlier retention has ended would be simpler, but needs a wall clock in the map. Without one, a longer
retention could not apply to saved results. The third schedule cannot be prevented while a cut-off zone may serve what it holds.

### 10. Observers that the survivor never saw

S receives no map while two nodes join, record its gap together with A and B, and three more join. S then asks its first and its third
set of observers, and passes (`unseen_observers.rs`). A disk that returns after the same changes passes too.

The map now counts the changes of the nodes that hold shards. A replica that skips a count adds an empty set of observers, which can
deny no gap, until its next poll. Its disk stores the count for a successor. Keeping every former set in the map would let such a
survivor continue, but the list would grow without limit.

The first version of this test removed the joined nodes again, and passed without the fix: their shards could not move away in time.

### 11. Lost versions that change the set of members

Five of nine nodes stop. One node joins, or one of the five is removed without `--force`. The four that run are then enough for half of
the members, and recover from S. They stop, and the five return together with a stale disk of S and stale controllers. Six of nine
confirm the old map, and the result runs again. Both variants reproduced (`stale_controllers.rs`).

| Option | Verdict |
|---|---|
| The stale controller asks more nodes | Not enough: with enough joins, the only old member that stored the recovery is the stale disk. |
| Admit a join only while half of the members respond | They may stop before they store it. It also refuses the nodes that a damaged cluster needs. |
| The leader remembers the earlier members | A restart of the controllers forgets them. |
| The map lists each earlier set until half of it has synced the change. No `Survivor` recovery opens meanwhile | Chosen. It costs one step per node and at most one map version per change, and delays no join. |

Take any stale map, and the first change of members in the lost versions. Either a recovery preceded that change, and half of the stale
map's members synced its seal, or it followed, and half of them had synced the change. A confirming majority includes one of those
besides the stale disk.

**Forced removals cannot be detected.** A set is also dropped once every node that has not stored the change is given up, since nothing
else would end the wait after most machines are destroyed. Compare two histories: in one, five of nine nodes are given up and the rest
continue; in the other, all nine merely stop. If the five return with a stale disk of S and stale controllers, every running process has
the same state in both. A rule that waits in the first also waits in the second, so it would need every node after each restart of the
controllers. The same holds for two replicas of one shard that are given up, which already forfeits their results.

### 12. A stale map from before the first start

Two of three nodes start and save a result. The controllers return to the bootstrap map, one of the two is down, the other has an empty
disk, and the third starts for the first time. The shard opened empty, and the result ran again (`stale_controllers.rs`).

The nodes' reports are those of a new cluster, so only the controller can tell the difference. A process that has generated the cluster's
identifier knows that no version is lost, and still opens a shard with two replicas. Any other waits until each replica has reported or
is given up. Seeing the bootstrap entry commit is no proof, because an old log replays it. A lost version may also have opened the shard
on other nodes, so a first opening, like a `Survivor` recovery, waits until half of the nodes have synced its seal. That second rule
follows from reading and has no test of its own.

The suspicion was that a node with generation 0 does not count as a possibly stale disk. That only lets its registration commit: it has
generation 1 before any shard can open, and then counts. Requiring every replica at every first start would be simpler, but one broken
machine would then block part of a new cluster.

### 13. A recovery from one of two voters

A member restarts while another is down, which leaves two voters. Losing one of them leads to a `Disks` recovery, because the other is in
every quorum. Only `Survivor` recoveries waited for half of the nodes, so the schedule of finding 11 ran a result again without any change
of members (`stale_controllers.rs`). Every recovery that omits a voter now waits until half of the nodes have synced its seal.

## What remains

These follow from reading, and have no test.

- **Lost versions with forced removals**, as in finding 11.
- **Two voters in a map of at most three nodes.** `bounding-recovery.md` closes this.
- **A replica that is cut off from the controllers** serves committed results under the retentions and deletions that it knows. A
  retention that is shortened in the nodes' own functions files has no command that could name it.
- **Two empty disks** exceed the stated faults. The shard does not wait, because no missing disk is left that could end the wait.

## Suspicions that were wrong

| Suspicion | Why it fails |
|---|---|
| A deleted outcome's ballot overrides the rerun. | One replica of any quorum has deleted it, and refuses claims up to its counter. After a restart the configuration number is higher. |
| A withdrawal or a release erases the third replica's only knowledge of a result. | An operation with an outcome cannot be cancelled, a release keeps the promise, and an owner's later claim raises the promise to the earlier ballot. |
| A hand-off or a cancellation frees a grant while its function runs. | Only queued jobs are handed off, and a running one is released after its execution has ended. |
| The executor's stale disk hides an attempt that the omitted replica never saw. | The other grantor refuses attempt 1, and each new member merges two sources. |
| A planned restart returns with a stale disk whose cursors skip outcomes. | Cursors are on that same disk. Peers' cursors name a generation, and are cut at its end or discarded. |
| A committed copy answers although only one copy is left. | Committed votes are off while a copy is deferred. |
| A vote from a disk that is then rolled back completes a quorum. | The other vote either precedes the seal and is merged, or excludes the restarted member. |
| A paused coordinator uses an expired permit. | The reactor reads the clock after it has read the votes. |
| Parking reorders a claim and its withdrawal. | Messages of one identity queue behind each other, and a replica refuses a claim that has ended. |
| Two disks after a power loss both lack a result. | Each passes the check alone. Grants, closures and reports are synced before anything relies on them. |
| Router caches double a retention. | Each keeps a result for a sixteenth of it. |
| A lagging node serves a replaced staged version. | It serves only a version that is not staged, and whose digest is its own. |

No schedule was found against the leases themselves. Their proof covers claims; finding 1 came from reading it as covering votes.
