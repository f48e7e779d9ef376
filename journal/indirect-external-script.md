# A script outside `directory` escaped pinning through `cd` or a variable

**Found by** an independent tester (a model). With `cd /srv && python3 main.py`, `env -C`, `$APP/main.py`, `$MAIN` or `python3 /srv`, an
edit changed a version's answers.

**Cause.** Only whole paths in `command` were examined.

**Fix.** The scan expands the variables of `environment` and follows directory changes, and refuses a new version that reaches an
external script that way. Pinning it would need the whole directory, or a rewrite of shell text.

**Cost.** Such a declaration must name the script by its absolute path at its next version. Modules on an outside `PYTHONPATH` still
count as the host's libraries.

**Test.** `an_external_script_that_the_command_reaches_indirectly_is_refused`.
