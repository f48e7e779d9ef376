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
Landlock. Neither could read a key or a store. It has not been run under systemd or in Docker. `gpus.md` has a run with a GPU.

## `HOME`, and `chmod` under Landlock

Under systemd the node's `HOME` is the data directory. uv ran a `~/.venv` that a function had written there, outside the sandbox, and
Landlock denied `~/.cache` because that directory is an ancestor of the keys. Each function now has its own `HOME` in the node's
directory. It is keyed by name, not by version, so that a one-line edit does not download a model again. Moving `HOME` also hid the
packages of `pip install --user`, among them `nearfield` itself, so `PYTHONUSERBASE` keeps pointing at the node's.

Landlock has no right for `chmod`. A function could make a key world-readable, or its own code unreadable for every version that
shares the file.

| Option | Outcome |
|---|---|
| Compare modes before each start and after each reply | A `stat` of every file per request, the damage is done by then, and it does not cover the keys |
| Refuse every `chmod` | Breaks `shutil.copy`, `tarfile` and installers in `/tmp` |
| The reaper performs the call itself | Free of races, but a root reaper would act with capabilities that the function has dropped |
| The reaper's seccomp filter suspends the call, and the reaper resolves the path | Chosen. Another thread can change the path after the check, so it stops mistakes only. |
