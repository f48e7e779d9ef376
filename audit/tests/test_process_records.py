"""The records that prove that a real process was alive or dead."""

import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

from audit.functions import SHORT_FUNCTION
from audit.process import Process
from audit.process_exits import record_process_exits, wait_for_death
from audit.records import Heartbeat, ProcessExit, Recorder, read_records
from audit.worker import RecordingWorker

EXIT_RECORD_TIMEOUT = 60


class ProcessRecordTests(unittest.TestCase):
    def setUp(self) -> None:
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)

    def start_child(self) -> tuple[subprocess.Popen[bytes], str]:
        child = subprocess.Popen([sys.executable, "-c", "import signal; signal.pause()"])
        self.addCleanup(child.wait)
        self.addCleanup(child.kill)
        return child, Process(child.pid).name

    def test_killed_worker_gets_an_exit_record_and_a_paused_one_does_not(self) -> None:
        (paused, paused_name), (killed, killed_name) = self.start_child(), self.start_child()
        paused.send_signal(signal.SIGSTOP)
        for worker in (paused_name, "other-host:1:1", killed_name):
            heartbeat = Heartbeat(Process(os.getpid()).name, 1, worker=worker)
            Recorder(self.directory).replace_record(heartbeat)
        with record_process_exits(self.directory):
            killed.kill()
            deadline = time.monotonic() + EXIT_RECORD_TIMEOUT
            while not any(read_records(self.directory, ProcessExit)):
                assert time.monotonic() < deadline, f"no exit record for {killed_name}"
                time.sleep(0.05)
        exits = read_records(self.directory, ProcessExit)
        assert [process_exit.process for process_exit in exits] == [killed_name]

    def test_process_whose_id_was_reused_is_dead(self) -> None:
        name, is_stopped = Process(os.getpid()).name, threading.Event()
        is_stopped.set()
        assert not wait_for_death(name, is_stopped)
        assert wait_for_death(f"{name}0", is_stopped)

    def test_worker_of_release_0_3_0_records_a_heartbeat_without_a_node_name(self) -> None:
        executor = Process(os.getpid())
        with (
            mock.patch.dict(os.environ, clear=True),
            mock.patch("audit.worker.find_executor", return_value=executor),
            mock.patch("audit.worker.threading.Thread"),
        ):
            RecordingWorker(str(self.directory), SHORT_FUNCTION, "1").start_heartbeats()
        [heartbeat] = read_records(self.directory, Heartbeat)
        assert heartbeat.executor == executor.name
        assert heartbeat.alive_at > 0
