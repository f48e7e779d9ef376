# A cluster with one controller reported that it had no leader

**Found by** an independent tester (a model). `status --wait` never succeeded, although calls and commands worked.

**Cause.** A leader counts only while a quorum has acknowledged it within 2 s, and only followers' answers renew that time.

**Fix.** The only voter is its own quorum. It costs nothing.

**Test.** `a_single_controller_stays_the_leader_while_idle`.
