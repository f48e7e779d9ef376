"""A function imports its requirements before the host's packages, after the standard library."""

import json
import subprocess
import sys
from collections.abc import Iterator

import pytest
from test_deployment import run_function_command
from test_examples import call_function
from test_requirements import write_distribution

from local_cluster import LocalCluster, start_cluster

HOST, PINNED = "SOURCE = 'host'", "SOURCE = 'pinned'"
# Evaluates an expression in the function's process, and in two kinds of subprocess.
PROGRAM = """
import importlib, importlib.metadata, importlib.util, json, multiprocessing, subprocess, sys

def read_source(name):
    return importlib.import_module(name).SOURCE

def evaluate(expression):
    return eval(expression)

if sys.argv[1:] and __name__ == "__main__":
    print(json.dumps(evaluate(sys.argv[1])))
elif __name__ == "__main__":
    expression = json.load(sys.stdin)["expression"]
    output = subprocess.check_output([sys.executable, __file__, expression])
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool_value = pool.apply(evaluate, [expression])
    print(json.dumps([evaluate(expression), json.loads(output), pool_value]))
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
}
BACKPORTS = {"fractions.py": "raise ImportError('a backport')", "dataclasses/__init__.py": ""}


@pytest.fixture(scope="module", params=[{}, BACKPORTS], ids=["plain", "backports"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[LocalCluster]:
    host, code = tmp_path_factory.mktemp("host"), tmp_path_factory.mktemp("code")
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", host], check=True)
    interpreter = str(host / "bin/python")
    wheels = [
        write_distribution(host, name, "1.0", files) for name, files in HOST_DISTRIBUTIONS.items()
    ]
    subprocess.run(
        ["uv", "pip", "install", "-q", "--no-index", "--no-cache", "-p", interpreter, *wheels],
        check=True,
    )
    write_distribution(code / "wheels", "tariff", "2.0", PINNED_FILES | request.param)
    (code / "requirements.txt").write_text("--no-index\n--find-links wheels\ntariff==2.0\n")
    (code / "main.py").write_text(PROGRAM)
    (code / "own.py").write_text("SOURCE = 'own'")
    (code / "functions.toml").write_text(
        f'[[function]]\nname = "/evaluate"\nkind = "program"\nfiles = ["wheels", "own.py"]\n'
        f'command = {json.dumps([interpreter, "main.py"])}\nrequirements = "requirements.txt"\n'
        f'environment.PATH = "{host}/bin:/usr/bin:/bin"\n'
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
        ("str(sys.modules['fractions'].Fraction(2, 4))", "1/2"),
        ("importlib.import_module('dataclasses').is_dataclass(0)", False),
    ],
)
def test_each_process_finds_the_right_module(
    cluster: LocalCluster, expression: str, expected: object
) -> None:
    assert call_function(cluster, "/evaluate", {"expression": expression}) == [expected] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`-I` ignores PYTHONPATH")
def test_an_isolated_subprocess_finds_the_requirements(cluster: LocalCluster) -> None:
    source = "import redirected; print(redirected.SOURCE, end='')"
    expression = f"subprocess.check_output([sys.executable, '-I', '-c', {source!r}], text=True)"
    assert call_function(cluster, "/evaluate", {"expression": expression}) == ["pinned"] * 3
