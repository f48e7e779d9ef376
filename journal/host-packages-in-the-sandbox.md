# A script imported the host's packages

An independent tester (a model) started a script with the host's Python in its `#!` line and `env={}`. It imported the host's release of a
pinned distribution. [Earlier fixes](startup-module-runs-first.md) had narrowed the case.

**Cause.** The wheels won only by the search order, which depends on the process's variables. The host's copies stayed readable.

**Fix.** When a node installs a version, the function's interpreter lists the paths at which it would find the host's copy of each
pinned module (`host_packages.py`). They join the [redirections of the originals](pinned-files-in-the-sandbox.md): a namespace mounts the
pinned module there, and Landlock denies reading. The list descends into namespace packages, so other distributions keep their
modules. It includes what the host's editable installs find, the bytecode of single modules, and paths at which the host has nothing yet.

| Option | Verdict |
|---|---|
| Rewrite `#!` lines | `/usr/bin/python3 SCRIPT` remains. Not built. |
| Mount a `.pth` file into the host's directory | It needs a mount point there, and Landlock has no equivalent. Not built. |
| An empty directory over the host's package | It imports as a namespace package. Not built. |
| **Mount the pinned module on the host's** | Chosen |

**Cost.** One more start of the interpreter for each installation of a version, and one mount for each module that both have. Neither was
measured separately. A tool of the host that uses the same interpreter now gets the pinned modules too, or under Landlock fails. Such a process
still reads the host's `.dist-info`, and does not find a wheel that the host lacks.

Under Landlock, a `.pth` file of the host that forces an import of its own copy prints an error at each start, and the function continues.

**Tests.** `test_a_script_with_the_hosts_interpreter_needs_no_pythonpath` and `test_the_hosts_isolated_interpreter_imports_no_replaced_module`.
