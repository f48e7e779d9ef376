# A restart of `up` replaced a deployed version without an edit

**Found by** an independent tester (a model).

**Symptom.** After `deploy --activate` and `retire` of the installed version, a restart of `up` activated the installed version again.

**Cause.** `up` inferred an edit from the map, where a retired version, or one that is kept for its jobs, looks the same.

**Fix.** `up` records the versions that it declared in `declared-versions-v1.json`, and compares with that. Without the file, only a
version that the map lacks is an edit.

**Cost.** One small file.

**Test.** `up_keeps_a_deployed_version_after_the_installed_one_is_retired`.
