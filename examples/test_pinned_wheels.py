"""Every node installs the wheels that a version's requirements select. Needs uv on PATH."""

import hashlib
import json
import platform
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from test_deployment import run_function_command
from test_examples import call_function
from test_requirements import (
    PROGRAM,
    deploy_and_call,
    restart_node,
    write_distribution,
    write_function,
    write_wheel,
)

from local_cluster import LocalCluster, start_cluster

COMMAND = [sys.executable, "-c", PROGRAM]


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with start_cluster() as cluster:
        yield cluster


def format_hash(path: Path) -> str:
    return f"--hash=sha256:{hashlib.sha256(path.read_bytes()).hexdigest()}"


def test_equal_files_in_two_directories_install_their_own_wheels(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    for name in ("north", "south"):
        write_wheel(tmp_path / name / "wheels", f"1.0+{name}")
        (tmp_path / name / "requirements.txt").write_text("--no-index\n-f wheels\ntare==1.0\n")
    for name in ("north", "south"):
        (tmp_path / "functions.toml").write_text(
            f'[[function]]\nname = "/tare"\nkind = "program"\ncommand = {json.dumps(COMMAND)}\n'
            f'files = ["**/*.whl"]\nrequirements = "{name}/requirements.txt"\n'
        )
        assert deploy_and_call(cluster, tmp_path / "functions.toml") == f"1.0+{name}"


@pytest.mark.parametrize("versions", ["", ">=1.0", "~=1.0", "==1.*", "==1.0,<2", "==${VERSION}"])
def test_a_line_with_a_hash_must_name_one_version(
    cluster: LocalCluster, tmp_path: Path, versions: str
) -> None:
    wheel = write_distribution(tmp_path / "index", "tare", "1.0", {"tare.py": "BUILD = 1"})
    line = f"tare{versions} {format_hash(wheel)}"
    path = write_function(tmp_path, tmp_path / "index", line, COMMAND)
    deployment = run_function_command(cluster, "deploy", path)
    assert deployment.returncode == 1
    assert "does not name one version" in deployment.stderr


def test_a_pinned_wheel_needs_no_hash_beside_lines_with_one(tmp_path: Path) -> None:
    files = {"tare.py": "from scale import BUILD"}
    wheel = write_distribution(tmp_path / "index", "tare", "1.0", files)
    own_wheel = write_distribution(tmp_path / "own", "scale", "1.0", {"scale.py": "BUILD = 7"})
    lines = [
        f"tare==1.0 {format_hash(wheel)}",
        f"./own/{own_wheel.name} ; os_name == 'posix'",
        "./own/other-1.0-py3-none-win_amd64.whl ; os_name == 'nt'",
    ]
    path = write_function(tmp_path, tmp_path / "index", "\n".join(lines), COMMAND)
    path.write_text(path.read_text().replace("files = []", 'files = ["own"]'))
    with start_cluster() as cluster:
        assert deploy_and_call(cluster, path) == 7
        write_wheel(tmp_path / "index", "2.0")
        restart_node(cluster, "restart-empty")
        assert {call_function(cluster, "/tare", {"key": key}) for key in range(20)} == {7}


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize("has_old_lock", [False, True])
def test_an_exact_version_keeps_its_extras(
    cluster: LocalCluster, tmp_path: Path, is_pinned: bool, has_old_lock: bool
) -> None:
    write_wheel(tmp_path / "wheels", "1.0")
    fields = ["Provides-Extra: empty", "Requires-Dist: tare; extra == 'empty'"]
    wheel = write_distribution(tmp_path / "wheels", "scale", "1.0", {"scale.py": ""}, *fields)
    index = "wheels" if is_pinned else tmp_path / "wheels"
    path = write_function(tmp_path, index, "scale[empty]==1.0", COMMAND)
    if has_old_lock:
        digest = hashlib.sha256((tmp_path / "requirements.txt").read_bytes()).hexdigest()
        (tmp_path / "requirements.txt.lock").write_text(
            f"# Nearfield generated this file from requirements with the SHA-256\n# {digest}\n"
            f"# Oldest Python: 3.6\n--no-index\n-f {index}\nscale===1.0 {format_hash(wheel)}\n"
        )
    assert deploy_and_call(cluster, path) == "1.0"


def test_an_edit_of_nested_constraints_takes_effect(cluster: LocalCluster, tmp_path: Path) -> None:
    for version in ("1.0", "2.0"):
        write_wheel(tmp_path / "wheels", version)
    path = write_function(tmp_path, "wheels", "-c lists/limits.txt\ntare", COMMAND)
    (tmp_path / "lists").mkdir()
    (tmp_path / "lists/limits.txt").write_text("-c shared.txt")
    for version in ("2.0", "1.0"):
        (tmp_path / "lists/shared.txt").write_text(f"tare=={version}")
        assert deploy_and_call(cluster, path) == version


def test_a_range_selects_a_release_with_a_wheel_for_each_python(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    own_minor = sys.version_info.minor
    for version, minor in (("1.0", own_minor), ("2.0", own_minor + 1)):
        wheel = write_distribution(
            tmp_path / "index", "tare", version, {"tare.py": f"BUILD = {version!r}"}
        )
        tag = f"cp3{minor}-cp3{minor}-linux_{platform.machine()}"
        wheel = wheel.rename(wheel.with_name(f"tare-{version}-{tag}.whl"))
    path = write_function(tmp_path, tmp_path / "index", "tare", COMMAND)
    assert deploy_and_call(cluster, path) == "1.0"
    assert format_hash(wheel) in (tmp_path / "requirements.txt.lock").read_text()


@pytest.mark.parametrize("entry", [".", "source", "{directory}/source"])
def test_a_pinned_module_on_pythonpath_precedes_a_wheel(
    cluster: LocalCluster, tmp_path: Path, entry: str
) -> None:
    write_wheel(tmp_path / "wheels", "1.0")
    entry = entry.format(directory=tmp_path)
    (tmp_path / "source").mkdir()
    (tmp_path / entry / "tare.py").write_text("BUILD = 'own'")
    (tmp_path / "main.py").write_text(PROGRAM)
    path = write_function(tmp_path, "wheels", "tare==1.0", [sys.executable, "main.py"])
    declaration = path.read_text().replace('["wheels"]', '["wheels", "**/*.py"]')
    path.write_text(f"{declaration}environment = {{ PYTHONPATH = {json.dumps(entry)} }}\n")
    assert deploy_and_call(cluster, path) == "own"
