# A stock NDN client took an earlier run's reply

**Found by** an independent tester (a model). A worker kept one python-ndn connection, which it read only while it waited for a call. One run
needed only the faster of two calls. After the callee's next version was activated, the worker's next run got the old version's answer for
the other call, and its result was saved, in 40 of 40 tries.

**Cause.** A stock client matches Data by name, which has no version. The gateway dropped the replies that it had not yet relayed when a run
ended, but not those in the function's socket.

**Fix.** Before a worker gets a run, the gateway asks the kernel whether a stock connection has unread bytes. If so, the run waits for a new
worker. The kernel cannot see the client's own buffer, where a reply can stay if the run ends a few iterations of its event loop after another
one. So after concurrent calls, a worker is also replaced when the binding changes or a call has failed.

**Rejected.** Closing the connection: a stock client does not dial again, and keeps its buffer. Discarding the run that repeats a name: that
runs a request twice without a crash. Replacing every worker with a stock client at each change of binding: a callee's canary would restart
workers that make one call at a time, for which only a timer of their own can leave a reply buffered.

**The same connection, closed.** The gateway closed a stock client's connection when its edge router failed. Every later call then failed
unsent, and those errors were saved. It now answers the pending calls with `unavailable`, and dials again itself.

**Cost.** A worker's start in each of those cases, so for every request of a parent that always leaves a reply unread.

**Tests.** `only_a_stock_clients_unread_reply_needs_a_new_process` and the two tests after it, and
`a_worker_with_an_unread_reply_is_replaced_before_its_next_run`.
