# On uvloop, a result held another request's bytes

**Found by** an independent tester (a model). An `async def` worker on uvloop returned results of 400 kB. 7 to 13 of 48 continued with the
next request's header and bytes, and were saved.

**Cause.** The worker wrote with `sendall` and assumed a blocking socket, but libuv sets `O_NONBLOCK` on whatever it watches. `sendall` then
raised after a partial write, the worker continued, and the node read the next reply as the rest of that result. A signal handler that
raised during a write, as an alarm for a timeout does, had the same effect on any socket.

**Fix.** One function writes every message. It polls after `EAGAIN`, and exits the process if any exception leaves a message partial, which
counts as a crash. An exception before the first byte or after the last one propagates, so an alarm during small progress reports crashes nothing.
Reads had the same assumption, and took `EAGAIN` for end of file. They poll too.

Setting the socket to blocking again after `add_reader` also gave 48 right results. It was rejected, since it covers neither the signal nor a
library that changes the flag later.

**Other workers.** The benchmark's worker and the audit's two use a blocking socket that no event loop watches, and end at a failed write.

**Tests.** `test_messages_are_whole_on_a_non_blocking_socket` and `test_a_message_that_a_signal_handler_interrupts_is_the_last`, each for plain, batch,
asyncio and uvloop handlers.
