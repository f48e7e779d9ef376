# An earlier cancel dropped the last copy of a later job

**Found by** an independent tester (a model). A job was cancelled, two nodes restarted and accepted it again, and then one of them lost its
disk. The other deleted its copy after a restart (8 of 8 jobs).

**Cause.** A fence with a higher epoch than the submission's removed a loaded copy that no peer had. Fences are in memory, so the accepting
nodes had forgotten the epoch that the third node still reported.

**Fix.** A fence that a node learns before every live node has answered for its loaded copy counts as earlier than the submission. Only a
later fence removes the copy. The rule had also covered copies that no peer had synced, which [no longer reach the disk](unaccepted-copy-ran.md).

**Still open.** If every other copy of a job is lost, and a cancel of the same request succeeds while the last holder is away, the job runs when
that node returns. The cancel cannot name the submission, and nothing durable orders the two. Running the job is the lesser fault.

**Tests.** `earlier_cancellation_does_not_end_the_last_copy_of_a_later_job` and `cancellation_after_the_answers_ends_a_copy_that_has_not_spread`.
`cancellation_ends_a_job_that_only_an_unreachable_disk_has` is expected to fail. It stands for every cancel that precedes the returning
node's review of the answers, which the second test therefore omits.
