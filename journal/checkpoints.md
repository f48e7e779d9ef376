# Checkpoints: copies in the replicas' memory

**Problem.** A plan of 90 s whose node crashed at 80 s ended at 170 s, past its deadline. An independent tester (a model) showed it with 30 steps of 1 s, a crash after 25 s and a deadline of 40 s.

A checkpoint can be recomputed, so it needs none of the guarantees of a result, and must cost the claim protocol nothing.

## Where it is kept

| Option | Outcome |
|---|---|
| In the claim's record | Up to 512 KiB a second would be synced, merged at each reconfiguration and copied by repair, and the model check would have to cover it. |
| In the progress that routers relay | Every waiter's path would carry it, and a submitted job has no waiter. |
| On the executor's disk | Lost with the host, and the rerun is usually on another node. |
| **In the memory of the executor and the identity's replicas** | Chosen. The rerun's claim goes to those nodes anyway. Nothing is acknowledged or repeated. |

Only the last was built. It loses the checkpoint if all of those nodes restart.

## How the rerun gets it

A node learns that it has the second attempt only from its grant. Asking the replicas then would either delay the run or come too late for a short function. So a replica
sends its copy when it sees a claim of attempt 2, just before its vote, as it does with a cancellation's fence. Up to 64 KiB shares the vote's queue and so arrives first. More goes at low
priority, since no vote may wait behind it. The 300 ms for which a long function's rerun is [already deferred](rerun-order.md) normally cover that.

## Stale copies

Every copy is a state of the same function version and parameters, so an old one is never wrong in itself. But an operator who deletes a result wants nothing of that computation to remain.
Messages that discard a copy can be lost, so a deletion does not rely on them: a checkpoint carries the map version of its report, and every node checks it against the later deletions
of its own map, on arrival and at each change. The class and the dates of a deletion are ignored, which can only lose a checkpoint that the next report replaces.

## Parsing

The worker's messages are a tagged enum, which `serde` decodes into a tree first. That tree refuses nesting beyond 128, lone surrogates and `1e999`, and each would have killed the
worker for breaking the protocol. A line with the key is therefore scanned as raw JSON instead. In a request the checkpoint follows the parameters, because the Python worker
finds the end of a long line's header by searching for `],"params":`, which a checkpoint may contain.

A separate callback for checkpoints in `Request` was dropped: programs clear `on_progress` to pickle a request, and a second field would have broken them.
