# `restore` left superseded installed code active

**Found by** an independent tester (a model).

**Symptom.** A backup of 0.5.0 had a deployed version active. After `restore` into a new cluster, the installed code answered 20 of 20
requests. Separately, an active version that the backup lacked made `restore` skip the backup's retirements, and record them as finished.

**Cause.** `restore` took any active version that the backup lacks for a later decision, and then changed no traffic. The nodes of a new
cluster activate their installed code by themselves, and this release derives another version for a script behind a link.

**Fix.** In a cluster with another ID, the first installed version that the backup lacks does not count as a decision. Retirements no
longer depend on the active version.

**Cost.** Installed code that was updated after the backup also yields to the backup's active version, if the cluster can run that.

**Tests.** `installed_code_that_a_new_cluster_has_activated_does_not_supersede_the_backup` and
`a_newer_active_version_does_not_prevent_the_retirements_of_the_backup`.
