# Replaced paths lost the sandbox's protection

An independent tester (a model) restored `credentials`, installed the binary again and saved the cluster file with `sed -i`.
A running worker could then read two keys and write both files.

**Cause.** Linux detaches a mount when another namespace deletes its mount point, or renames a file over it.

**Fix.** A helper process of each reaper watches the paths with `F_NOTIFY`, and checks them once a second. It mounts a
replaced read-only path again in the function's namespace. If a hidden directory is replaced, or that mount fails, the
function is killed as a crash.

This narrows the hole and does not close it. Code that retries in a loop can open a new file before the helper reacts. Under
Landlock, a file that was beside the protected one when the function started stays writable after it is renamed into place.

**Alternatives.** Restarting workers for every replacement would reload all models and rerun work whenever a node is added
or a binary is installed. Covering the parent directories would close the hole, but deny new files in them, as Landlock
does. inotify allows 128 instances for each user. Checks in the reaper itself could block on a hung disk while it must kill
the function.

**Cost.** One more process for each function process. Starting `true` under a reaper took a median of 11.2 ms instead of 9.4
ms with the namespace, and 11.4 ms instead of 9.8 ms with Landlock (150 alternating runs, load average 19). That compares a
development build with the 0.5.0 release, and includes the reaper's other changes.

**Tests.** `a_replaced_file_becomes_read_only_for_a_running_function` and
`replacing_a_hidden_directory_kills_a_running_function`.

**Reviewed again, and not changed.** A mount follows its directory when that is renamed, so only covering the parent closes the
race. Functions create files there when the cluster file is beside their logs, and a cover would deny that. `install.sh` replaces
the files inside `credentials`, which stay hidden. `replaced_credentials_are_hidden_before_the_reaper_reacts` is expected to fail.

Covering the parent only where functions cannot write to it was considered too. Running functions would then miss every file that an
operator adds or replaces there. No cover would protect a copy of the keys that is staged elsewhere before it is renamed into place.
