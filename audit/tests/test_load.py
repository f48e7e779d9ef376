"""The load of a local audit ends with the block that has started it."""

import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock, patch

from audit.cluster import LocalCluster
from audit.load import STOP_FILE


class LoadTest(unittest.TestCase):
    def test_load_that_starts_after_its_block_finds_the_stop_file(self) -> None:
        with (
            tempfile.TemporaryDirectory() as directory,
            patch("audit.load.ProcessPoolExecutor"),
            patch.object(ThreadPoolExecutor, "submit") as submit,
        ):
            cluster = LocalCluster("nearfield", Path(directory))
            stop_file = cluster.history_directory / STOP_FILE
            stop_file.touch()
            with cluster.send_load(Mock(history_directory=cluster.history_directory)):
                assert not stop_file.exists()
            run_load, *arguments = submit.call_args.args
            run_load(*arguments)
            assert stop_file.exists()
