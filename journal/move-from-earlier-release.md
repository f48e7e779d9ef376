# An added node misjudged whether a confirmed node served the version

**Found by** an independent tester (a model), as a regression of and a gap in [an earlier fix](added-node-serves-unconfirmed.md).

**Symptoms.** While a deployment moved a version away from a node of release 0.5.0, every call was `unavailable` until the confirmation,
or after an interruption until the next deployment. Conversely, an added node served unconfirmed settings beside a confirmed node that
had joined after its own start.

**Causes.** The added node waited for any active node of the confirmed placement, but an earlier release drops the version at once.
It took the candidates from the cluster file that it had read at its start.

**Fix.** A node records which compute nodes have connected with an earlier release's capabilities, and does not wait for those. It takes
the candidates from the map, and only their labels and GPUs from its cluster file.

**Cost.** No format changes. If every confirmed node runs an earlier release, the added node serves unconfirmed settings, as that release does.

**Limits.** A node that the cluster file lacks counts only for a version without `labels` and `gpus`, and changed labels count only after a
restart. Above 256 compute nodes, links are dialed on demand, so a node of an earlier release may be unknown, and is then waited for.

**Tests.** `added_node_serves_if_every_confirmed_node_runs_an_earlier_release` and
`added_node_waits_for_a_confirmed_node_that_its_cluster_file_lacks`.
