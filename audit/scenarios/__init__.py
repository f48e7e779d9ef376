"""Traffic and commands that aim at one mechanism each. They run beside the load and any fault."""

import asyncio

from audit.scenarios.cancellation import (
    CancellationScenario,
    CrashCancellationScenario,
    ParentCancellationScenario,
    RunningCancellationScenario,
)
from audit.scenarios.composition import ReferenceDeletionScenario, RollbackScenario
from audit.scenarios.deletion import DeletionScenario
from audit.scenarios.deployment import DeploymentScenario
from audit.scenarios.frames import FrameScenario
from audit.scenarios.pipeline import PipelineScenario
from audit.scenarios.queueing import OverloadScenario
from audit.scenarios.scenario import Scenario, ScenarioOptions
from audit.scenarios.submission import SubmissionScenario
from audit.scenarios.worker_pools import (
    AsyncWorkerScenario,
    ElasticWorkerScenario,
    PoolFaultScenario,
)
from audit.scenarios.workers import BatchCrashScenario, WorkerFaultScenario

SCENARIOS: dict[str, type[Scenario]] = {
    "overload": OverloadScenario,
    "cancellation": CancellationScenario,
    "running-cancellation": RunningCancellationScenario,
    "parent-cancellation": ParentCancellationScenario,
    "crash-cancellation": CrashCancellationScenario,
    "deletion": DeletionScenario,
    "deployment": DeploymentScenario,
    "batch-crashes": BatchCrashScenario,
    "worker-faults": WorkerFaultScenario,
    "pipeline": PipelineScenario,
    "submission": SubmissionScenario,
    "reference-deletion": ReferenceDeletionScenario,
    "rollback": RollbackScenario,
    "frames": FrameScenario,
    "elastic-workers": ElasticWorkerScenario,
    "async-workers": AsyncWorkerScenario,
    "pool-faults": PoolFaultScenario,
}


def run_scenario(name: str, options: ScenarioOptions) -> None:
    async def run_steps() -> None:
        await SCENARIOS[name](options).run_steps()

    asyncio.run(run_steps())
