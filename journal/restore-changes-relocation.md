# A restore made a version read other files

**Found by** a developer (a model), by reading.

**Symptom.** A cluster had a version whose `command` names a pinned model by its absolute path. After `restore` of another
cluster's backup with the same version, it answered from the edited original.

**Cause.** The relocation rule and the directory are in the declaration, but not in the digest. `restore` replaced the whole
declaration, as a change of settings.

**Fix.** It keeps both from the cluster's entry, published or retired. Refusing the restore was rejected, since the backup may
have the only copy of the package.

**Cost.** The restored cluster can then answer otherwise than the backup's did, but agrees with its own saved results.

**Tests.** `a_restore_keeps_the_relocation_of_a_version_that_the_cluster_has` and
`a_restored_entry_gets_the_relocation_of_the_published_or_retired_one`.
