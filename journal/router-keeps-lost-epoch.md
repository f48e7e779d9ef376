# A running zone router refused a restored function

**Found by** an independent tester (a model).

**Symptom.** After the disks went back to before an activation, and `restore` and `status --wait` succeeded, 20 of 20
requests got `unknown-function`.

**Cause.** A router keeps the description with the highest epoch, which is a map version. Older disks use lower ones.

**Fix.** `restore` sends the compute nodes' highest epoch to every router. The router lowers any higher one, also in other
routers' announcements, and clears its cache. The command repeats this until no router has one.

**Rejected.** A router alone cannot tell older disks from a node that has missed an activation.

**Cost.** One more administrative request. A router that is paused or runs an earlier release still needs a restart, and
`restore` names it.

**Test.** `a_running_zone_router_follows_a_restore`.

**Superseded.** Routes now carry [their map's lineage](router-survives-fork.md#lineages-added-later). Nodes that start from older disks
register under a new leader, so their routes fork from the lost ones, and a router replaces its description by itself. The request is gone,
and the test still passes.
