"""Check 5c allows only for retransmissions that were measured on a notice's route and in time."""

import socket
import unittest
from dataclasses import replace

from audit.checks.progress import check_stall_notice
from audit.links import SAMPLE_INTERVAL, TCP_COUNTERS, TCP_ESTABLISHED, list_sockets
from audit.records import LinkSample
from audit.tests.test_checks import TIMEOUT, build_history, find_violated_checks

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
    outages: Outages, *, is_retransmitted: bool = True, progressed_at: float = 21.5
) -> bool:
    history = build_history()
    history.calls[TIMEOUT] = replace(
        history.calls[TIMEOUT], ended_at=LATE_NOTICE_TIME, progressed_at=progressed_at
    )
    for hop in (FIRST_HOP, LAST_HOP, REPLICA_HOP, ATTACHED_HOP, *OTHER_HOPS):
        history.link_samples += build_samples(hop, outages, is_retransmitted)
    return "5c" in find_violated_checks(history)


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
        assert is_notice_late({})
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

    def test_call_without_events_uses_those_of_an_earlier_waiter(self) -> None:
        for sent_at, is_late in ((20, True), (23, False)):
            history = build_history()
            call = replace(history.calls[TIMEOUT], ended_at=LATE_NOTICE_TIME, streamed=False)
            history.calls[TIMEOUT] = call
            history.calls.append(replace(call, streamed=True, sent_at=sent_at, progressed_at=21))
            for hop in (FIRST_HOP, LAST_HOP):
                history.link_samples += build_samples(hop, {LAST_HOP: (22, 22.35)}, True)
            assert bool(next(check_stall_notice(history)).violation) == is_late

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
        assert counters[ports] == (0, 0, 1000, 0)
        assert counters[ports[::-1]] == (1000, 0, 0, 0)
