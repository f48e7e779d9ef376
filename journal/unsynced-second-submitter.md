# A second submitter was accepted before any disk recorded it

An independent tester (a model) found this by reading the code. A second device's `submit` set `is_shared` and queued the
header for writing, but every copy still counted as synced. After a power loss, the first device could have cancelled the
second's accepted job.

A copy now counts as unsynced until its new header is synced, and only acknowledgements of an announcement with the flag
count. The test is `second_submitter_is_accepted_only_after_the_sharing_is_synced`. The second device waits for one sync.
