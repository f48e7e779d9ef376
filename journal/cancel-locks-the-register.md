# A cancel locks the job's register

**Problem.** A cancel read the job's generation, had its device confirm, and then ended that generation. A submit in flight could renew it in between, and
the cancel replied `unavailable` without any fault, unlike in release 0.6.0. So did a cancel whose read had missed the only copy of a record. The
simulator excused both.

**Change.** The cancel's first step is a write. It stores a lock in a pending record, or a new generation in any other. A submit treats a locked record as it
treated an ended one already: it has its device confirm, waits while its node holds the cancellation's lock, and then names what it has seen. So each submit
is either before the lock, and is cancelled, or after the cancel, and starts a new job. A lock needs no release. After a refused cancel, the next submit
takes one confirmation.

| Option | Why not |
|---|---|
| End the job by its identifier, whatever its generation | A cancel that is delayed past its `unavailable` would end a job that was submitted after that reply. |
| Read and confirm again | Routers confirm a cancel once, so that two copies cannot both take effect. |
| Reply `cancelled` and leave the later generation | That submit may be a delayed copy from before the cancel. |
| Withhold reservations during a cancel | A submit that has its reservations can still take seconds to store its inputs. |
| Make the first step a bare prepare | The submit retries with a higher ballot, and wins. |
| Lock by renewing the generation | A refused cancel would then invalidate a completion in flight. |

**Cost.** A cancel that finds work takes one more round trip and two more syncs, and two more round trips if only the register knows of the job. One that
finds none still only reads, so it stores nothing. A cancel that finds work and is then not confirmed, or is refused by the register, now leaves a record too. Speed was
not measured.

**Tests.** The model check's `submit_and_cancel` fails without the lock. The simulator no longer excuses the reply.
