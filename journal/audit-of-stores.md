# Auditing stores, power losses, worker pools and device libraries

**Problem.** The audit recorded HTTP callers and its own worker, on stores too small for a result file to matter, and no fault dropped
an unsynced write. Release 0.7.0 added I/O threads, bulk repair, expiry by file, a conversion of every store, two kinds of worker
pools and three libraries. An independent tester (a model that wrote none of the product) extended it. All runs shared a 32-core host with
a load average of 40 to 170.

## Design

Every new scenario writes the existing records, so the existing checks judge it.

| Question | Options | Chosen |
|---|---|---|
| How to record a library | A recorder in each language, or the conformance drivers | The drivers: one adapter serves all four. They print no error message, so function errors stay with HTTP. |
| How to start I/O threads | The audit's client, or `nearfield bench` beside it | `bench`, on two nodes. Python cannot keep an event loop at half a core. |
| How to show that one disk is complete | Read through a quorum; stop its peers; erase its peers | Erase them. A quorum hides a loss and repairs it. Without peers, a copy that lacks its commit mark looks like a lost one. |
| How to hit an import or a conversion | A fixed delay, or the size of the result files | The size, which is also the evidence. |

## What it found

- **A bulk import dropped the commit mark of about 1% of results**: 48 and 63 of 6,000, against none before the import and none in release 0.6.0.
  The mark that follows a flush is a repeated record, which the export skipped. Nothing was lost, but the repaired replica could not serve
  those results alone. The first version of the completeness check, which only stopped the peers, showed it.
- **A saved result got `busy`** when a router's queue to its replica was full: 6 of 22,350 requests, with frames on nodes that lacked CPU time.
- The upgrade audit no longer ran, since it sent the new release's `fault` to the old release's `up`.

## Where the audit itself was wrong

| Fault | How it showed | Change |
|---|---|---|
| The frame scenario started no I/O thread, because `bench` lacked its function. | Its state check failed, and nothing else did. | Declare the function. |
| The power losses missed a missing sync. | With `O_DSYNC` removed from the log by a preloaded library, three runs of `repair` passed. A new imported file triggered each cut, and the sources have then just flushed. | A random delay caught it in one run of two. A further cut before the import caught it in both. |
| A remount reused the file system that had been shut down. | `EIO` | Wait until the dying sandboxes have released the loop device. |
| Check 4a dated a lease's end by the death of the run's worker. | Two elastic runs finished just after their node was cut off. Their workers stopped 1 s later, and the reruns came at 11.2 s, while the evicted node's process lived. | Such a rerun must start at least 9.5 s into the isolation. No other function gets that rule. |
| Check 4c counted any lease expiry of a node as a crash. | Two reviewers (models) built histories that it wrongly accepted. | Only an expiry that killed the worker of a recorded run counts, and only from 8.5 s into an isolation. |
| The latest heartbeat of an isolation is not its expiry. | A node killed its busy workers at 9.4 s, and its idle ones lived until 13 s. | Only heartbeats within 1.1 s of that of the run's worker count. |
| A phase ended 0.14 s after an edge router's restart. | Six calls saw the closed connections in the next phase. | The phase lasts 1 s longer. |
| The Java and Node.js drivers waited for a CPU. | 20 of about 9,500 library calls were up to 0.64 s late. | The drivers' run-queue delay counts as the client's. A library that blocks or computes is not excused. |

## Not covered

The library and frame scenarios need idle cores. At a load average of 150 to 200 on 20 cores, no event loop reached the half core that starts I/O
threads. The Node.js driver fell behind its open-loop load and answered many calls seconds late, while C and Python kept their
deadlines. Whether its cost per call grows with the backlog was not measured.

A power loss keeps the boot ID, tears no sector, and hits all nodes at once. The libraries send no jobs or references.

## The repetition after the last fix

All 14 scenarios ran once against commit 0c9bab1e, on 16 cores, five at a time. They recorded 480,971 requests under 101 faults. No result was wrong or lost, and no two runs
overlapped. Twelve scenarios had no violation, among them the frame mix on threaded nodes, both partition audits, and the power losses during an import and a conversion. Two had one each, and
no check was changed for them:

| Scenario | Violation | What the records show |
|---|---|---|
| Elastic and `async def` workers | 4a: a rerun began 2.2 s before the first executor's process exited | The first run finished 0.7 s after its node was cut off, so it could not be saved. Its worker was replaced 0.1 s later for another request's cancel or timeout. The node killed all workers at the end of its lease, 9 s into the cut, and the rerun began at 11.5 s. This is the elastic case above, for which the check has a rule, with an `async def` worker, for which it has none. |
| Device libraries | 2a: one reply was 275 ms late | The TypeScript library returned a result to a call with a deadline of 15 ms. Its driver had waited 69 ms for a CPU, which does not explain the rest. The cause is unknown. |
