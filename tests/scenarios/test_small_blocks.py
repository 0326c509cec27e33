"""A full file system whose blocks are smaller than a page of memory."""

import os
import subprocess
from contextlib import suppress

from disks import Disk
from fleet import require, until


def fill(folder):
    with open(folder / "filler", "wb") as file:
        size, step = 0, 1 << 26
        while step >= 1024:
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
            step //= 2


def test_a_store_on_a_full_disk_with_small_blocks_ends_no_process_by_a_signal(fleet, monkeypatch):
    (settings := fleet.folder / "mke2fs.conf").write_text(
        "[defaults]\nblocksize = 1024\n[fs_types]\next4 = {\nfeatures = has_journal,extent\n}\nsmall = {\n}\n"
    )
    monkeypatch.setenv("MKE2FS_CONFIG", str(settings))
    fleet.launch()
    with Disk(fleet, "gate") as disk:
        require(os.statvfs(disk.path).f_frsize == 1024, "small blocks")
        fleet.sell(fleet.gate())
        fleet.kill("gate")
        store = fleet.store()
        # The last run's index is replaced by as much room as one with holes takes.
        (index := store.with_name(f"{store.name}-shm")).write_bytes(bytes(12 << 10))
        subprocess.run(["sync", "--file-system", disk.path], check=True)
        fill(disk.path)
        index.write_bytes(b"")
        assert fleet.run(f"books --receipts {store}").code in (0, 1)
        gate = fleet.spawn("gate", f"gate gate.toml --http {fleet.monitor('gate')}")
        until("the gateway", lambda: gate.poll() is not None or fleet.is_ready("gate"))
        assert gate.poll() in (None, 1)
        fleet.kill("gate")
        (disk.path / "filler").unlink()
        fleet.sell(fleet.gate())
