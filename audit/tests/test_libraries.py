"""The checks detect a device library's defects in the lines of its driver."""

import unittest
from dataclasses import replace

from audit.libraries import apply_reply
from audit.records import compute_body_digest
from audit.tests.test_checks import (
    REPLAY,
    RESULT,
    build_call,
    build_history,
    find_violated_checks,
)

EXECUTION_ID = "0123456789abcdef"
BODY = f"execution={EXECUTION_ID};".encode()
RESULT_LINE = f"result {BODY.hex()} 1 read run -"


def check_lines(*lines: tuple[float, str]) -> set[str]:
    """Returns the checks that fail if a call at 10 s gets `lines`, each with its time."""
    history = build_history()
    history.starts[0].execution_id = history.finishes[0].execution_id = EXECUTION_ID
    history.finishes[0].body_digest = compute_body_digest(BODY)
    for index in (RESULT, REPLAY):
        history.calls[index].execution_id = EXECUTION_ID
        history.calls[index].body_digest = compute_body_digest(BODY)
    call = replace(build_call("read", 10, 25), reply_count=0)
    for time, line in lines:
        kind, *fields = line.split()
        apply_reply(call, kind, fields, time)
    history.calls.append(call)
    return find_violated_checks(history)


class LibraryTests(unittest.TestCase):
    def test_correct_replies_pass(self) -> None:
        assert check_lines((12, "progress 0.5"), (14, RESULT_LINE)) == set()

    def test_each_defect_is_detected(self) -> None:
        defects: list[tuple[str, list[tuple[float, str]]]] = [
            ("1a", [(11, RESULT_LINE.replace(" read ", " other "))]),
            ("1a", [(11, f"result {BODY.hex()}00 1 read run -")]),
            ("2a", [(11, RESULT_LINE), (11, RESULT_LINE)]),
            ("2a", [(11, RESULT_LINE), (11, "progress 0.5")]),
            ("2a", [(11, "progress 0.5")]),
            ("2a", [(20.5, "error deadline-exceeded true")]),
            ("2a", [(11, "error busy false")]),
            ("2b", [(11, "error unavailable true")]),
            ("5b", [(11, "progress 0.5"), (15, RESULT_LINE)]),
        ]
        for number, lines in defects:
            with self.subTest(lines=lines):
                assert number in check_lines(*lines)
