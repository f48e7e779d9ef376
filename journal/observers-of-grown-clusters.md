# Six nodes still observe a whole zone in a cluster that has grown zone by zone

**Found by** a developer (a model), [at the full port](zone-loss.md#six-nodes-observed-a-whole-zone). **Still open.**

**Symptom.** With three zones of 50 nodes whose IDs are consecutive, one node observes 100 replicas instead of six. On separate
machines that layout failed 11% to 16% of the requests after a zone's return. That was before the searches for gap reports had
indexes, and has not been measured since: one machine cannot run it.

**Cause.** A replica's observers are the nodes that follow its ID in each other zone. Only `bootstrap` alternates the zones' IDs.

**Not fixed.** Every node computes the observers by itself. While nodes with two rules run together, a coordinator would report a
gap to one set and a survivor ask another, and a request could run twice. A switch through the map would need a new field, proof
that every node has the new rule, and a survivor's check of both sets. That risks more than the failed requests.

**Test.** `known_issues::a_cluster_that_has_grown_zone_by_zone_spreads_the_observers` shows the layout, not the failed requests.
