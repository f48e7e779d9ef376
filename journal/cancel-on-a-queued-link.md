# A device whose link was queued could not cancel

**Found by** an independent tester (a model).

**Cause.** [The device confirms its cancellation](failed-cancel-takes-effect-later.md), and the compute node waited only 2.5 s, since
routers fail a request after 3 s without progress. On a slow link the query or its answer waits behind transfers.

**Fix.** Routers pass `CONFIRMS_CALL` on for a cancellation. With it, the node reports progress and waits until the deadline, for at
most 30 s. Its locks still end after 3 s, so a device cannot delay work for longer; if the run starts meanwhile, the reply is
`unavailable`. A draining node does not wait, nor does one with over 128 pending queries.

**Tests.** `device_whose_link_is_queued_for_eight_seconds_can_cancel` and
`compute_node_learns_whether_the_device_itself_confirms_a_cancellation`.

**Cost.** An existing flag crosses more links. Nodes of release 0.5.0 ignore it, and keep the limit of 2.5 s.
