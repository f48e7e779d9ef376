# A node with an outdated map ended accepted jobs

**Found by** an independent tester (a model). One node was cut off from the controllers for 6 s while a callee's new version was
activated. Five of 24 accepted jobs of its parent vanished, in each of three runs.

**Cause.** A job records the map version of the node that accepts it, and a holder ends the job if a map from then on does not publish
its versions. The node accepted a binding that routers had learnt from other nodes, so its own map met that condition at the first retry.

**Fix.** A node accepts a job only if its map publishes the version and every callee. That also covers a version that is retired in its
map and has been deployed again.

**Cost.** Such a node answers `submit` with `unavailable`, and the router tries another. In the rerun, 23 of 24 jobs were accepted, and none was lost.

**Test.** `no_job_is_accepted_with_a_callee_that_the_map_does_not_publish`.
