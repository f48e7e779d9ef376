# Some deployed versions could not change their settings after an upgrade

**Found by** an independent tester (a model), before the release. `function deploy` refused a longer retention for 3 of 3 versions
of 0.5.0: one with `cd /app`, one with a linked executable, and one with a test key in a zip file.

**Cause.** Only installed versions were exempt from the new refusals and the new selection of files.

**Fix.** A declaration that has a published package's digest, under either selection, changes that package's settings, with a warning.

**Cost.** A declaration with a linked executable and no `version` still gets a new version. Otherwise a rebuilt executable
would never get one.

**Test.** `only_a_published_package_with_the_same_files_is_adopted`.
