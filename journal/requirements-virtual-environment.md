# A virtual environment finds the requirements without `PYTHONPATH`

## Problem

The wheels and the [startup module](requirements-before-host-packages.md) reached Python only through `PYTHONPATH`. A subprocess with `-I`, `-E` or
without that variable silently imported the host's release, as an expected-failure test showed. A wrapper whose own `sitecustomize` hid ours lost the
rules for namespace packages and `.pth` files.

A virtual environment had been rejected twice: it [cannot replace a path inside a script](ignored-requirements.md), and the host's regular package
still beats a pinned namespace. Both objections hold against an environment alone. Neither holds against one that runs the startup module.

## Options

| Option | Verdict |
|---|---|
| Make the installation itself the environment | Changes existing installations and their manifests. Not tried. |
| Only an environment, with no `PYTHONPATH` and no check of the command's text | A `#!` line or a script with the host's path, such as any installed command, would silently lose all wheels. Not tried. |
| `include-system-site-packages` | Gives the base interpreter's packages, and not those of a host's virtual environment, which holds `nearfield`. |
| List the host's site directories in a `.pth` file | `sys.prefix` changes, by which libraries find their data, and the user's site directory needs its own rules. Not tried. |
| **An environment beside the package, which runs `site.main` again as the host's interpreter, and `PYTHONPATH` for the host's path** | Chosen. Installations, their keys and digests stay. |

The environment's `.pth` file replaces `site.execsitecustomize`, so that the second run starts after the first has read all its directories.
Adding the host's directories from the `.pth` file itself would let the first run process them again, after the module had ordered them. The hook is
undocumented, but present from Python 3.6 to 3.14.

Nothing rewrites shell text or scripts. An interpreter that starts by the host's path finds the module on `PYTHONPATH`, and the module moves
`sys.executable` and `PATH` to the environment. A launcher such as a pyenv shim takes that route too, since bypassing it would drop the variables that it sets.

Programs look for commands beside `sys.executable`, so `bin` links to the host's. On `PATH`, those links would reorder the host's commands, so a second
directory has only the interpreter's names.

## Checks

A script compared `sys.prefix`, `sys.path`, `sysconfig.get_paths()`, the user's site setting and the `sitecustomize` in use with those of the host's
interpreter. It covered ten interpreters (pyenv's 3.6 to 3.13, Debian's 3.11 and conda-forge's 3.14), each alone and in three kinds of virtual environment, and
four ways to start. Python 3.6 failed at first: its `site` imports `sysconfig`, which had cached the environment's prefix. With that module unloaded, all 160 agreed.
PyPy was not tried.

A cluster of release 0.6.0 restarted with this change after its wheel's index had been deleted. It kept its installations, and a subprocess with `-I` found the wheel.

**Cost.** An empty program started in 26.5 ms instead of 24.6 ms (medians of 100 alternating runs, Python 3.11, load average 48 on 32 cores).

## What remains

The hope was to delete the check of the command's text. It stays, because `#!/opt/venv/bin/python -I` still never enters the environment. For the same
reason, a script with the host's path gets the host's packages if the function drops `PYTHONPATH` for it, and the import order of 0.6.0 under a wrapper whose
`sitecustomize` runs no other. Both have expected-failure tests. Closing them would take a mount over the host's interpreter, which the Landlock sandbox cannot make.

We argued that no system could close them. An independent reviewer (a model) agreed for a script that is started without `PYTHONPATH`, which is
also how a host's tool is run. It disagreed for a wheel's own commands, whose `#!` line the node's installer wrote. Those now have wrappers in the
environment. A wrapper runs the original with `runpy`, because a copy would change `__file__`, and it is also valid Python, for `python $(which COMMAND)`.
The case of a tracing wrapper around the function's own script remains a bug.
