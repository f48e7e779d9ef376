# Retried jobs kept idle workers restarting

**Found by** an independent tester (a model), before the release of [the check for unfinished work](unfinished-work-after-an-error.md). A worker loaded for 4 s, and
ran one `subprocess.run` in each request. Ten jobs that retried a refused connection kept all six workers restarting, and 24 of 24 healthy calls failed.
A periodic thread that had started before `serve` caused 10 and 16 replacements in 25 s.

**Causes.** Any child that had ever exited counted as active, since it might have left a daemon. And stacks were compared by `f_lasti`, which changes when
Python 3.11 specializes a call.

| Option | Outcome |
|---|---|
| Make the worker a subreaper | Not built. It could not reap orphans without taking the exit statuses that `subprocess` waits for, so zombies would accumulate. |
| **Look for orphans in `/proc`** | Chosen. An orphan is a child of the node's reaper, or of another ancestor below it. If no reaper is visible, an exited child still counts. |
| Compare line numbers | Not built. In `time.sleep(queue.get())`, one line both waits and works. |
| **Compare the source range of the instruction** | Chosen. Python 3.10 has no ranges, and does not specialize. |

The idle threads of gevent's pool, which resolves names, also replaced their worker. They now count as idle.

**Result.** No replacement in either case, and 0 of 220 and 0 of 232 healthy calls failed. A kept child process still counts as active, which is a known issue.

**Cost.** A worker that has had a child scans `/proc` twice after a transient error. With 1,250 processes on a busy host, a scan took 39 to 42 ms. It now
skips the processes that an earlier scan has found to predate the first request, so the first takes 30 ms and later ones 5 ms.

**Tests.** `python/tests/test_worker_replacement.py` and `test_a_thread_is_idle_after_the_interpreter_has_specialized_its_call`.
