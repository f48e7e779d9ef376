# `lookup` and `cancel` did not find a job whose holders were down

**Found by** a reviewer (a model), and reproduced by a developer (a model) with real processes.

**How it showed.** Two nodes accepted jobs while the third replica was paused, and were then killed. Lookups of both jobs got
`not-found`, and both jobs ran when the nodes returned.

**Cause.** Any two current replicas counted as proof of absence, even in a shard that continues without two disks. A lookup
also took a query's timeout for an answer.

**Fix.** The reply is `unavailable` if two of the shard's replicas and missing disks have not answered. A returned disk
[stays missing](shards-moved-before-jobs.md) until the replicas have its jobs.

**Cost.** In such a shard, every lookup of unknown work and every cancel is `unavailable` until one of the nodes returns or is
removed with `--force`. A cancel still ends the work that it finds.

**Tests.** `lookup_and_cancel_are_unavailable_while_two_disks_are_missing` and
`lookup_repeats_a_query_that_the_holders_have_not_answered`.
