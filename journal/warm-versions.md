# Which versions keep their workers

Every published version kept its workers, so eight edits left 24 running on three nodes.

| Option | Verdict |
|---|---|
| Retire old versions automatically | Their callers by name, and bound callers, would fail. |
| Record the order of activations in the map | A new field in a structure that nodes of 0.4.0 decode. |
| **Each node follows the map, and starts a stopped version on demand** | No protocol change. A restarted node guesses the rollback version from the order of deployment; a wrong guess costs one start. |

A stopped version tells the scheduler that it has one worker. The first execution then starts the pool and waits in it,
so demand needs no polling and no new state in the executor. That execution holds its claim and slot while the model loads.

Requests that a version gets while it is active or the rollback version do not count as demand. Otherwise every version
that was superseded under load would keep its workers for the idle timeout.

Concurrent activations fought because each command resubmitted until the map showed its own version. A command now
resubmits only while the function's traffic is unchanged, which means that its operation was lost with a leader.
