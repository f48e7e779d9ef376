# How functions run

## No process outlives its node

Work may rerun only once its first execution is dead. The lease timer kills the node with SIGKILL, possibly while the
supervisor is stopped, so neither can clean up.

| Option | Why not |
|---|---|
| `PR_SET_PDEATHSIG` on the worker | Misses grandchildren. |
| Killing the process group | Needs a live sender, and misses a descendant that called `setsid`. |
| A PID namespace or a cgroup | Needs privileges or set-up that `cargo test` cannot assume. |

Each command instead runs under a reaper: a child subreaper that wakes on its parent's death and kills children until
none is left. A reaper in the node's process group would die with a SIGKILL to that group, and leave daemons behind. So it
has its own group. The cost is a second `exec` for each execution of a program. A worker pays it once.

The reaper used to wait until its parent process changed, because the death signal also came whenever an idle thread of the
blocking pool exited. An audit that froze a node showed the weakness: the parent changes only when the node's *last* thread has
exited. A thread in `fsync` on a hung disk would have kept the functions running beside their reruns, for any length of time; a
test that holds one thread with `ptrace` confirmed it. Reapers now come from threads that never exit and never touch the disk, so
the first death signal is final. Functions that were frozen with their reaper still race it at the thaw. A kernel timer in each
function would close that, but `exec` deletes POSIX timers, and another process cannot renew an interval timer.

At first the command joined the node's group. SIGTERM or Ctrl-C to that group then killed the workers, and the draining node
saved their running requests as function errors.

| Option | Outcome |
|---|---|
| Start the command with both signals ignored | Rejected: a runtime can install its own handlers, and descendants inherit the disposition, so a function could not terminate its own subprocess. |
| Do not save a death by SIGTERM | Rejected: the work is still lost, and the node cannot tell who sent the signal. |
| Give the command its own group | Chosen. A paused node's workers would keep running, so the reaper forks an idle sentinel into the node's group, and relays its stops and continuations. |

## When the reaper dies too

SIGKILL to every Nearfield process of a node (`killall -9`, or the OOM killer twice) left a worker under a shell wrapper
running beside its rerun: the wrapper had a death signal, and its child had none. No user-space process can be trusted to
clean up, so the kernel has to.

| Option | Outcome |
|---|---|
| A PID namespace with the reaper as its init | Rejected. It needs a user namespace, which Ubuntu and Docker restrict, and a function's pids would no longer be those that `top`, `nvidia-smi` and its own logs show. |
| `cgroup.kill` | Needs a live sender, and delegation under `up`. |
| `ptrace` with `PTRACE_O_EXITKILL` on every descendant | Complete, but no debugger, `strace` or `py-spy` could attach to a worker, and each signal and new thread would wait for the reaper. |
| `F_SETSIG(SIGKILL)` and `O_ASYNC` on a socket pair that only the reaper holds | Chosen. Closing it makes the kernel kill a process group. |
| That, and a seccomp filter that refuses `setsid` and `setpgid` | Breaks `timeout` and Python's `start_new_session`. |
| That, and a seccomp filter that suspends both calls until the reaper has a pair for the new group | Chosen. Other system calls are unaffected. |

A call names its group by a number, which may be wrong or belong to a nested PID namespace. The reaper therefore arms only
groups whose leader is its descendant; otherwise a failed `setpgid(0, 1234)` would later kill an unrelated group.

## The worker protocol

A protocol on stdout breaks when a library prints during import, before any wrapper can redirect it. The socket is
therefore file descriptor 0, and both output streams go to the log. Messages are JSON lines followed by raw bytes, so
blobs need no encoding, and the tests' workers are a few lines of shell.

The first draft had no request id, since a worker has one request at a time. But a worker that replied twice could then
answer the next request, and that wrong result would be saved for ever. Replies now repeat an id.

A subprocess that a Python worker started while importing inherited descriptor 0 and read its requests. Moving the socket when
`nearfield.worker` is imported misses a library that is imported earlier. A second inherited descriptor would be lost in
wrappers that close descriptors. The worker therefore creates a socket just before it is ready, and passes it to the node.

## Which failures are saved

A function's errors are saved, so a false one lasts until an operator resets it. Two kinds were false:

- **The node's own failures.** A missing Python module or a failed `fork` says nothing about the request. The first
  version only stopped claiming once it knew, and still saved the failure for requests that it had claimed. An execution
  that never reached the function now releases its claim.
- **Pauses.** With a deadline on the clock, a node paused for longer than `max_runtime` would wake and time out healthy
  executions. Runtime is counted in ticks of at most 200 ms, so a pause costs one tick.

## Stand-ins

tokio's timer rounds up to a millisecond, which is a fifth of the headline's 5 ms allowance. A stand-in sleeps on a reused
timerfd on the event loop, so an execution costs one `timerfd_settime`, one log write and one wake-up. We aimed to end
within 50 µs of the runtime and measured 120 to 170 µs at p50 on an idle virtual machine. Most of that is the
machine: on a busy one, a bare timer was 78, 101 and 77 µs late, and the stand-in 122, 117 and 108 µs. Waking early and spinning
would hide that, at about three cores for 30,000 executions a second, so we left it.

## The OCR example

Tesseract read 99 of 100 generated photographs with random numbers, at 34 ms each, but takes no batches. PP-OCRv4's recognizer on
ONNX Runtime read 100 of 100 at 33 ms of CPU each. Real photographs are much harder. TrOCR was the other candidate, and needs
PyTorch and 1.3 GB of weights. Every line is scaled to one size: padding to the widest would make a saved result depend on its
batch mates.
