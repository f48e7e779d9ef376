# Replacing configuration under running functions

An independent tester (a model) refreshed a Kubernetes volume twice, with equal content, during one run. Each refresh replaced `credentials`, the
reaper killed the worker for it, and the caller got `attempts-exhausted`. The new keys were also readable from their creation until the kill.

| Option | Outcome |
|---|---|
| Compare the content, and spare the process if it is equal | The equal keys would be readable. |
| Mount over the new directory, as for a read-only path | The keys are readable until the reaper reacts, and before the rename it does not know them. |
| Give the function a fixed copy of the parent's entries | Works for any parent, but the function no longer sees files appear or change there, and the parent may be a project's directory or `/tmp`. |
| Hide the parent if it holds only protected paths | Chosen. It needs no new mechanism: a hidden directory already covers whatever appears in it, and can expose read-only files. |

The same rule covers the secrets directory and `key_file`. It is evaluated at each process's start, so a file that an operator adds for a function
is visible to later processes. Those then have the earlier protection: a replacement is readable until the reaper kills them.
