# A deployment published the settings of an overlapping one that failed

**Found by** an independent tester (a model).

**Symptom.** Two commands deployed one new version. The first exited 0 with the 4 s `retention` of the second, which failed, and 20 of 20
delivered results were computed again.

**Cause.** The publication, and the removal after a failure, named only the version and its digest. Settings are not in the digest.

**Fix.** Both require the entry that the command has staged. The tester's script now sees both commands fail, and no version.

**Cost.** A deployment also fails if another command changes the version's settings meanwhile, as the manual says.

**Test.** `deployment_does_not_publish_the_settings_of_an_overlapping_one`. Without the fix it failed at its last assertion: the first
command had removed the second's entry.
