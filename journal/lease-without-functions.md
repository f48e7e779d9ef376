# A site without functions refused calls to a home

**Found by** an independent tester (a model), in [the confirmation of such calls](router-served-a-superseded-version.md) before its release.

**Symptom.** With one of three hosts off and a restarted zone router, 30 of 30 calls got `unavailable`, although two compute nodes had leases.

**Cause.** A node stated its lease in its routes, so one without functions never had any. That left the majority, in which a restarted zone router has no vote.

**Fix.** Such a node states its lease in a trailer of its announcement, which routers of release 0.7.0 ignore.

**Cost.** None was measured. The trailer is sent only by a node without functions.

**Test.** `a_node_with_a_lease_confirms_a_site_without_functions`.
