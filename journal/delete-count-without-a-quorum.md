# `delete` counted 0 outcomes that a shard without a quorum was serving

**Found by** an independent tester (a model).

**Symptom.** All three compute nodes restarted, two with empty disks. The third served 20 results, but `delete` asked "Delete 0 saved
outcome(s)?" and then deleted them.

**Cause.** A node counts only the shards of which it is a replica, and a restarted node is none until the shard reopens.

**Fix.** While the map has a shard without a quorum, the prompt and the report say "at least". Such results are still not counted:
no node knows which of the restarted disks is complete.

**Test.** `up_keeps_running_until_both_empty_disks_are_accepted` checks the prompt.
