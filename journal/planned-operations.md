# Failures during planned operations

**Problem.** About one rolling restart in 300 gave two `unavailable` replies, with no log of their cause. The simulator had drains, but
any fault in a run excused every failed call.

## A suite in which nothing may fail

`--suite planned` joins, removes and restarts every node in turn, 1 ms after the previous one reports ready, during a 90 s plan and a
stream of short requests. Any failure, busy reply or rerun fails the seed. At first 940 of 2,000 seeds failed.

| First failure | Seeds | Cause | Fix |
|---|---|---|---|
| An edge or zone router has no route | 888 | It had just started, or both zone routers had restarted within one redial delay. | Requests wait 1.5 s for a route. A router is ready only once its neighbours have connected, or after 1.5 s. |
| Busy: the node is draining | 41 | A busy reply to an Interest that may queue ended the search. | From a draining node it counts as that next hop's failure. |
| `progress-timeout` | 10 | A device got a large result's reference from its new edge router and then from the draining one. It moved its download to the latter, which exited. | It keeps the download from its active edge router. |
| The node cannot renew its lease | 1 | A node announced itself between its registration and its first lease. | It announces with the lease. |

Waiting for routes alone left 67 of 1,000 seeds failing. With every fix, none of 15,000 fails (451 simulated hours).

**A wrong turn.** I first left readiness alone, and let an entry wait for a route after a draining node's refusal. 44 of 3,000 seeds
still got `unavailable`: a router with one link of eight forwarded over that link, and the refusal came from two hops away. Waiting after
every `unavailable` would delay real failures. The error was calling such a router ready, so I removed the extra wait.

**The original failure.** A neighbour redials after up to 250 ms. The real-process test restarted a router so quickly that the delay rarely
grew. With 400 ms of downtime, a binary from before these fixes failed three runs of three with "the edge router has no route", and the new
one passed three of three. That is the likely cause of the original pair, whose message was not recorded.

## Version activation under faults

`--suite versions` switches a function's version every few seconds during random faults. No call that starts after the command has
returned may get the other version. The command and the simulator share the code that decides when to return.

| Rule added | Failing seeds |
|---|---|
| None | 4 of 1,000 |
| A silent edge router with a silent zone router is an error. The zone router's probe replies could renew the edge's version lease for ever. | 11 of 5,000 |
| A router without a route for the function has confirmed nothing. | 5 of 5,000 |
| A router keeps its epoch when it loses its last next hop. | 0 of 5,000 |
| The command waits for the compute nodes that answer, since a restarted router has no epoch. No seed needed this. | 0 of 10,000 |

Expiring the caches of a zone without leases would let the command succeed in the first case. But a zone that is cut off would then lose its
cached results, in every partition, for the sake of an activation during one.

## A delayed registration

In seed 24182 a force-removed node started with an empty disk while the controllers had no quorum, and lost power. Its next launch had
the abandoned disk, was refused and exited. Then the quorum returned, and the first registration made it a member.

| Option | Verdict |
|---|---|
| A registration names the generation and state that its sender saw | My first design. It would not have helped: this sender started after the removal. |
| A removed node becomes a member with its first heartbeat | Not built. A node that crashes in between has a labelled disk, and is refused. |
| Drop a queued registration when its face closes, and make refusals linearizable | Chosen. No message changes. |

A refusal now needs a quorum confirmation, and waits for any proposal that registers the same node. That also replaced a special case for
deposed leaders. A node whose registration was already in the log still joins, exactly like one that crashes just after joining.

## A restart that keeps its shards

SIGTERM moved every shard away, and the restart moved them back. Each node's store was copied twice, so a rolling upgrade with a week of
results would take days.

| Option | Verdict |
|---|---|
| A flag in the map for a drain that keeps its shards | Needs a map change at the start, and then the permission to exit comes before a 90 s plan has ended. |
| No map change until the node is idle | Chosen. The node stays active, says in its heartbeat when its work is done, and only then is each quorum checked. |

The cost is two replicas for the seconds of the restart. `node drain` still moves the shards, for a long absence. A reboot that outlasts
`repair_delay` used to leave the shard on two replicas until a full copy had finished, so a repair that is still copying is now abandoned when the
node returns with its disk.

With `benchmarks/operations.py rolling-restart`, a compute node took 0.1 to 0.6 s at 100,000 stored results and 0.7 to 0.8 s at 990,000, which
includes the 0.5 s polling interval of `status --wait`. The release build of 0.3.0 took 10 to 30 s at a million. With a model load of 20 s it took 20.3 to 20.8 s, and none of 30,000 requests failed. These
are single runs of a debug build on a busy host.
