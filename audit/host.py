"""Gives a node on this machine a wall clock or a disk of its own."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

TMPFS_BYTES = 4 << 30
IMAGE_BYTES = 4 << 30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7
UNMOUNT_TIMEOUT = 60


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


class LoopDisk:
    """An ext4 image that is mounted on `directory`. Needs root, and `unshare -m` to clean up."""

    def __init__(self, image_path: Path, directory: Path) -> None:
        self._image_path, self._directory = image_path, directory
        directory.mkdir(parents=True)
        with image_path.open("xb") as image:
            image.truncate(IMAGE_BYTES)
        subprocess.check_call(["mkfs.ext4", "-q", image_path])
        self._mount_image()
        self.erase_disk()

    def erase_disk(self) -> None:
        """Keeps the file system, since the sandboxes of other nodes have it mounted."""
        subprocess.check_call(["find", self._directory, "-mindepth", "1", "-delete"])
        subprocess.check_call(["sync", "--file-system", self._directory])

    def drop_unsynced_writes(self) -> bool:
        """Remounts as after a power loss. Returns whether that dropped an unsynced test file."""
        test_file = self._directory / "unsynced"
        test_file.write_text("unsynced")
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            if os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE_MAJOR:
                raise RuntimeError(f"directory {self._directory} is not on a loop device")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
        self._unmount_image()
        self._mount_image()
        is_dropped = not test_file.exists() or test_file.read_text() != "unsynced"
        test_file.unlink(missing_ok=True)
        return is_dropped

    def _mount_image(self) -> None:
        options = "loop,noinit_itable"
        subprocess.check_call(["mount", "-o", options, self._image_path, self._directory])

    def _unmount_image(self) -> None:
        """Waits for the killed processes, whose sandboxes keep the file system alive."""
        subprocess.check_call(["umount", "--lazy", self._directory])
        deadline = time.monotonic() + UNMOUNT_TIMEOUT
        while devices := subprocess.check_output(["losetup", "--associated", self._image_path]):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{devices.decode()} is in use after {UNMOUNT_TIMEOUT} s")
            time.sleep(0.05)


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
