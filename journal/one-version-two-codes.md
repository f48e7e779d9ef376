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

The first fix skipped these steps for a new version in an existing home, and the tester found the race again. Once a home has a site-scoped version,
another command reserves nothing there. So an explicit version with a home now takes the steps too, if any map has a site-scoped one.

| Option | Why not |
|---|---|
| Deploy in the first site first, and refuse `--site` for a new version | It ends trials in one site. Two functions with different homes also need opposite orders. |
| Reserve before staging | A version whose workers fail to start would lose its name, and the corrected code would need another. |
| Only read again before the commit | Without a staged entry, both commands can read before either writes. |

Only the chosen design was built.

**Cost.** Such a deployment publishes in no site before the slowest has ready workers. The command now drives the step between staging and
publication, so an interruption there leaves the version staged until it is repeated or retired.

**Tests.** `concurrent_deployments_give_no_version_other_code`, `a_deployment_in_an_existing_home_is_ordered_with_site_scoped_ones` and `a_trial_in_one_site_reserves_its_version_only_if_its_workers_start`.
