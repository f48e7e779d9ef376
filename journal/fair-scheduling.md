# Deadlines and fair shares on a compute node

## Problem

Queues were first in, first out, and bounded only by length. A 300 ms worker with capacity for 160 requests/s and a 2 s
deadline delivered nothing at 176/s: eight requests per slot are 2.4 s of waiting, so every accepted request finished late.
One flooding device left its neighbours 10% of their results. A slot was also held through the upload and the claim, so
workers were at most 70% busy on a network with a 3 ms round trip.

## The shape of a job

`Job` had eleven phases beside independent flags for its slot, inputs and queue policy, and one function re-derived the state
from them. Each phase now carries its own data, and one function, `leave_phase`, undoes a phase's entries in the scheduler,
the fetcher and the balancer. Input memory is a value that returns its bytes when dropped. Crashes, batches, handoffs and
cancellations then each needed one variant or none.

## Claiming ahead

A claim cannot wait in a queue, because a grant blocks every other node. It cannot wait for a free worker either, because the
worker then idles for a round trip and a sync. So a job claims shortly before a run's predicted
end, which is the median of the last 16 runtimes. A grant without a worker after 50 ms is released. A run that is 25 ms overdue
stops attracting claims, so a wrong prediction costs one wasted claim and not a loop.

The lead was first one and a half measured claim latencies plus 1 ms. Workers of 20 ms were then 94% busy on a quiet machine,
because timers and claims are sometimes late. Twice that lead plus 2 ms gave 89%, 97% and 97% against 73%, 86% and 95%, in
alternating runs on a loaded host. Workers of 5 ms showed no clear difference: 81%, 91% and 88% against 78%, 87% and 92%. The rest
is the time from a worker's reply to its next request. Writing that request in advance would close the gap, but would bind it
to one worker early, and was not built then: see `next-request.md`.

## Admission: four versions

The simulator's overload suite requires that 99% of the requests without a result get `busy` within 50 ms. Goodput was never
the difficulty: the first version already had 99% of the capacity. The difficulty is that fair queueing lets later requests
overtake an admitted one, which is then refused at its deadline instead of at once.

| Version | Seeds that fail | What was wrong |
|---|---|---|
| Double the predicted wait of any job that can be overtaken | 1 of 24, 2 of 48 | Runs end in waves, so a few positions can cost a whole runtime. With real workers 9% of the refusals were late. |
| Predict the overtakers from the size of recent rounds, and let a caller without a backlog take a flood's grant | 11 of 64; 24 of 96 after a first repair | Worse. See the three mistakes below. |
| Also give each admitted job a budget of overtakes, computed from its deadline | 5 of 96, 4 of 96 | A dominant caller's budget was ignored by everybody. Two flooders took turns at overtaking each other's whole backlog. |
| Only a caller with at most an eighth of the queue may exceed a dominant caller's budget | 0 of 128 | |

The three mistakes, each found by replaying one seed:

- **Grants were starved.** Every ordinary job outranked a dominant caller's grant, so that grant expired, returned to the head of
  the queue, claimed and expired again until its deadline. Now only a job that has skipped a dominant caller's whole backlog
  may take a grant's worker.
- **The reserve was applied only to claims.** A slow function's job that ignored other claims could claim a reserved slot, and
  then start in it. The reserve now also applies when a run starts.
- **A wait was predicted by going round the slots in turn.** Beside a slow function that assigned a 20 ms job to a slot which
  would be free in 150 ms, although its own slot would be free seven times before. The prediction now follows each slot's turns.
  I had blamed the size of the reserve.

Tags in units of time were also wrong: each change of the measured mean reordered the waiting newcomers. They are now in rounds.

First in, first out with fairness only at admission would keep every promise exactly. It was rejected without being built,
because a light device would then wait for the whole queue, and its p99 must stay within twice its idle value.

## The reserve

Runs cannot be preempted, so a slot that is lent to a 5 s job is lost to a 20 ms one.

- **One slot for every faster installed function** would cost a saturated function an eighth of its capacity for a function
  that nobody calls. The stand-ins are always installed under `up`.
- **A fixed number of idle slots** does not work: whenever a fast run ends, the slow function takes its slot, so the fast one is
  ratcheted down to the fixed number.
- **Square-root staffing on measured load, while the function is in use.** Chosen. At 10 requests/s per node it is two of eight slots.
  The load average first had a time constant of 2 s, which left a 5 ms function short of slots for its first seconds.

## Parents and children

A call from a function carries a flag. Such a call ranks first and may use a second set of slots, because its parent computes
nothing meanwhile. A function that calls over plain HTTP sets no flag, and 100 such parents took every slot. So a function with
no run may also exceed a short pool that has not changed for 100 ms. The parents' measured runtime then includes the children's,
and the ordinary reserve takes over. Leaving the last slot to unmeasured functions would have been simpler, but would start only
18 of 24 plans on a new cluster.

## Batches

A batch's runtime depends on its size, so its members claim 25 ms before the predicted end. The first grant of a burst would
take the last idle worker alone, and leave the others to wait a whole run. That worker therefore waits one claim latency for
claims that are already in flight. A lone request has none beside it, and is not delayed.

The first version predicted a batch by the median of recent runs, whatever their size. That suits an accelerator. With a real
OCR model on a CPU, where 32 crops cost more than 32 single runs, 1.5 times the capacity made the batches grow past every
prediction: 44 results/s, and 493 of 1,079 requests missed their deadline. A line fitted to the last 16 sizes and durations
gave 81 results/s and 58 of 1,887. Both were single runs on a loaded host.

## How long a first try may wait

A router first asks for a slot that is free now. The node accepted if it predicted a wait of up to 10 ms, because a refusal
sends the image again. Accepting only a wait that hides behind the claim is better. Image requests at 2,400/s on six nodes with
eight workers each, on one quiet eight-core machine, in four alternating runs:

| Longest accepted wait | First-seen p99, ms | p99.9, ms | Compute nodes' CPU per distinct request, µs |
|---|---|---|---|
| 10 ms | 27.3, 25.6, 26.0, 27.4 | 30.4, 30.2, 30.0, 30.5 | 1,226, 1,234, 1,110, 1,240 |
| 1.5 claim latencies plus 1 ms | 24.3, 23.4, 23.6, 23.7 | 25.6, 24.4, 24.5, 24.9 | 1,334, 1,277, 1,213, 1,258 |

An earlier series of three runs, with noisier medians, showed no clear difference: 30.8, 27.6 and 27.0 ms against 30.1, 24.5
and 28.4 ms.

## CPU time

At 4,000 image requests/s a compute node's event loop took 1,069 µs per distinct request. The kernel had 443 of them, SHA-256 54,
and the executor's own functions 31. Attachments are hashed only after the grant, so a duplicate in another zone hashes nothing.
Two further changes gained nothing measurable (1,374, 1,353 and 1,410 µs before; 1,399, 1,345 and 1,308 after): not caching
attached blobs, and skipping the functions while no job waits. They stay because the first leaves the blob cache to pulled
inputs, and the second makes an idle event independent of the number of functions. Avoiding the copy of attachments out of the
frame could save about 1%, and was not built.
