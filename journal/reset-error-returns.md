# An error that `reset` had cleared was served again

**Found by** an independent tester (a model).

**How it showed.** With a `retention` of 3 s and an `error_retention` of an hour, a node was stopped while it held 20 errors.
They were reset, and the new results expired. After the node's return, 1 to 3 of 20 calls got the old error.

**Cause.** The result replaced the reset's tombstone, and its expiry left nothing that superseded the error.

**Fix.** A replica keeps the header of a reset's tombstone when an outcome replaces it. If a result ends while an error of the
same age would be live, the replica writes that tombstone back, and the returning node copies it. The replica had accepted
it under that ballot before, so it cannot supersede the result on any other replica.

**Alternative.** A tombstone with the result's own ballot needs no extra record. But a replica that expired the result under an
outdated retention could then destroy the live copies.

**Later.** `superseded-failure-returns.md` moves that ballot into the result, so that new replicas get it too.

**Cost.** One small record per request that is reset and runs again, which is never freed. One more read per
expired result, which is not prefetched, only if `error_retention` exceeds `retention`. Speed was not measured.

**Test.** `cleared_error_does_not_return_after_a_later_result_has_expired` in
`crates/nearfield-replication/tests/cluster/retention.rs` fails without the fix.
