# Two deployments gave one version different code

**Found by** an independent tester (a model). It was a known issue of release 0.7.0.

**Symptom.** Two `function deploy` commands ran at once, with the same explicit `version` and other code. Both exited with 0, and each site
ran its own code under that name.

**Cause.** A command checked copies of the maps, and then committed to independent logs. A staged version reserves no name, and nothing
ordered the two commands.

**Fix.** A deployment of a new name has three steps. It stages the version in its sites, until the workers are ready. It reads every map
again, and stops if one has the name with other code, or the function with another home. It then reserves the name in the first site's
log, and only then publishes. The reservation is an entry in the state `Retired`, or `Restaged` where workers run, so the controllers
needed no new operation. It is conditional on the entry that the command has read.

A version with a home is not reserved in the first site, which would then list and answer for functions that it never runs. Its home's log
decides. Two commands that give a function two homes each stage before they read, so at least one sees the other.

| Option | Why not |
|---|---|
| Deploy in the first site first, and refuse `--site` for a new version | It ends trials in one site. Two functions with different homes also need opposite orders. |
| Reserve before staging | A version whose workers fail to start would lose its name, and the corrected code would need another. |
| Only read again before the commit | Without a staged entry, both commands can read before either writes. |

Only the chosen design was built.

**Cost.** Such a deployment publishes in no site before the slowest has ready workers. The command now drives the step between staging and
publication, so an interruption there leaves the version staged until it is repeated or retired.

**Tests.** `concurrent_deployments_give_no_version_other_code`, `a_deployment_in_an_existing_home_is_ordered_with_site_scoped_ones` and `a_trial_in_one_site_reserves_its_version_only_if_its_workers_start`.

## The race that the first fix left

**Found by** an independent tester (a model). One command deployed a version in an existing home, which was not the first site. During its
upload, another deployed other code under that name, with `scope = "site"` and `--site`. Both exited with 0.

**Cause.** A new version in an existing home skipped the three steps, so that command never read the maps again. The other one reserved its
name only in the first site, since the home already had a site-scoped version. No log saw both.

**Fix.** Every new explicit version takes the three steps, whatever its scope. A site-scoped one is reserved in the function's home too, after
the first site. So the home's log decides every explicit version of a function with a home, and the first site's log those of the others.

| Option | Why not |
|---|---|
| Take the steps in an existing home only if a map has a site-scoped version | It was built first. The first such version, and then the contested one, can both arrive during the upload. |
| Reserve versions with a home in the first site | As above, that site would list and answer for functions that it never runs. |

**Cost.** A new explicit version in an existing home takes a second rollout and one more read of each map. That was not measured. A home
lists every explicit version of another site's trial as `retired`.

**Tests.** `a_slow_deployment_in_the_home_gives_no_site_scoped_version_other_code` and
`a_deployment_in_the_home_is_refused_while_another_site_stages_its_version`.
