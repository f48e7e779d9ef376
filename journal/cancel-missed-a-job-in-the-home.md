# Lookups and cancels missed a job in the function's home

**Found by** an independent tester (a model), as two cases.

**Symptom.** A device outside the home had a queued job, and the operator activated a version with `scope = "site"`. Without `version`, `lookup` and
`cancel` answered `not-found`, and the job ran. With `version`, they got the final `unknown-function` while the home was cut off.

**Cause.** The edge router chose one site by the active version, and only that site searched the other versions. It ignored unreachable sites once
any site listed the function.

**Fix.** After its own site, the edge router asks the home for each of its deployed versions. A cancel goes on after a success too. A version that
no reachable site has is `unavailable` while a site that does not list the function is silent.

One request to the home for "any version" would be shorter, but wrong twice. It would cancel the site-scoped job of the home's own device with the
same parameters, and a saved result of the version that it names would hide a job of another. Only a version with callees is still
[looked up in that way](cancel-ended-another-sites-job.md), since the router cannot list a job's bindings. The home's saved outcomes count as `not-found`, as a superseded version's do within one site.

**Cost.** Until the home's versions are retired, such a request takes one more round trip between the sites for each, and its parameters go there.
During a cut, a retired version gets `unavailable` unless the request names its site.

**Tests.** `a_lookup_finds_pending_work_in_the_home_but_no_superseded_result`, `a_cancellation_covers_the_devices_site_and_every_version_of_the_home`,
`a_cancellation_that_cannot_reach_the_home_is_unavailable` and `a_version_whose_home_is_cut_off_is_unavailable`.
