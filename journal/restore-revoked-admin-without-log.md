# `restore` without the log could not replace a revoked `admin.pem`

**Found by** an independent tester (a model), by reading.

**Symptom.** The backup's `admin.pem` was revoked later, and the log was lost. `restore` failed with "the credential is revoked".

**Cause.** Only the nodes knew the revocation, and `restore` asked them with the revoked certificate.

**Fix.** If that request fails, `restore` repeats it with a temporary certificate from the backup's authority.

**Test.** `restore_replaces_an_admin_certificate_that_only_the_nodes_know_as_revoked`.
