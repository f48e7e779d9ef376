"""A function imports its requirements before the host's packages, after the standard library."""

import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from test_deployment import run_function_command
from test_examples import call_function
from test_requirements import restart_node, write_distribution

from local_cluster import LocalCluster, start_cluster

HOST, PINNED = "SOURCE = 'host'", "SOURCE = 'pinned'"
# Evaluates an expression in the function's process, and in four kinds of subprocess.
PROGRAM = """
import importlib, importlib.metadata, importlib.util, json, multiprocessing, os, subprocess, sys

def read_source(name):
    return importlib.import_module(name).SOURCE

def evaluate(expression):
    return eval(expression)

if sys.argv[1:] and __name__ == "__main__":
    print(json.dumps(evaluate(sys.argv[1])))
elif __name__ == "__main__":
    expression = json.load(sys.stdin)["expression"]
    values = [
        json.loads(subprocess.check_output([*command, __file__, expression]))
        for command in (
            [sys.executable],
            ["python", "-E"],
            ["env", "-u", "PYTHONPATH", sys.executable],
        )
    ]
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool_value = pool.apply(evaluate, [expression])
    print(json.dumps([evaluate(expression), *values, pool_value]))
"""
NAMESPACE_PTH = (
    "import sys, types, os; module = sys.modules.setdefault('{0}', types.ModuleType('{0}')); "
    "module.__path__ = [os.path.join(sys._getframe(1).f_locals['sitedir'], '{0}')]"
)
EDITABLE_FINDER = """
import importlib.util, os, sys
class Finder:
    def find_spec(self, name, path=None, target=None):
        if name == "editable":
            location = os.path.dirname(__file__) + "/src/editable.py"
            return importlib.util.spec_from_file_location(name, location)
sys.meta_path.insert(0, Finder())
"""
COMMAND = "#!/bin/sh\nprintf {}"
HOST_DISTRIBUTIONS = {
    "tariff": {
        "harbour/__init__.py": "raise ImportError('the old release')",
        "harbour/tariff/__init__.py": HOST,
        "removed.py": HOST,
        "became_namespace.py": HOST,
        "tariff-1.0.data/scripts/tariff-command": COMMAND.format("host"),
    },
    "other": {
        "harbour/berths.py": HOST,
        "framework/__init__.py": HOST,
        "framework/plugins/__init__.py": "",
        "framework/plugins/crane.py": HOST,
        "cloud/storage.py": HOST,
        "cloud/queue.py": HOST,
        "cloud-nspkg.pth": NAMESPACE_PTH.format("cloud"),
        "vendor/tools.py": HOST,
        "egg/early.py": HOST,
        "early.pth": "import sys; sys.path.insert(0, sitedir + '/egg'); import early",
        "src/editable.py": HOST,
        "editable_finder.py": EDITABLE_FINDER,
        "editable.pth": "import editable_finder, fractions",
        "redirected.py": HOST,
        "sitecustomize.py": HOST,
    },
}
PINNED_FILES = {
    "harbour/tariff/__init__.py": PINNED,
    "became_namespace/module.py": PINNED,
    "framework/plugins/crane.py": PINNED,
    "cloud/storage.py": PINNED,
    "vendor/sdk.py": PINNED,
    "vendor-nspkg.pth": NAMESPACE_PTH.format("vendor"),
    "early.py": PINNED,
    "editable.py": PINNED,
    "sdk/redirected.py": PINNED,
    "sdk.pth": "sdk",
    "own.py": PINNED,
    "tariff-2.0.data/scripts/tariff-command": COMMAND.format("pinned"),
    "tariff-2.0.data/scripts/tariff-source": (
        "#!python\nimport sys, redirected\nprint(redirected.SOURCE, *sys.argv[1:])"
    ),
}
BACKPORTS = {"fractions.py": "raise ImportError('a backport')", "dataclasses/__init__.py": ""}
# Stands for a tracing tool, whose `sitecustomize` runs no other.
WRAPPER = 'PYTHONPATH="$PWD/tracer:$PYTHONPATH" exec "$@"'
CHAINING_WRAPPER = WRAPPER.replace("tracer", "tracer/chaining")
CHAINING_SITECUSTOMIZE = """
import os, sys
sys.path.remove(os.path.dirname(__file__))
own_module = sys.modules.pop(__name__)
import sitecustomize
sitecustomize.SOURCE = 'tracer and ' + sitecustomize.SOURCE
"""
LAUNCHER = '#!/bin/sh\nLAUNCHER=used exec {} "$@"'


@pytest.fixture(scope="module")
def host(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Returns the host's virtual environment."""
    host = tmp_path_factory.mktemp("host")
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", host], check=True)
    interpreter = str(host / "bin/python")
    wheels = [
        write_distribution(host, name, "1.0", files) for name, files in HOST_DISTRIBUTIONS.items()
    ]
    subprocess.run(
        ["uv", "pip", "install", "-q", "--no-index", "--no-cache", "-p", interpreter, *wheels],
        check=True,
    )
    (host / "shims").mkdir()
    (host / "shims/python3").write_text(LAUNCHER.format(interpreter))
    (host / "shims/python3").chmod(0o755)
    return host


@pytest.fixture(scope="module", params=[{}, BACKPORTS], ids=["plain", "backports"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory, host: Path
) -> Iterator[LocalCluster]:
    code, interpreter = tmp_path_factory.mktemp("code"), str(host / "bin/python")
    write_distribution(code / "wheels", "tariff", "2.0", PINNED_FILES | request.param)
    (code / "requirements.txt").write_text("--no-index\n--find-links wheels\ntariff==2.0\n")
    (code / "main.py").write_text(PROGRAM)
    (code / "own.py").write_text("SOURCE = 'own'")
    (code / "script.py").write_text(f"#!{interpreter}{PROGRAM}")
    (code / "script.py").chmod(0o755)
    (code / "tracer/chaining").mkdir(parents=True)
    (code / "tracer/chaining/sitecustomize.py").write_text(CHAINING_SITECUSTOMIZE)
    (code / "tracer/sitecustomize.py").write_text("SOURCE = 'tracer'")
    commands = {
        "/evaluate": [interpreter, "main.py"],
        "/name": ["python3", "main.py"],
        "/shebang": ["./script.py"],
        "/shell": ["sh", "-c", f"exec {interpreter} main.py"],
        "/launcher": ["python3", "main.py"],
        "/traced/name": ["sh", "-c", WRAPPER, "sh", "python3", "main.py"],
        "/traced/path": ["sh", "-c", WRAPPER, "sh", interpreter, "main.py"],
        "/traced/shebang": ["sh", "-c", WRAPPER, "sh", "./script.py"],
        "/traced/shell": ["sh", "-c", WRAPPER, "sh", "sh", "-c", f"exec {interpreter} main.py"],
        "/traced/launcher": ["sh", "-c", WRAPPER, "sh", "python3", "main.py"],
        "/chained/name": ["sh", "-c", CHAINING_WRAPPER, "sh", "python3", "main.py"],
        "/chained/shebang": ["sh", "-c", CHAINING_WRAPPER, "sh", "./script.py"],
    }
    directories = {"/launcher": host / "shims", "/traced/launcher": host / "shims"}
    (code / "functions.toml").write_text(
        "".join(
            f'[[function]]\nname = "{name}"\nkind = "program"\ncommand = {json.dumps(command)}\n'
            'files = ["wheels", "tracer", "*.py"]\nrequirements = "requirements.txt"\n'
            f'environment.PATH = "{directories.get(name, host / "bin")}:/usr/bin:/bin"\n'
            for name, command in commands.items()
        )
    )
    with start_cluster() as cluster:
        run_function_command(cluster, "deploy", code / "functions.toml").check_returncode()
        yield cluster


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("read_source('harbour.tariff')", "pinned"),
        ("read_source('harbour.berths')", "host"),
        ("read_source('became_namespace.module')", "pinned"),
        ("importlib.util.find_spec('removed')", None),
        ("read_source('framework')", "host"),
        ("read_source('framework.plugins.crane')", "pinned"),
        ("read_source('cloud.storage')", "pinned"),
        ("read_source('cloud.queue')", "host"),
        ("read_source('vendor.sdk')", "pinned"),
        ("read_source('vendor.tools')", "host"),
        ("read_source('early')", "pinned"),
        ("read_source('editable')", "pinned"),
        ("read_source('redirected')", "pinned"),
        ("read_source('own')", "own"),
        ("read_source('sitecustomize')", "host"),
        ("importlib.metadata.version('tariff')", "2.0"),
        ("subprocess.getoutput('tariff-command')", "pinned"),
        ("subprocess.getoutput('env -u PYTHONPATH tariff-source 1')", "pinned 1"),
        ("subprocess.getoutput('python $(command -v tariff-source) 1')", "pinned 1"),
        ("str(sys.modules['fractions'].Fraction(2, 4))", "1/2"),
        ("importlib.import_module('dataclasses').is_dataclass(0)", False),
    ],
)
def test_each_process_finds_the_right_module(
    cluster: LocalCluster, expression: str, expected: object
) -> None:
    assert call_function(cluster, "/evaluate", {"expression": expression}) == [expected] * 5


@pytest.mark.parametrize("function", ["/evaluate", "/name", "/shebang", "/shell", "/launcher"])
@pytest.mark.parametrize("interpreter", ["sys.executable", "'python3'"])
def test_an_isolated_subprocess_finds_the_requirements(
    cluster: LocalCluster, function: str, interpreter: str
) -> None:
    source = "import redirected, harbour.berths as b; print(redirected.SOURCE, b.SOURCE, end='')"
    expression = f"subprocess.check_output([{interpreter}, '-I', '-c', {source!r}], text=True)"
    assert call_function(cluster, function, {"expression": expression}) == ["pinned host"] * 5


# Evaluates to the sources of the process's own `sitecustomize` and of a pinned namespace package.
TRACED_EXPRESSION = "[read_source('sitecustomize'), read_source('cloud.storage')]"


@pytest.mark.parametrize("start", ["name", "path", "shebang", "shell", "launcher"])
def test_a_wrapper_may_have_its_own_sitecustomize(cluster: LocalCluster, start: str) -> None:
    values = call_function(cluster, f"/traced/{start}", {"expression": TRACED_EXPRESSION})
    assert values[0] == ["tracer", "pinned"]


@pytest.mark.parametrize("start", ["name", "shebang"])
def test_a_wrappers_sitecustomize_may_run_the_hosts(cluster: LocalCluster, start: str) -> None:
    values = call_function(cluster, f"/chained/{start}", {"expression": TRACED_EXPRESSION})
    assert values[0] == ["tracer and host", "pinned"]


def test_a_script_with_the_hosts_interpreter_needs_no_pythonpath(cluster: LocalCluster) -> None:
    command = ["./script.py", "read_source('redirected')"]
    expression = f"json.loads(subprocess.check_output({command!r}, env={{}}))"
    assert call_function(cluster, "/evaluate", {"expression": expression}) == ["pinned"] * 5


@pytest.mark.parametrize(
    ("module", "expected"),
    [
        ("harbour.tariff", "pinned"),
        ("harbour.berths", "host"),
        ("framework.plugins.crane", "pinned"),
        ("cloud.storage", "pinned"),
        ("cloud.queue", "host"),
        ("early", "pinned"),
        ("editable", "pinned"),
        ("removed", "ModuleNotFoundError"),
        ("became_namespace", "ModuleNotFoundError"),
    ],
)
def test_the_hosts_isolated_interpreter_imports_no_replaced_module(
    cluster: LocalCluster, host: Path, module: str, expected: str
) -> None:
    source = (
        f"try: import {module}; print({module}.SOURCE, end='')\n"
        "except ImportError as error: print(type(error).__name__, end='')"
    )
    command = [str(host / "bin/python"), "-I", "-c", source]
    expression = f"subprocess.check_output({command!r}, env={{}}, text=True)"
    assert call_function(cluster, "/evaluate", {"expression": expression}) == [expected] * 5


def test_a_wheel_has_no_directory_of_the_project_above_it(cluster: LocalCluster) -> None:
    mount_points = ("/proc/fs/", "/var/empty/", "/var/opt/", "/usr/games/")
    expression = f"importlib.import_module('early').__file__.startswith({mount_points})"
    assert call_function(cluster, "/evaluate", {"expression": expression}) == [True] * 5


def test_the_hosts_prefix_and_commands_stay_visible(cluster: LocalCluster, host: Path) -> None:
    expression = "[sys.prefix, os.path.realpath(os.path.dirname(sys.executable) + '/activate')]"
    expected = [str(host), str(host / "bin/activate")]
    assert call_function(cluster, "/evaluate", {"expression": expression}) == [expected] * 5


def test_a_launcher_still_starts_the_interpreter(cluster: LocalCluster) -> None:
    expression = "os.environ['LAUNCHER']"
    assert call_function(cluster, "/launcher", {"expression": expression}) == ["used"] * 5


def test_another_interpreter_keeps_its_executable(cluster: LocalCluster) -> None:
    command = [sys.executable, "-c", "import sys; print(sys.executable, end='')"]
    expression = f"subprocess.check_output({command!r}, text=True)"
    assert call_function(cluster, "/evaluate", {"expression": expression}) == [sys.executable] * 5


def test_a_node_repairs_the_virtual_environments_at_its_start(cluster: LocalCluster) -> None:
    directories = list(cluster.data_directory.glob("nodes/compute-0/packages/*/venv-*"))
    assert directories
    for directory in directories:
        (directory / "bin/python").unlink()
        (directory / "pyvenv.cfg").unlink()
        next(directory.glob("lib/*/site-packages/*.pth")).write_text("")
    restart_node(cluster, "restart")
    for key in range(12):
        parameters = {"expression": "read_source('redirected')", "key": key}
        assert call_function(cluster, "/evaluate", parameters) == ["pinned"] * 5
