# A package of zeros after a failed sync

**Found by** an independent tester (a model), on ext4 over a thin volume whose pool was full for under a second.

**Symptom.** `function deploy` exited 0. Once the page cache dropped the model, one node read zeros, and 10 of 30 saved
results were wrong.

**Cause.** Linux marks a page clean when its writeback fails, and reports the failure once. The retry verified the chunks
from the page cache, wrote nothing, and its sync succeeded. Workers also started before the sync, and the copy of an
installed function was never synced.

**Fix.** `Package::seal_files`, which both kinds of function pass before they run, syncs each file, evicts its cached
pages and verifies it from the disk. Chunks that the disk lacks become missing, so the retry writes them.

**Rejected.** Remembering the failure does not survive a restart, and misses a failure that the sync of another package
with the same inode has consumed. Truncating the file would damage a running version that shares it.

**Other syncs.** The Raft state, host lock record, revocations, credentials and backups write a new file on each attempt,
so their retries are sound. But nothing synced the parent of a new node or credentials directory, or the rename of a local
cluster's file. `create_durable_directory` now does the former, and removes the directory if that fails. No power loss
has shown these, since one ext4 journal commits all entries together.

**Cost.** Workers start only after the sync and one uncached read of their package, at each deployment and node start.
A failed sync can now fail a deployment. The time was not measured.

**Tests.** `a_package_whose_write_was_lost_is_not_sealed_until_it_is_written_again` and
`each_new_directory_has_its_parent_synced_even_after_a_failure`. A real failed writeback needs root, so the eviction
itself was checked only with the tester's reproduction.
