# The startup module runs before a wrapper's `sitecustomize`

**Problem.** An interpreter that starts by its path on the host finds the [startup module](requirements-virtual-environment.md) as
`sitecustomize`. Python imports only the first module of that name, and tracing wrappers put their own first. A namespace package
or a `.pth` file of the host then won over a pinned wheel. The known case was a `#!` line. Shell text with the host's path and a
launcher such as a pyenv shim take the same route.

| Option | Verdict |
|---|---|
| Rewrite the `#!` lines of pinned scripts | It misses shell text and launchers, needs a second tree of files, and fails for a data directory with a space or a long path. Not built. |
| Refuse such a script at deployment | The manual of 0.6.0 allows it, existing versions would stay wrong, and a launcher has no text to examine. Not built. |
| A stub on `PYTHONPATH` for each pinned package | A `.pth` file of the host puts its namespace in `sys.modules` without an import. Not built. |
| `PYTHONEXECUTABLE` | It would also redirect the host's other interpreters. Not built. |
| `PYTHONWARNINGS`, whose category names a module | Programs set that variable, and `unittest` changes its behavior with it. Not built. |
| **A module `encodings` on `PYTHONPATH`, which moves our directory to the front** | Chosen: seven lines, and no user's file changes. |

Python imports `encodings` before `site`, and no wrapper has a reason to supply one. The module replaces itself with the standard one.
The startup module now leaves `sys.path` before it runs the next `sitecustomize`, since some wrappers search for another and would find it again.

**Checks.** With a wrapper's directory first, ours ran on pyenv's 3.6 to 3.13, Debian's 3.11 and conda-forge's 3.15.0. Python 2.7 still starts. PyPy
was not tried. An interpreter that freezes `encodings` would ignore the module, and behave as before. `examples/test_import_order.py`
has five ways to start under a wrapper, and two under one that runs the next `sitecustomize`. The time of a start was not measured.

**What remained**, until the sandbox [covered the host's packages](host-packages-in-the-sandbox.md). A script with the host's path that the function starts without `PYTHONPATH` gets the host's packages. The process has
no variable and no file that tells it from a tool of the host. Rewriting would cover the `#!` line of a pinned file, and no other spelling of that start.
