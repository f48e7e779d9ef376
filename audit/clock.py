"""A clock that is comparable between machines and unaffected by wall-clock steps."""

import contextlib
import os
import tempfile
import time
from pathlib import Path

# The largest assumed difference between two machines' clocks, in seconds.
CLOCK_TOLERANCE = 0.1


class Clock:
    """CLOCK_BOOTTIME plus the wall clock's offset at the first use since boot."""

    def __init__(self, history_directory: Path) -> None:
        history_directory.mkdir(parents=True, exist_ok=True)
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        offset_path = history_directory / f"clock-{boot_id}"
        with tempfile.NamedTemporaryFile("w", dir=history_directory) as candidate:
            candidate.write(repr(time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)))
            candidate.flush()
            os.fchmod(candidate.fileno(), 0o644)
            with contextlib.suppress(FileExistsError):
                os.link(candidate.name, offset_path)
        self._offset = float(offset_path.read_text())

    def get_time(self) -> float:
        return self.convert_boot_time(time.clock_gettime(time.CLOCK_BOOTTIME))

    def convert_boot_time(self, seconds_since_boot: float) -> float:
        return self._offset + seconds_since_boot
