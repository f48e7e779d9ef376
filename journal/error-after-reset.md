# A call after a successful `reset` got the cleared error

An independent tester (a model) cut off an edge router for 0.4 s while it had a pending call, and reset the saved error
meanwhile. A new call at that router got the old error in 5 of 5 trials. It had merged into the entry whose reply was in
transit, because `reset` contacted only compute nodes.

`reset` now invalidates the function's pending entries in every router, by the request that `delete` uses, but keeps their
caches. It does not fail for a router that is cut off, since that router's entries end within 3 s; it waits that long.

The test is `call_after_a_reset_does_not_get_an_error_that_was_in_transit`. A reset makes one request to each edge router and
two to each zone router, and takes several seconds if one is silent. A router of 0.5.0 also empties its cache.
