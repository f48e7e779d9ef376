"""Deploys functions with Python requirements. The tests need uv on PATH."""

import hashlib
import json
import re
import subprocess
import sys
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from test_deployment import run_function_command
from test_examples import call_function

from local_cluster import BINARY, LocalCluster, start_cluster

PROGRAM = "import json, tare; print(json.dumps(tare.BUILD))"


def write_distribution(
    directory: Path, name: str, version: str, files: dict[str, str], *fields: str, build: str = ""
) -> Path:
    """Writes a wheel. `fields` are further lines of its metadata."""
    directory.mkdir(parents=True, exist_ok=True)
    path = directory / f"{name}-{version}{build}-py3-none-any.whl"
    metadata = f"{name}-{version}.dist-info"
    lines = ["Metadata-Version: 2.1", f"Name: {name}", f"Version: {version}", *fields, ""]
    files = files | {
        f"{metadata}/METADATA": "\n".join(lines),
        f"{metadata}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    with zipfile.ZipFile(path, "w") as wheel:
        for file_name, text in files.items():
            wheel.writestr(file_name, text)
        wheel.writestr(f"{metadata}/RECORD", "".join(f"{file_name},,\n" for file_name in files))
    return path


def write_wheel(directory: Path, version: str, build: str = "") -> None:
    """Writes the module `tare`, whose BUILD is `version` followed by the build tag."""
    files = {"tare.py": f"BUILD = {version + build!r}"}
    write_distribution(directory, "tare", version, files, build=build)


def write_function(
    directory: Path, index: Path | str, requirement: str, command: list[str]
) -> Path:
    (directory / "requirements.txt").write_text(
        f"--no-index\n--find-links {index}\n{requirement}\n"
    )
    path, files = directory / "functions.toml", [index] if isinstance(index, str) else []
    path.write_text(
        f'[[function]]\nname = "/tare"\nkind = "program"\ncommand = {json.dumps(command)}\n'
        f'files = {json.dumps(files)}\nrequirements = "requirements.txt"\n'
    )
    return path


def list_installations(cluster: LocalCluster) -> dict[Path, int]:
    paths = cluster.data_directory.glob("nodes/*/packages/installations/*/__pycache__/tare.*.pyc")
    return {path: path.stat().st_mtime_ns for path in paths}


def restart_node(cluster: LocalCluster, fault: str) -> None:
    cluster.apply_fault(fault, "compute-0")
    wait = [BINARY, "status", "--wait=60s", "--data-dir", str(cluster.data_directory)]
    subprocess.run(wait, check=True)


def test_requirements_install_once_with_bytecode_for_all_versions(tmp_path: Path) -> None:
    write_wheel(tmp_path / "wheels", "1.0")
    write_wheel(tmp_path / "wheels", "2.0")
    with start_cluster() as cluster:

        def deploy_script(requirement: str, script: str) -> subprocess.CompletedProcess[str]:
            (tmp_path / "main.py").write_text(script)
            path = write_function(tmp_path, "wheels", requirement, [sys.executable, "main.py"])
            return run_function_command(cluster, "deploy", "--activate", path)

        assert "uv cannot install requirements.txt" in deploy_script("tare==3.0", PROGRAM).stderr
        deploy_script("tare==1.0", PROGRAM).check_returncode()
        assert call_function(cluster, "/tare", {}) == "1.0"
        installations = list_installations(cluster)
        assert len(installations) == 3
        deploy_script("tare==1.0", PROGRAM.replace("BUILD", "BUILD * 2")).check_returncode()
        assert call_function(cluster, "/tare", {}) == "1.01.0"
        assert list_installations(cluster) == installations


@pytest.mark.parametrize(("version", "build"), [("1.0+cu124", ""), ("1.0", "-1")])
def test_a_later_wheel_does_not_reach_a_new_node(tmp_path: Path, version: str, build: str) -> None:
    write_wheel(tmp_path / "index", "1.0")
    path = write_function(
        tmp_path, tmp_path / "index", "tare==1.0", [sys.executable, "-c", PROGRAM]
    )
    with start_cluster("--set", f"functions_file={json.dumps(str(path))}") as cluster:
        assert "--hash" in (tmp_path / "requirements.txt.lock").read_text()
        write_wheel(tmp_path / "index", version, build)
        restart_node(cluster, "restart-empty")
        assert {call_function(cluster, "/tare", {"index": index}) for index in range(20)} == {"1.0"}


def test_the_installer_runs_the_functions_interpreter_inside_the_sandbox(tmp_path: Path) -> None:
    write_wheel(tmp_path / "wheels", "1.0")
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "venv"], check=True)
    command = ["sh", "-c", f"exec {tmp_path}/venv/bin/python -c '{PROGRAM}'"]
    with start_cluster() as cluster:
        store_path = str(cluster.data_directory / "nodes/compute-0/store/format")
        log_path = tmp_path / "starts.txt"
        # Landlock restricts `open`, but not `access`.
        is_readable = f"os.system('grep -qs . {store_path}') == 0"
        record = f"import os; print({is_readable}, file=open({str(log_path)!r}, 'a'))"
        (next(tmp_path.glob("venv/lib/*/site-packages")) / "record.pth").write_text(record)
        subprocess.run([tmp_path / "venv/bin/python", "-c", ""], check=True)
        assert set(log_path.read_text().split()) == {"True"}
        log_path.write_text("")
        path = write_function(tmp_path, "wheels", "tare==1.0", command)
        run_function_command(cluster, "deploy", path).check_returncode()
        assert set(log_path.read_text().split()) == {"False"}
        assert call_function(cluster, "/tare", {}) == "1.0"


@pytest.mark.parametrize("has_manifest", [True, False])
def test_a_damaged_installation_is_replaced(tmp_path: Path, has_manifest: bool) -> None:
    write_wheel(tmp_path / "wheels", "1.0")
    path = write_function(tmp_path, "wheels", "tare==1.0", [sys.executable, "-c", PROGRAM])
    with start_cluster("--set", f"functions_file={json.dumps(str(path))}") as cluster:
        (directory,) = cluster.data_directory.glob("nodes/compute-0/packages/installations/*")
        (bytecode_path,) = directory.glob("__pycache__/tare.*.pyc")
        bytecode_path.chmod(0o644)
        bytecode_path.write_bytes(bytecode_path.read_bytes().replace(b"1.0", b"0.0"))
        if not has_manifest:
            # Release 0.5.0 wrote none.
            (directory / ".nearfield-manifest.json").unlink(missing_ok=True)
        restart_node(cluster, "restart")
        assert {call_function(cluster, "/tare", {"index": index}) for index in range(20)} == {"1.0"}


def test_a_rebuilt_wheel_gives_a_new_version(tmp_path: Path) -> None:
    index = tmp_path / "index"
    path = write_function(tmp_path, index, "tare==1.0", [sys.executable, "-c", PROGRAM])
    with start_cluster() as cluster:
        for build in ("-1", "-2"):
            write_wheel(index, "1.0", build)
            (index / f"tare-1.0{build}-py3-none-any.whl").replace(
                index / "tare-1.0-py3-none-any.whl"
            )
            run_function_command(cluster, "deploy", "--activate", path).check_returncode()
            assert call_function(cluster, "/tare", {}) == f"1.0{build}"


def test_a_new_node_ignores_a_later_build_beside_several_pinned_ones(tmp_path: Path) -> None:
    index = tmp_path / "index"
    write_wheel(index, "1.0", "-1")
    write_wheel(index, "1.0", "-2")
    path = write_function(tmp_path, index, "tare==1.0", [sys.executable, "-c", PROGRAM])
    with start_cluster("--set", f"functions_file={json.dumps(str(path))}") as cluster:
        write_wheel(index, "1.0", "-3")
        restart_node(cluster, "restart-empty")
        assert {call_function(cluster, "/tare", {"key": key}) for key in range(20)} == {"1.0-2"}


@pytest.fixture(scope="module")
def shared_cluster() -> Iterator[LocalCluster]:
    with start_cluster() as cluster:
        yield cluster


def deploy_and_call(cluster: LocalCluster, path: Path) -> object:
    deployment = run_function_command(cluster, "deploy", "--activate", path)
    assert deployment.returncode == 0, deployment.stderr
    return call_function(cluster, "/tare", {})


@pytest.mark.parametrize("has_lock", [False, True])
@pytest.mark.parametrize(
    ("encoding", "newline"),
    [("utf-8", "\r\n"), ("utf-16-le", "\r\n"), ("utf-16-be", "\n"), ("utf-8", "\r")],
)
def test_requirements_may_have_any_encoding_that_uv_reads(
    shared_cluster: LocalCluster, tmp_path: Path, encoding: str, newline: str, has_lock: bool
) -> None:
    write_wheel(tmp_path / "wheels", "1.0")
    index = tmp_path / "wheels" if has_lock else "wheels"
    path = write_function(
        tmp_path, index, "tare==1.0  # Für Kräne", [sys.executable, "-c", PROGRAM]
    )
    source = tmp_path / "requirements.txt"
    source.write_text("\ufeff" + source.read_text(), encoding, newline=newline)
    assert deploy_and_call(shared_cluster, path) == "1.0"
    assert (tmp_path / "requirements.txt.lock").exists() == has_lock


def test_a_range_is_locked_with_its_dependencies_includes_and_constraints(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    for version in ("1.0", "2.0", "3.0"):
        write_wheel(tmp_path / "wheels", version)
    write_distribution(tmp_path / "wheels", "scale", "1.0", {"scale.py": ""}, "Requires-Dist: tare")
    path = write_function(tmp_path, "wheels", "-r lists/base.txt", [sys.executable, "-c", PROGRAM])
    (tmp_path / "lists").mkdir()
    (tmp_path / "lists/base.txt").write_text("-r base.txt\n-c limits.txt\nscale>=1\n")
    for limit, expected in (("<2", "1.0"), ("<3", "2.0")):
        (tmp_path / "lists/limits.txt").write_text(f"tare{limit}")
        assert deploy_and_call(shared_cluster, path) == expected
    (tmp_path / "lists/base.txt").write_text("scale>=1\ntare==1.0\n")
    assert deploy_and_call(shared_cluster, path) == "1.0"
    (tmp_path / "lists/base.txt").write_text("-e .")
    error = run_function_command(shared_cluster, "deploy", path).stderr
    assert "lists/base.txt:1" in error
    assert "uv build --wheel" in error


def test_a_lock_file_keeps_the_lines_of_other_python_versions(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    own_version = f"3.{sys.version_info.minor}"
    write_wheel(tmp_path / "index", "1.0")
    fields = f"Requires-Python: >={own_version}"
    write_distribution(tmp_path / "index", "tare", "2.0", {"tare.py": "BUILD = '2.0'"}, fields)
    lines = (
        f"tare==1.0; python_version < '{own_version}'\ntare==2.0; python_version >= '{own_version}'"
    )
    path = write_function(tmp_path, tmp_path / "index", lines, [sys.executable, "-c", PROGRAM])
    # Release 0.6.0 wrote only the line for its own Python.
    lock_path, source = tmp_path / "requirements.txt.lock", tmp_path / "requirements.txt"
    lock_path.write_text(
        "# Nearfield generated this file from requirements with the SHA-256\n"
        f"# {hashlib.sha256(source.read_bytes()).hexdigest()}\ntare===2.0 --hash=sha256:00\n"
    )
    assert deploy_and_call(shared_cluster, path) == "2.0"
    for python, expected in ((f"3.{sys.version_info.minor - 1}", "1.0"), (own_version, "2.0")):
        arguments = ["--dry-run", "--target", str(tmp_path / "site"), "--python-version", python]
        command = ["uv", "pip", "install", "--no-cache", "-p", sys.executable, *arguments]
        command += ["-r", str(lock_path)]
        output = subprocess.check_output(command, stderr=subprocess.STDOUT)
        assert re.findall(r"tare-(.\.0)-py3", output.decode()) == [expected]


def test_a_node_refuses_a_lock_file_for_a_later_python(
    shared_cluster: LocalCluster, tmp_path: Path
) -> None:
    version = f"3.{sys.version_info.minor + 1}"
    write_distribution(tmp_path / "index", "tare", "1.0", {}, f"Requires-Python: >={version}")
    path = write_function(tmp_path, tmp_path / "index", "tare>=1.0", [sys.executable, "-c", ""])
    error = run_function_command(shared_cluster, "deploy", path).stderr
    assert f"need Python {version} or later" in error
