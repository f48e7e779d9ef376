"""An outage whose exception the worker does not recognize ends when its error expires."""

import json
import sys
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until
from nearfield import CallError, Client

_WORKER = """
import os
from nearfield import worker

class ServiceError(Exception):
    pass

@worker.function
def read_service(request):
    if not os.path.exists(os.environ["REPAIRED_FILE"]):
        raise ServiceError("try again")
    return "ok"

read_service.serve()
"""


def test_an_outage_without_a_cause_or_a_code_ends_by_itself(tmp_path: Path) -> None:
    functions_path, repaired_path = tmp_path / "functions.toml", tmp_path / "repaired"
    functions_path.write_text(f"""
        [[function]]
        name = "/test/service"
        kind = "worker"
        command = {json.dumps([sys.executable, "-c", _WORKER])}
        environment.REPAIRED_FILE = {json.dumps(str(repaired_path))}
    """)
    setting = f"functions_file={json.dumps(str(functions_path))}"
    with start_cluster("--set", setting) as cluster, Client(cluster.list_edges()) as client:

        def has_result() -> bool:
            try:
                return client.call("/test/service", {}).content == b"ok"
            except CallError:
                return False

        assert not has_result()
        repaired_path.touch()
        with pytest.raises(CallError, match="ServiceError: try again"):
            client.call("/test/service", {})
        wait_until(has_result, timeout=90)
