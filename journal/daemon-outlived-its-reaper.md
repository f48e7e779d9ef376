# A function's daemon outlived its killed reaper

**Found by** an independent reviewer (a model), from a documented limit. With the sandbox off, or with a seccomp listener that the host already has, a process that
had called `setsid` survived SIGKILL to its reaper, and ran beside the rerun until its node restarted.

**Cause.** Only a listener tells the reaper of new process groups, for the [kernel to kill](function-processes.md#when-the-reaper-dies-too). The supervisor adopted
such an orphan, but only waited for it.

**Fix.** A killed reaper's helper process dies too, and the supervisor reaps it. The supervisor then kills every child but the node, and repeats that as long as orphans die.
The node does not wait for this, so the daemon outlives the reaper by one listing of the supervisor's children.

**Still open.** If the supervisor is killed too, no process is left to act. A listener without the sandbox needs `no_new_privs`, which breaks the `sudo` and rootless
containers for which the sandbox is turned off, and Linux allows no second listener.

**Test.** `a_daemon_does_not_outlive_its_killed_reaper_without_a_sandbox`.

## A frozen function at the thaw

The related overlap under the cgroup v1 freezer is also open: the node dies at its lease's end, but a frozen reaper kills its function only after the thaw. A fix must make SIGKILL pending
in the function while no process runs. A timerfd cannot signal a group, but a socket can. In a prototype, a loopback TCP connection with a full window, `TCP_USER_TIMEOUT` and
`F_SETSIG` killed another process group after 1.27 s for a timeout of 1 s, and after 3.27 s for 3 s, in two runs each.

It was not built into the node. It needs a TCP connection for each process group of each run, and each reaper would have to renew all of its connections at every renewal of the lease.
A late renewal would kill healthy workers. No timer helps with a hung disk, where the killed process runs no more code but its last write may still complete.
