"""Small file systems that can fill up or lose power, and slow syncs."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from fleet import until


def mount(*arguments):
    if subprocess.run(["mount", *arguments], capture_output=True).returncode != 0:
        pytest.skip("this process may not mount a file system")


def slow_syncs(fleet):
    """An environment for a process, and a file. While that exists, each sync takes as many milliseconds as it says."""
    source, library = Path(__file__).parents[1] / "promises/slow_syncs.c", fleet.folder / "slow_syncs.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return os.environ | {"LD_PRELOAD": str(library)}, fleet.folder / "sync-delay-ms"


def records_of(folder, place):
    """The files in which the machine keeps what it knows of a folder."""
    found = []
    for link in Path(f"{place}/meterline-{os.getuid()}").glob("*.folder"):
        with suppress(FileNotFoundError):  # Other tests' nodes replace and remove their links meanwhile.
            if link.readlink() == folder.resolve():
                found.append(link.with_suffix(""))
    return found


class Disk:
    """An ext4 file system in a file."""

    #: EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: nothing more is written, as in a power cut.
    SHUTDOWN, NO_FLUSH = 0x8004587D, 2

    def __init__(self, fleet, name):
        self.fleet, self.name = fleet, name
        self.image, self.path = fleet.folder / f"{name}.img", fleet.folder / f"{name}-data"

    def __enter__(self):
        self.path.mkdir()
        if not shutil.which("mkfs.ext4"):
            pytest.skip("mkfs.ext4 is not installed")
        subprocess.run(["mkfs.ext4", "-q", self.image, "64M"], check=True, capture_output=True)
        mount("-o", "loop", self.image, self.path)
        self.handle = os.open(self.path, os.O_RDONLY)
        return self

    def __exit__(self, *_):
        if self.name in self.fleet.processes:
            self.fleet.kill(self.name)
        os.close(self.handle)
        until("the disk", lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0)

    def crash(self, loses_power):
        """Ends the process, and with `loses_power` all that it had not synced."""
        self.fleet.kill(self.name, how=signal.SIGSTOP)
        if loses_power:
            fcntl.ioctl(self.handle, self.SHUTDOWN, struct.pack("I", self.NO_FLUSH))
        self.__exit__()
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)
        self.handle = os.open(self.path, os.O_RDONLY)
