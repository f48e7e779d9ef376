# A new version ran the old wheel

**Found by** a developer (a model), and reproduced by an independent tester (a model).

**Symptom.** After a `--find-links` wheel was rebuilt under its name, the next version returned the old wheel's value.

**Cause.** The lock file followed only the text of the requirements, so the nodes reused their installation.

**Fix.** `function deploy` and `up` compare local wheels with the lock, and write it again if one has been replaced. A
wheel that was merely added, or is absent on this machine, leaves it alone. Putting the hashes in the lock's header was
rejected, since that would change the digest of every existing version.

**Cost.** Both commands hash the local wheels. This was not measured.

**Test.** `test_a_rebuilt_wheel_gives_a_new_version`.
