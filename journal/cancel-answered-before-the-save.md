# A job ran after its cancel had found it finished

**Found by** the simulator, and on real processes by an independent tester (a model). An executor that could not save its outcome answered a cancel with "the request has finished".
It was then killed, and the job ran again.

**Cause.** The answer came from a phase in memory, or from one disk's copy.

**Fix.** Both now lead to a lookup on the replicas, which repeats every 20 ms while the holder is saving. Only a saved outcome gives `not-found`. If the holder
is lost first, the reply is `unavailable`. An [earlier attempt](runs-after-a-cancel.md) had considered deferring the executor's answer, which the first round's timeout forbids.

**Cost.** A cancel of finished work takes a lookup, and gets `unavailable` where a lookup would.

**Tests.** `cancel_reports_a_job_as_finished_only_once_its_outcome_is_saved` and `cancel_waits_for_the_slow_save_of_an_outcome`.
