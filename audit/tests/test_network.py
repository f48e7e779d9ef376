"""Check 5c allows only for retransmissions that were measured on a notice's route and in time."""

import asyncio
import socket
import unittest
from collections.abc import AsyncIterator, Callable
from dataclasses import replace
from typing import Any
from unittest.mock import Mock

from audit.checks.progress import check_stall_notice
from audit.links import SAMPLE_INTERVAL, TCP_COUNTERS, TCP_ESTABLISHED, list_sockets
from audit.records import LinkSample
from audit.replies import read_events
from audit.tests.test_checks import TIMEOUT, build_history

Hop = tuple[str, str]
# The start and end of a period in which a hop delivers nothing.
Outages = dict[Hop, tuple[float, float]]

FIRST_HOP, LAST_HOP = ("survivor", "router"), ("router", "edge")
REPLICA_HOP, ATTACHED_HOP = ("survivor", "attached"), ("attached", "router")
OTHER_HOPS = [
    ("other-executor", "router"),
    ("router", "other-edge"),
    ("edge", "router"),
    ("router", "other-router"),
    ("other-router", "edge"),
]
# The execution of `build_history` stalls at 21 s, so its notice is due by 24.3 s.
LATE_NOTICE_TIME = 24.6


def build_samples(hop: Hop, outages: Outages, is_retransmitted: bool) -> list[LinkSample]:
    """The sender writes one byte per sample, from 20 to 27 s."""
    start_time, end_time = outages.get(hop, (0, 0))
    source, destination = f"{hop} source", f"{hop} destination"
    samples, received_bytes = [], 0
    for step in range(700):
        time = 20 + step * SAMPLE_INTERVAL
        if not start_time <= time < end_time:
            received_bytes = step
        retransmitted_bytes = int(is_retransmitted and time >= end_time)
        samples += [
            LinkSample(hop[0], source, destination, time, time, step, 0, retransmitted_bytes),
            LinkSample(hop[1], destination, source, time, time, 0, received_bytes, 0),
        ]
    return [replace(sample, is_replica_link=hop == REPLICA_HOP) for sample in samples]


def is_notice_late(
    outages: Outages,
    *,
    is_retransmitted: bool = True,
    change_sample: Callable[[LinkSample], LinkSample] = replace,
    other_waiter: dict[str, Any] | None = None,
    **call_changes: Any,
) -> bool:
    """`other_waiter` has the fields in which a second, streamed call differs from the first."""
    history = build_history()
    call = replace(history.calls[TIMEOUT], ended_at=LATE_NOTICE_TIME, progressed_at=21.5)
    history.calls[TIMEOUT] = replace(call, **call_changes)
    if other_waiter is not None:
        history.calls.append(replace(call, **other_waiter))
    for hop in (FIRST_HOP, LAST_HOP, REPLICA_HOP, ATTACHED_HOP, *OTHER_HOPS):
        history.link_samples += map(change_sample, build_samples(hop, outages, is_retransmitted))
    return bool(next(check_stall_notice(history)).violation)


class NetworkDelayTests(unittest.TestCase):
    def test_delay_of_the_report_or_the_notice_is_allowed(self) -> None:
        assert not is_notice_late({FIRST_HOP: (21.1, 21.45)})
        assert not is_notice_late({LAST_HOP: (24.1, 24.45)})
        assert not is_notice_late({FIRST_HOP: (21.1, 21.3), LAST_HOP: (24.3, 24.5)})

    def test_delays_of_a_held_or_repeated_report_are_allowed(self) -> None:
        assert not is_notice_late({REPLICA_HOP: (21, 21.2), LAST_HOP: (21.3, 21.5)})
        assert not is_notice_late({LAST_HOP: (22, 22.35)}, progressed_at=22.35)

    def test_late_report_without_network_delay_is_not_allowed(self) -> None:
        assert is_notice_late({}, progressed_at=22.35)

    def test_allowance_is_at_most_the_measured_delay(self) -> None:
        assert is_notice_late({}, ended_at=24.31)
        assert is_notice_late({LAST_HOP: (24.095, 24.395)}, ended_at=24.595)
        assert is_notice_late({LAST_HOP: (24.1, 24.38)})

    def test_simultaneous_outages_count_once(self) -> None:
        assert is_notice_late({FIRST_HOP: (24.1, 24.3), LAST_HOP: (24.1, 24.3)})
        assert is_notice_late({FIRST_HOP: (21.1, 21.3), LAST_HOP: (21.1, 21.3)})

    def test_backlog_without_a_retransmission_is_not_allowed(self) -> None:
        assert is_notice_late({LAST_HOP: (24.1, 24.6)}, is_retransmitted=False)

    def test_delay_on_another_link_is_not_allowed(self) -> None:
        assert is_notice_late(dict.fromkeys(OTHER_HOPS, (24.1, 24.6)))

    def test_delay_at_another_time_is_not_allowed(self) -> None:
        for outage in ((20.2, 20.9), (21.6, 23.9), (24.25, 24.65)):
            assert is_notice_late({FIRST_HOP: outage, LAST_HOP: outage})

    def test_delay_of_bytes_that_arrive_after_the_notice_is_not_allowed(self) -> None:
        assert is_notice_late({LAST_HOP: (24.1, 26)})
        assert is_notice_late({FIRST_HOP: (21.1, 30)})

    def test_call_without_events_allows_only_for_a_timely_report(self) -> None:
        assert not is_notice_late({LAST_HOP: (21.1, 22.3)}, streamed=False, ended_at=25.2)
        assert is_notice_late({LAST_HOP: (22, 23.7)}, streamed=False)

    def test_call_without_events_uses_those_of_its_entry(self) -> None:
        outages: Outages = {LAST_HOP: (22, 22.35)}
        waiter: dict[str, Any] = {"progressed_at": 22.35}
        assert not is_notice_late(outages, streamed=False, other_waiter=waiter)
        for name, value in (("sent_at", 22), ("edge", "other-edge"), ("ended_at", 25)):
            assert is_notice_late(outages, streamed=False, other_waiter=waiter | {name: value})

    def test_outage_does_not_count_for_both_report_and_notice(self) -> None:
        assert is_notice_late({LAST_HOP: (24.1, 24.38)}, progressed_at=24.38)

    def test_report_must_arrive_before_the_notice_is_due(self) -> None:
        assert is_notice_late({LAST_HOP: (23.7, 24.2)}, progressed_at=24.2)

    def test_limit_beyond_the_stall_does_not_pass(self) -> None:
        assert is_notice_late({LAST_HOP: (21.1, 23)}, progressed_at=23, ended_at=26)

    def test_executor_must_report_within_one_interval(self) -> None:
        assert is_notice_late({FIRST_HOP: (21.5, 22.2)}, progressed_at=22.2)

    def test_full_receive_window_is_not_allowed(self) -> None:
        def block_sender(sample: LinkSample) -> LinkSample:
            return replace(sample, window_limited_for=sample.started_at)

        assert is_notice_late({LAST_HOP: (24.1, 24.6)}, change_sample=block_sender)

    def test_clock_skew_is_not_allowed(self) -> None:
        def advance_edge_clock(sample: LinkSample) -> LinkSample:
            time = sample.started_at + (0.1 if sample.process == "edge" else 0)
            return replace(sample, started_at=time, ended_at=time)

        assert is_notice_late({LAST_HOP: (24.1, 24.38)}, change_sample=advance_edge_clock)

    def test_only_a_progress_event_sets_progressed_at(self) -> None:
        async def read_chunks(_: object) -> AsyncIterator[bytes]:
            yield b'event: progress\ndata: {"fraction":null}\n\n'
            yield b'event: error\ndata: {"error":{"code":"","message":"","retryable":true}}\n\n'

        call = replace(build_history().calls[TIMEOUT], reply_count=0)
        connection = Mock(read_chunks=read_chunks, get_read_delay=lambda: 0)
        asyncio.run(read_events(connection, {}, call, Mock(get_time=Mock(side_effect=[21, 24]))))
        assert call.progressed_at == 21

    def test_counters_include_unread_bytes(self) -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as server,
            socket.create_connection(server.getsockname()) as sender,
            server.accept()[0] as receiver,
        ):
            sender.sendall(bytes(1000))
            receiver.recv(1000, socket.MSG_PEEK | socket.MSG_WAITALL)
            ports = sender.getsockname()[1], receiver.getsockname()[1]
            counters = {
                (link.local_port, link.remote_port): TCP_COUNTERS.unpack_from(link.tcp_info)
                for link in list_sockets(TCP_ESTABLISHED)
            }
        assert counters[ports] == (0, 0, 0, 1000, 0)
        assert counters[ports[::-1]] == (1000, 0, 0, 0, 0)
