# `bootstrap --recover` succeeded without recovering

**Found by** an independent tester (a model).

**Symptom.** The controllers had old disks, and the compute nodes started 3 s after the command. It exited 0, and the cluster served nothing.

**Cause.** The leader reported success unless it had seen a newer map, also when no node had reported. Waiting for a confirmed map would not
be enough, since the one node with a newer map may start after a majority.

**Fix.** It succeeds only once every member has reported or is named with `--offline`, as with empty disks.

**Cost.** On a cluster that needs no recovery, the command fails after 20 s if a node is down and not named.

**Test.** `a_recovery_succeeds_only_once_every_member_has_reported_or_is_offline`.
