"""Gives a node on this machine a wall clock or a disk of its own."""

import contextlib
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

TMPFS_BYTES = 4 << 30


class NodeClocks:
    """Needs a C compiler, and nodes that are linked dynamically with glibc."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory.resolve()

    def build_library(self) -> dict[str, str]:
        """Returns the environment variables with which the nodes must start."""
        self._directory.mkdir(parents=True)
        library = self._directory / "clock_offset.so"
        source = Path(__file__).with_name("clock_offset.c")
        subprocess.check_call(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"])
        return {"LD_PRELOAD": str(library), "AUDIT_CLOCK_DIRECTORY": str(self._directory)}

    def set_offset(self, node: str, seconds: int) -> None:
        """Raises FileNotFoundError if `node` has not loaded the library, which creates the file."""
        with (self._directory / node).open("r+b") as file:
            file.write(struct.pack("q", seconds))


def move_to_tmpfs(directory: Path) -> None:
    """Needs the right to mount, as under `unshare -rm`. No process may be using `directory`."""
    original = directory.rename(directory.with_suffix(".original"))
    directory.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={TMPFS_BYTES}", "tmpfs", directory])
    subprocess.check_call(["cp", "-aT", original, directory])
    shutil.rmtree(original)


def move_from_tmpfs(directory: Path) -> None:
    copy = directory.with_suffix(".copy")
    subprocess.check_call(["cp", "-aT", directory, copy])
    subprocess.check_call(["umount", "--lazy", directory])
    copy.rename(directory)


@contextlib.contextmanager
def fill_tmpfs(directory: Path) -> Iterator[None]:
    """Leaves no free block while the body runs, so that writes fail with ENOSPC."""

    def set_size(size: int) -> None:
        subprocess.check_call(["mount", "-o", f"remount,size={size}", directory])

    # The margin is for the node's writes meanwhile, since a tmpfs cannot shrink below its usage.
    set_size(shutil.disk_usage(directory).used + (64 << 20))
    filler = directory / "filler"
    with filler.open("wb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))
    yield
    filler.unlink()
    set_size(TMPFS_BYTES)
