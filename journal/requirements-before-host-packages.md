# A pinned wheel wins over the host's packages, and not over the standard library

## Problem

Release 0.6.0 put the installed wheels first on `PYTHONPATH`. An independent tester (a model) showed that this is too weak and too strong:

- Python prefers a regular package anywhere on its path to a namespace package. nvidia-cuda-runtime-cu12 12.1.105 on the host has
  `nvidia/__init__.py` and the pinned 12.9.79 has none, so the function silently used the host's.
- A backport such as `dataclasses` or `enum34` hid the standard module, and the worker did not start.

The wheels' `.pth` files were also ignored, while the host's could load its own release before the function's first line.

## Options

| Option | Verdict |
|---|---|
| A virtual environment without the host's packages | Exact, but functions rely on the host's `nearfield` and on large libraries there. |
| A virtual environment with them | The host's regular package still beats the pinned namespace. |
| Only a `sitecustomize` module, which adds the wheels | `python3 -S`, or a tracing wrapper with its own `sitecustomize`, would lose all wheels silently. |
| Deleting backports at installation | Changes every existing installation, and a node may no longer reach their index. |
| **Wheels on `PYTHONPATH`, and a `sitecustomize` for the rest** | Without the module, the behaviour is that of 0.6.0. Installations and their keys stay. |

Backports are hidden by a directory of links, and not by the module, because the host's `.pth` files import `re` and `enum` before it runs.

The module acts as if the wheels had been installed over the host's. Turning every host package that overlaps a pinned namespace into a
namespace was wrong for plugins: a wheel that adds `framework/plugins/crane.py` needs the host's `framework/__init__.py`. The `RECORD` of the
host's release tells the two cases apart. The hiding is in a path entry finder, since a finder on `sys.meta_path` can hide a module only by
raising, which breaks `importlib.util.find_spec`.

**Cost.** An empty program started in 29.2 ms instead of 24.0 ms (medians of 100 alternating runs, Python 3.11, load average 48 on 32 cores). Only
functions with `requirements` pay that, and a worker pays it once.

**Limit.** A subprocess with `-I` or without `PYTHONPATH` gets the host's packages. Its test was an expected failure until
[a virtual environment](requirements-virtual-environment.md) was added.

## The lock file

`uv pip compile --universal` resolves from the running Python's version upwards, and drops the markers that hold in that whole range. Written
with 3.12, the lock had only the line for 3.12, without its marker, and nodes with 3.11 installed that.

A fixed low `--python-version` fails as soon as one requirement needs a later Python: `numpy==2.2.0` has no solution from 3.6 or 3.9. A high one
fails for lack of wheels, as 3.15 did. So the command tries each version from 3.6 with one shared cache, and records the first that succeeds. A node
with an older Python refuses the lock. A failing attempt took 0.3 s without a cache.

Ranges were refused before. They are now resolved, with their dependencies, since a file with a range is no `pip freeze`. Included files are merged
into the lock and not pinned, so the manifests of existing versions stay as they are.
