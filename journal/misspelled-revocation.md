# `credentials revoke` exited 0 for a misspelled name

**Found by** an independent tester (a model).

**Symptom.** Revoking `crane17` succeeded, and the token of `crane-17` stayed valid.

**Cause.** Nothing recorded the names that had been issued a credential.

**Fix.** `issued-names.txt` records each name before its token is printed. `revoke` fails for any other name, and then
revokes nothing. `--force` revokes a name that a copy of the directory has issued.

**Cost and limits.** One more file. An incomplete list would refuse a stolen token's name, so only a directory that creates
its token key starts one.

Directories of earlier releases, and those that `restore` writes, keep an incomplete `known-names.txt`, which a backup fills.
They revoke first and check afterwards: a name that is in neither that list nor an edge router's log gives exit code 1. So does
a correct name that is older than the list and has sent no logged request. The search takes up to 30 s.

**Tests.** `revoke_refuses_a_misspelled_name`, `revoke_reports_a_misspelled_name_in_a_restored_directory` and
`revoke_reports_a_misspelled_name_in_a_directory_of_an_earlier_release`.

**A gap,** found by an independent tester (a model): any token on a line of `--names-file` confirmed the name. Now the token must
verify and have that name. `revoke_reports_a_misspelled_name_in_a_directory_of_an_earlier_release` covers it.

**A regression,** found by the case `credential_scope`: the refusal left a token valid that had been signed with the directory's
key by another program or a copy, even if it was in use. Now every directory revokes first and checks afterwards, so a misspelled
name leaves a harmless revocation. A directory that has never issued a token skips the check: an unused token that was signed
elsewhere cannot be told from a misspelling, and 0.5.0 exited 0 for it. There, a misspelling still exits 0, with a notice.
`revoke_ends_tokens_that_were_signed_elsewhere` shows it. `revoke_refuses_a_misspelled_name` no longer asserts that nothing is
revoked; it asserts that the correct name beside the misspelled one is.
