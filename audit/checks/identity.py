"""A device receives only outcomes of its own function, version and parameters."""

from collections.abc import Iterator

from audit.checks.observations import compare_probes
from audit.checks.verdict import Verdict
from audit.clock import CLOCK_TOLERANCE
from audit.functions import SHORT_FUNCTION
from audit.history import History
from audit.records import Call


def check_own_result(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if call.code == "result" or call.execution_id:
            yield Verdict(call.ended_at, call, find_mismatch(history, call))


def find_mismatch(history: History, call: Call) -> str:
    start = history.start_by_id.get(call.execution_id)
    finish = history.finish_by_id.get(call.execution_id)
    if start is None or finish is None:
        return "no recorded execution produced this outcome"
    function, _, digest = start.identity.split()
    if (function, digest) != (call.function, call.digest):
        return f"the outcome was computed from {start.identity}"
    if call.code == "result" and call.identity != start.identity:
        return f"the stated identity differs from the executed one, {start.identity}"
    if call.code == "result" and call.body_digest != finish.body_digest:
        return "the body differs from the function's output"
    return ""


def check_active_version(history: History) -> Iterator[Verdict]:
    for call in history.calls:
        if call.version and (start := history.start_by_id.get(call.execution_id)):
            is_named = start.identity.split()[1] == call.version
            yield Verdict(call.ended_at, call, "" if is_named else "not the version that it named")
        if call.version or call.code != "result" or call.function != SHORT_FUNCTION:
            continue
        phases = history.get_phases(call.sent_at - CLOCK_TOLERANCE, call.ended_at + CLOCK_TOLERANCE)
        versions = {phase.version for phase in phases}
        if "" not in versions:
            is_active = call.identity.split()[1] in versions
            yield Verdict(call.ended_at, call, "" if is_active else f"expected version {versions}")


def check_pinned_code(history: History) -> Iterator[Verdict]:
    """A version runs only the files with which it was first deployed."""
    models = {(item.function, item.version): item.model for item in history.deployments}
    for start in history.starts:
        function, version, _ = start.identity.split()
        if start.model or (function, version) in models:
            is_pinned = start.model == models.get((function, version))
            yield Verdict(start.time, start, "" if is_pinned else "other code ran as this version")
    yield from compare_probes(history, "deployment")
