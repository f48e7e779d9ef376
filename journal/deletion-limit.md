# The 1,001st deletion was refused

**Found by** the audit's `reference-deletion` run, after which the limit was only documented. An independent tester (a model)
reproduced it with `delete --params`.

**Cause.** The map keeps each deletion, because an old disk may return at any time. The count was limited to 1,000: each node stored the
whole list with every map version, and hashed an outcome's parameters once for each later deletion.

**Fix.** A stored record refers to the deletions of its base, and a check hashes once. The count has no limit of its own. The list may
take 6 MiB of the map, which is about 100,000 deletions that cover no other.

**Still open.** Past that size `delete` is refused until a wider deletion replaces some entries. Removing the bound needs tombstones in
the shards.

**Rejected.** Expiring entries after a sweep. A disk that was offline, or an old copy, would then return deleted results.

**Cost.** Reading an older outcome, applying a map version and reading the map take time in proportion to the list. `bootstrap --recover`
is quadratic in the deletions that have a time bound. Real clusters were run with 1,001 deletions, and longer lists were not timed. Above
1,000 deletions a stored record has the field `inherited_deletion_count`, which earlier releases ignore, so they must not open that disk.

**Tests.** `only_the_size_of_the_map_limits_deletions`, `a_stored_record_omits_the_deletions_of_its_base`.
