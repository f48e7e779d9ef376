"""A recorded history, with the indexes that the checks share."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import TypeVar

from audit.clock import CLOCK_TOLERANCE
from audit.functions import ASYNC_FUNCTION, ELASTIC_FUNCTION
from audit.network import Network
from audit.records import (
    Call,
    Deployment,
    EdgeExit,
    Finish,
    Heartbeat,
    Isolation,
    LinkSample,
    Phase,
    Probe,
    ProbeAttempt,
    ProcessExit,
    Removal,
    Stall,
    Start,
    ThreadTime,
    WorkerFault,
    read_records,
)

Item = TypeVar("Item")
# A node that is cut off keeps its runs for at least this many seconds.
MIN_LEASE_DURATION = 8.5
# The controllers declare it dead no sooner than this many seconds after the cut.
MIN_EVICTION_DELAY = 9.5
# An idle worker's last heartbeat can precede its death by this many seconds.
MAX_HEARTBEAT_AGE = 1.1
MIN_LEASE_REMAINDER = MIN_LEASE_DURATION - MAX_HEARTBEAT_AGE
# Their workers stop without a fault: when idle, or after another request's cancellation or timeout.
EARLY_STOP_FUNCTIONS = (ELASTIC_FUNCTION, ASYNC_FUNCTION)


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
    worker_faults: list[WorkerFault] = field(default_factory=list)
    process_exits: list[ProcessExit] = field(default_factory=list)
    edge_exits: list[EdgeExit] = field(default_factory=list)
    isolations: list[Isolation] = field(default_factory=list)
    removals: list[Removal] = field(default_factory=list)
    deployments: list[Deployment] = field(default_factory=list)
    probe_attempts: list[ProbeAttempt] = field(default_factory=list)
    thread_times: list[ThreadTime] = field(default_factory=list)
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
        """Omits lookups and cancellations, as does `calls_by_request`."""
        calls = sorted(self.calls, key=lambda call: call.sent_at)
        calls = [call for call in calls if call.method in ("call", "submit")]
        return group_items(calls, lambda call: call.key)

    @cached_property
    def calls_by_request(self) -> dict[str, list[Call]]:
        return {calls[0].get_request(): calls for calls in self.calls_by_key.values()}

    @cached_property
    def cancellations_by_request(self) -> dict[str, list[Call]]:
        calls = (call for call in self.calls if call.method == "cancel")
        return group_items(calls, Call.get_request)

    @cached_property
    def unavailable_calls(self) -> list[Call]:
        return [call for call in self.calls if call.code == "unavailable"]

    @cached_property
    def first_deliveries(self) -> dict[str, Call]:
        """Maps an execution ID to the first call that received its result or function error."""
        first: dict[str, Call] = {}
        for call in sorted(self.calls, key=lambda call: call.ended_at):
            if call.execution_id in self.start_by_id:
                first.setdefault(call.execution_id, call)
        return first

    @cached_property
    def permanent_outcomes(self) -> dict[str, Call]:
        """Maps an identity to the first delivery of an outcome that no command can have removed."""
        first: dict[str, Call] = {}
        for execution_id, call in self.first_deliveries.items():
            start = self.start_by_id[execution_id]
            if not self.find_removals(start):
                first.setdefault(start.identity, call)
        return first

    def find_removals(self, start: Start) -> list[Removal]:
        """Returns the commands that may have removed the outcome or the attempt of `start`."""
        function, _, digest = start.identity.split()
        finish = self.finish_by_id.get(start.execution_id)
        return [
            removal
            for removal in self._removals_by_function.get(function, [])
            if removal.digest in ("", digest)
            and removal.ended_at > start.time - CLOCK_TOLERANCE
            and (removal.command == "delete" or finish is None or finish.error)
        ]

    @cached_property
    def _removals_by_function(self) -> dict[str, list[Removal]]:
        return group_items(self.removals, lambda removal: removal.function)

    @cached_property
    def worker_killed_at(self) -> dict[str, float]:
        return {fault.worker: fault.time for fault in self.worker_faults if not fault.stop_duration}

    @cached_property
    def worker_alive_at(self) -> dict[str, float]:
        """Maps a worker to the latest time at which both it and its executor were alive."""
        return defaultdict(float, {beat.worker: beat.alive_at for beat in self.heartbeats})

    @cached_property
    def process_exited_at(self) -> dict[str, float]:
        """Maps a worker or an executor to the earliest time at which it was provably dead."""
        exits = sorted(self.process_exits, key=lambda process_exit: -process_exit.time)
        return {process_exit.process: process_exit.time for process_exit in exits}

    def has_worker_crashed(self, start: Start) -> bool:
        """Returns whether the audit killed the worker before it must have sent its reply."""
        finish = self.finish_by_id.get(start.execution_id)
        killed_at = self.worker_killed_at.get(start.worker)
        return killed_at is not None and (not finish or killed_at < finish.time + CLOCK_TOLERANCE)

    def get_holder_alive_at(self, start: Start) -> float:
        """Returns the time until which no crash allows a rerun of `start`."""
        if self.has_worker_crashed(start):
            return max(self.worker_killed_at[start.worker], self.worker_alive_at[start.worker])
        return min(self.executor_alive_at[start.executor], self.find_fencing_time(start))

    def find_fencing_time(self, start: Start) -> float:
        """Returns when the worker of `start` was provably dead, and its node's lease had ended.

        It is infinite without both.
        """
        exited_at = self.process_exited_at.get(start.worker, math.inf)
        if start.worker in self._expired_workers:
            return exited_at
        return max(exited_at, self._find_eviction_after_early_stop(start))

    def has_lost_lease(self, start: Start, time: float) -> bool:
        """Returns whether the executor of `start` ran until the end of its lease in an isolation.

        The isolation must include `time`.
        """
        return any(
            (beat.executor, beat.node) == (start.executor, isolation.node)
            and isolation.started_at + MIN_LEASE_REMAINDER < beat.alive_at
            for isolation in self.isolations
            if isolation.started_at < time < isolation.ended_at
            for beat in self.heartbeats
        )

    def _find_eviction_after_early_stop(self, start: Start) -> float:
        """Returns the earliest eviction of an isolated node that could not save `start`.

        It is infinite unless the run finished, and its pool may stop a worker within the lease.
        """
        finish = self.finish_by_id.get(start.execution_id)
        if not (finish and start.identity.split()[0] in EARLY_STOP_FUNCTIONS):
            return math.inf
        return min(
            (
                isolation.started_at + MIN_EVICTION_DELAY
                for isolation in self.isolations
                for beat in self.heartbeats
                if (beat.worker, beat.node) == (start.worker, isolation.node)
                and isolation.started_at - CLOCK_TOLERANCE < finish.time
                and beat.alive_at < isolation.started_at + MIN_LEASE_DURATION < isolation.ended_at
            ),
            default=math.inf,
        )

    def find_lease_expiry(self, start: Start) -> float | None:
        """Returns when the executor's lease expired, if that ended the run `start`."""
        if (isolation := self._expired_workers.get(start.worker)) is None:
            return None
        earliest_expiry = isolation.started_at + MIN_LEASE_DURATION
        # The latest heartbeat dates the expiry. Workers without a run may outlive it by seconds.
        latest_time = self.worker_alive_at[start.worker] + MAX_HEARTBEAT_AGE
        expired_at = max(
            beat.alive_at
            for beat in self.heartbeats
            if beat.executor == start.executor
            and self._expired_workers.get(beat.worker) is isolation
            and beat.alive_at < latest_time
        )
        finish = self.finish_by_id.get(start.execution_id)
        has_finished_before = finish and finish.time < isolation.started_at - CLOCK_TOLERANCE
        is_running = start.time < expired_at + CLOCK_TOLERANCE and not has_finished_before
        return max(expired_at, earliest_expiry) if is_running else None

    @cached_property
    def _expired_workers(self) -> dict[str, Isolation]:
        """Maps each worker that died at its node's lease expiry to the isolation that caused it."""
        return {
            beat.worker: isolation
            for beat in self.heartbeats
            for isolation in self.isolations
            if beat.node == isolation.node
            and beat.worker not in self.worker_killed_at
            and isolation.started_at + MIN_LEASE_DURATION < isolation.ended_at
            and isolation.started_at + MIN_LEASE_REMAINDER < beat.alive_at + CLOCK_TOLERANCE
            and beat.alive_at < isolation.ended_at + CLOCK_TOLERANCE
        }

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

    def get_clock_skew(self) -> float:
        return 0 if self.is_shared_host else CLOCK_TOLERANCE

    def get_phases(self, start_time: float, end_time: float) -> list[Phase]:
        """Returns the phases that overlap an interval; there is at least one."""
        times, phases = self._timeline
        return phases[bisect_right(times, start_time) - 1 : bisect_right(times, end_time)]

    def get_phase(self, time: float) -> Phase:
        return self.get_phases(time, time)[0]

    def is_healthy(self, start_time: float, end_time: float) -> bool:
        return all(phase.healthy for phase in self.get_phases(start_time, end_time))


def load_history(directory: Path, *, is_shared_host: bool = False) -> History:
    calls, finishes = list(read_records(directory, Call)), list(read_records(directory, Finish))
    # A reference has no body, so only its digest identifies the execution.
    execution_ids = {finish.body_digest: finish.execution_id for finish in finishes}
    for call in calls:
        if call.reference:
            call.execution_id = execution_ids.get(call.body_digest, "")
    return History(
        calls=calls,
        starts=list(read_records(directory, Start)),
        stalls=list(read_records(directory, Stall)),
        finishes=finishes,
        heartbeats=list(read_records(directory, Heartbeat)),
        phases=list(read_records(directory, Phase)),
        probes=list(read_records(directory, Probe)),
        link_samples=list(read_records(directory, LinkSample)),
        worker_faults=list(read_records(directory, WorkerFault)),
        process_exits=list(read_records(directory, ProcessExit)),
        edge_exits=list(read_records(directory, EdgeExit)),
        isolations=list(read_records(directory, Isolation)),
        removals=list(read_records(directory, Removal)),
        deployments=list(read_records(directory, Deployment)),
        probe_attempts=list(read_records(directory, ProbeAttempt)),
        thread_times=list(read_records(directory, ThreadTime)),
        is_shared_host=is_shared_host,
    )
