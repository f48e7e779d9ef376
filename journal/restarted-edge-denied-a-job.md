# A restarted edge router denied a job in a silent home

**Found by** an independent tester (a model).

**Symptom.** The home was cut off, and a device's edge router restarted. A lookup or cancel without `version` got `not-found`, and the job ran later.

**Cause.** [The search of the home](cancel-missed-a-job-in-the-home.md) depends on the edge router's memory of the home's versions.

**Fix.** Zone routers announce the silent homes that they remember, in a trailer that routers of release 0.7.0 ignore. The edge router then answers `unavailable`.

Refusing whenever a site has never been heard from needs no message. But it would end `not-found` for every function with `scope = "site"`, which
must not depend on other sites. It was not built.

**Cost.** During a cut, one name for each function of the silent home in an announcement. If all the zone's routers have restarted too, none remembers.
That is a known issue.

**Test.** `an_edge_router_that_starts_during_a_cut_denies_no_job_of_the_home`.
