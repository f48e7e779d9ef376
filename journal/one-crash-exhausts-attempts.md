# One worker crash exhausted a request while disks were missing

**Found by** an independent tester (a model). With two of six nodes down, 3 of 24 requests stayed `attempts-exhausted` after one run, also once
both nodes had returned.

**Cause.** The missing disks may hold a first attempt, and a tombstone replaces the grants below it. So the tombstone was stored as the last attempt.

**Fix.** It counts one attempt, and has its claim's ballot as content. The rerun stays `unavailable` while disks are missing. A replica that then
merges a grant or any outcome of a run from a configuration before that claim raises the count, under the next ballot, so that its peers copy it. Catch-up
fetches such an older outcome although its ballot is lower. Under protocol version 1 the tombstone is still the last attempt.

**Rejected.** Comparing with the tombstone's own ballot. A tombstone that is stored again in a later configuration would count its own claim twice.

A first form looked only for grants and tombstones. The simulator found a third run after an unsaved result on the missing disks, which had
replaced its own grant.

**Cost.** A grant on the missing disks counts even if its withdrawal was lost with them.

**Tests.** The model's `worker_crash_while_disks_without_an_attempt_are_missing` and the three scenarios after it, and
`worker_crash_reruns_once_the_lost_disks_show_no_attempt` with the two tests after it.
