"""The replay retries `busy` during an overload, but not during a lasting refusal."""

import asyncio
import unittest
from unittest.mock import Mock

from audit.records import Call
from audit.replay import BUSY_TIMEOUT, NO_RESULT_TIMEOUT, replay_request
from audit.tests.test_checks import build_call


def measure_retry_duration(*, has_other_results: bool) -> float:
    """Every call gets `busy` after one second."""
    now = 0.0
    result_times: dict[str, float] = {}

    async def refuse_call(*_arguments: object, **_options: object) -> Call:
        nonlocal now
        now += 1
        call = build_call("read", now - 1, now, code="busy")
        if has_other_results:
            result_times[call.function] = now
        return call

    client = Mock(call_with_retries=refuse_call, clock=Mock(get_time=lambda: now))
    asyncio.run(replay_request(client, "read/name/0", "", result_times))
    return now


class BusyReplayTest(unittest.TestCase):
    def test_continues_while_the_function_has_results(self) -> None:
        assert measure_retry_duration(has_other_results=True) == BUSY_TIMEOUT

    def test_stops_if_the_function_has_no_results(self) -> None:
        assert measure_retry_duration(has_other_results=False) == NO_RESULT_TIMEOUT + 1
