"""The functions file that deploys the audit's worker and program."""

import json
from pathlib import Path

SHORT_FUNCTION = "/audit/read"
# Receives the same parameters as SHORT_FUNCTION, so only the name tells their requests apart.
SIBLING_FUNCTION = "/audit/read-seal"
BLOB_FUNCTION = "/audit/photo"
LONG_FUNCTION = "/audit/plan"
PROGRAM_FUNCTION = "/audit/program"
EXPIRING_FUNCTION = "/audit/expiring"
# In seconds.
PROGRAM_MAX_RUNTIME = 4
RETENTION = 3


def format_functions_file(history_directory: Path, concurrency: int = 4) -> str:
    """`concurrency` is the number of workers per node of the two busiest functions."""
    declarations: list[dict[str, object]] = [
        {"name": SHORT_FUNCTION, "version": "1", "concurrency": concurrency},
        {"name": SHORT_FUNCTION, "version": "2", "concurrency": concurrency // 2},
        {"name": SIBLING_FUNCTION, "version": "1"},
        {"name": BLOB_FUNCTION, "version": "1", "blobs": ["image"]},
        {
            "name": LONG_FUNCTION,
            "version": "1",
            "concurrency": concurrency,
            "class": "long",
            "progress": "reported",
        },
    ]
    for declaration in declarations:
        arguments = [str(history_directory.resolve()), declaration["name"], declaration["version"]]
        declaration.update(kind="worker", command=["python3", "-m", "audit.worker", *arguments])
    program = {"version": "1", "kind": "program", "command": ["python3", "-m", "audit.program"]}
    declarations += [
        {"name": PROGRAM_FUNCTION, **program, "max_runtime": f"{PROGRAM_MAX_RUNTIME}s"},
        {"name": EXPIRING_FUNCTION, **program, "retention": f"{RETENTION}s"},
    ]
    lines = []
    for declaration in declarations:
        table = declaration | {"directory": str(Path(__file__).resolve().parent.parent)}
        lines.append("[[function]]")
        lines.extend(f"{key} = {json.dumps(value)}" for key, value in table.items())
        lines.append("")
    return "\n".join(lines)
