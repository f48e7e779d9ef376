# A job is a record of its shard

**Problem.** Submissions and cancellations had their own replication: announcements, copies, tombstones in bounded tables, and a handover
for shard moves. Each path of the shards needed a twin, and most job bugs were a missing twin. Three stayed open: a cancelled job ran if its only
copies were away, a finished job ran again from a returning disk, and a cancel needed every replica.

**Change.** Each job is one Paxos register beside its outcome ([claims](../docs/internals/claims.md#job-registers)). A higher ballot
supersedes a stale copy, wherever and whenever that returns.

**What the first design got wrong.**

- A submit that simply stores `Pending` revives a cancelled job: a router fails over, the second copy is accepted and cancelled, and then the first
  node continues. The model check finds this. A submit now names the ended generation, and learns it only before its device confirms.
- A cancel that found nothing would have to store a record to fence an unfinished submit, so anyone could fill the disks. Only a read that
  finds a promise stores one.
- Backups cannot name generations, since ballots repeat after a rollback of the disks. They keep a random identifier, in their old format.
- A replica cannot refuse a store for lack of capacity, since catch-up brings the record anyway. Reservations precede the store, and
  `function retire` uses them too.
- `reset` does not end a pending job. It also clears a single crashed attempt, after which the job must still run.

**Migration.** Each disk converts its own submissions at its first start, under ballots of configuration 0 that order the disks by the
cancellations and the map that they have seen. The old tombstones name no key, so they stay, and a replica that is sent a converted job for which it has
one supersedes it.

**Costs.**

- A job that has ended leaves a permanent record without inputs, and so does the first successful cancel of a call.
- A cancel takes three more round trips and two syncs. Beside a replica that has just failed it takes up to 0.95 s instead of 0.65 s.
- A cancel that overlaps a submit of the same job can find a generation that it has not read, and replied `unavailable` until it [locked the register](cancel-locks-the-register.md).
- The update lengthens the time between a cancel's stop and its commit. In a kill test, a call that arrived then restarted the cancelled work: its node
  had the fence before any replica had a cutoff. [A fence now brings its cutoff](fence-ahead-of-the-commit.md).
- A job's run starts one read after its grant. It keeps its slot from lower priorities for up to 20 ms meanwhile.

**Found in review.**

- The outcome and the job's end are two writes. If the executor crashed between them, and the outcome expired or was deleted or reset before a replica
  noticed it, the job ran again. The outcome now names the job's generation, and a replica ends that job before it drops the outcome. Ending it together
  with the outcome's store would be wrong: one replica could spread the end of a job whose outcome was never saved.
- Acceptance takes longer than a run that fails at once, so the transient error answered half of the submits during a function's outage. The job is now
  parked until its submit has its reply.

**Limit.** An outcome named only the generation that its executor had read, until [replicas retained outcomes](replica-retains-job-outcome.md). After such a crash and removal, a job still ran if a further submit had
joined it on another node, if it was accepted only after its run had ended, or if a plain call produced the outcome.
