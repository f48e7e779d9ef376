# `restore` failed for an installed version whose script 0.5.0 left unpinned

**Found by** a developer (a model), as a limit of [pinning such scripts](script-outside-directory.md).

**Symptom.** `restore` of a backup of 0.5.0 into a new cluster failed with "the cluster has given this version another declaration or
other files", and left that version's traffic as it was.

**Cause.** The new nodes pin the same declaration with its script, and so with another digest.

**Fix.** In a cluster with another ID, `restore` accepts an installed version that has the backup's declaration and files, and besides
them only external scripts and files that `command` names. A backup has no results, so none can pass between the two.

**Cost and limits.** No format changes. Nothing can tell whether the script was edited, since 0.5.0 recorded no digest of it. A retired
version has no list of files, so only its declaration is compared. The error remains for a version with 64 files or more, and for a
script behind a link with another file name.

**Test.** `restore_accepts_an_installed_version_whose_script_was_not_pinned`.
