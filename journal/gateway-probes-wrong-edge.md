# After a change of the cluster file, the gateway probed the wrong edge router

**Found by** a developer (a model) who read the code, and shown by an independent tester (a model): 19 of 48 HTTP calls hung until
their deadline at a paused edge router, although three others were healthy.

**Cause.** Idle connections and probes were kept by index, and [each change](calls-use-retired-edge-routers.md) shuffles the list.

**Fix.** Each edge router is one object with its connections and its health. A call holds that object, and a new list keeps it if
its configuration is unchanged. The probes of a removed router end with its last call.

**Tests.** `a_call_uses_no_connection_to_an_edge_router_that_has_been_replaced` and
`a_pending_call_leaves_its_silent_edge_router_after_the_list_is_reordered`.
