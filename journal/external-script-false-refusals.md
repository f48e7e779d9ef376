# Self-contained external scripts were refused

**Found by** an independent tester (a model), as a regression of the [check for computed imports](external-script-computed-import.md).
Six scripts that had deployed before were refused, such as one with `ArgumentParser(prog=sys.argv[0], parents=[common])`.

**Cause.** The new checks matched bare words, anywhere in the file.

**Fix.** `parent` and the like count only as attributes. A path operation counts only on a line with `argv[0]`, `f_code.co_filename`
or a variable that holds one. `resolve_name` and `run_module` count only in a file that names their module. `find_spec(variable)`
stands for the file's string literals, unless the file loads a spec.

**Test.** More cases in `an_external_script_is_refused_only_if_its_modules_can_reach_a_file_that_is_not_copied`.

**Cost.** The check misses a path from `argv[0]` that passes through a function's parameter, and a name that `find_spec` gets from data.
