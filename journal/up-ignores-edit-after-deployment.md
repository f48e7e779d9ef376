# `up` did not activate edited code after a deployment

**Found by** an independent tester (a model).

**Symptom.** After `function deploy --activate`, an edit and a restart of `up`, the deployed version still answered.

**Cause.** `up` never replaced an active package, so that a restart would not undo a deployment.

**Fix.** It does so if the functions file no longer declares the versions of the previous start. A restart without an edit
still keeps the deployed version.

**Cost.** None.

**Test.** `up_replaces_a_deployed_version_only_with_edited_code`.
