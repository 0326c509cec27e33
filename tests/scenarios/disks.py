"""The disks of a scenario's processes. A scenario that may not mount one is skipped."""

import shutil
import signal
import subprocess

import pytest

from file_systems import SLOW_SYNCS, Ext4, preloading, records_in


def mount(*arguments):
    if subprocess.run(["mount", *arguments], capture_output=True).returncode != 0:
        pytest.skip("this process may not mount a file system")


def slow_syncs(fleet):
    """An environment for a process, and a file. While that exists, each sync takes as many milliseconds as it says."""
    return preloading(SLOW_SYNCS, fleet.folder), fleet.folder / "sync-delay-ms"


def records_of(folder, place):
    """The files in which the machine keeps what it knows of a folder."""
    folder = folder.resolve()
    return [record for record, of in records_in(place) if of == folder]


class Disk(Ext4):
    """The data folder of one of a fleet's processes."""

    def __init__(self, fleet, name):
        if not shutil.which("mkfs.ext4"):
            pytest.skip("mkfs.ext4 is not installed")
        self.fleet, self.name = fleet, name
        (folder := fleet.folder / f"{name}-data").mkdir()
        super().__init__(folder, "64M")

    def __enter__(self):
        mount("-o", "loop", self.image, self.path)
        return self

    def __exit__(self, *_):
        if self.name in self.fleet.processes:
            self.fleet.kill(self.name)
        self.unmount()

    def crash(self, loses_power):
        """Ends the process, and with `loses_power` all that it had not synced."""
        self.fleet.kill(self.name, how=signal.SIGSTOP)
        if loses_power:
            self.shut_down()
        self.__exit__()
        self.mount()
