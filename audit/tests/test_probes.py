"""A probe may get `attempts-exhausted` only if two executors died in turn while it was pending."""

import unittest

from audit.checks.observations import check_references
from audit.records import Probe
from audit.tests.test_checks import build_history


class ExhaustedProbeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = build_history()
        self.probe = Probe("reference", "source", "200", "500", (50, 55))
        self.history.probes.append(self.probe)

    def has_violation(self) -> bool:
        return any(verdict.violation for verdict in check_references(self.history))

    def test_accepts_two_crashes_in_turn(self) -> None:
        assert not self.has_violation()

    def test_rejects_another_failure(self) -> None:
        self.probe.exhaustion_interval = ()
        assert self.has_violation()

    def test_rejects_one_crash(self) -> None:
        for interval in ((50, 52), (52.9, 55)):
            self.probe.exhaustion_interval = interval
            assert self.has_violation()

    def test_rejects_simultaneous_crashes(self) -> None:
        self.history.heartbeats[1].alive_at = 51.05
        assert self.has_violation()

    def test_rejects_planned_restarts(self) -> None:
        self.history.phases[1].healthy = True
        assert self.has_violation()
