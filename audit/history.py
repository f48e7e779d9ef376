"""A recorded history, with the indexes that the checks share."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TypeVar

from audit.network import Network
from audit.records import (
    Call,
    Finish,
    Heartbeat,
    LinkSample,
    Phase,
    Probe,
    Stall,
    Start,
    read_records,
)

Item = TypeVar("Item")


def group_items(items: Iterable[Item], get_key: Callable[[Item], str]) -> dict[str, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)


@dataclass
class History:
    calls: list[Call]
    starts: list[Start]
    stalls: list[Stall]
    finishes: list[Finish]
    heartbeats: list[Heartbeat]
    phases: list[Phase]
    probes: list[Probe]
    link_samples: list[LinkSample]
    # The clients and nodes competed for CPU time, so timing checks are coarse or skipped.
    is_shared_host: bool = False

    @cached_property
    def start_by_id(self) -> dict[str, Start]:
        return {start.execution_id: start for start in self.starts}

    @cached_property
    def finish_by_id(self) -> dict[str, Finish]:
        return {finish.execution_id: finish for finish in self.finishes}

    @cached_property
    def starts_by_identity(self) -> dict[str, list[Start]]:
        starts = sorted(self.starts, key=lambda start: start.time)
        return group_items(starts, lambda start: start.identity)

    @cached_property
    def starts_by_digest(self) -> dict[str, list[Start]]:
        """Groups all versions together, since a failure notice states none."""
        return group_items(self.starts, lambda start: start.identity.split()[-1])

    @cached_property
    def calls_by_key(self) -> dict[str, list[Call]]:
        calls = sorted(self.calls, key=lambda call: call.sent_at)
        return group_items(calls, lambda call: call.key)

    @cached_property
    def unavailable_calls(self) -> list[Call]:
        return [call for call in self.calls if call.code == "unavailable"]

    @cached_property
    def first_outcomes(self) -> dict[str, Call]:
        """Maps an identity to the first call that received its result or function error."""
        first: dict[str, Call] = {}
        for call in sorted(self.calls, key=lambda call: call.ended_at):
            if start := self.start_by_id.get(call.execution_id):
                first.setdefault(start.identity, call)
        return first

    @cached_property
    def executor_alive_at(self) -> dict[str, float]:
        """Maps an executor to the latest time at which it was provably alive."""
        latest: dict[str, float] = defaultdict(float)
        for heartbeat in self.heartbeats:
            latest[heartbeat.executor] = max(latest[heartbeat.executor], heartbeat.alive_at)
        return latest

    @cached_property
    def network(self) -> Network:
        return Network(self.link_samples)

    @cached_property
    def _timeline(self) -> tuple[list[float], list[Phase]]:
        phases = [Phase("unmarked", 0), *sorted(self.phases, key=lambda phase: phase.time)]
        return [phase.time for phase in phases], phases

    def get_phases(self, start_time: float, end_time: float) -> list[Phase]:
        """Returns the phases that overlap an interval; there is at least one."""
        times, phases = self._timeline
        return phases[bisect_right(times, start_time) - 1 : bisect_right(times, end_time)]

    def get_phase(self, time: float) -> Phase:
        return self.get_phases(time, time)[0]

    def is_healthy(self, start_time: float, end_time: float) -> bool:
        return all(phase.healthy for phase in self.get_phases(start_time, end_time))


def load_history(directory: Path, *, is_shared_host: bool = False) -> History:
    return History(
        calls=list(read_records(directory, Call)),
        starts=list(read_records(directory, Start)),
        stalls=list(read_records(directory, Stall)),
        finishes=list(read_records(directory, Finish)),
        heartbeats=list(read_records(directory, Heartbeat)),
        phases=list(read_records(directory, Phase)),
        probes=list(read_records(directory, Probe)),
        link_samples=list(read_records(directory, LinkSample)),
        is_shared_host=is_shared_host,
    )
