# A compute node's drain turned admitted calls into `busy`

An independent tester (a model) filled the queues of three nodes with 4 s calls, and restarted one node with SIGTERM.
Two of eleven admitted calls got `busy`.

**Cause.** A draining node returns its queued jobs to their routers, and the next node treated them as new work.

**Fix.** When a next hop announces its drain, the router marks that hop's requests that have had a progress report.
Their next Interests have the flag `ADMITTED`, which exempts them from the queue's length limit. Running the queue on
the draining node was rejected, because that would make a restart as long as the queue.

**Cost.** A queue can exceed its limit by the drained node's jobs. The flag needs a capability on each link, so older
nodes behave as before. A call still gets `busy` if it would miss its deadline in the new queue, if the node is at its
limit of pending identities, or if it is too young for a progress report.

**Tests.** `request_that_a_draining_node_has_admitted_moves_as_admitted` in the forwarder's tests, and
`full_queue_takes_a_request_that_a_draining_node_has_admitted` in the executor's.
