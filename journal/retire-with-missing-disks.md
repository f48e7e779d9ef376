# `retire` missed jobs whose holders were down

**Found by** an independent tester (a model), in a review of the fixes for lost jobs.
With both holders of 23 jobs down, `retire` exited 0, and all were lost.

**Cause.** The command looked only for unavailable shards. A shard that continues from its third replica is available, and that replica may lack jobs.

**Fix.** It also fails while any shard has a missing disk. Until that disk returns or is given up, retiring takes `--force`.

**Test.** `jobs_cannot_be_counted_while_a_shard_continues_without_two_disks` failed before the fix.
