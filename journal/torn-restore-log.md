# A full disk tore a line of the restore log

**Found by** an independent tester (a model).

**Symptom.** `delete` met a full disk and asked to be repeated. The repetition succeeded, but `backup` and `restore` then failed on
a damaged line.

**Cause.** A failed append left its partial line.

**Fix.** A failed write or sync truncates the log to its previous length, under the same lock. Readers take a shared lock.

**Rejected.** Ignoring an incomplete last line would hide a truncated copy of the log, and with it a confirmed deletion. A line that
a power loss tears is therefore still reported, with its number.

**Cost.** A reader waits for an append that is in progress.

**Test.** `a_failed_append_leaves_the_log_readable`.
