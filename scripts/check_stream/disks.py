"""File systems that lose their unsynced writes on demand. They need root."""

import contextlib
import ctypes
import fcntl
import os
import struct
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

from namespaces import wrap_in_mounts

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_SIZE = 1 << 30


def enter_mount_namespace() -> None:
    """Precedes the first thread. The mounts then end with this process and its children."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "--power-loss needs a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


@contextlib.contextmanager
def open_directory(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_directory(directory: Path) -> None:
    with open_directory(directory) as descriptor:
        os.fsync(descriptor)


class Disk:
    """The disk of one node, with that node's boot identifier."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.image = directory.with_name(f"{directory.name}.image")
        with self.image.open("wb") as file:
            file.truncate(IMAGE_SIZE)
        subprocess.run(["/usr/sbin/mkfs.ext4", "-q", self.image], check=True)
        self.mount_image()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image, self.directory], check=True)
        self.image.with_suffix(".boot").write_text(f"{uuid.uuid4()}\n")

    def wrap_command(self, command: list[str]) -> list[str]:
        return wrap_in_mounts({self.image.with_suffix(".boot"): BOOT_ID_PATH}, command)

    def unmount_image(self) -> None:
        subprocess.run(["umount", self.directory], check=True)

    @contextlib.contextmanager
    def cut_power(self) -> Iterator[None]:
        """The users of the directory must end within the context."""
        with open_directory(self.directory) as descriptor:
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        yield
        self.unmount_image()
        # Other mount namespaces keep the old file system, and with it the image's loop device.
        old_image = self.image.rename(self.image.with_suffix(".old"))
        subprocess.run(["cp", "--sparse=always", old_image, self.image], check=True)
        old_image.unlink()
        self.mount_image()
