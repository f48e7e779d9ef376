"""Deploys functions with Python requirements. The tests need uv on PATH."""

import json
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest
from test_deployment import run_function_command
from test_examples import call_function

from local_cluster import BINARY, LocalCluster, start_cluster

PROGRAM = "import json, tare; print(json.dumps(tare.BUILD))"


def write_wheel(directory: Path, version: str, build: str = "") -> None:
    """Writes the module `tare`, whose BUILD is `version` followed by the build tag."""
    directory.mkdir(exist_ok=True)
    metadata = f"tare-{version}.dist-info"
    with zipfile.ZipFile(directory / f"tare-{version}{build}-py3-none-any.whl", "w") as wheel:
        wheel.writestr("tare.py", f"BUILD = {version + build!r}")
        wheel.writestr(
            f"{metadata}/METADATA", f"Metadata-Version: 2.1\nName: tare\nVersion: {version}\n"
        )
        wheel.writestr(
            f"{metadata}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
        )
        wheel.writestr(f"{metadata}/RECORD", "")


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
