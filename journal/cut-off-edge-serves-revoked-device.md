# An edge router that is cut off from a revocation keeps serving the device

**Found by** a developer (a model). It remains open, and no fix is possible without withdrawing a guarantee.

**Why.** Take two runs in which a zone is cut off at the same time, and revoke a device in only one. The edge router receives the same
packets in both, so it answers the device alike. The [guarantees](../docs/guarantees.md) require it to serve its results in the run
without the revocation, for as long as the partition lasts. A lease on the list of revocations would refuse every device of a cut-off
zone, or of a cluster without controllers. Tokens with an expiry already give that trade-off for each device.

**What holds.** `revoke` does not report success while a node in the cluster file is unreachable, and names it. The node gets the
revocation when it returns.

**Tests.** `revoke_fails_while_an_edge_is_unreachable_and_reaches_it_when_it_returns` passes. `cut_off_edge_serves_no_revoked_device`
is expected to fail; it hides the edge router from the command.
