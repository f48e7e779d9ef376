# Open listeners broke nested NDN calls

**Found by** an independent tester (a model). With credentials and `open_listeners = ["ndn"]` on every edge router, 3 of 3 parents failed.

**Cause.** The gateway started TLS on a listener that has none.

**Fix.** It reaches such a router through WebSocket on the HTTP listener, with TLS and the node's token. Routers need no change.

**Rejected.** Plain TCP, which would limit callees to `open_prefixes`, and lose the parent's priority and the encryption.

**Cost.** Another copy of each packet on that path, not measured. Versions that 0.4.0 deployed have no gateway, and still need a router without an open listener.

**Test.** `ndn_calls_keep_the_nodes_rights_if_every_ndn_listener_is_open` in `crates/nearfield/tests/calls`.
