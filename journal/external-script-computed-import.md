# The copy of an external script lacked a module with a computed name

**Found by** a developer (a model). A script outside `directory` with `import_module("plugin_" + name)` was deployed without
`plugin_a.py`, and its calls failed at that import.

**Cause.** Any argument that started with a quote counted as a literal name, and any line with `__name__` as a relative import.

**Fix.** The argument must fix the top-level module: a whole literal, or one with a dot before the computed part. Aliases of
`import_module`, `exec` of a formatted import, `find_spec`, `run_module`, `resolve_name` and more unpickling calls count too. So do
`inspect.getfile`, `__spec__.origin`, `co_filename` and a path operation on `argv[0]`, as ways to the script's own path.

A refusal for a script's text used to drop its files from the manifest. They now stay, so that a stricter check cannot keep a node
from matching a version that is already pinned.

**Cost.** More new versions are refused, some of which would have worked. The remedy is a `directory` that contains the script.

**Still open.** No reading of the text is complete: a library can import a module that a setting names. Copying the whole directory
was [rejected](external-script-refused.md), and refusing every script that has an unused module beside it would refuse the
functions files that that fix made work again.

**Tests.** `an_external_script_is_refused_only_if_its_modules_can_reach_a_file_that_is_not_copied` and
`a_refusal_for_a_scripts_text_does_not_change_the_pinned_files`.
`a_module_that_a_library_imports_for_an_external_script_is_pinned_or_refused` is expected to fail.
