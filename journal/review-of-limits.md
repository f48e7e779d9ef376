# Which known issues no system can fix

Eleven known issues were put forward as limits. An independent reviewer (a model), which wrote none of the code, tried to refute each with a
mechanism that keeps the [guarantees](../docs/guarantees.md) and does not stop an ordinary restart. The verdicts come from reading the
arguments, the tests and the code, without experiments. Each argument names two histories that the nodes cannot distinguish, and that
require different behavior.

## Arguments that hold

| Case | The two histories | Refutation tried, and why it fails |
|---|---|---|
| [A cut-off edge router serves a revoked device](cut-off-edge-serves-revoked-device.md) | The router receives the same packets with and without the revocation. Without it, it must serve. | Relaying revocations between nodes is built, so only a partition remains. A lease refuses every device of a cut-off zone. |
| [Given-up nodes return with stale controllers](forced-removal-in-lost-versions.md) | Every running process has the state of a power loss before the removal. | Waiting for every member misses a node that the stale map does not list. Revoking the given-up nodes' certificates is lost with the same disks. |
| [A cancelled job runs from copies of all disks](restored-cancelled-job.md) | The copies are the same with and without the later cancel. Without it, the job must run. | A device that has submitted may be gone, so it cannot be asked. A hardware counter would detect the rollback, but not which jobs were cancelled. |
| [A fault is saved as an error](indistinguishable-faults.md) | A fault and a bad input can give the same calls, output and exit code. | Rerunning elsewhere repeats side effects, and an outage can fail both runs. Only the duration can be bounded, and [now is](errors-expire.md). |
| Two lost disks | The third replica is the same whether nothing was saved, or a result on the other two. | A third synchronous copy moves the bound by one disk, and stops a shard at a single loss. A witness of the save can only make the shard wait, which it does until the operator gives the disks up. |
| A frozen guest | The guest observes no elapsed time, and its peers observe a crash, after which they must rerun. | A fencing token protects the saved result, as it does already, but cannot stop an arbitrary process. Only the hypervisor can. |
| [Release 0.5.0 has lengthened a retention](revived-by-old-leader.md) | One disk has the result. Either it expired first and that disk is stale, or it was live and the disk with its second copy is stale. | The old expiry is in the outcome, but the time of the change is nowhere. Later outcomes' dates only bound it, and an idle function has none. |
| [A deletion between two sets of copies](refusing-forks.md) | The second set has results from a term outside the deletion's history. That term preceded the deletion, or followed it before a late `restore`. | Deleting all such terms erases delivered results in the second history. |

The last holds only because no wall clock is trusted. With correct clocks, the time bound of release 0.6.0 deleted those results. It also
erased later ones when clocks were wrong, and within the deletion's second.

## Arguments that fail

**`restore` misses a result after running nodes were copied in turn.** A disk can hold an outcome whose map version no copied map has, and
the new history uses that number again. The evidence was available and was not stored. Messages that carry outcomes can name their sender's
map position. A replica that is behind that position writes it in the same batch, and reports it when it registers. Controllers that lack it
then ask for a recovery, which skips those numbers. After an ordinary restart they have it. This adds no bytes to an outcome.

**A job runs again after a crash between its outcome and its end.** Both records are on the same replicas, so nothing is unknowable. The
case needs no operator either: expiry removes the outcome too, with a retention of a few seconds, or with an error's 60 s while the shard
has no quorum. An outcome can name the job's generation. A replica then hides an ended outcome from callers, but keeps it until that
generation has ended. Writing the job's end in the outcome's batch would be wrong: one replica could spread the end without a committed
outcome.

**An expired result returns after every controller starts from an old disk.** This [argument](age-counter.md#what-remains) holds if most
compute disks go back too, since no evidence is left. It fails if most compute nodes were only down while the counter advanced. The leader
can stop advancing it unless half of the members have synced the previous value. Restarted controllers wait for most members anyway, so one
of those has it. Nothing then expires while most compute nodes are down.
