# Overlapping revocations lost each other's records

**Found by** an independent tester (a model). After 16 concurrent `credentials revoke` commands, 4 to 6 of the replacement tokens were refused.

**Cause.** Each command read and rewrote revoked-names.txt without a lock, so a new token could get the epoch that had just been revoked.
`revoke-node` and `restore` rewrote their files in the same way.

**Fix.** All three hold a lock on the credentials directory from the read to the write. They wait only for each other's local writes.

**Test.** `tokens_issued_after_concurrent_revocations_are_valid` failed before the fix.
