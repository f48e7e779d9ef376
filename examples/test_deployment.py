"""Deploys to a running cluster: the OCR example as the tutorial does."""

import json
import shutil
import subprocess
from pathlib import Path

from test_examples import read_container_id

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
