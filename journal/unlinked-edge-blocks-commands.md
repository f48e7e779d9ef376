# An edge router without links made `delete` and `restore` fail

## Symptom

An independent tester (a model) found it. An edge router had restarted while its zone routers were down. Both commands
failed after 15 s, saying that it might serve deleted results. Release 0.5.0 is not affected.

## Cause

A node refuses every caller until it has the revocations, and `delete` counted that refusal as a cache that was not
cleared.

## Fix

That refusal now confirms the deletion. The router has had no link to a serving node since it started, so its cache is
empty.

Admitting the request instead would have let a revoked administrator make it.

## Cost

`requests` still cannot read the log of such a router. Nothing was timed.

## Tests

`an_edge_without_the_revocations_does_not_block_a_deletion`.
