"""The records of a partition audit. Times are seconds of `clock.Clock`."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from audit.records import read_records


@dataclass(slots=True)
class Exchange:
    """One request and its reply."""

    function: str
    params: dict[str, Any]
    method: str = "call"  # Or "submit", "lookup" or "cancel".
    version: str = ""  # The version that the caller named, if any.
    reference: str = ""  # The reference that supplies `params["input"]`.
    deadline: float = 4
    client: str = "http"  # Or "python".
    device: str = "crane"
    zone: str = ""  # The device's zone, or for HTTP the edge router's.
    site: str = ""  # The site of `zone`.
    is_remote: bool = False  # An HTTP request to an edge router outside the device's zone.
    is_repeat: bool = False
    is_replay: bool = False
    sent_at: float = 0
    ended_at: float = 0
    client_lag: float = 0  # The longest time for which the client's event loop was blocked.
    longest_silence: float = 0  # Between progress events, which only the Python client gets.
    # "result", a job's state, an error code, or for HTTP "disconnected" or "no-reply".
    code: str = ""
    message: str = ""
    reply_version: str = ""
    reply_site: str = ""
    result: dict[str, Any] | None = None  # As `worker.Worker.compute_result` builds it.


@dataclass(slots=True)
class Run:
    """Written at an execution's start, and again at its end."""

    execution_id: str
    function: str
    version: str
    digest: str
    site: str
    node: str
    started_at: float
    overlapping_pid: int = 0  # A live worker that was running the same identity at `started_at`.
    ended_at: float = 0
    has_transient_error: bool = False


@dataclass(slots=True)
class Period:
    """The state of the network from `time` until the next period. A path is "ZONE>SITE"."""

    name: str
    time: float
    recovery_time: float = 0  # Seconds until the paths must be as listed.
    working_paths: Sequence[str] = ()
    cut_paths: Sequence[str] = ()
    is_healthy: bool = False


@dataclass(slots=True)
class Outage:
    """An interval in which `nodes` may lose their runs."""

    nodes: Sequence[str]
    started_at: float
    ended_at: float


@dataclass(slots=True)
class Command:
    """An operator's command. `subject` is a function, or the device of a revocation."""

    action: str  # "activate", "delete" or "revoke".
    subject: str
    version: str = ""
    sites: Sequence[str] = ()  # Those in which it must take effect.
    unreachable_sites: Sequence[str] = ()
    may_fail: bool = False  # Nodes that it needs are cut off within a site.
    started_at: float = 0
    ended_at: float = 0
    exit_code: int = 0
    output: str = ""

    def is_complete_in(self, site: str) -> bool:
        """A command that names the sites that it missed has completed the others."""
        missed_sites = self.output.partition("missed these sites:")[2].partition(";")[0]
        has_reached = self.exit_code == 0 or (bool(missed_sites) and site not in missed_sites)
        return site in self.sites and has_reached


@dataclass
class History:
    exchanges: list[Exchange] = field(default_factory=list)
    runs: dict[str, Run] = field(default_factory=dict)  # By execution ID.
    periods: list[Period] = field(default_factory=list)  # In the order of time, as `commands`.
    outages: list[Outage] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)

    def get_period(self, time: float) -> Period:
        earlier_periods = (period for period in reversed(self.periods) if period.time <= time)
        return next(earlier_periods, self.periods[0])

    def is_healthy(self, start_time: float, end_time: float) -> bool:
        periods = [period for period in self.periods if start_time < period.time <= end_time]
        return all(period.is_healthy for period in (self.get_period(start_time), *periods))

    def list_outages(self, start_time: float, end_time: float) -> Iterator[Outage]:
        """An outage lasts until the cluster has recovered from it."""
        for outage in self.outages:
            times = (p.time for p in self.periods if p.is_healthy and p.time > outage.ended_at)
            if outage.started_at <= end_time and start_time <= next(times, math.inf):
                yield outage

    def has_outage(self, node: str, start_time: float, end_time: float) -> bool:
        return any(node in outage.nodes for outage in self.list_outages(start_time, end_time))

    def list_commands(self, action: str, subject: str) -> list[Command]:
        return [item for item in self.commands if (item.action, item.subject) == (action, subject)]


def load_history(directory: Path) -> History:
    return History(
        list(read_records(directory, Exchange)),
        {run.execution_id: run for run in read_records(directory, Run)},
        sorted(read_records(directory, Period), key=lambda period: period.time),
        list(read_records(directory, Outage)),
        sorted(read_records(directory, Command), key=lambda command: command.started_at),
    )
