# A rollback after `retire` refused jobs for a minute

**Found by** an independent tester (a model), in a review of the fixes for lost jobs.
After a retired version was deployed again, 59 of 59 submissions got `unavailable`.

**Cause.** The lease that keeps new jobs out during `retire` lasted 60 s after a success.

**Fix.** A node ends the lease once it has seen the version retired and then published. Ending it at the retirement would admit the jobs of a parent that a lagging router has bound to that version. A node that skips the first of those maps still waits for the expiry.

**Test.** `retired_version_accepts_jobs_once_it_is_deployed_again` failed before the fix.
