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
last needed a second signal, so that a lease's end stays immediate. That kill, and the one at a node's death, still leak. A tree that exceeds `memory_bytes` again at the next sample gets it too.

Stopped versions and drained nodes now use the end of file that idle workers already got. A drained node waits for it only if it has no run left.
