# A shed call got `busy` although its result was saved

**Found by** an independent tester (a model). During a flood, with one node stopped for 10 ms every 200 ms, 20 of 555 calls
for a result that had just been delivered got "no result is saved".

**Cause.** For 250 ms after reading one Interest late, a replica refused shed calls from its own disk, which may not yet have the third copy.

**Fix.** Every such refusal needs a second replica. A node sends the keys to the other replicas in one message, at most every
50 ms, and uses the first answer. Both must lack any record of the key, in the same configuration and without a reconfiguration.
Any other key, and a batch without an answer after 1 s, gets ordinary lookups.

Requests with a result in `nearfield-sim load cpu-overload`, with three compute nodes and seed 0, in seconds 6 to 16:

| | At 1.5 times the highest rate | At 3 times |
|---|---|---|
| The node's own disk | 66% | 30% |
| One lookup per call | 13% | 2% |
| **Batches** | 70% | 33% |

**Cost.** `busy` comes up to 50 ms and a round trip later. In seconds 1 to 6 at 3 times, 3,064 requests missed their deadline
instead of 2,041. The messages need the capability `BATCHED_LOOKUPS`. A node whose other replicas both lack it, or whose shards are being
reconfigured, makes one lookup per call, and so does much worse if it is also out of CPU time.

**Tests:** the `shed_call` tests in `saved_outcomes.rs` of `nearfield-executor`.
