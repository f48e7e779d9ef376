# A batch of large valid requests got `progress-timeout`

**Found by** an independent tester (a model), with 16 requests of 15 MB in one batch on a busy host.

**Cause.** The node converts the members' parameters in turn, and [reported progress](parsing-reports-no-progress.md) only for the
current member, and only if that one took over 200 ms.

**Fix.** It reports for every member until all are converted. In one run of the tester's case, 16 of 16 got results, against 4 before.

**Test.** `the_conversion_of_one_members_parameters_is_progress_of_all`, which holds the conversion back by occupying its threads.
