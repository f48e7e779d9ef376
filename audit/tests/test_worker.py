"""An executor counts as dead only if it has exited or has SIGKILL pending."""

import os
import signal
import subprocess
import unittest
from pathlib import Path
from unittest.mock import patch

from audit.process import Process

SIGKILL_MASK = 0x100
OTHER_SIGNALS_MASK = (2**64 - 1) ^ SIGKILL_MASK


def format_status(thread_mask: int, process_mask: int) -> str:
    """Returns /proc/PID/status of a frozen process with these pending signals."""
    return (
        f"State:\tD (disk sleep)\nSigPnd:\t{thread_mask:016x}\nShdPnd:\t{process_mask:016x}\n"
        "SigBlk:\tffffffffffffffff\n"
    )


class ExecutorTest(unittest.TestCase):
    def test_frozen_process_is_dead_only_with_sigkill_pending(self) -> None:
        executor = Process(os.getpid())
        for status_text, expected_alive in (
            (format_status(0, 0), True),
            (format_status(OTHER_SIGNALS_MASK, OTHER_SIGNALS_MASK), True),
            (format_status(SIGKILL_MASK, 0), False),
            (format_status(0, SIGKILL_MASK), False),
            ("State:\tD (disk sleep)\n", True),
            (PermissionError(), True),
        ):
            with (
                self.subTest(status_text=status_text),
                patch.object(executor, "has_exited", return_value=False),
                patch.object(Path, "read_text", side_effect=[status_text]),
            ):
                assert executor.is_alive() == expected_alive

    def test_stopped_process_is_alive_until_killed(self) -> None:
        with subprocess.Popen(["sleep", "60"]) as process:
            try:
                executor = Process(process.pid)
                process.send_signal(signal.SIGSTOP)
                os.waitid(os.P_PID, process.pid, os.WSTOPPED)
                assert executor.is_alive()
            finally:
                process.kill()
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
            assert executor.has_exited()
        assert not executor.is_alive()
