"""One check per promise. The numbers 1 to 5 are those of the README."""

from collections.abc import Callable, Iterator

from audit.checks import delivery, execution, identity, observations, progress, recovery, storage
from audit.checks.verdict import Verdict
from audit.history import History

Check = Callable[[History], Iterator[Verdict]]

CHECKS: dict[str, Check] = {
    "1a own result": identity.check_own_result,
    "1b active version": identity.check_active_version,
    "2a one reply by the deadline": delivery.check_one_reply,
    "2b no failure without a fault": delivery.check_no_failure_when_healthy,
    "2c no request stays blocked": storage.check_termination,
    "3a one outcome": storage.check_stable_outcome,
    "3b no run after a reply": storage.check_no_run_after_save,
    "3c no outcome lost": storage.check_replay,
    "3d saved outcomes are never busy": storage.check_saved_not_busy,
    "4a one run per live executor": execution.check_single_run,
    "4b at most one rerun": execution.check_rerun_limit,
    "4c exhausted only by two crashes": execution.check_exhaustion,
    "4d no worker outlives its node": execution.check_no_orphan,
    "5a pending while progressing": progress.check_pending_while_progressing,
    "5b notice after 3 s of silence": progress.check_silence_limit,
    "5c notice after a 3 s stall": progress.check_stall_notice,
    "6 no state left pending": observations.check_idle_state,
    "7 documented refusals": observations.check_refusals,
    "8a no rerun within the lease": recovery.check_no_rerun,
    "8b rerun in the documented time": recovery.check_rerun_time,
    "8c available with two replicas": recovery.check_availability,
    "9 reset, retention and max_runtime": observations.check_outcome_lifecycle,
}
# The checks of speed, which a shared host does not exercise.
TIMED_CHECKS = {recovery.check_rerun_time}
