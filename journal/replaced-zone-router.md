# A replaced zone router was unused

An independent tester (a model) found it. After the documented replacement, the zone refused requests while `status
--wait` succeeded.

**Cause.** Nodes read their zone routers only at their start.

**Fix.** Routers and compute nodes watch their cluster file and dial new zone routers. They report those they dial, and
`status` names a node whose file lacks one.

**Cost and limits.** One `stat` per node per second, off the event loop; not measured. A retired address is dialed until
the node restarts. Compute nodes still read their edge routers only at their start.

**Test.** `running_nodes_use_a_replaced_zone_router` in `crates/nearfield/tests/operations/deployment/host_changes.rs`.
