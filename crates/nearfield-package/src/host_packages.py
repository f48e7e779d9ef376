"""Prints the paths at which this interpreter finds the host's copies of a function's requirements.

The argument is the directory of the installed wheels. The last line of the output is a JSON list of
pairs: a path of the host, and the pinned path that replaces it or `null`. It runs on Python 3.6.
"""

import sys

# The function's directory may have modules with standard names.
sys.path[:] = [path for path in sys.path if path]

import contextlib  # noqa: E402
import json  # noqa: E402
import os  # noqa: E402
import site  # noqa: E402
from importlib import machinery, util  # noqa: E402

STANDARD_LIBRARY = os.path.dirname(os.__file__)
# A process runs the host's beside the pinned ones.
STARTUP_MODULES = ("sitecustomize", "usercustomize")

copies_by_path: "dict[str, str | None]" = {}
installation_roots: "set[str]" = set()


def list_directory(path: str) -> "list[str]":
    return sorted(os.listdir(path)) if os.access(path, os.R_OK) and os.path.isdir(path) else []


def read_lines(path: str) -> "list[str]":
    with contextlib.suppress(OSError), open(path, encoding="utf-8", errors="replace") as file:
        return file.read().splitlines()
    return []


def is_host_root(path: str) -> bool:
    return path != STANDARD_LIBRARY and not path.endswith("/lib-dynload") and os.path.isdir(path)


def find_module_name(path: str) -> "str | None":
    name = os.path.basename(path).partition(".")[0]
    if os.path.isdir(path):
        is_module = os.path.basename(path) == name != "__pycache__"
    else:
        is_module = path.endswith(tuple(machinery.all_suffixes()))
    return name if is_module and name not in STARTUP_MODULES else None


def is_namespace_package(path: str) -> bool:
    """Returns whether the directory shares its package with those of other distributions."""
    if not any(name.startswith("__init__.") for name in list_directory(path)):
        return os.path.isdir(path)
    source = "".join(read_lines(os.path.join(path, "__init__.py")))
    return "extend_path" in source or "declare_namespace" in source


def may_hold_data(path: str) -> bool:
    """Returns whether `path` is no module, and is outside the directories that installers manage.

    An editable install puts a project on `sys.path`, whose `datasets` or `wandb` is its own.
    """
    if os.path.isfile(path) or any(name.startswith("__init__.") for name in list_directory(path)):
        return False
    return not any(path.startswith(f"{root}/") for root in installation_roots)


def redirect_path(path: str, copy: "str | None") -> None:
    if may_hold_data(path):
        return
    copies_by_path[path] = copies_by_path.get(path) or copy
    if path.endswith(".py") and os.path.exists(path):
        # Python never opens a source whose bytecode seems current.
        for optimization in ("", 1, 2):
            copies_by_path.setdefault(util.cache_from_source(path, optimization=optimization), None)


def redirect_directory(host: str, pinned: str, replaced_files: "set[str]") -> None:
    """Covers the modules in the directory `host` that have the names of those in `pinned`."""
    names: set[str | None] = set()
    for entry in list_directory(pinned):
        path, copy = os.path.join(host, entry), os.path.join(pinned, entry)
        name = find_module_name(copy)
        if name and is_namespace_package(copy):
            if os.path.isdir(path):
                redirect_directory(path, copy, replaced_files)
            else:
                names.add(name)
        # A wheel's extension modules find their libraries in `NAME.libs`.
        elif name or entry.endswith(".libs"):
            redirect_path(path, copy)
            names.add(name)
    for entry in list_directory(host):
        path = os.path.join(host, entry)
        name = find_module_name(path)
        if name and (name in names or path in replaced_files):
            redirect_path(path, None)


def list_distributions(root: str) -> "dict[str, str]":
    names = [name for name in list_directory(root) if name.endswith(".dist-info")]
    return {name.partition("-")[0].lower().replace(".", "_"): name for name in names}


def list_replaced_files(root: str, installation: str) -> "set[str]":
    """Returns the files below `root` that belong to the host's releases of pinned distributions."""
    distributions = list_distributions(root)
    return {
        os.path.join(root, line.partition(",")[0])
        for name in distributions.keys() & list_distributions(installation).keys()
        for line in read_lines(os.path.join(root, distributions[name], "RECORD"))
    }


def list_pinned_roots(installation: str) -> "list[str]":
    paths = [
        os.path.normpath(os.path.join(installation, line))
        for name in list_directory(installation)
        if name.endswith(".pth")
        for line in read_lines(os.path.join(installation, name))
    ]
    return [installation, *(path for path in paths if path.startswith(f"{installation}/"))]


def redirect_found_module(copy: str) -> None:
    """Covers the module that a finder of the host has, as for an editable install."""
    name = find_module_name(copy)
    if not name or is_namespace_package(copy):
        return
    # A finder of the host may raise anything.
    with contextlib.suppress(Exception):
        spec = util.find_spec(name)
        if spec and spec.has_location and spec.origin:
            path = os.path.dirname(spec.origin) if spec.submodule_search_locations else spec.origin
            is_same_kind = os.path.splitext(path)[1] == os.path.splitext(copy)[1]
            if is_host_root(os.path.dirname(path)):
                redirect_path(path, copy if is_same_kind else None)


def main(installation: str) -> None:
    pinned_roots = list_pinned_roots(installation)
    for root in filter(is_host_root, [*sys.path, site.getusersitepackages()]):
        if root.endswith(("/site-packages", "/dist-packages")) or list_distributions(root):
            installation_roots.add(root)
        replaced_files = list_replaced_files(root, installation)
        for pinned_root in pinned_roots:
            redirect_directory(root, pinned_root, replaced_files)
    for pinned_root in pinned_roots:
        for entry in list_directory(pinned_root):
            redirect_found_module(os.path.join(pinned_root, entry))
    print()
    print(json.dumps(sorted(copies_by_path.items(), key=lambda item: os.path.split(item[0]))))


main(sys.argv[1])
