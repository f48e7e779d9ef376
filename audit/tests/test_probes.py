"""A probe may get `attempts-exhausted` only if two attempts of its own request crashed."""

import unittest
from dataclasses import replace

from audit.checks.observations import check_references
from audit.records import Probe, ProbeAttempt, WorkerFault
from audit.tests.test_checks import build_history


class ExhaustedProbeTest(unittest.TestCase):
    def setUp(self) -> None:
        """The executors `first` and `second` die at 51 and 53."""
        self.history = build_history()
        self.probe = Probe("reference", "source", "200", "500", "request", 55)
        self.history.probes.append(self.probe)
        self.attempts = self.history.probe_attempts
        self.attempts += [
            ProbeAttempt("request", "first", 50),
            ProbeAttempt("request", "second", 52),
        ]

    def has_violation(self) -> bool:
        return any(verdict.violation for verdict in check_references(self.history))

    def test_accepts_two_crashes_in_turn(self) -> None:
        assert not self.has_violation()

    def test_accepts_killed_worker(self) -> None:
        self.attempts[1] = ProbeAttempt("request", "survivor", 52, "worker")
        self.history.worker_faults.append(WorkerFault("worker", "function", 53))
        assert not self.has_violation()

    def test_rejects_attempt_without_crash(self) -> None:
        self.attempts[1].executor = "survivor"
        assert self.has_violation()

    def test_rejects_another_failure(self) -> None:
        self.probe.exhausted_request = ""
        assert self.has_violation()

    def test_rejects_crashes_without_attempts(self) -> None:
        while self.attempts:
            self.attempts.pop()
            assert self.has_violation()

    def test_rejects_attempt_of_another_request(self) -> None:
        self.attempts[0].request = "other"
        assert self.has_violation()

    def test_rejects_crash_after_reply(self) -> None:
        self.probe.exhausted_at = 52.5
        assert self.has_violation()

    def test_rejects_crash_after_rerun(self) -> None:
        self.attempts[1].time = 50.5
        assert self.has_violation()

    def test_rejects_one_crash_of_two_attempts(self) -> None:
        self.attempts[1] = ProbeAttempt("request", "first", 50.95)
        assert self.has_violation()

    def test_rejects_transient_error(self) -> None:
        self.attempts.append(replace(self.attempts[0], has_transient_error=True))
        assert self.has_violation()

    def test_rejects_planned_restarts(self) -> None:
        self.history.phases[1].healthy = True
        assert self.has_violation()
