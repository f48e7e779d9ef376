# Requests behind a blocked event loop got a saved timeout

**Found by** an independent tester (a model). With a `max_runtime` of 4 s, one request blocked the loop for 3 s. Ten jobs of 2 s that arrived meanwhile all
ended with a timeout, after about 1 s of work.

**Cause.** The node counted a request's runtime while it was still in the socket. The worker, which says whether the loop was blocked, counted only from its start.

**Fix.** Both count from the worker's read. The node already knows how many bytes the worker has read, so this also works with the Python package of 0.7.0.
An unread request then no longer times out, so the node kills a worker that leaves one unread for as long, and the request moves without using an attempt.

**Tests.** `a_request_spends_no_max_runtime_in_the_socket_of_a_blocked_worker` and `a_worker_that_reads_no_request_for_max_runtime_is_replaced`.
