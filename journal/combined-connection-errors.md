# A refused connection ended a job

**Found by** an independent tester (a model). A job ran while its database was down, and ended for good with `OSError: Multiple exceptions: [Errno 111] …`.
The database's name had two addresses, as `localhost` has with IPv6.

**Cause.** When every address fails, asyncio raises a plain `OSError` with the errors' texts, and without an `errno` or a cause. The worker saw nothing transient in it.

**Fix.** The worker rebuilds those errors from their numbers, and treats them like any other cause. So an unreachable host or a timeout among them is transient too.

**Test.** `test_a_connection_that_two_addresses_refuse_is_transient`.
