"""The `nearfield` commands that an operator runs against a cluster."""

import json
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.clock import Clock
from audit.transport import parse_tokens

COMMAND_TIMEOUT = 90


@dataclass(frozen=True)
class Administrator:
    binary: str
    cluster_file: Path

    def run_command(self, *arguments: str) -> str:
        command = self._build_command(*arguments)
        return subprocess.check_output(command, text=True, timeout=COMMAND_TIMEOUT)

    def try_command(self, *arguments: str) -> str:
        """Returns the error output of a command that fails, and "" for one that succeeds."""
        command = self._build_command(*arguments)
        process = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT)
        return f"status {process.returncode}: {process.stderr}" if process.returncode else ""

    def repeat_command(self, clock: Clock, *arguments: str) -> list[float]:
        """Repeats a command until it succeeds, and returns when each invocation started."""
        start_times = [clock.get_time()]
        while error := self.try_command(*arguments):
            if clock.get_time() > start_times[0] + COMMAND_TIMEOUT:
                raise TimeoutError(f"{arguments} failed for {COMMAND_TIMEOUT} s; {error}")
            time.sleep(0.2)
            start_times.append(clock.get_time())
        return start_times

    def issue_tokens(self, *arguments: str) -> list[str]:
        return parse_tokens(self.run_command("credentials", "issue", *arguments))

    def reset_request(self, function: str, params: str) -> None:
        """Ignores a refusal, which is the documented reply for a saved result."""
        self.try_command("reset", function, "--params", params)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command("status", "--json", "--timeout", "10s")))

    def _build_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--config", str(self.cluster_file)]
