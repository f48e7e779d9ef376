# A program's start on a hung disk never ended

**Found by** a model, by reading. The run reported progress for as long as the disk hung.

**Cause.** The watchdog began only once the process existed.

**Fix.** Preparing a program's files ends after `max_runtime`, at least 3 s, or on cancellation. The run then counts as not started, so nothing is
saved and no attempt is used. A late write removes its own directory. The check of the executable that follows a failed start has left the event loop.

**Not changed.** Spawning the reaper is never abandoned, since its process could then run beside the next attempt. A hang while the kernel
loads the node's own binary therefore still keeps the run pending.

**Cost.** A disk that needs longer than that for a run's blobs makes the run `unavailable` on that node.

**Test.** `a_program_whose_start_hangs_on_the_disk_ends_after_max_runtime`.
