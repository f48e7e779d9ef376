"""Deploys two versions under load, moves traffic between them, and tries to change one."""

import asyncio
import secrets
import tempfile
from pathlib import Path

from audit.functions import DEPLOYED_FUNCTION, declare_worker, format_functions_file
from audit.records import Deployment, Probe
from audit.scenarios.scenario import Scenario, ScenarioOptions

MODEL_FILE = "model.txt"


class DeploymentScenario(Scenario):
    """Leaves version 1 active and version 2 published, as the replay expects."""

    def __init__(self, options: ScenarioOptions) -> None:
        super().__init__(options)
        self._versions = [""]
        self._is_deploying = True

    def is_running(self) -> bool:
        return self._is_deploying or super().is_running()

    async def run_steps(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            await self._deploy_version(Path(directory), "1")
            await asyncio.gather(
                self.repeat_step(0.04, self._call_version), self._change_versions(Path(directory))
            )

    async def _call_version(self, _: int) -> None:
        key = f"deployed/{int(self.client.clock.get_time())}/{self.random.randrange(8)}"
        await self.client.call_with_retries(key, 5, 3, version=self.random.choice(self._versions))

    async def _change_versions(self, directory: Path) -> None:
        try:
            arguments = self._write_package(directory, "1", "changed model")
            error = await asyncio.to_thread(self.options.administrator.try_command, *arguments)
            actual = "refused" if error else "accepted"
            probe = Probe("deployment", "other code for version 1", "refused", actual)
            self.client.recorder.append_record(probe)
            await self._deploy_version(directory, "2")
            await self._switch_versions()
        finally:
            self._is_deploying = False
        while self.is_running():
            await self._switch_versions()

    async def _switch_versions(self) -> None:
        for activation in (["2", "--share", "50%"], ["2"], ["1"]):
            await self.repeat_command("function", "activate", DEPLOYED_FUNCTION, *activation)
            await asyncio.sleep(0.5)

    async def _deploy_version(self, directory: Path, version: str) -> None:
        model = secrets.token_hex(4)
        self.client.recorder.append_record(Deployment(DEPLOYED_FUNCTION, version, model))
        await self.repeat_command(*self._write_package(directory, version, model))
        self._versions.append(version)

    def _write_package(self, directory: Path, version: str, model: str) -> list[str]:
        """Returns the arguments that deploy it."""
        (directory / MODEL_FILE).write_text(model)
        history = self.options.history_directory
        declaration = declare_worker(history, DEPLOYED_FUNCTION, version, MODEL_FILE)
        (directory / "functions.toml").write_text(format_functions_file([declaration]))
        return ["function", "deploy", str(directory / "functions.toml")]
