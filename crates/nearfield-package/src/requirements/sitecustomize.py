"""Makes Python behave as if a function's requirements had been installed over the host's packages.

A node appends a call of `configure_process` to this source, and a process imports it in one of two
ways. The function's virtual environment has a `.pth` file, which needs no environment variable. An
interpreter that is started by its path on the host finds it as `sitecustomize` on PYTHONPATH, where
`startup_order.py` puts it ahead of any other.

The position of the requirements on `sys.path` suffices for a regular package. It does not for a
namespace package, for a module that only the host's release of a distribution has, or after the
host's `.pth` files have run.

Every process of a function imports this, so it loads little, and runs on Python 3.6.
"""

import os
import site
import sys
from importlib import machinery

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from types import ModuleType

LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)

# The entries of sys.path. The standard library and the function's own directories are in neither.
pinned_roots: "list[str]" = []
host_roots: "set[str]" = set()
pinned_names: "set[str]" = set()
replaced_files_by_root: "dict[str, set[str]]" = {}


class PinnedFinder:
    """Precedes the finders that the host's `.pth` files have added, as for an editable install."""

    def find_spec(
        self, name: str, path: "Sequence[str] | None" = None, target: "ModuleType | None" = None
    ) -> "machinery.ModuleSpec | None":
        if name.partition(".")[0] not in pinned_names:
            return None
        return machinery.PathFinder.find_spec(name, path, target)


class HostFinder(machinery.FileFinder):
    """Searches one of the host's directories, without the modules that the requirements replace."""

    def find_spec(
        self, fullname: str, target: "ModuleType | None" = None
    ) -> "machinery.ModuleSpec | None":
        spec = super().find_spec(fullname, target)
        root = self.path.rsplit("/", fullname.count("."))[0]
        if spec is None or spec.loader is None or root not in host_roots:
            return spec
        is_replaced = str(spec.origin)[len(root) + 1 :] in list_replaced_files(root)
        pinned = find_pinned_spec(fullname)
        if pinned is None:
            return None if is_replaced else spec
        if spec.submodule_search_locations is None:
            return None
        if pinned.loader is None and not is_replaced:
            # The requirements only add modules to a package of another distribution.
            spec.submodule_search_locations[:0] = pinned.submodule_search_locations or []
            return spec
        # As a namespace portion, the directory still supplies the modules of other distributions.
        portion = machinery.ModuleSpec(fullname, None)
        portion.submodule_search_locations = spec.submodule_search_locations
        return portion


def find_pinned_spec(name: str) -> "machinery.ModuleSpec | None":
    parts = name.split(".")
    for root in pinned_roots if parts[0] in pinned_names else []:
        spec = machinery.FileFinder(os.path.join(root, *parts[:-1]), *LOADERS).find_spec(name)
        if spec:
            return spec
    return None


def list_distributions(root: str) -> "dict[str, str]":
    """Returns the `.dist-info` directories of `root`, by their normalized distribution name."""
    names = [name for name in os.listdir(root) if name.endswith(".dist-info")]
    return {name.partition("-")[0].lower().replace(".", "_"): name for name in names}


def list_replaced_files(root: str) -> "set[str]":
    """Returns the files below `root` that belong to the host's releases of pinned distributions."""
    if root not in replaced_files_by_root:
        distributions, paths = list_distributions(root), set()
        for name in distributions.keys() & list_distributions(pinned_roots[0]).keys():
            record_path = os.path.join(root, distributions[name], "RECORD")
            if os.path.exists(record_path):
                with open(record_path, encoding="utf-8") as record:
                    paths |= {line.partition(",")[0] for line in record}
        replaced_files_by_root[root] = paths
    return replaced_files_by_root[root]


def is_host_path(path: str) -> bool:
    return any(f"{path}/".startswith(f"{root}/") for root in host_roots)


def create_host_finder(path: str) -> HostFinder:
    if not (is_host_path(path) and os.path.isdir(path)):
        raise ImportError("not a directory of the host's packages", path=path)
    return HostFinder(path, *LOADERS)


def add_pinned_roots(roots: "list[str]") -> None:
    """Also unloads the packages that a `.pth` file has taken from the host, or from one portion."""
    for root in filter(os.path.isdir, roots):
        pinned_roots.append(root)
        pinned_names.update(name.partition(".")[0] for name in os.listdir(root))
    pinned_names.discard("sitecustomize")
    modules = {name: name.partition(".")[0] for name in sys.modules}
    stale_names = {
        package
        for name, package in modules.items()
        if package in pinned_names and is_stale(sys.modules[name])
    }
    for name, package in modules.items():
        if package in stale_names:
            del sys.modules[name]


def is_stale(module: object) -> bool:
    path = getattr(module, "__file__", None)
    return is_host_path(path) if path else hasattr(module, "__path__")


def list_python_path() -> "list[str]":
    value = "" if sys.flags.ignore_environment else os.environ.get("PYTHONPATH", "")
    return [os.path.abspath(path) for path in value.split(os.pathsep)] if value else []


def configure_imports(installation: str) -> None:
    entries = list_python_path()
    preceding_roots = entries[: entries.index(installation)] if installation in entries else []
    own_roots = [*preceding_roots, installation]
    # An `easy-install.pth` puts its entries first.
    sys.path.sort(key=lambda path: path not in own_roots)
    standard_library = os.path.dirname(os.__file__)
    host_roots.update(set(sys.path) - {*own_roots, standard_library})
    host_roots.difference_update(path for path in sys.path if path.endswith("/lib-dynload"))
    sys.meta_path.insert(0, PinnedFinder())
    sys.path_hooks.insert(0, create_host_finder)
    sys.path_importer_cache.clear()
    add_pinned_roots([installation])
    known_paths = set(sys.path)
    site.addsitedir(installation)
    add_pinned_roots([path for path in sys.path if path not in known_paths])


def run_next_sitecustomize() -> None:
    """Runs the `sitecustomize` that this module hides. That one may import the next itself."""
    sys.path[:] = [path for path in sys.path if path != os.path.dirname(__file__)]
    spec = machinery.PathFinder.find_spec(__name__)
    if spec and spec.loader:
        from importlib.util import module_from_spec

        module = sys.modules[__name__] = module_from_spec(spec)
        spec.loader.exec_module(module)


def configure_process(
    environment: str, installation: str, host_executable: str, prefixes: "list[str]", abi_tag: str
) -> None:
    """`prefixes` are `sys.prefix` and `sys.exec_prefix` of `host_executable` before `site` runs."""
    # The sandbox may give the node's packages another path than the one in these arguments.
    name, installation = os.path.basename(environment), os.path.relpath(installation, environment)
    environment = os.path.abspath(__file__.rpartition(name)[0] + name)
    installation = os.path.normpath(os.path.join(environment, installation))
    executable = os.path.join(environment, "bin", "python")
    execute_sitecustomize = site.execsitecustomize

    def repeat_site_as_host() -> None:
        """Gives the process the host's site directories, `.pth` files and `sys.prefix`."""
        sys.path[:] = [path for path in sys.path if not path.startswith(f"{environment}/")]
        if installation not in sys.path:
            sys.path.insert(0, installation)
        sys.executable, (sys.prefix, sys.exec_prefix) = host_executable, prefixes
        site.PREFIXES, site.ENABLE_USER_SITE = prefixes, None
        # Python 3.6 has imported this module, which caches `sys.prefix`.
        sys.modules.pop("sysconfig", None)
        site.execsitecustomize = finish_site
        site.main()

    def finish_site() -> None:
        sys.executable, site.execsitecustomize = executable, execute_sitecustomize
        configure_imports(installation)
        execute_sitecustomize()

    if __name__ != "sitecustomize":
        # `site.main` calls this after the last `.pth` file, and before any `sitecustomize`.
        site.execsitecustomize = repeat_site_as_host
        return
    # Any other interpreter of the host inherits PYTHONPATH too, and keeps its own executable.
    if f"{sys.implementation.cache_tag}{sys.abiflags}" == abi_tag and os.path.samefile(
        os.path.dirname(sys.executable) or "/", os.path.dirname(host_executable)
    ):
        sys.executable = executable
        os.environ["PATH"] = os.pathsep.join([f"{environment}/interpreters", *os.get_exec_path()])
    configure_imports(installation)
    run_next_sitecustomize()
