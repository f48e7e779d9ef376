# A full disk became a Python worker's saved error

**Found by** a developer (a model), while reading which exceptions the worker treats as transient.

**Cause.** The rule covered only network failures. `OSError` for a full or failing disk, or for a lack of descriptors, was saved as the request's outcome.

**Fix.** `ENOSPC`, `EDQUOT`, `EIO`, `ESTALE`, `EMFILE` and `ENFILE` are transient.

**Not changed.** `MemoryError` usually follows from the input. A library's own outage class without such a cause, and the errors of a
corrupt worker, cannot be told from a bad input without running each failed request twice.

**Cost.** A request that itself always fills the disk is `unavailable` on every retry.

**Test.** The table of transient exceptions in `python/tests/test_worker.py`.
