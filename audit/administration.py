"""The `nearfield` commands that an operator runs against a cluster."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.transport import parse_tokens

COMMAND_TIMEOUT = 60


@dataclass(frozen=True)
class Administrator:
    binary: str
    cluster_file: Path

    def run_command(self, *arguments: str) -> str:
        command = self._build_command(*arguments)
        return subprocess.check_output(command, text=True, timeout=COMMAND_TIMEOUT)

    def issue_tokens(self, *arguments: str) -> list[str]:
        return parse_tokens(self.run_command("credentials", "issue", *arguments))

    def reset_request(self, function: str, params: str) -> None:
        """Ignores a refusal, which is the documented reply for a saved result."""
        command = self._build_command("reset", function, "--params", params)
        subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT, check=False)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json", "--timeout", "10s")))

    def _build_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--config", str(self.cluster_file)]
