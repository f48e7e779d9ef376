"""Deploys to a running cluster: the OCR example as the tutorial does."""

import shutil
import subprocess
from pathlib import Path

from test_examples import count_executions, read_container_id

from local_cluster import BINARY, LocalCluster, start_cluster

OCR = "/example/read-container-id"
EXAMPLES_DIRECTORY = Path(__file__).parent


def run_function_command(cluster: LocalCluster, *words: object) -> subprocess.CompletedProcess[str]:
    command = [BINARY, "function", *map(str, words), "--data-dir", str(cluster.data_directory)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_a_model_is_deployed_tried_on_a_share_and_rolled_back(tmp_path: Path) -> None:
    directory = Path(shutil.copytree(EXAMPLES_DIRECTORY, tmp_path / "examples"))
    functions_path, script_path = (
        directory / "functions.toml",
        directory / "ocr/pipeline.py",
    )
    with start_cluster() as cluster:

        def read_numbers(run: int) -> set[str]:
            return {read_container_id(cluster, "CSQU3054383", run=[run, n]) for n in range(16)}

        run_function_command(cluster, "deploy", functions_path).check_returncode()
        script_path.write_text(script_path.read_text().replace(": number,", ": number.lower(),"))
        prefix = f'{OCR}"\nversion = "'
        functions_path.write_text(functions_path.read_text().replace(prefix + "1", prefix + "2"))
        run_function_command(cluster, "deploy", functions_path).check_returncode()
        assert read_numbers(0) == {"CSQU3054383"}
        run_function_command(cluster, "activate", OCR, 2, "--share", "50%").check_returncode()
        assert read_numbers(1) == {"CSQU3054383", "csqu3054383"}
        expected_counts = {"detect": 1, "crop": 1, "recognize": 1, "read-container-id": 32}
        assert +count_executions(cluster) == expected_counts
        run_function_command(cluster, "activate", OCR, 1).check_returncode()
        assert read_numbers(1) == {"CSQU3054383"}
