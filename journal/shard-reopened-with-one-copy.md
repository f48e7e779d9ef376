# A shard reopened with one copy of a job

**Found by** a developer (a model), as the limit of [an earlier fix](shards-moved-before-jobs.md). It was shown in the executor's tests, not with processes.

**Cause.** A shard without a quorum waited at most 10 s for two receivers to sync its jobs. No job of a closed shard can end, so a
receiver without memory for the copies would have kept it closed for ever. After the timeout a job was on one replica or none, while
`lookup`, `cancel` and `function retire` assume two.

A source of such a recovery that is no receiver, such as a draining survivor, did not delay the opening at all.

**Fix.** The timeout is gone. A receiver of a shard without a quorum takes every copy that fits on its disk, so it needs no job to end.
A source that leaves withholds its snapshot, as a returned disk does.

**Cost.** A recovery that drops a disk lasts until the jobs are copied, however slow the link. The shard also stays closed while a job
exceeds the free space of all receivers but one, or while its only holder has restarted and cannot reach some live compute node.
A receiver's copies may exceed twice `submission_memory_bytes`, by up to the jobs of those shards. No format changed. Speed was not measured.

**Tests.** `shard_without_a_quorum_reopens_only_with_two_copies_of_its_job`, which replaces a test of the timeout, and the two after it
in the executor's `redundancy.rs`.
