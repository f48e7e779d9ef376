"""A parent may lack a final reply only while its own child is exhausted."""

import unittest

from audit.checks.storage import check_termination
from audit.records import TRANSIENT_LABEL, Finish, Start
from audit.tests.test_checks import EXHAUSTED, build_call, build_history, format_identity


class ExhaustedChildTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = build_history()
        self.child_call = self.history.calls[EXHAUSTED]
        self.child_call.replayed = True
        self.call = build_call("parent", 90, 91, code="unavailable", retryable=True, replayed=True)
        self.call.message = f"compute-0: {TRANSIENT_LABEL}parent"
        self.start = Start("parent", format_identity("parent"), "survivor", 90)
        self.finish = Finish("parent", "body", 91, "transient", self.child_call.key)
        self.history.calls.append(self.call)
        self.history.starts.append(self.start)
        self.history.finishes.append(self.finish)

    def has_violation(self) -> bool:
        verdicts = check_termination(self.history)
        return any(verdict.violation for verdict in verdicts if verdict.evidence is self.call)

    def test_accepts_parent_of_exhausted_child(self) -> None:
        assert not self.has_violation()

    def test_rejects_another_failure_of_the_child(self) -> None:
        self.finish.exhausted_child = ""
        assert self.has_violation()

    def test_rejects_child_that_returns_a_result_to_devices(self) -> None:
        self.child_call.code = "result"
        assert self.has_violation()

    def test_rejects_error_of_another_request(self) -> None:
        self.start.identity = format_identity("other")
        assert self.has_violation()

    def test_rejects_failure_that_the_parent_did_not_report(self) -> None:
        self.call.message = "compute-0: no quorum"
        assert self.has_violation()

    def test_rejects_parent_without_a_replay(self) -> None:
        self.call.replayed = False
        assert self.has_violation()
