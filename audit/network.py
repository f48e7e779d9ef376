"""Computes from `LinkSample` records how long TCP retransmissions delayed a message."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, pairwise

from audit.links import SAMPLE_INTERVAL
from audit.records import LinkSample

Interval = tuple[float, float]


@dataclass
class Link:
    """One direction of a connection: the samples of its two ends, in order of time."""

    sender: list[LinkSample]
    receiver: list[LinkSample]

    def get_destination(self) -> str:
        return self.receiver[0].process

    def measure_delay(self, send_time: float, latest_arrival: float) -> float:
        """Returns a lower bound of the delay of the bytes written by `send_time`.

        It is 0 if they had not arrived by `latest_arrival`, or if nothing was retransmitted
        meanwhile. Time in which the receive window was full does not count.
        """
        index = bisect_left(self.sender, send_time, key=lambda sample: sample.started_at)
        if not 0 < index < len(self.sender):
            return 0
        before, written = self.sender[index - 1 : index + 1]
        if not (arrival := self._find_arrival(written)):
            return 0
        missing, received = arrival
        index = bisect_left(self.sender, received.ended_at, key=lambda sample: sample.started_at)
        after = self.sender[min(index, len(self.sender) - 1)]
        is_retransmitted = after.retransmitted_bytes > before.retransmitted_bytes
        if not is_retransmitted or missing.started_at > latest_arrival:
            return 0
        blocked_time = after.window_limited_for - before.window_limited_for
        return max(missing.started_at - written.ended_at - self._clock_skew - blocked_time, 0)

    def _find_arrival(self, written: LinkSample) -> list[LinkSample]:
        """Returns the receiver's samples just before and after it had `written`'s bytes, if any."""
        index = bisect_left(
            self.receiver, written.written_bytes, key=lambda sample: sample.received_bytes
        )
        return self.receiver[index - 1 : index + 1] if 0 < index < len(self.receiver) else []

    @cached_property
    def _clock_skew(self) -> float:
        """The shortest apparent transit time, if the receiver's clock is ahead."""
        transit_times = (
            arrival[0].started_at - written.ended_at
            for before, written in pairwise(self.sender)
            if written.written_bytes > before.written_bytes
            and (arrival := self._find_arrival(written))
        )
        return max(min(transit_times, default=0), 0)


class Network:
    def __init__(self, samples: list[LinkSample]) -> None:
        ends: dict[tuple[str, str], list[LinkSample]] = defaultdict(list)
        for sample in sorted(samples, key=lambda sample: sample.started_at):
            ends[sample.local_address, sample.remote_address].append(sample)
        self._links_by_sender: dict[str, list[Link]] = defaultdict(list)
        for (local_address, remote_address), sender in ends.items():
            if receiver := ends.get((remote_address, local_address)):
                self._links_by_sender[sender[0].process].append(Link(sender, receiver))

    def find_routes(self, executor: str, edge: str) -> list[list[Link]]:
        """Returns the documented routes of a report. TLS hides which of them it took."""
        direct = self._follow_links(executor, edge, [False, False])
        across_zones = self._follow_links(executor, edge, [False, False, False])
        over_attached_node = self._follow_links(executor, edge, [True, False, False])
        return (direct or across_zones) + over_attached_node

    def _follow_links(
        self, source: str, destination: str, replica_flags: list[bool]
    ) -> list[list[Link]]:
        """`replica_flags` has the `is_replica_link` of each hop."""
        if not replica_flags:
            return [[]] if source == destination else []
        return [
            [link, *route]
            for link in self._links_by_sender[source]
            if link.sender[0].is_replica_link == replica_flags[0]
            for route in self._follow_links(link.get_destination(), destination, replica_flags[1:])
        ]


@dataclass
class RouteDelay:
    seconds: float
    route: list[Link]

    def __str__(self) -> str:
        if not self.seconds:
            return "not delayed"
        processes = [self.route[0].sender[0].process, *map(Link.get_destination, self.route)]
        return f"delayed {self.seconds:.3f} s on {' > '.join(processes)}"


def find_longest_delay(
    routes: list[list[Link]], measure_delay: Callable[[list[Link]], float]
) -> RouteDelay:
    delays = (RouteDelay(measure_delay(route), route) for route in routes)
    return max(delays, key=lambda delay: delay.seconds, default=RouteDelay(0, []))


def list_send_times(interval: Interval) -> list[float]:
    start_time, end_time = interval
    step_count = round((end_time - start_time) / SAMPLE_INTERVAL) + 1
    return [start_time + step * SAMPLE_INTERVAL for step in range(step_count)]


def measure_notice_delay(route: list[Link], interval: Interval, latest_arrival: float) -> float:
    """Returns the longest delay of a message that is sent in `interval` and relayed at once."""
    longest = 0.0
    for send_time in list_send_times(interval):
        delay = 0.0
        for link in route:
            delay += link.measure_delay(send_time + delay, latest_arrival)
        longest = max(longest, delay)
    return longest


def measure_report_delay(route: list[Link], interval: Interval, max_ages: list[float]) -> float:
    """Returns the longest delay of a message that is sent and arrives in `interval`.

    A node may hold a report before it relays it, or repeat it after a failover. That time is in
    the report's age, and is not delay. `max_ages` limits the age at which each hop sends it.
    """
    send_times = list_send_times(interval)
    # The longest delay with which the message can be at the current node by each send time.
    delays = [0.0] * len(send_times)
    for link, max_age in zip(route, max_ages, strict=False):
        arrivals = [0.0] * len(send_times)
        for step, send_time in enumerate(send_times):
            if send_time - interval[0] - delays[step] > max_age:
                continue
            delay = link.measure_delay(send_time, interval[1])
            arrival_step = min(step + round(delay / SAMPLE_INTERVAL), len(arrivals) - 1)
            arrivals[arrival_step] = max(arrivals[arrival_step], delays[step] + delay)
        delays = list(accumulate(arrivals, max))
    return max(delays, default=0)
