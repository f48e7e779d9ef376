# Deployments and rollbacks failed while one host was off

**Found by** an independent tester (a model).

**Symptom.** `init` puts zone routers on hosts that also have an edge router. With one such host off, `function deploy` and `function activate`
took effect, but exited 1 after 32 s, and no option made them succeed.

**Cause.** The commands return once no edge router serves another version. A host that is off looks exactly like one that is cut off. There,
the zone router keeps the edge router's versions fresh, and the compute node serves its replicas' results without a lease, as it must when a
whole zone is cut off. That the map has declared the compute node dead proves nothing about the routers.

**Fix.** The commands take `--offline NODE`, as `delete`, `restore` and `bootstrap --recover` do, and their error prints the options to add.

## Options

The others were not implemented.

| Option | Why not |
|---|---|
| Succeed with a warning | A script would go on after a rollback, while devices behind a partition get the bad version. |
| Succeed if the host's compute node is dead in the map | The same: a node that is cut off is declared dead too. |
| An edge router serves only while all its zone routers answer | The loss of one zone router would stop its zone. |
| The same, unless a zone router vouches that it has heard from a node with a lease within 5 s | It is safe, and needs no option while another zone router of the zone confirms. But a zone that is cut off would stop serving saved results once it also loses a zone router, which a test requires today. It needs a new link message and probes by zone routers. It also cannot help a zone with one host, whose loss is that of the zone. |

The last option is the one to build if operators should not need `--offline`. The simulator's suite `versions` can check it.

**Cost.** The operator's word can be wrong. A router that is named but running may serve the previous version until its partition heals.

**Test.** `an_activation_beside_a_silent_edge_and_zone_router_needs_them_named_as_offline`.
