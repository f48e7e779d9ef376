# An edit to a script outside `directory` changed a version's results

**Found by** a developer (a model), as a limit of the [fix for scripts inside it](unpinned-command-script.md).

**Symptom.** With `command = ["sh", "/elsewhere/program.sh"]`, one version answered with the old and the edited script.

**Cause.** A package holds only files below `directory`, and nothing checked the other paths of `command`.

**Fix.** A new version with such a script is refused, with the remedy. Pinned versions keep running, and `deploy` and `up`
warn about them. Interpreters, their launchers and the operating system's scripts remain the host's.

**Rejected.** A copy of only the script would lack the modules and data beside it.

**Cost.** Such a declaration needs another `directory`, or `files = []`, at its next version. A compiled executable outside
`directory` cannot be told from a runtime, and is not pinned.

**Tests.** `script_outside_the_directory_is_refused` and
`a_script_outside_the_directory_is_refused_but_the_hosts_software_is_not`.
