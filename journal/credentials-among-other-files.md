# A function could read replaced credentials

A review by a model found that a running function could open new `credentials` or a new `key_file` until its reaper had killed it, if their directory
also held other files. Copies beside them, such as `key.pem.old`, were never hidden.

**Cause.** The mount that hides a path belongs to the old file, and Linux detaches it when the host replaces that file. Hiding the whole
directory would have hidden its other files.

**Fix.** The guard covers the directory with a `tmpfs` that has a mount for each entry, before the function's code runs. The host cannot replace
an entry of that `tmpfs`. The guard then updates the other entries as they change, and never the credentials or their copies, so a late guard shows
old files instead of new keys. Copies are recognized by name and type, under Landlock too: `credentials.py` is no copy of a directory.
The directory of a link's target is covered as well, for layouts such as certbot's.

| Option | Verdict |
|---|---|
| Replace the workers when another entry changes | `nearfield up` replaces `cluster.json` there after every fault. Not built. |
| Refuse such a layout | `nearfield up --secure` has it. Not built. |

The first version removed an entry before it mounted the replacement, so the file briefly seemed missing or empty. It now fails with `EACCES` in that
moment. Linux allows no mount on top of a replaced file's, and no rename of a mount point.

**Cost.** One mount for each entry at a process's start, which was not measured. A function can no longer create, rename or delete entries directly in
that directory, as was already so under Landlock. `/` and the temporary directory therefore stay uncovered.

**Tests.** `crates/nearfield/tests/functions/replaced_files.rs`, which pauses the guard during the replacement.
