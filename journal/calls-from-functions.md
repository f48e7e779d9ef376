# Calls from functions

## The problem

In 0.4.0 a function's call was a device's call: the network did not know which run had made it.

- After a faulty canary was rolled back, retired and deleted, its caller still served its outcomes for 29 of 100 requests.
- A cancelled or retired child became its parent's saved error.
- A low-priority audit that went through a parent left high-priority callers 1 result in 100, since every child outranked
  every device.

## What a bound version looks like

| Option | Verdict |
|---|---|
| `V~DIGEST` of the callees' versions | Short, but the executor must invert it, so someone keeps a table, or enumerates every combination of deployed versions. It does not keep the 64-byte limit either, since `V` alone may have 64. |
| Indexes into the map's version lists | A discarded staged version shifts them, and routers have no map. |
| **The text `3,/detect@1,/ocr@7`** | Chosen. Any node parses it alone. One subset test serves `version=`, the client's identity check, `delete` and `reset`. It is safe in a URL and a shell. 0.4.0's parsers never checked the length. |

A child gets the part of the binding that it can reach, so its identity is that of a direct request with the same versions,
and the two merge. `calls` is a key of the digest only when it is not empty, which keeps 0.4.0's digests. Making it a
cluster setting would have let an operator add it under the old version's name, but a version would then have two declarations.

Edge routers learn `calls` from a trailer on the announcement. A new message variant would have made a 0.4.0 router drop
the whole announcement if the key came too early.

Deleting a callee's version does not delete its callers' outcomes: P3 lets only an operator delete what they named. After
a rollback those outcomes are not served anyway, and `delete` prints the command that removes them.

## How a call finds its run

| Option | Verdict |
|---|---|
| A signed credential for each run, sent to the edge router | A worker's environment is fixed, so it needs a new field in the worker protocol and a change in every client. Without credentials, 0.4.0's HTTP callers send no token, so their calls would stay unbound, silently. The edge router would also have to report each failure to the parent's node before the parent's error arrives, and it never sees a call that did not reach it. |
| A credential for each process, which the edge router resolves by asking the node | The same holes, and a round trip for each call. |
| A router inside the compute node | Much more code on the node's event loop, and another cache for deletions to clear. |
| **A proxy on the node, with listeners for each process** | Chosen. The address is the credential, with TLS and a random token in a secure cluster. No client changes. The node sees each reply before the function does, so there is no race. |

Only the last was built. Its cost, as the median of 1,000 cached calls from a Python worker over TLS, in three alternating
rounds of a dev build on a busy host: 93, 173 and 168 µs through the gateway, and 55, 91 and 59 µs directly.

Things that were not obvious:

- Sending a worker its next request early breaks "one run at a time": the next request's call can arrive before the node has
  read the previous reply, and would get the previous binding. Workers with `calls` therefore get nothing early.
- A result's header is not enough to settle a call. The edge router can fail in the middle of a large result.
- If the gateway closed a connection when no edge router answered, a client could fail a call that the gateway had never
  read. So it keeps the connection, and records the call as unanswered.
- Capping a child's deadline is not enough against saved timeouts. The child can succeed just before the cap, and leave its
  parent no time. So a timeout is unsaved if calls took over a tenth of `max_runtime`. On the rerun they are answered from storage.
- A worker in another language may exit on a child's failure. That crash uses no attempt, but one while a child is merely
  pending does, or P4 would not bound such reruns.
- A parent's *result* is saved whatever its children did. Otherwise a function could have no fallback.

Known hole: a call that the client library fails without sending it, as with a full send queue, is invisible to the gateway.
The Python worker treats it as transient by its exception's cause; another language's handler must do so itself.

## Which versions may still call anything

A version of 0.4.0 and a new one without `calls` have the same digest, and 0.4.0 nodes must read both declarations during an
upgrade. They reject unknown keys, and the map's postcard structs cannot gain a field. A cluster-wide switch would have broken
every other caller when the first one declared its `calls`. So a new declaration ends in a newline, which old nodes ignore.

The first trial with the 0.4.0 binary showed that a deployment with `calls` in a mixed cluster was published, and then timed
out with a misleading message. `function deploy` now refuses it, and names the old nodes.

## A function with a waiting child always has one slot

Children may use as many slots again as the pool has. Two deadlocks remained, and each lasted until the parents' `max_runtime`.

- Three levels. Eight parents and their eight children filled all 16 slots, and no grandchild started: 8 of 8 requests failed.
- A direct call of a higher priority at the head of the callee's queue could not use a child's slot, and the children waited
  behind it. The slots of a stalled pool were meant for this, but long functions and nodes with under four slots have none.
  A mixed load on one-slot nodes showed it as a `function retire` that took two minutes.

Letting a child overtake the blocked head was rejected without a trial: low-priority parents could then keep the callee's
workers busy for ever. Instead a function that has a waiting child and no run may start one job, in the queue's order. This
adds at most one run for each function, and the deepest function of any acyclic call graph can always run.

## A child's lifetime

Plain HTTP shows the gateway no progress reports, so any pending call counts as its parent's progress. The call itself
fails 3 s after its work stalls.

A running parent whose callers have left keeps its children. Abandoning them would fail the run, and a caller that polls
with short deadlines would never get a result.

## Results

| | 0.4.0, as reported | Now |
|---|---|---|
| Outcomes of a deleted canary that its caller serves | 29 of 100 | 0 |
| High-priority calls served beside a low-priority parent | 1 of 100 | 100 of 100, in two runs; the parent's caller got 204 and 209 results |
| Calls of old functions after each step of a rolling upgrade, with and without credentials | | 12 of 12, with the same saved results |

The binding alone gives the first row. The second needs both the inherited priority and ranking by priority before
"is a child"; they were not measured apart.

## A draining edge router

A function has one HTTP address, and its gateway moved on only if a connection was refused. So from 5 s into an edge router's drain, the
nested calls of every node that preferred it failed.

| Option | Outcome |
|---|---|
| Poll `/readyz`, as a load balancer does | Not built. It adds a round trip, and misses a router that exits between the poll and the call. |
| Keep the body until the reply, and send it again | Its reservation would last as long as the child, whose own calls may need it. |
| Keep it for 0.5 s | Chosen, since a refusal comes at once. A body of unknown length now returns the unused part of its reservation. |
