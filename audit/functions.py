"""The functions file that deploys the audit's worker."""

import json
from pathlib import Path

SHORT_FUNCTION = "/audit/read"
# Receives the same parameters as SHORT_FUNCTION, so only the name tells their requests apart.
SIBLING_FUNCTION = "/audit/read-seal"
BLOB_FUNCTION = "/audit/photo"
LONG_FUNCTION = "/audit/plan"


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
    lines = []
    for declaration in declarations:
        arguments = [str(history_directory.resolve()), declaration["name"], declaration["version"]]
        table = declaration | {
            "kind": "worker",
            "command": ["python3", "-m", "audit.worker", *arguments],
            "directory": str(Path(__file__).resolve().parent.parent),
        }
        lines.append("[[function]]")
        lines.extend(f"{key} = {json.dumps(value)}" for key, value in table.items())
        lines.append("")
    return "\n".join(lines)
