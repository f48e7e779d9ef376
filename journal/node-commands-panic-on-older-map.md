# `node drain` and `node remove` panicked when the controllers went back

**Found by** an independent tester (a model): the controllers returned during a drain, with disks from before the node had joined.

**Cause.** The commands indexed each later map by the node's number.

**Fix.** They and `node accept-disk` look the node up by name, and fail if the map lacks it.

**Test.** `removal_reports_a_node_that_the_controllers_have_forgotten`.
