# Self-contained external scripts were refused

**Found by** an independent tester (a model), as a regression of the [check for computed imports](external-script-computed-import.md).
Six scripts that had deployed before were refused, such as one with `ArgumentParser(prog=sys.argv[0], parents=[common])`.

**Cause.** The new checks matched bare words, anywhere in the file.

**Fix.** `parent` and the like count only as attributes.
`resolve_name` and `run_module` count only in a file that names their module. `find_spec(variable)`
stands for the file's string literals, unless the file loads a spec.

**Test.** More cases in `an_external_script_is_refused_only_if_its_modules_can_reach_a_file_that_is_not_copied`.

**Partly undone.** At first, a path operation also counted only on a line with a variable that held the script's path. Another independent tester
(a model) deployed seven scripts that passed the path on in other ways, and all answered wrongly. It counts on any line again, so a script that
assigns `argv[0]` and has an unrelated `.parent` is refused. Two cases of the test now expect that.

**Cost.** The check misses a name that `find_spec` gets from data.
