# An edge router without zone routers was ready

An independent tester (a model) found it. `/readyz` answered 200 while every call got 503.

**Cause.** Direct routes to compute nodes counted, although they are unusable once the versions expire.

**Fix.** An edge router with expired versions and no answering zone router is not ready. The check for device probes was
not reused, since it also fails in a zone that forwards to others.

**Cost and limits.** No format changes.

**Test.** `running_nodes_use_a_replaced_zone_router` in `crates/nearfield/tests/operations/deployment/host_changes.rs`.
