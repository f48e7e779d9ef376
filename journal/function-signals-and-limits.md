# A function's signals, limits and progress reports

An independent tester (a model) ran the same code inside and outside a node, and found four differences.

## `EINTR` from `setpgid`

With a 10 ms interval timer, 10 to 13 of 2,000 calls failed (three runs). The kernel's wait for a seccomp listener is interruptible.

| Option | Outcome |
|---|---|
| Stop suspending `setsid` and `setpgid` | Exact, but the kernel would no longer kill a daemon whose reaper has got SIGKILL, and it could run beside its rerun. `function-processes.md` has why nothing else does that. Rejected. |
| Skip the calls that create no group | The filter sees only the arguments, and `setpgid(0, 0)` is both kinds. |
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` | Chosen. 0, 0, 0 and 1 of 2,000 in four runs on a busy host. The two were not measured apart. |

The first flag protects a call only once the reaper has received it, and the second shortens the time until then. So failures
are rarer, and remain possible: an expected-failure test stops the reaper and gets one.

## The others

- `nix`'s `waitpid` reaps a process that a real-time signal has killed, and then fails to name the signal. Any orphan that died so
  ended the worker. The reaper now reads the raw status.
- Functions inherited the node's raised limit on open files. They now get the limit that the node started with. The reaper lowers it only in
  its child, since it needs two descriptors for each process group. The systemd unit's `LimitNOFILE` still applies to functions: a lower
  one would break those that use it today.
- A report counted only at the start of a line that ended in a newline, so one after a progress bar was lost. Splitting the log at
  carriage returns would have logged every frame of a bar, so they end only a report. After other text, a report must end its line,
  or a traceback that quotes the `print` would count.
