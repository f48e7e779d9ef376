# Keeping functions from the node's keys and store

A function ran as the node's user, so it could read the node's key, the issuing keys under `up --secure`, and the store. It
must keep GPUs, the network, and what ordinary code expects: new files in its directory and in `/tmp`.

| Option | Outcome |
|---|---|
| A second user | Needs root or a setuid helper, so not under `up`. |
| systemd's `InaccessiblePaths` | Applies to the node too, and not under `up`. |
| bubblewrap | One more program to install, and it needs the same user namespace. |
| Landlock | Works unprivileged, also in Docker. But it only allows trees: to deny `./nearfield-data`, `.` cannot be allowed, so a function could not create a file in its own directory, or in `/tmp` when the data is there. Names stay listable, and `access` still says yes. |
| A user and mount namespace, with an empty tmpfs over each hidden directory | Changes nothing else for the function. Docker's default profile and Ubuntu 24.04's AppArmor refuse it. |

Neither of the last two suffices, so a node tries the namespace once and otherwise uses Landlock. The first plan was
Landlock alone; the default layout of `up` ruled it out. The trial needs its own process: on Ubuntu `unshare` is documented to
succeed and the mounts to fail, and a process cannot leave a user namespace.

Three ways around the mounts had to be closed:

- Functions inherited the descriptor that locks the node's directory, and `openat` on it ignores later mounts. It is now closed
  at `exec`. The reaper keeps it, and the function keeps the lock's socket.
- A root process has every capability in its new namespace and could unmount. It drops them, under `no_new_privs`.
- The working directory still pointed below the mounts, so it is entered again.

`/proc/PID/root` and `ptrace` are closed by both mechanisms already.

The sandbox does not make a hostile function safe to run as root or as a person's own account: it can still signal the node,
and write whatever else that account owns, including the ancestors of the data directory. The systemd units run as a user
who owns nothing else.

## Cost and checks

Starting `/bin/true` under a reaper took a median of 7.3 ms in 0.3.0, 7.7 ms without the sandbox, 10.0 ms with the namespace and
11.2 ms with Landlock (150 alternating runs, load average 54). A worker pays that once, and a program for each execution.

Besides the tests, a secure local cluster was run as an unprivileged user, and with user namespaces refused, where it chose
Landlock. Neither could read a key or a store. It has not been run under systemd, in Docker or with a GPU.
