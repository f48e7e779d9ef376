# Commands took a silent or unasked site for one without the function

**Found by** an independent tester (a model), as four cases.

| Symptom | Cause |
|---|---|
| A rollback to the home's version exited with 0, and a site kept the faulty version. | `activate` asked no other site if every version in the home's map had a home. A version from `deploy --site` was not in that map. |
| `deploy --activate` exited with 0 while a site with its own version was cut off. | The check of the other sites skipped one without a map. |
| Without `--activate`, a site switched to a new site-scoped version while the home was cut off. | The check for `--activate` skipped the silent home. |
| A callee moved to a home, and its site-scoped parent became `unavailable` in the other sites. | `deploy` checked the callees of the file's functions, but not their deployed callers. |

Reading found one more. A retired version lost its `scope`, and so counted as one with a home. A repeated `retire` then covered only a site
that had retired it already, and exited with 0. Such a version could not be deployed again either.

**Fix.** A home's map now records a site-scoped version before any other site serves one, [as a reservation](one-version-two-codes.md), and
keeps `scope` after the retirement. A new home records one too. So a home without such a version knows that every site follows it. `deploy`
and `activate` share one check of the other sites, in which silence is an error unless the home has that proof. No site begins to serve a
function while a silent one may be its home.

The check asks the other sites even with the proof, for up to 3 s, because maps of release 0.7.0 and installed versions have no record.

Requiring every site for every activation would be simpler. But a rollback in the home would then fail during each cut, for all the
functions that never had a site-scoped version.

**Cost.** A function's first site-scoped version cannot be deployed during a cut, unless its home answers. An activation in the home exits 3 s
later while another site is silent, but takes effect as early as before. A retired declaration keeps `scope` from protocol version 2 on.

**Tests.** In `catalog/sites.rs`: `a_return_to_the_home_names_a_site_that_may_keep_its_own_version`,
`a_deployment_in_a_new_home_names_a_silent_site_with_its_own_version`, `a_site_takes_no_function_over_from_a_silent_home`,
`a_repeated_retirement_covers_the_site_that_it_has_missed` and `a_callee_stays_in_every_site_of_its_caller`.
