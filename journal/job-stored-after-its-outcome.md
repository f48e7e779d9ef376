# A finished job ran again after `delete`

**Found by** an independent tester (a model). `submit` returned a result, `delete` followed at once, and 5 of 6 jobs with a blob of 40 MiB ran again. `reset` after an error did the same.

**Cause.** A job starts to run while its register is being stored. If the run ended first, the submitter got the outcome. The record then reached replicas that
had already deleted that outcome, so none could [retain it beside the job](replica-retains-job-outcome.md), and the job was pending.

**Fix.** The submitters of such a job wait for the end of the store, and the node then reads the outcome again. If it is gone by then, the job is pending and
the reply says so. If the store fails, the reply is `unavailable`. The register's rules are unchanged.

**Rejected, by reading.** Ending the stored generation at once: a repeated store can take over the generation of another device's later submit, which would be lost.

**Cost.** A submit whose run is faster than its store is answered after that store and one lookup, and its trace says `stored`. Calls are unaffected.

**Test.** `job_whose_submit_has_returned_its_outcome_does_not_run_again_after_a_deletion`.
