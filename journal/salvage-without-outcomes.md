# A salvaged store without outcomes registered as empty

**Found by** an independent tester (a model), from reading. A test on real processes reproduced it.

**Symptom.** A node without saved results was removed with `--force`, and its store was damaged. After the salvage the
controllers did not refuse it, although such a store may still have jobs.

**Cause.** A store without a label [counted as salvaged](salvage-during-removal.md) only if it had an outcome.

**Fix.** A salvage syncs a marker into the new store. Checking the table of jobs as well would have missed a store of
which nothing was readable, whose shards could then wait for a disk that cannot return.

**Cost.** One more sync per salvage, and one metadata key, which earlier releases ignore.

**Test.** `abandoned_store_without_outcomes_is_refused_after_its_salvage` in `crates/nearfield/tests/faults`, which fails
without the fix.
