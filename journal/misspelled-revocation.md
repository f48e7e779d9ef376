# `credentials revoke` exited 0 for a misspelled name

**Found by** an independent tester (a model).

**Symptom.** Revoking `crane17` succeeded, and the token of `crane-17` stayed valid.

**Cause.** Nothing recorded the names that had been issued a credential.

**Fix.** `issued-names.txt` records each name before its token is printed. `revoke` fails for any other name, and then
revokes nothing. `--force` revokes a name that a copy of the directory has issued.

**Cost and limits.** One more file. An incomplete list would refuse a stolen token's name, so only a directory that creates
its token key starts one. Directories of earlier releases, and those that `restore` writes, accept any name.

**Test.** `revoke_refuses_a_misspelled_name`.
