# An edit of nested constraints has no effect

**Found by** an independent tester (a model). A constraints file included another one, whose edit did not renew the lock file.

**Cause.** The lock file recorded the digests of the included files, but did not follow a constraints file's own includes.

**Fix.** It follows them. A file that is included both as constraints and as requirements is now read as both; the second inclusion was skipped before.

**Test.** `test_an_edit_of_nested_constraints_takes_effect`.
