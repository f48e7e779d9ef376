# Letting a worker clean up

A worker with a 4 MiB `multiprocessing.shared_memory` block leaked it at every crash and at every release. An independent tester (a model)
filled Docker's 64 MiB of `/dev/shm` that way. Outside a node, `atexit` or Python's resource tracker removes the block. The reaper killed the
tracker together with the worker, and a removed version's workers got SIGKILL.

| Option | Outcome |
|---|---|
| A private `/dev/shm` for each process | Exact after any kill, but only in a namespace, and it breaks sharing memory with a server on the host, such as CUDA's MPS. |
| The reaper removes the files that the tree has mapped | The mappings are gone after a crash, and a file may be another program's. |
| SIGTERM to all descendants, and SIGKILL later | Runs the function's handlers after a timeout, and adds their output to the error. A worker under a shell wrapper could continue its request. |
| SIGKILL to all but those that ignore SIGTERM, which get 1 s | Chosen. The tracker ignores it for this purpose. A first version still leaked when a new worker crashed at once: a tracker that is starting only blocks the signal, so that counts too. |

Run-once holds because the node ends a run only when the reaper has exited, and the wait ends at the node's death, pause or kill request. The
last needed a second signal, so that a lease's end stays immediate. A tree that exceeds `memory_bytes` again at the next sample gets it too.

Stopped versions and drained nodes now use the end of file that idle workers already got. A drained node waits for it only if it has no run left.

## A node's death and a lease's end

Those kills still leaked, because no code of the function may run after them, and a function's own process can ignore SIGTERM.

| Option | Outcome |
|---|---|
| A private `/dev/shm` with the host's files bound into it | Not built. A server on the host could not open a block that the function creates. |
| The reaper lists the mapped files, and removes those that no other process has open | Not built. A file may be meant to outlast its process. |
| Spare only the resource tracker, recognized by its command line | Chosen. It runs none of the function's code. |

The reaper stops every descendant, so that none reacts to another's death, kills all but the trackers, and waits up to 1 s for those. That alone
is not enough: the supervisor killed the reapers as soon as the node had died, and the kernel then kills their process groups. It now
gives them that second. `the_end_of_a_lease_leaks_no_shared_memory` and `the_death_of_a_node_leaks_no_shared_memory` failed before.

A function now leaks what it would leak under SIGKILL outside a node: files that it created without the tracker. A killed reaper, or a kernel
without `/proc/PID/task/TID/children`, leaks the tracker's too.
