# A deployment that changed `nodes` dropped queued work

**Found by** an independent tester (a model), as a regression of [an earlier fix](moved-version-keeps-old-settings.md).

**Symptom.** After a version left two of three nodes, 6 of 18 queued detached requests never ran. Waiting calls got `busy` instead.

**Cause.** A node that no longer offered the version refused its queued requests too. The remaining node applied its queue limit to them.

**Fix.** The node refuses only new requests. It runs those that it has admitted, as long as the map publishes the same code and its
command can start. Submitted jobs still move, since their holders find another node.

**Cost.** Those requests run with the previous settings, also after `deploy` has returned. No format changes.

**Test.** `node_that_a_version_has_left_finishes_its_queued_requests`.

**A gap,** found by another independent tester (a model): a `retire` after the move dropped 4 to 6 of 18 such requests. A retired version
now counts too, so a queue also finishes after the 120 s for which a retired version takes requests that name it.
`admitted_request_runs_after_its_version_has_left_the_node_and_is_retired` shows it.
