"""The audited program: every execution has a different outcome, and none is recorded."""

import json
import secrets
import sys
import time


def execute_request() -> None:
    params = json.loads(sys.stdin.readline())
    time.sleep(params.get("run_ms", 0) / 1000)
    label = f"execution={secrets.token_hex(8)};"
    if time.time() < params.get("fail_until", 0):
        sys.exit(params["exit_code"])
    if params.get("error"):
        sys.exit(label)
    print(label)


if __name__ == "__main__":
    execute_request()
