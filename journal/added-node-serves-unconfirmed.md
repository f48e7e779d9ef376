# A node that a deployment added served before the confirmation

**Found by** a developer (a model), as a limit of [an earlier fix](unconfirmed-settings-serve.md).

**Symptom.** After an interrupted deployment that changed `nodes`, the added node answered requests with the new settings. Its
failures would stay saved although the deployment was never confirmed.

**Cause.** Only confirmed workers on the same node held back the new ones, and an added node has none.

**Fix.** An added node starts its workers and is ready, but offers the version only after the confirmation. If no node of the
confirmed placement is active in the map, it serves as before, with the longer `max_runtime`. A move away from a lost node thus
does not depend on the command's completion.

**Cost.** No format changes. If the confirmed nodes are active but cannot run the version, nothing serves it until the
confirmation. After an interruption, that lasts until the next deployment. Nodes of release 0.5.0 or earlier had the same effect
until [a later fix](move-from-earlier-release.md).

**Tests.** `added_node_serves_only_once_its_placement_is_confirmed` and
`added_node_serves_unconfirmed_settings_if_no_confirmed_node_runs`.
