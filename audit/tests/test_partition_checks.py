"""Each check of the partition audit accepts a correct history, and rejects a corrupted one."""

import os
import subprocess
import sys
import tempfile
import unittest
from dataclasses import replace

from audit.canonical import compute_digest
from audit.partitions.functions import FUNCTIONS
from audit.partitions.records import Command, Exchange, History, Outage, Period, Run
from audit.partitions.report import CHECKS
from audit.partitions.worker import lock_identity

HOME, LOCAL, FAILOVER = "/audit/home", "/audit/local", "/audit/failover"
SITES = ("main", "south")
OWN_PATHS, OTHER_PATHS = ("main>main", "south>south"), ("main>south", "south>main")
PARTITION_TIME, HEALING_TIME, REPLAY_TIME = 100, 200, 300


class PartitionCheckTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = History()
        self.history.periods = [
            Period("healthy", 0, 0, OWN_PATHS + OTHER_PATHS, is_healthy=True),
            Period("partition", PARTITION_TIME, 0, OWN_PATHS, OTHER_PATHS),
            Period("healthy", HEALING_TIME, 0, OWN_PATHS + OTHER_PATHS, is_healthy=True),
        ]

    def add_run(self, function: str, time: float, site: str = "main", version: str = "1") -> Run:
        execution_id = f"execution-{len(self.history.runs)}"
        run = Run(execution_id, function, version, compute_digest({}), site, "compute-0", time)
        self.history.runs[execution_id] = run
        return run

    def add_reply(self, function: str, time: float, code: str, site: str = "main") -> Exchange:
        exchange = Exchange(function, {}, zone=site, site=site, code=code)
        exchange.sent_at, exchange.ended_at = time, time + 0.1
        self.history.exchanges.append(exchange)
        return exchange

    def add_result(self, run: Run, time: float, site: str = "") -> Exchange:
        exchange = self.add_reply(run.function, time, "result", site or run.site)
        exchange.result, exchange.reply_version = {"execution": run.execution_id}, run.version
        if not FUNCTIONS[run.function].home:
            exchange.reply_site = run.site
            exchange.reply_version += f",site@{run.site}"
        return exchange

    def add_command(self, action: str, subject: str, time: float, version: str = "") -> Command:
        command = Command(action, subject, version, SITES, started_at=time, ended_at=time + 1)
        self.history.commands.append(command)
        return command

    def add_job(self, code: str) -> Exchange:
        """Returns the replay of an accepted job."""
        job = self.add_reply(HOME, 1, "queued")
        job.method, job.reply_version = "submit", "1"
        replay = self.add_reply(HOME, REPLAY_TIME, code)
        replay.method, replay.version, replay.is_replay = "lookup", "1", True
        return replay

    def list_violations(self, promise: str) -> list[str]:
        return [verdict.violation for verdict in CHECKS[promise](self.history) if verdict.violation]

    def assert_holds(self, promise: str) -> None:
        assert list(CHECKS[promise](self.history)), f"{promise} is not exercised"
        assert self.list_violations(promise) == []

    def assert_violated(self, promise: str, text: str) -> None:
        assert text in " ".join(self.list_violations(promise))

    def test_result_of_other_parameters_or_version(self) -> None:
        exchange = self.add_result(self.add_run(HOME, 1), 1)
        self.assert_holds("P1 identity")
        exchange.params, exchange.version = {"key": 1}, "2"
        self.assert_violated("P1 identity", "another request's result; another version's result")
        exchange.result = {"execution": "unknown"}
        self.assert_violated("P1 identity", "no recorded run")

    def test_result_of_another_derived_version(self) -> None:
        for version in "23":
            command = self.add_command("activate", HOME, 0, version)
            command.output = f"site main: version {version * 12} of {HOME} is active"
        exchange = self.add_result(self.add_run(HOME, 1, version="2"), 1)
        exchange.reply_version = "2" * 12
        self.assert_holds("P1 identity")
        exchange.reply_version = "3" * 12
        self.assert_violated("P1 identity", "another version's result")

    def test_callee_in_another_site(self) -> None:
        parent, callee = self.add_run("/audit/home-parent", 1), self.add_run(LOCAL, 1)
        result = {"execution": parent.execution_id, "callee": {"execution": callee.execution_id}}
        self.add_result(parent, 1).result = result
        self.assert_holds("P1 identity")
        callee.site = "south"
        self.assert_violated("P1 identity", "a wrong callee or site")

    def test_run_outside_the_home(self) -> None:
        run = self.add_run(HOME, 1)
        self.assert_holds("P1 site")
        run.site = "south"
        self.assert_violated("P1 site", "outside its home")

    def test_failover_under_the_wrong_name(self) -> None:
        exchange = self.add_result(self.add_run(FAILOVER, 1, "south"), 1, "main")
        self.assert_holds("P1 site")
        exchange.reply_site = "main"
        self.assert_violated("P1 site", "names another site")

    def test_failover_of_a_lookup_a_named_site_or_a_local_function(self) -> None:
        exchange = self.add_result(self.add_run(FAILOVER, 1, "south"), 1, "main")
        for forbidden in (
            replace(exchange, method="lookup"),
            replace(exchange, version="1,site@main"),
            replace(exchange, function=LOCAL),
        ):
            self.history.exchanges = [forbidden]
            self.assert_violated("P1 site", "a forbidden failover")

    def test_reference_to_another_site_or_missing_in_its_own(self) -> None:
        source = self.add_run(LOCAL, 1)
        exchange = self.add_result(self.add_run(HOME, 2), 2)
        exchange.reference, exchange.params = "reference", {"source": source.execution_id}
        self.assert_holds("P1 references")
        source.site = "south"
        self.assert_violated("P1 references", "another site's result")
        exchange.code, exchange.result = "missing-blob", None
        self.assert_holds("P1 references")
        source.site = "main"
        self.assert_violated("P1 references", "is missing")

    def test_second_result_needs_another_site_or_a_deletion(self) -> None:
        self.add_result(self.add_run(LOCAL, 1), 1)
        self.add_result(second := self.add_run(LOCAL, 5, "south"), 5)
        self.assert_holds("P3 one result")
        second.site = "main"
        self.assert_violated("P3 one result", "two results; a run after the result")
        self.add_command("delete", LOCAL, 0).ended_at = 0.5
        self.assert_violated("P3 one result", "two results")
        self.add_command("delete", LOCAL, 3)
        self.assert_holds("P3 one result")

    def test_lost_result(self) -> None:
        self.add_result(run := self.add_run(LOCAL, 1), 1)
        replay = self.add_result(run, REPLAY_TIME)
        replay.is_replay = True
        self.assert_holds("P3 replay")
        replay.code, replay.result = "not-found", None
        self.assert_violated("P3 replay", "is lost")

    def test_reruns(self) -> None:
        self.add_run(HOME, PARTITION_TIME + 1)
        second = self.add_run(HOME, PARTITION_TIME + 5)
        self.history.outages = [Outage(["compute-1"], PARTITION_TIME + 2, PARTITION_TIME + 3)]
        self.assert_violated("P4 run once", "without a fault of its node")
        self.history.outages[0].nodes = ["compute-0"]
        self.assert_holds("P4 run once")
        second.overlapping_pid = 1
        self.add_run(HOME, PARTITION_TIME + 9)
        self.assert_violated("P4 run once", "overlapping runs; a third run")

    def test_failed_cancel_allows_one_more_run(self) -> None:
        self.add_run(HOME, 1)
        self.add_reply(HOME, 2, "unavailable").method = "cancel"
        self.add_run(HOME, 5)
        self.assert_holds("P4 run once")
        self.add_run(HOME, 9)
        self.assert_violated("P4 run once", "without a fault of its node")

    def test_exhaustion_after_one_crash(self) -> None:
        self.add_reply(HOME, PARTITION_TIME + 5, "attempts-exhausted")
        self.history.outages = [Outage(["compute-0"], PARTITION_TIME, PARTITION_TIME + 1)] * 2
        self.assert_holds("P4 exhaustion")
        self.history.outages.pop()
        self.assert_violated("P4 exhaustion", "fewer than two crashes")

    def test_worker_detects_an_overlapping_run(self) -> None:
        program = (
            "import os, sys; from audit.partitions.worker import lock_identity\n"
            "for identity in 'ab':\n"
            "    with lock_identity(os.open(sys.argv[1], os.O_RDWR), identity) as pid: print(pid)"
        )
        with tempfile.NamedTemporaryFile() as file, lock_identity(file.fileno(), "a"):
            output = subprocess.check_output([sys.executable, "-c", program, file.name], text=True)
        assert output.split() == [str(os.getpid()), "0"]

    def test_lost_or_moved_job(self) -> None:
        replay, run = self.add_job("result"), self.add_run(HOME, 2)
        self.assert_holds("jobs")
        replay.code, run.site = "not-found", "south"
        self.assert_violated("jobs", "ran in another site; is lost")

    def test_run_after_a_cancellation(self) -> None:
        self.add_job("not-found")
        self.add_reply(HOME, 2, "cancelled").method = "cancel"
        self.assert_holds("jobs")
        self.add_run(HOME, 3)
        self.assert_violated("jobs", "after its cancellation")

    def test_deleted_result_in_a_site_that_the_command_reached(self) -> None:
        self.add_result(old_run := self.add_run(LOCAL, 1), 1)
        deletion = self.add_command("delete", LOCAL, 2)
        self.add_result(self.add_run(LOCAL, 4), 4)
        self.add_result(old_run, 5)
        deletion.exit_code, deletion.output = 1, "error: missed these sites: south; repeat"
        self.assert_violated("delete", "a deleted result")
        self.history.exchanges.pop()
        self.assert_holds("delete")

    def test_old_version_or_activation_in_another_site(self) -> None:
        activation = self.add_command("activate", LOCAL, 2, "2")
        self.add_result(run := self.add_run(LOCAL, 4, version="2"), 4)
        self.assert_holds("activate")
        activation.sites = ["south"]
        self.assert_violated("activate", "['1']")
        activation.sites, run.version = SITES, "1"
        self.assert_violated("activate", "['2']")

    def test_revocation_reaches_a_missed_site_after_the_partition(self) -> None:
        revocation = self.add_command("revoke", "crane", PARTITION_TIME + 1)
        revocation.exit_code, revocation.output = 1, "error: missed these sites: main; repeat"
        run = self.add_run(HOME, 1)
        self.add_result(run, PARTITION_TIME + 50)
        self.assert_holds("revoke")
        self.add_result(run, HEALING_TIME + 50)
        self.assert_violated("revoke", "a revoked token is served")
        self.add_reply(HOME, 1, "unauthenticated")
        self.assert_violated("revoke", "a valid token is refused")

    def test_command_that_hides_or_invents_a_missed_site(self) -> None:
        command = self.add_command("delete", LOCAL, 1)
        self.assert_holds("commands")
        command.unreachable_sites = ["south"]
        self.assert_violated("commands", "missed set()")
        command.exit_code, command.output = 1, "error: missed these sites: south; repeat"
        self.assert_holds("commands")
        command.unreachable_sites = []
        self.assert_violated("commands", "expected set()")

    def test_missing_or_late_reply(self) -> None:
        exchange = self.add_reply(HOME, 1, "busy")
        self.assert_holds("P2 one reply (timed)")
        exchange.code, exchange.ended_at = "no-reply", 7
        self.assert_violated("P2 one reply (timed)", "an unexpected reply; after the deadline")

    def test_silence(self) -> None:
        exchange = self.add_reply(HOME, 1, "progress-timeout")
        exchange.client, exchange.longest_silence = "python", 3.1
        self.assert_holds("P5 progress (timed)")
        exchange.longest_silence = 3.6
        self.assert_violated("P5 progress (timed)", "without progress")

    def test_site_that_fails_while_it_is_cut_off(self) -> None:
        exchange = self.add_result(self.add_run(LOCAL, PARTITION_TIME), PARTITION_TIME + 1)
        self.add_reply(HOME, PARTITION_TIME + 1, "unavailable", "south")
        self.assert_holds("availability (timed)")
        exchange.code = "unavailable"
        self.assert_violated("availability (timed)", "unavailable")

    def test_slow_or_other_reply_without_the_home(self) -> None:
        exchange = self.add_reply(HOME, PARTITION_TIME + 1, "unavailable", "south")
        self.assert_holds("cut paths (timed)")
        exchange.code, exchange.ended_at = "progress-timeout", PARTITION_TIME + 4
        self.assert_violated("cut paths (timed)", "progress-timeout; too late")

    def test_failover_without_a_fault(self) -> None:
        exchange = self.add_result(self.add_run(FAILOVER, 1), 1)
        self.assert_holds("failover (timed)")
        exchange.site = "south"
        self.assert_violated("failover (timed)", "without a fault")
