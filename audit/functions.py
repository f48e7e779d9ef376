"""The functions files that deploy the audit's worker and program."""

import json
from pathlib import Path

SHORT_FUNCTION = "/audit/read"
# Receives the same parameters as SHORT_FUNCTION, so only the name tells their requests apart.
SIBLING_FUNCTION = "/audit/read-seal"
IMAGE_FUNCTION = "/audit/photo"
BATCH_FUNCTION = "/audit/batch"
LONG_FUNCTION = "/audit/plan"
# Has one worker on each node, so that a few requests fill its queues.
SERIAL_FUNCTION = "/audit/serial"
# Its requests are submitted, and nobody waits for them.
JOB_FUNCTION = "/audit/job"
# Its outcomes are deleted and reset under load.
VOLATILE_FUNCTION = "/audit/volatile"
# Is not in the cluster's functions file, but deployed under load.
DEPLOYED_FUNCTION = "/audit/deployed"
# Is deployed by the operations, which change its retention.
RETAINED_FUNCTION = "/audit/retained"
# Calls IMAGE_FUNCTION twice: with its own blob, and with a reference to that result.
PARENT_FUNCTION = "/audit/parent"
PARENT_VERSION = f"1,{IMAGE_FUNCTION}@1"
# These three use the product's Python module.
FRAME_FUNCTION = "/audit/frame"
ELASTIC_FUNCTION = "/audit/elastic"
ASYNC_FUNCTION = "/audit/async"
# Its results share result files with those of RETAINED_FUNCTION, and expire during the audit.
SHORT_LIVED_FUNCTION = "/audit/short-lived"
PROGRAM_FUNCTION = "/audit/program"
EXPIRING_FUNCTION = "/audit/expiring"
EXPIRING_ERROR_FUNCTION = "/audit/expiring-error"
# In seconds.
PROGRAM_MAX_RUNTIME = 4
RETENTION = 3
IDLE_TIMEOUT = 1
# Of each worker of ASYNC_FUNCTION.
MAX_REQUESTS_IN_FLIGHT = 32
# A blocked job has transient errors while the history directory has this file.
OUTAGE_FILE = "outage"
REPOSITORY = Path(__file__).resolve().parent.parent
# The audit's own processes yield the CPU to the nodes, whose timing is under test.
NICENESS = 10
PYTHON_COMMAND = ["nice", f"-n{NICENESS}", "python3", "-m"]
SEARCH_PATH = {"environment.PYTHONPATH": str(REPOSITORY)}
# The checks allow one outcome for each identity, unless it is of a function that expires them.
KEPT_ERRORS = {"error_retention": "3650d"}
KEYS_SINCE_0_3 = ("max_batch_size", "max_requests_per_worker", "error_retention")

Declaration = dict[str, object]


def declare_worker(
    history_directory: Path, name: str, version: str = "1", *arguments: str, **keys: object
) -> Declaration:
    command = [*PYTHON_COMMAND, "audit.worker", name, version]
    declaration = {"name": name, "version": version, "kind": "worker", **SEARCH_PATH, **KEPT_ERRORS}
    # A directory in `command` needs the key `files`, which release 0.3.0 lacks.
    declaration["environment.AUDIT_HISTORY"] = str(history_directory.resolve())
    return declaration | {"command": [*command, *arguments]} | keys


def declare_program(history: Path, name: str, *arguments: str, **keys: object) -> Declaration:
    declaration = {"name": name, "version": "1", "kind": "program", **SEARCH_PATH}
    declaration |= {} if "retention" in keys else KEPT_ERRORS
    declaration["environment.AUDIT_HISTORY"] = str(history.resolve())
    return declaration | {"command": [*PYTHON_COMMAND, "audit.program", *arguments]} | keys


def declare_functions(history: Path, concurrency: int = 4) -> list[Declaration]:
    """`concurrency` is the number of workers per node of the three busiest functions."""
    long_keys = {"class": "long", "progress": "reported"}
    return [
        declare_worker(history, SHORT_FUNCTION, concurrency=concurrency),
        declare_worker(history, SHORT_FUNCTION, "2", concurrency=concurrency // 2),
        declare_worker(history, SIBLING_FUNCTION),
        declare_worker(history, IMAGE_FUNCTION, concurrency=concurrency, blobs=["chunks"]),
        declare_worker(history, BATCH_FUNCTION, blobs=["chunks"], max_batch_size=8),
        declare_worker(history, LONG_FUNCTION, concurrency=concurrency, **long_keys),
        declare_worker(history, SERIAL_FUNCTION),
        declare_worker(history, JOB_FUNCTION, blobs=["chunks"], **long_keys),
        declare_worker(history, VOLATILE_FUNCTION, max_requests_per_worker=50),
        declare_program(history, PROGRAM_FUNCTION, max_runtime=f"{PROGRAM_MAX_RUNTIME}s"),
        declare_program(history, EXPIRING_FUNCTION, retention=f"{RETENTION}s"),
        declare_program(history, EXPIRING_ERROR_FUNCTION, error_retention=f"{RETENTION}s"),
    ]


def declare_parent(history: Path) -> Declaration:
    """Is separate, because the releases that the upgrade audits start from have no `calls`."""
    keys = {"version": "1", "blobs": ["chunks"], "calls": [IMAGE_FUNCTION]}
    return declare_worker(history, PARENT_FUNCTION, PARENT_VERSION) | keys


def declare_handler(history: Path, name: str, **keys: object) -> Declaration:
    """Needs the `nearfield` package in `python3`."""
    command = [*PYTHON_COMMAND, "audit.handler", name, "1"]
    return declare_worker(history, name, blobs=["chunks"], command=command) | keys


def format_functions_file(declarations: list[Declaration]) -> str:
    """A key may be dotted, as `environment.NAME`."""
    lines = []
    for declaration in declarations:
        lines.append("[[function]]")
        lines.extend(f"{key} = {json.dumps(value)}" for key, value in declaration.items())
        lines.append("")
    return "\n".join(lines)
