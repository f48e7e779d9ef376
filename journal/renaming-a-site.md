# Renaming a site stranded its jobs and stopped the functions of its home

**Found by** an independent tester (a model), as two cases.

## Accepted jobs

After the documented renaming, queued site-scoped jobs stayed queued for ever. Their identities have the old name, and a node ran only those with its own.

That check protects against a second run of another site's request, so it now applies where a router delivers a call or a submission. A job from the
site's own register runs under the identity with which it was accepted. A router sends a lookup or a cancel that names a site outside the cluster file to
its own site, so the version that `submit` has returned still finds the job. Without a version, a lookup finds it only while it is pending, as after an activation.

| Option, not built | Why not |
|---|---|
| Submit each job again under the new name | That takes two updates of two registers. A cancel between them would succeed, and the job would still run. The device would also lose the version that it holds. |
| Refuse the renaming | The nodes are stopped when `init` runs, so it cannot count the jobs. |

## Functions whose `home` names the site

A version's digest covers the text of `home`. With the new name, no node served an installed version, and a deployed one could not change its settings.

Every version in a site's map has that site as its home, so another text there can only be an earlier name. A declaration now takes the spelling of the
function's pinned versions before its digest is computed. A retired version has lost that text, so it returns only beside a version that still has it.

**Tests.** `a_renamed_site_runs_its_accepted_jobs_and_keeps_the_versions_of_its_home` and `a_former_name_of_the_site_finds_its_jobs_but_starts_no_work`.
