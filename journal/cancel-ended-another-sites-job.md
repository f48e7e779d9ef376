# A cancel ended a job of another site

**Found by** an independent tester (a model), in [the search of the home](cancel-missed-a-job-in-the-home.md) before its release.

**Symptom.** A version with a home and `calls` stayed deployed beside an active one with `scope = "site"`. Devices in two sites submitted the same
parameters. A cancel without `version` outside the home ended both jobs.

**Cause.** A router cannot list a job's bindings, so it asked the home to cancel every version. It filtered the reply, after the cancel had taken effect.

**Fix.** A cancel in the home always names one binding. The edge router cancels the current one, looks up any other pending version, and cancels
that unless it is site-scoped. It repeats the lookup until that finds nothing new.

A filter in the compute nodes would be exact, but needs a new field in their queries and a flag, for which the Interest has no bit left. It was not built.

**Cost.** One more round trip between the sites for each version with callees, and two for each earlier binding. A lookup reports one version, so a
site-scoped job or a saved result with the same parameters can hide a job of an earlier binding. That is a known issue.

**Test.** `a_cancellation_ends_a_homes_bindings_but_not_its_site_scoped_job`.
