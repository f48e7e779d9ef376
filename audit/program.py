"""The audited program: every execution has a different outcome, which is not recorded.

`python3 -m audit.program [VERSION]` appends VERSION to its output, and then its callee's outputs.
"""

import json
import os
import secrets
import sys
import time
from pathlib import Path

from audit.canonical import compute_digest
from audit.clock import Clock
from audit.process import find_executor
from audit.records import ProbeAttempt, Recorder


def call_function(function: str, params: object) -> str:
    # The executions without a callee start faster without TLS.
    import ssl
    from http.client import HTTPSConnection

    context = ssl.create_default_context(cafile=os.environ["NEARFIELD_CA_FILE"])
    connection = HTTPSConnection(os.environ["NEARFIELD_HTTP_EDGES"], context=context)
    headers = {"Authorization": f"Bearer {os.environ['NEARFIELD_TOKEN']}"}
    connection.request("POST", f"/v1/call{function}", json.dumps(params), headers)
    response = connection.getresponse()
    if response.status != 200:
        raise ConnectionError(f"{function} returned status {response.status}")
    return response.read().decode().strip()


def execute_request() -> None:
    params = json.loads(sys.stdin.readline())
    history_directory = Path(os.environ["AUDIT_HISTORY"])
    recorder = Recorder(history_directory)
    request = f"{os.environ['NEARFIELD_FUNCTION']} {compute_digest(params)}"
    executor = find_executor()
    attempt = ProbeAttempt(request, executor.name, Clock(history_directory).get_time())
    recorder.append_record(attempt)
    time.sleep(params.get("run_ms", 0) / 1000)
    label = f"execution={secrets.token_hex(8)};"
    if time.time() < params.get("fail_until", 0):
        sys.exit(params["exit_code"])
    if params.get("error"):
        sys.exit(label)
    label += "".join(f"version={version};" for version in sys.argv[1:])
    for callee_params in params.get("callee_params", []):
        try:
            label += call_function(params["callee"], callee_params)
        except OSError:
            # The call also fails when the executor dies, which is a crash.
            attempt.has_transient_error = executor.is_alive()
            recorder.append_record(attempt)
            raise
    print(label + "x" * params.get("padding_bytes", 0))


if __name__ == "__main__":
    execute_request()
