"""One check per promise. The numbers 1 to 5 are those of the README."""

from collections.abc import Callable, Iterator

from audit.checks import (
    delivery,
    execution,
    identity,
    observations,
    progress,
    queueing,
    recovery,
    storage,
    submissions,
)
from audit.checks.verdict import Verdict
from audit.history import History

Check = Callable[[History], Iterator[Verdict]]

CHECKS: dict[str, Check] = {
    "1a own result": identity.check_own_result,
    "1b active or named version": identity.check_active_version,
    "1c one code per version": identity.check_pinned_code,
    "1d one binding per result": observations.check_bindings,
    "2a one reply by the deadline": delivery.check_one_reply,
    "2b no failure without a fault": delivery.check_no_failure_when_healthy,
    "2c no request stays blocked": storage.check_termination,
    "2d cancelled only by right": queueing.check_cancellation_right,
    "2e detached work is kept": queueing.check_detached_work,
    "2f submitted work finishes": submissions.check_submission_finishes,
    "3a one outcome": storage.check_stable_outcome,
    "3b no run after a reply": storage.check_no_run_after_save,
    "3c no outcome lost": storage.check_replay,
    "3d saved outcomes are never refused": storage.check_saved_is_served,
    "3e removed outcomes never return": storage.check_removal,
    "3f references end with their results": observations.check_references,
    "3g a repaired or converted disk is complete": observations.check_survivors,
    "4a one run per live executor": execution.check_single_run,
    "4b at most one rerun": execution.check_rerun_limit,
    "4c exhausted only by two crashes": execution.check_exhaustion,
    "4d no worker outlives its node": execution.check_no_orphan,
    "4e allowed reruns never overlap": execution.check_allowed_rerun,
    "4f second attempts run alone": execution.check_rerun_is_alone,
    "4g no run without a caller": queueing.check_run_has_caller,
    "4h cancelled work ends": queueing.check_cancellation_effect,
    "4i no run of a cancelled submission": submissions.check_submission_stays_cancelled,
    "4j cancellation reaches every waiter": queueing.check_cancellation_reaches_waiters,
    "5a pending while progressing": progress.check_pending_while_progressing,
    "5b notice after 3 s of silence": progress.check_silence_limit,
    "5c notice after a 3 s stall": progress.check_stall_notice,
    "6 no state left pending": observations.check_idle_state,
    "7 documented refusals": observations.check_refusals,
    "8a no rerun within the lease": recovery.check_no_rerun,
    "8b rerun in the documented time": recovery.check_rerun_time,
    "8c available with two replicas": recovery.check_availability,
    "9 reset, retention and exit codes": observations.check_outcome_lifecycle,
    "10 scenarios reach their states": observations.check_scenario_states,
}
# The checks that only the store audits and the scenarios of the Python module exercise.
OPTIONAL_CHECKS = {observations.check_survivors, observations.check_scenario_states}
# The checks of speed, which a shared host does not exercise.
TIMED_CHECKS = {recovery.check_rerun_time}
