"""Deploys to a running cluster: the OCR example as the tutorial does, and Python requirements."""

import json
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

from test_examples import call_function, read_container_id

from local_cluster import BINARY, LocalCluster, start_cluster

OCR = "/example/read-container-id"
EXAMPLES_DIRECTORY = Path(__file__).parent


def run_function_command(cluster: LocalCluster, *words: object) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "function", *map(str, words), "--data-dir", str(cluster.data_directory)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def count_executions(cluster: LocalCluster) -> list[int]:
    versions = json.loads(run_function_command(cluster, "list", "--json").stdout)
    return [version["executions"] for version in versions if version["function"] == OCR]


def test_a_model_is_deployed_tried_on_a_share_and_rolled_back(tmp_path: Path) -> None:
    directory = Path(shutil.copytree(EXAMPLES_DIRECTORY, tmp_path / "examples"))
    functions_path, script_path = (
        directory / "functions.toml",
        directory / "ocr/read_container_id.py",
    )
    with start_cluster() as cluster:

        def read_numbers(run: int) -> set[str]:
            return {read_container_id(cluster, "CSQU3054383", run=[run, n]) for n in range(16)}

        run_function_command(cluster, "deploy", functions_path).check_returncode()
        script_path.write_text(script_path.read_text().replace(": number,", ": number.lower(),"))
        functions_path.write_text(functions_path.read_text().replace('"1"', '"2"', 1))
        run_function_command(cluster, "deploy", functions_path).check_returncode()
        assert read_numbers(0) == {"CSQU3054383"}
        run_function_command(cluster, "activate", OCR, 2, "--share", "50%").check_returncode()
        assert read_numbers(1) == {"CSQU3054383", "csqu3054383"}
        assert sum(count_executions(cluster)) == 32
        run_function_command(cluster, "activate", OCR, 1).check_returncode()
        assert read_numbers(1) == {"CSQU3054383"}


def write_wheel(directory: Path, version: str) -> None:
    metadata = f"tare-{version}.dist-info"
    with zipfile.ZipFile(directory / f"tare-{version}-py3-none-any.whl", "w") as wheel:
        wheel.writestr("tare.py", f"VERSION = {version!r}")
        wheel.writestr(
            f"{metadata}/METADATA", f"Metadata-Version: 2.1\nName: tare\nVersion: {version}\n"
        )
        wheel.writestr(
            f"{metadata}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n"
        )
        wheel.writestr(f"{metadata}/RECORD", "")


def test_requirements_install_once_from_wheels_in_the_package(tmp_path: Path) -> None:
    (tmp_path / "wheels").mkdir()
    write_wheel(tmp_path / "wheels", "1.0")
    write_wheel(tmp_path / "wheels", "2.0")
    command = [sys.executable, "-c", "import json, tare; print(json.dumps(tare.VERSION))"]
    functions_path = tmp_path / "functions.toml"
    functions_path.write_text(
        f'[[function]]\nname = "/tare"\nkind = "program"\ncommand = {json.dumps(command)}\n'
        'files = ["wheels"]\nrequirements = "requirements.txt"\n'
    )
    with start_cluster() as cluster:

        def deploy_requirement(requirement: str) -> subprocess.CompletedProcess[str]:
            lines = f"--no-index\n--find-links wheels\n{requirement}\n"
            (tmp_path / "requirements.txt").write_text(lines)
            return run_function_command(cluster, "deploy", "--activate", functions_path)

        def list_installations() -> dict[Path, int]:
            modules = cluster.data_directory.glob("nodes/*/packages/*/files/.site-*/tare.py")
            return {module: module.stat().st_ctime_ns for module in modules}

        assert "uv cannot install requirements.txt" in deploy_requirement("tare==3.0").stderr
        deploy_requirement("tare==1.0").check_returncode()
        assert call_function(cluster, "/tare", {}) == "1.0"
        installations = list_installations()
        assert len(installations) == 3
        functions_path.write_text(functions_path.read_text() + "concurrency = 2\n")
        deploy_requirement("tare==1.0").check_returncode()
        assert list_installations() == installations
