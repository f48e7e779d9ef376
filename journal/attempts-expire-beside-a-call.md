# A waiting call outlasted its attempts

**Found by** an independent tester (a model). With `error_retention = "3s"` and a worker that loads for 6 s, one call caused 7 runs that each
ended in a node's crash, against 2 on release 0.7.0. A request that crashed its worker ran 3 or 4 times if its rerun moved to another node.

**Cause.** Attempts expired while the call waited for the rerun. Only a pending job kept them, and only the executor whose worker had crashed
remembered one for calls. The expiry of dead holders' grants (`node-crashes-outlive-deletion.md`) extended the bug to node crashes, where no
executor is left to remember.

**Fix.** A claim states the time until its callers' latest deadline. The replica keeps it with the grant, and the tombstone of a first attempt has it
in its content. `Lifetimes::get_expiry` gives either attempt the longer of that time and the retention. Deletions still apply. The tombstone that a
refusal as exhausted stores has only the retention, since its callers have their answer. It needs protocol version 2.

**Rejected.** A flag in the hand-off, which a router's retry after a node's crash lacks. Expiring only exhausted grants, since the second
restart can outlast the retention too. Never expiring grants, which exhausts a request whose callers left long ago.

**Cost.** One to five bytes in each claim. The time counts from the crash, and also if the caller leaves early, so such an attempt can outlast its
retention by the call's deadline. That of a detached call that another node has handed off, which has no deadline, lasts until a run, a refusal or a deletion.

**Tests.** The model's `waiting_call_keeps_its_crashed_attempt_until_its_deadline_or_a_deletion`,
`waiting_call_crashes_two_nodes_although_it_outlasts_the_retention` and `moved_reruns_count_worker_crashes_that_outlast_the_retention`.
