# A replica whose disk hung buffered every new result

**Found by** an independent tester (a model).

**How it showed.** With its file system frozen, a node's memory grew from 20 to 1,163 MiB while the others saved 600 MB.

**Cause.** Only waiting syncs slowed writers down, and coordinators do not wait for a slow replica. It kept taking
copies, each of which stayed in the write buffer and in the log's queue.

**Fix.** Once 64 MiB wait for the log and no write has completed for 2 s, the store counts as full and has no reserve.
The protocol already stops copies to such a replica, and resumes them afterwards. Memory now stays at 301 MiB in that test.

**Alternative.** A limit on bytes alone would refuse work during a burst of large results on a healthy disk.

**Cost.** A node answers new work with busy in that state. The bound includes what arrives in those 2 s, and the
transfers that are in progress.

**Test.** `a_store_is_full_while_its_log_stalls_with_a_backlog` in `crates/nearfield-store/tests/store/limits.rs` fails
without the fix.
