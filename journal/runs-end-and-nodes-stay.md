# A cut-off zone lost its saved results

**Found by** an independent reviewer (a model). A zone that was cut off under load served 76 of 200 saved results, although each zone has a
full copy and the guarantees promise them. Without load it served all.

## Cause

A node that held any claim at the end of its lease was killed by its kernel timer. Under load that is nearly every node, since a result that
was computed just after the cut can never be saved. The restarted process cannot register without the controllers, and serves nothing.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The restarted process serves from its stored map without registering | It would need a second, read-only way to run the claims engine, beside the rules about stale disks and deletions. Serving would also pause for the start. |
| A timer in each reaper kills the workers, and none kills the node | Every renewal would have to reach every reaper. A node that resumes from a pause could also act on its claims after its death in the map, which the model of claims excludes. |
| The node gives its claims up | A holder with an outcome never gives up, and a renewal may still come. Releasing them would also forget the attempt. |
| The node kills the workers 0.5 s early, stops acting on its claims, and only then disarms the timer | Chosen |

The proof still does not depend on the node's thread. The timer stays armed until the node has itself seen that its lease is ending and every run
has ended. A node that is paused or stuck dies as before. To other nodes, one that has disarmed is a holder whose messages are all lost, which
the protocol already tolerates. If its lease is renewed, it saves its outcomes and records its killed runs as crashes.

Idle workers of the affected functions are killed too. A worker that has replied is the process of a run without a saved outcome, and the
promise is that such a process is dead before the rerun. For the same reason a stand-in, whose process is the node's, still takes the node with
it. No checker had to change.

The margin is 0.5 s because a pause of 8 s may cause no rerun, and the last renewal may be 1 s older than the pause.

## Limits

A running worker that takes over 0.5 s to exit after SIGKILL, as one with much GPU memory might, still costs its node. That needs a run that
lasts beyond 4.5 s, since claims stop at 5 s. Exit times of such workers were not measured.

## Checks

The lease's model check has the process, its timer and a pause between any two steps. It finds a dead holder with a run if the timer is
disarmed when the workers are killed, and one that acts on a claim if only runs arm it. The simulator's workers sometimes exit too slowly, and its
suite `outages` reads every saved result in a zone that was cut off under load. `tests/membership/outages.rs` has real workers on a node that is
cut off, and on one whose own process is stopped.
