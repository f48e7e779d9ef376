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
| Nodes act on a version only once most have stored it | Closes every case. It adds a round to each change, and stops all changes while half of the nodes are silent. Not built. |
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

## What remains

These follow from reading, and have no test.

- **Stale controllers together with more faults.** The lost versions must have reached only nodes that are all still down. A result can
  then still run again in three cases: a recovery from two disks of which one is stale; a leader that has run since before the lost
  versions, but missed them while both other controllers lost them; and a lost recovery at a time when most nodes were dead. Only the
  first option of finding 4 closes them.
- **A changed retention is not confirmed like a deletion.** A cut-off replica keeps serving a result that the others have let expire and
  run again. After a retention is shortened and lengthened, a returning replica can serve an expired result for up to a second while a
  rerun replaces it. A floor on the saved time would need a wall clock in the map, and would still race with the change.
- **Observers that a survivor never saw in a map**, which takes two changes of its observers within one partition.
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
