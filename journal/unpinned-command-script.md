# A version ran its original script

**Found by** an independent tester (a model).

**Symptom.** `command` named a script by its absolute path, and `function deploy` was given a path with `..` or ran behind
a symbolic link. After a rollback, 20 of 20 replies of version 1 came from version 2's code. Paths inside `sh -c` text or
`-m/PATH` also reached the original.

**Cause.** Paths were compared with the function's directory as text, and only as whole arguments.

**Fix.** A path is inside the directory if one of its ancestors resolves to it. A deployment records the directory as
the declaration spells it, so nodes relocate by text, whatever becomes of the links. Paths are relocated anywhere in an
argument or variable. A new version is refused if it would still reach its originals: through a second spelling, `cd`,
a variable that holds the directory, or a script in shell text that `files` omits. `PWD`, which functions inherited from
their node, now names the copy.

**Rejected.** Resolving whole paths puts linked files outside. Pinning every file that shell text names would make logs
read-only.

**Cost.** Some declarations get another digest, so an explicit `version` must change at the next deployment. An installed
version that 0.5.0 pinned without such a file still matches and runs as before, so that its node can be upgraded. A
script outside `directory`, and code that the node's own `PYTHONPATH` or an editable install finds, remain the host's files.

**Tests.** `a_script_is_pinned_under_any_name_of_its_directory`, `a_path_inside_an_argument_is_relocated_or_refused` and
`a_version_cannot_move_away_from_the_directory_that_its_command_names`.
