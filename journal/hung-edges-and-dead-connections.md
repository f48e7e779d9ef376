# A call failed at two hung edge routers, or on a dead sole connection

**Found by** a developer (a model), as limits of [device failover](device-failover.md).

**Cause.** A device dialed a further edge router only every 4 s while its own still acknowledged, and replaced a silent connection
only after 5 s. Both outlast a call's 3 s.

**Fix.** From 2 s into an unbroken silence until the calls would fail, the device dials every 300 ms. With one edge router, it
replaces a connection that was prompt once it has been suspected for 2 s without any frame. Progress reports postpone that, since
the probe may be queued on the uplink. On real processes both calls now succeed, after 2.0 and 2.2 s.

**Tests.** `leaves_two_hung_edges_whose_hosts_acknowledge`, `redials_its_only_edge_if_the_connection_dies_just_after_a_reply` and
`keeps_its_only_connection_while_progress_arrives_and_probes_are_queued`. Two tests required the old times for a total silence of
2.9 s. The overload test now allows a third dial after 2 s, and the slow upload's edge router sends `Receiving`, as a real one does.

**Cost.** In the simulated CPU overload, the results in its four phases went from 43.7, 72.4, 14.9 and 37.8% to 44.4, 73.6, 14.5 and
36.0%, with one seed. A pause of a sole edge router for over 2.2 s makes its busy devices reconnect, and fails a pending `cancel`.

The replacement of a sole connection [was undone](sole-connection-aborted.md).
