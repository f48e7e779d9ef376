# A device with one edge router aborted a working connection

**Found by** an independent tester (a model), as a regression of [replacing dead connections](hung-edges-and-dead-connections.md).
Without any fault, 11 of 32 slow uploads to an edge router of 0.5.0 got `progress-timeout`. So did 11 of 16 calls whose link stalled for
2.6 or 2.75 s, against 4 of 16 before.

**Cause.** The device aborted its only connection after 2.2 s without a frame, which left too little time for a new one. An edge
router of 0.5.0 sends no `Receiving` during an upload, and a device does not learn its edge router's capabilities.

**Fix.** That timer is removed. Exempting uploads would not have helped the stalled link, which looks like a dead connection.

**Test.** `keeps_its_only_edge_during_a_slow_upload_that_follows_an_answered_idle_probe` has its 2.9 s of silence again.

**Still open.** Calls fail, retryably, if a sole connection dies just after a reply:
`known_issues::redials_its_only_edge_if_the_connection_dies_just_after_a_reply`. A fix needs a second connection to the same edge
router while the first stays open. The pool holds one for each edge router. [It was built later](roaming-devices.md).
