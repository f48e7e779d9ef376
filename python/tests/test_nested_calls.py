"""A worker calls another function with the credentials that its node provides."""

import json
import sys
from pathlib import Path

import pytest

from local_cluster import build_ocr_params, start_cluster
from nearfield import Client

_WORKER = """
from nearfield import Client, worker

client = Client.from_environment()
child = "/port/ocr-container-id"
worker.function(lambda request: client.call(child, request.params).content).serve()
"""


@pytest.mark.parametrize("options", [[], ["--secure"]])
def test_a_worker_calls_another_function(tmp_path: Path, options: list[str]) -> None:
    functions_path = tmp_path / "functions.toml"
    command = json.dumps([sys.executable, "-c", _WORKER])
    keys = f'name = "/test/parent"\nversion = "1"\nkind = "worker"\ncommand = {command}'
    functions_path.write_text(f"[[function]]\n{keys}\ncalls = ['/port/ocr-container-id']\n")
    setting = f"functions_file={json.dumps(str(functions_path))}"
    with start_cluster("--set", setting, *options) as cluster:
        credentials = cluster.data_directory / "credentials"
        ca_file = credentials / "authority.pem" if options else None
        token = (credentials / "call.token").read_text().strip() if options else None
        with Client(cluster.list_edges(), ca_file=ca_file, token=token) as client:
            params = build_ocr_params()
            outer = client.call("/test/parent", params)
            assert outer.content == client.call("/port/ocr-container-id", params).content
