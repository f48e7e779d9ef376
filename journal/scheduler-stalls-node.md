# A backlog in 1,000 functions stalled a node until its lease ended

**Problem.** A compute node had exited once in a test of the store with 1,000 functions on a loaded host, and no log was kept.

**Reproduction.** Three nodes, 1,000 stand-in functions with retentions of 2 to 21 s, and 2,000 requests/s with results of 16 bytes to 2 MiB, on a
host with a load average above 100. The release build's three nodes all died of `SIGKILL`, as from the lease's kill timer. The first guess was the store, since that
was under test. But the event loop was busy and the store's threads were idle. Pausing the nodes for 1.5 s, which builds a backlog, triggers it too.

**Cause.** Every frame asked for the next job to claim. That counted the available slots of every function with a queue, and each count reads every
other function: a million reads for each frame. After the first change below, that search still had 97% of the samples.

| Option | Nodes killed, in two runs each |
|---|---|
| Sort the queues, stop at the first that has a slot, and skip those that a full pool must refuse | 3. Reserves refuse functions that already have a slot, and the skip does not cover those. |
| Also stop a frame's search after four refusals, and search fully at the end of the batch | None. A frame still cost several passes over all functions, and neither run recovered. |
| **Sort, and leave the whole search to the end of the batch if queues times functions exceed 4,096** | None. Chosen, without the skip, which only shortens one of four such passes there. |

With up to 64 functions on a node, the scheduler makes the same choices at the same times as before.

**Result.** `dev` builds, 20,000 requests in 20 s, the pause at second 8, and a load average of 51 to 83 on 32 cores. Old and new alternated three times, each with 32 and with 1,024 slots.

| | Runs in which a node was killed | Results with 32 slots | With 1,024 |
|---|---|---|---|
| Before | 5 of 6 | 7,696, 2,923, 2,305 | 7,945, 7,781, 7,837 |
| After | 0 of 6 | 7,792, 7,884, 7,848 | 7,833, 10,928, 14,123 |

**What remains.** The nodes live, but most runs did not catch up after the pause. At the end of each batch, the load report, the offers and the hand-offs each
predict a wait for every function, which again reads every other. They had 83% of the samples with 32 slots. Several thousand queued functions could therefore
still outlast a lease. Sums for each pool would remove that, but a reserve depends on the pair of functions. A release build was not measured after the change.
