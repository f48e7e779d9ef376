# A task of another event loop, or a greenlet, overlapped the rerun

**Found by** an independent tester (a model). A plain handler failed transiently, and left a task on a kept event loop, a task on a background thread's loop,
or a greenlet of gevent. In each case the runs of 5 of 5 jobs overlapped. 0.7.0 has it too.

**Cause.** [The check for unfinished work](unfinished-work-after-an-error.md) listed only the tasks of an `async def` handler's own loop. A background loop
that waits for a timer has the stack of an idle one.

**Fix.** After a transient error, a plain or batch worker searches the heap for tasks and greenlets, and applies the rule for threads to them. asyncio's
registry of all loops' tasks is private, and greenlets have none. An `async def` worker checks too often for that search, so it lists the tasks of the running
loops that existed before `ready`. No job's runs overlap in any of the three cases.

Two mistakes showed in the tests. A greenlet that has just been given work looks idle until the handler's greenlet yields, so the check sleeps first. And the
main greenlet of each thread of gevent's pool is always suspended, so main greenlets do not count.

**Cost.** If the worker has imported asyncio or greenlet, the search runs at its start and after a plain handler's transient error. With greenlet, it runs at
the first request too. On a busy host it took 15 to 28 ms for 76,000 objects, with pandas loaded, and 0.4 to 0.8 s for 5.3 million.

**Tests.** `python/tests/test_worker_coroutines.py`.
