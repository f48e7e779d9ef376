"""A worker that tries many randomized plans, and returns the one with the fewest stacks.

It takes the parameters of plan_stacks.py and "trial_count". If its process or its node crashes, the
rerun continues from a checkpoint, and returns the same plan as an uninterrupted run.
"""

import random

from plan_stacks import DEFAULT_MAX_TIERS, plan_stacks

from nearfield import worker

DEFAULT_TRIAL_COUNT = 1000


@worker.function
def search_stacks(request: worker.Request) -> dict[str, list[list[str]]]:
    containers = request.params["manifest"]["containers"]
    max_tiers = request.params.get("max_tiers", DEFAULT_MAX_TIERS)
    trial_count = request.params.get("trial_count", DEFAULT_TRIAL_COUNT)

    def run_trial(trial: int) -> list[list[str]]:
        """The trial is the seed, so a checkpoint needs no plan. Trial 0 is the greedy plan."""
        return plan_stacks(containers, max_tiers, random.Random(trial) if trial else None)

    state = request.checkpoint or {"next_trial": 0, "best_trial": 0, "best_count": len(containers)}
    print(f"starting at trial {state['next_trial']}")
    for trial in range(state["next_trial"], trial_count):
        if (stack_count := len(run_trial(trial))) < state["best_count"]:
            state.update(best_trial=trial, best_count=stack_count)
        state["next_trial"] = trial + 1
        request.report_progress((trial + 1) / trial_count, checkpoint=state)
    return {"stacks": run_trial(state["best_trial"])}


if __name__ == "__main__":
    search_stacks.serve()
