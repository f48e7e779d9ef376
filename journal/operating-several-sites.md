# The operator's commands loop over independent sites

## Problem

In one cluster, a zone that is cut off computes nothing, and zones 40 ms apart raise the p50 from 22 to 102 ms. An independent reviewer
(a model) split one cluster file into three by hand, and both problems went. That left the operator with three clusters: every command had
to be typed three times, and nothing kept a revocation, a version's name or a function's home consistent between them.
[Requests between sites](../docs/internals/routing.md#sites) covers the routers' half.

## Decision

There is one cluster file, and each node has a `site`. Code that needs one map gets a *view* of the file with one site's nodes, so no
command and no node changed its protocol. One function runs a command on all views at once and names the sites that failed.

Only the chosen options were built.

| Question | Option | Why, or why not |
|---|---|---|
| Where is the state that spans sites? | A Raft group over all sites | A site that is cut off could not deploy or roll back, which sites exist to allow. |
| | A file on the operator's machine | A second machine or a lost disk would make it wrong without notice. |
| | **Nowhere: a command reads every map** | It cannot be stale. A site that does not answer costs 15 s, and cannot object. |
| Which maps have a version with a home? | All, as a record of the home | Every deployment would miss a site that is off, although that site runs nothing of it. |
| | **Only its home's** | Only a function's first version must ask all sites whether it has a home already. |
| How are the sites visited? | In turn | A rollback would wait 15 s for each site that is off before it reached a healthy one. |
| | **At once** | Lines are labelled, because they interleave. |
| A backup that misses a site | Write the others | It would replace a complete backup with a partial one. |
| | **Write nothing** | `--site` backs up one site meanwhile. |
| Revocations | The common loop | Zone routers synchronize across sites, so one that starts could take the list of a site that the loop has yet to reach. |
| | **Send to all, retry the stopped nodes, then judge each site** | The majority of the controllers is counted for each site. |

## The name of an existing cluster

An operator who adds `south` would like to call the existing cluster `north`. That was not built. The name is in every announcement and
in site-scoped identities, and a node reads its own only at its start. During a rolling restart, renamed nodes would take the others for
another site: they would cache nothing and confirm no version. An alias that only the commands know would disagree with `Nearfield-Site`.
So a cluster without names is the site `main`, `init` refuses to rename it, and a rename takes a restart of that site.

## With a site cut off

Two sites of three hosts, one network namespace each, on a busy machine. All packets to one site were dropped. Single runs:

| Command | Exit code | Time | Repeated after the repair |
|---|---|---|---|
| `function deploy`, and `activate` of a site-scoped version | 1 | 18 s | 0.6 s |
| `function activate` of a version whose home answers | 0 | 0.2 s | |
| `delete` | 1 | 22 s | 0.3 s |
| `delete --site` | 0 | 3.5 s | |
| `reset` | 1 | 3.3 s | 0.2 s |
| `credentials revoke` | 1 | 10 s | 0.1 s |

`delete --site` and `reset` first took 18 s. They end the merging into pending entries in every site's routers, and did that in common
rounds, each of which waited for the silent site. Now each other site has its own rounds, under one timeout as long as such an entry can last.
The tests with killed processes had not shown it, since a refused connection takes no time.

## Mistakes found by rereading

The first version scanned a package only against the maps of the sites that `--site` selected. That let one site give a version's name to
other code than its neighbour had. It now checks every site that answers. Two deployments that each missed the other's site still could, and
we took that for the price of working during a cut. That was a wrong guess, as an independent tester (a model) showed: a derived version is a
digest of its code, and cannot collide. So `deploy` now refuses only an explicit `version` that no answering site has pinned, while any site is
silent. The proposal covered `scope = "site"`, but a function with a home had the same hole: its previous home keeps its retired versions' names.
The cost is that an operator omits `version` to deploy during a cut.

Two commands that ran at the same time could still give one version different code, until [the first site's log decided](one-version-two-codes.md).

The first version also read a line without a site, among lines with one, as a host of `main`. A forgotten prefix thus made a site of one host.
Now only a cluster that already has `main` accepts such lines.

The alert for controllers without a leader used `absent`, which any one site's leader silences. It now groups by site.

## Tests

`sites.rs` in the `catalog` tests runs each command on two sites, also with one killed.
`a_running_cluster_gains_a_site_without_a_failed_call_and_keeps_its_results` uses the files that `init` writes.
