# The copy of an outside script gave other results than the script

**Found by** an independent tester (a model), who reviewed [the pinning of such scripts](external-script-refused.md). A package that
read an optional `Path(__file__).parent.parent / "threshold.txt"` answered with its default. Two linked scripts got the same `settings.py`.

**Cause.** The files of a package were exempt from the check of `__file__`. The copy's directory follows from a link's path, but its
modules from the target's. The scan also missed `$0` in a variable, a namespace package's data, the modules that a pickle
names, and an import after a quoted `#`.

**Fix.** The import after `#` is pinned. The other cases are refused, with the advice to set `directory`.

**Cost.** The checks read text. They refuse some scripts whose copy would work, such as a package that has both `__file__` and an
unrelated `node.parent`. They still miss a path that is derived in another way, such as by slicing a string.

**Tests.** `an_external_script_is_refused_only_if_its_modules_can_reach_a_file_that_is_not_copied`,
`linked_scripts_cannot_share_the_modules_of_different_directories` and `an_import_after_a_quoted_hash_sign_is_pinned`.
