# `restore` put exposed keys back

**Found by** an independent tester (a model).

**Symptom.** The operator replaced exposed keys, and later restored an earlier backup on the same cluster. After the restart that `restore`
asked for, a token of the exposed key was accepted and the new ones were refused.

**Cause.** The command took any other keys without revocations for those of a new cluster.

**Fix.** It keeps the keys, and restores the rest, if the cluster that runs with them has the backup's cluster ID. While no controller runs,
it keeps them if they have issued any credential. It skips the backup's revocations, which concern only the old keys.

**What remains.** A new cluster's keys are still replaced, since they look the same whether or not the backup's were exposed. So make a new
backup after replacing keys, and destroy the old ones.

**Cost.** One more request to the controllers when the keys differ.

**Tests.** `restore_keeps_the_keys_that_have_replaced_those_of_the_backup` and `restore_replaces_the_unused_keys_of_a_stopped_cluster`.
