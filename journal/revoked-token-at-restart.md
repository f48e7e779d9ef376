# A node that was down during `revoke` served the revoked token when it started

## Symptom

An independent tester (a model) found it in release 0.5.0. A restarted edge router ran a revoked device's work in 3 of 12
restarts, and gave a revoked monitor the request log for as long as it had no link.

## Cause

Every role's listeners checked credentials against the list on the node's disk from the start. Nothing waited for a
neighbour's list, and that neighbour could have been down too.

## Fix

A node now admits no token or certificate, and is not ready, until it is synchronized: it has the list of a synchronized
node other than an edge router, or the lists of a majority of the controllers. The second rule starts a cluster after a
power loss, so `revoke` fails while a majority of the controllers is stopped. It also asks stopped nodes a second time,
since one may have started meanwhile. A node's own file no longer suffices, which also covers a failed save.

Two other designs were rejected. Waiting for any first link fails when a host's edge router and zone router return
together. Asking the controllers directly would keep every restarted router down while they are.

## Cost

A node that starts without such a link holds each request for 750 ms and then answers `unavailable`, also to `status`.
Release 0.5.0 cannot say whether it is synchronized, so during an upgrade its list counts as complete. A revoked node that
still runs can synchronize a node that has missed that revocation too. A synchronized node reads one more flag per
request; speed was not measured.

## Tests

`a_restarted_edge_admits_no_device_before_it_has_the_revocations` and
`nodes_that_missed_a_revocation_do_not_confirm_each_other`.
