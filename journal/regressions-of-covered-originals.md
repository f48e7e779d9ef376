# The mounts on originals covered too much and too little

An independent tester (a model) found these in [the covering of originals](pinned-files-in-the-sandbox.md). The first four worked on 0.7.0. No fix's cost was measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The wheel `datasets` was mounted over the project's `datasets/*.csv`, and `[]` was saved. | An editable install puts the project on `sys.path`, where any directory counted as the host's copy. | Outside an installer's directories, only an existing module or regular package is covered. | `a_requirement_covers_no_data_directory_of_a_project_on_the_search_path` |
| Creating an excluded log failed with `EROFS`. | Its directory took one mount, since the exclusion matched nothing yet. | A directory in which an exclusion can match is covered file by file. | `a_function_creates_an_excluded_file_in_a_pinned_directory` |
| No worker started beside another user's `__pycache__`. | Resolving `__pycache__/..` needs the search permission. | The parent comes from the canonical path. | `a_private_bytecode_directory_does_not_prevent_the_start` |
| `deno run --allow-read` could not read a pinned file. | Deno needs `--allow-all` below `/proc`. | The copy is mounted on an empty system directory, and below `/proc` only if the host has none. | None, since the tests have no Deno |
| After a rollback, version 1 imported a module of version 2. | One `py.typed` made the package be covered file by file, so added files stayed visible. | Modules that `files` matches but the version lacks are hidden. | `the_modules_of_a_later_version_are_hidden_beside_unpinned_files` |
| With `PYTHONPYCACHEPREFIX`, version 2 ran the bytecode of version 1. | Both copies appear at one path, with equal size and the second of their download. | Each version gets its own subdirectory of the prefix. | `each_version_has_its_own_bytecode_prefix` |

The first fix of the bytecode derived a copy's modification time from its content. Another tester found that `make` then kept version 1's build in `HOME` for
version 2, so it was reverted (`a_changed_copy_is_not_older_than_an_earlier_build_product`). That tester also found that a module which an upgrade had added to the
project's virtual environment was hidden (`a_module_that_is_added_to_a_virtual_environment_stays_visible`).

Only modules are hidden. `files = ["*.json"]` also matches a later output of the function, which it must still be able to write.
The node lists them when it loads the version, so one that is added afterwards stays visible, which is a known issue.

Hiding alone turned the wrong answer into a version without a ready worker: a mount can neither remove a name from a listing nor restore a deleted file.
So if a Python package has gained or lost a module when a process starts, a namespace gives it a [private directory](credentials-among-other-files.md) with the pinned
modules and the host's other files (`a_python_package_with_unpinned_files_keeps_its_pinned_modules`). A function cannot create files in that. So it applies only to a
directory with `__init__.py` and no exclusion, lest a new script beside a database make that read-only.
