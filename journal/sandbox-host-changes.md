# The sandbox on a host that changes

An independent tester (a model) found two hosts on which the sandbox broke functions without saying why.

## An inherited seccomp listener

Linux allows one listener in a chain of filters, so under WSL 2 every start failed with `EBUSY`, after `deploy` had succeeded.

In a namespace the listener only records new process groups. Refusing to run would send operators to `compute.sandbox = false`, which loses
that and everything else, so the node runs without it and warns. Under Landlock it also guards `chmod`, so the node refuses. The probe now
tries both mechanisms with their filters, and a program is not ready until one has passed. The guard of replaced paths used to start at the
function's first suspended call. It now has a socket to the function's process, which also made it start before the function's code.

## Replaced files in `/etc` under Landlock

To deny `/etc/nearfield/credentials`, each other entry of `/etc` needs a rule of its own, and rules belong to inodes. After `sed -i /etc/hosts`
or `useradd`, workers' lookups failed, and the errors were saved.

| Option | Outcome |
|---|---|
| Allow reading all of `/etc` | Exposes the keys. Landlock has no rule that denies. |
| Separate the rules for reading from those for writing | Done. Read-only paths no longer make their ancestors' new files unreadable. It does not help with credentials in `/etc`. |
| Install the credentials elsewhere | The cleanest, but it moves every installation's files, and other layouts would keep the fault. |
| Open files for the function in the reaper | A round trip for every `open`. |
| Kill the process, as for a replaced hidden directory | `useradd` would use an attempt of every long run. |
| Replace workers when any entry of `/etc` changes | Each package upgrade would reload every model. |
| Compare five inode numbers around each request, retire the worker, and make its errors transient | Chosen. It needs no watcher, and no request starts on an idle worker that is outdated. Its cost was not measured. |

Other files directly in `/etc` still become unreadable when they are replaced, and a handler that hides a failed lookup in a result is not noticed.
[A later change](outdated-landlock-rules.md) covers both.

A rule for a mount whose server had gone failed the whole ruleset. Such entries are now skipped.
