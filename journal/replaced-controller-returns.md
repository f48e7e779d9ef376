# A replaced controller could displace its replacement

**Found by** an independent tester (a model).

**Symptom.** The old host booted, and its controller caught up and voted under the name that the replacement also had.

**Cause.** Peers use the newest link of a name, and a starting controller never compared its address with the published one.

**Fix.** The catch-up compares them before it saves or votes. The controller exits with 77 if its own disk shows that it
once was the published one, which holds while the replacement is down too. With any other disk it first dials the published
address, and exits if a controller of its name answers. Waiting instead of exiting was rejected: its links would go on
displacing the replacement's.

A controller that was paused or cut off has no catch-up. So before it serves a leader's request after 3 s without any, it reads that
leader's state and makes the first comparison. Checking once per link was rejected: a paused process keeps its links.

**Cost and limits.** One transfer of the state, of at most 2 s, after such a silence; if it takes longer, the check is skipped.
A controller at a new address with an empty disk starts up to 1 s later, and only once the old one has
stopped. Moving one back needs an empty disk. No format changes.

**Tests.** `a_replaced_controller_does_not_start_again`,
`a_controller_that_was_paused_during_its_replacement_does_not_take_over_again` and
`a_controller_moves_back_with_an_empty_disk_only_once_its_replacement_has_stopped`.
