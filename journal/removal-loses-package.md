# Removal released the only copies of a package

## Symptom

An independent tester (a model) found it in release 0.5.0. After three nodes had replaced three others over slow links, a rollback and `backup` failed.

## Cause

[Removal counted only shards](removal-drops-jobs.md). Waiting alone would not have helped: nobody fetched from a draining node, or from a
former seed node that did not run the package, and such a node no longer served its copy after a restart.

## Fix

Nodes tell each other which packages they have synced, and a drained or removed node stays until two active nodes have each published one.
It waits for all packages, not only its own, because just after a restart it has not verified what its disk holds. A node keeps serving each
live package on its disk. Fetches prefer nodes that are known to have the package, and retries ask every live node.

## Cost

The reports need the capability `PACKAGE_REPORTS`. An older peer counts as having every package, so that a drain during an upgrade ends;
`node remove` then checks it over HTTP. A package that is already lost holds up drains and `status --wait` until it is deployed again or
retired. Speed was not measured.

## Tests

`node_with_the_only_copy_of_a_package_hands_it_over_before_its_removal`, `removed_node_stays_until_two_others_have_each_package` and
`former_seed_node_is_a_source`.
