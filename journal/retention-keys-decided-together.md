# A longer `retention` was held back with a shorter `error_retention`

**Found by** an independent tester (a model).

**Symptom.** After `retention` grew from 4 s to 30 days while `error_retention` fell to 1 s, the cluster kept 4 s, and lost 20 of
20 new results. That happened in `restore`, and for an installed function while one node was away.

**Cause.** Both held back a whole entry if either of its retentions was shorter.

**Fix.** Each key is decided separately. The nodes vote on each. `restore` first commits the longer value of each key, also
for a version that the backup has retired. `function deploy` commits longer values before it checks whether it may shorten
the others.

**Cost.** The map can hold a combination of the two keys that no file has. No format changes.

**Tests.** `each_retention_key_has_its_own_vote` and `restore_keeps_the_longer_value_of_each_retention`.
