"""The `nearfield` commands that an operator runs against a cluster."""

import contextlib
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.transport import parse_tokens


@dataclass(frozen=True)
class Administrator:
    binary: str
    cluster_file: Path

    def run_command(self, *arguments: str) -> str:
        command = [self.binary, *arguments, "--config", str(self.cluster_file)]
        return subprocess.check_output(command, text=True, timeout=60)

    def issue_tokens(self, *arguments: str) -> list[str]:
        return parse_tokens(self.run_command("credentials", "issue", *arguments))

    def reset_request(self, function: str, params: str) -> None:
        """Ignores a refusal, which is the documented reply for a saved result."""
        with contextlib.suppress(subprocess.CalledProcessError):
            self.run_command("reset", function, "--params", params)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json", "--timeout", "10s")))
