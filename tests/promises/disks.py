"""Disks that can lose power: an ext4 file system in a file, mounted on a node's folder. They need root."""

import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

CLONE_NEWNS = 0x20000
# After EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH, nothing more is written.
SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def keep_mounts_private():
    """Only this process and its children see the disks, and they are unmounted when it ends."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise SystemExit("A power cut needs root, to mount file systems.")
    run("mount", "--make-rprivate", "/")


class Disk:
    def __init__(self, folder):
        """It starts with a copy of what is in the folder."""
        self.folder, self.image = folder, folder.with_suffix(".img")
        run("mkfs.ext4", "-q", "-d", folder, self.image, "1G")
        shutil.rmtree(folder)
        folder.mkdir()
        self.mount()

    def mount(self):
        run("mount", "-o", "loop", self.image, self.folder)

    def unmount(self):
        run("umount", self.folder)

    def sync(self):
        run("sync", "--file-system", self.folder)

    def lose_power(self):
        """All that was not synced is lost, and so is what the node has noted in the machine's memory."""
        for link in Path(f"/dev/shm/meterline-{os.geteuid()}").glob("*.folder"):
            with suppress(FileNotFoundError):  # Other nodes replace and remove their links meanwhile.
                if link.readlink().is_relative_to(self.folder.resolve()):
                    link.with_suffix("").unlink()
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN, NO_FLUSH)
        os.close(descriptor)
        self.unmount()
        self.mount()
