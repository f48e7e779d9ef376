# An exhaustion after a `reset` never expired

**Found by** an independent tester (a model).

**How it showed.** A request was reset, and then crashed two nodes. It was still `attempts-exhausted` 35 s later with an
`error_retention` of 10 s. `reset --since` and `delete --older-than` skipped it and exited 0.

**Cause.** The node that records an exhaustion dated only a new tombstone. Otherwise it stored the reset's tombstone again, which has no
date, with the attempts.

**Fix.** That node dates the tombstone whenever it adds attempts to it, or finds attempts without a date.

**Cost.** No format changes. Speed was not measured.

**Test.** `exhaustion_after_a_reset_ends_with_the_error_retention` in `crates/nearfield-replication/tests/cluster/superseded_failures.rs`
fails without the fix.
