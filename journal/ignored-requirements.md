# `python3 -I` ignored the requirements

**Found by** an independent tester (a model).

**Symptom.** With `-I`, `-E` or a wrapper that sets `PYTHONPATH`, a function imported the host's library instead of its
pinned wheel: 10 of 10 replies with `-I`.

**Cause.** Wheels reach Python only through `PYTHONPATH`.

**Fix.** A new version with `requirements` is refused if its command, a `#!` line or a wrapper script that the command
names discards that variable. A virtual environment for each installation was rejected: it would mean replacing the
interpreter inside shell text and scripts.

**Cost.** Such declarations must be corrected. A version that is already pinned keeps running. The check reads text, so it
does not follow a wrapper into further scripts, or see code that edits `sys.path`.

**Test.** `a_command_that_hides_its_requirements_is_refused`.
