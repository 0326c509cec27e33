"""File systems that can fill up or lose power, slow syncs, and the machine's own records of folders."""

import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from waits import require, within

CLONE_NEWNS = 0x20000
#: After EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH nothing more is written, as in a power cut.
SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)
SLOW_SYNCS = Path(__file__).with_name("slow_syncs.c")


def _run(*command: Any) -> None:
    subprocess.run(command, check=True, capture_output=True)


def preloading(source: Path, folder: Path) -> dict[str, str]:
    """Compiles a file of C into the folder, and returns an environment in which a process loads it."""
    library = folder / f"{source.stem}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return os.environ | {"LD_PRELOAD": str(library)}


def records_in(place: str | Path) -> Iterator[tuple[Path, Path]]:
    """Each file under /dev/shm or /var/tmp in which the machine keeps what it knows of a folder, and that folder."""
    for link in Path(place, f"meterline-{os.geteuid()}").glob("*.folder"):
        with suppress(FileNotFoundError):  # Other tests' nodes replace and remove their links meanwhile.
            yield link.with_suffix(""), link.readlink()


def keep_mounts_private() -> None:
    """Only this process and its children see the disks, and they are unmounted when it ends."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise SystemExit("A power cut needs root, to mount file systems.")
    _run("mount", "--make-rprivate", "/")


class Ext4:
    """A file system in a file, for mounting on a folder. It takes over what is in the folder."""

    def __init__(self, folder: Path, size: str) -> None:
        self.path, self.image = folder, folder.with_suffix(".img")
        _run("mkfs.ext4", "-q", "-d", folder, self.image, size)
        shutil.rmtree(folder)
        folder.mkdir()

    def mount(self) -> None:
        _run("mount", "-o", "loop", self.image, self.path)

    def unmount(self) -> None:
        is_done = within(90, lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0)
        require(is_done, f"{self.path} is still in use")

    def sync(self) -> None:
        _run("sync", "--file-system", self.path)

    def shut_down(self) -> None:
        """All that was not synced is lost. It works again once it has been unmounted and mounted."""
        require(self.path.is_mount(), f"{self.path} is not mounted")
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN, NO_FLUSH)
        os.close(descriptor)

    def lose_power(self) -> None:
        """Its dead node loses all that it had not synced, and what it had noted in the machine's memory."""
        for record, folder in records_in("/dev/shm"):
            if folder.is_relative_to(self.path.resolve()):
                record.unlink(missing_ok=True)
        self.shut_down()
        self.unmount()
        self.mount()
