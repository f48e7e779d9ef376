# Landlock lost replaced files

A review by a model found that [the check of five files in `/etc`](sandbox-host-changes.md) missed every other file there, and those in the other
directories above a hidden path. A running worker could not read their replacements, and its error was saved. So was a result that hid the error.

**Cause.** Landlock can only allow. A directory above a hidden path needs a rule for each other entry, and a rule belongs to an inode.

**Fix.** The node records which files get a rule, and compares each such directory's `ctime` before and after a request. Only a change makes it read
the directory. A replaced entry retires the worker and makes its errors transient. In `/etc`, whose files libraries read unasked and skip silently,
it discards results too. The same check notices a readable file that takes the path of a [pinned original](pinned-files-in-the-sandbox.md).

Results are kept for a replacement outside `/etc`. Those directories include the project and the home directory, where a file that is replaced
every few seconds, even by the function itself, would keep any longer request from ever finishing. Linux does not tell an unprivileged process
whether an access was denied, so a handler that hides that error in a result there remains unnoticed. Directories like `/tmp` are not checked.

**Cost.** Only under Landlock: two or three `stat` calls for each such directory and request, which were not measured. With credentials below `/etc`,
a package upgrade restarts the workers and repeats the requests that are running.

**Tests.** `a_result_that_hides_a_replaced_file_in_etc_is_not_saved`, `a_file_that_is_replaced_beside_a_hidden_path_stays_readable_under_landlock`
and `a_readable_file_that_replaces_an_original_gives_no_result_under_landlock`.
