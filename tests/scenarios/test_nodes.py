"""The ledger and the validators keep working, and say truly whether they do."""

import fcntl
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from borsh import a
from protocol import Key

from callers import Ledger
from disks import mount
from fleet import VALIDATORS, until, within


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def test_a_compaction_that_does_not_fit_does_not_stop_roots(fleet, trigger):
    """Trigger: a compaction falls due at two validators whose disks have room for many roots, but for no checkpoint."""
    fleet.launch(epoch_ms=10_000)
    with ExitStack() as mounts:
        nodes, stores = VALIDATORS[:2], []
        fleet.kill(*nodes)
        for node in nodes:
            stores.append(fleet.folder / "out" / node / "data")
            subprocess.run(["rm", "-rf", stores[-1]], check=True)
            stores[-1].mkdir()
            mount("-t", "tmpfs", "-o", "size=64m", "store", stores[-1])
            mounts.callback(subprocess.run, ["umount", "--lazy", stores[-1]])
        fleet.start(*nodes)
        ledger, accounts = Ledger(fleet), 4000

        def settle():
            time.sleep(4)
            fleet.claim()
            time.sleep(7)

        def top_up(count):
            ledger.execute(a("Deposit", account={"hub": 0, "index": 1 + it}, amount=1) for it in range(count))

        def sizes(store):
            return {it.name: it.stat().st_size for it in store.rglob("*") if it.is_file()}

        ledger.execute(a("OpenAccount", hub=0, signer=Key(os.urandom(32)).public, deposit=1) for _ in range(accounts))
        settle()
        checkpoint = max(sizes(stores[0]).values())
        top_up(accounts * 9 // 10)
        settle()
        for store in stores:
            disk = os.statvfs(store)
            size = (disk.f_blocks - disk.f_bfree) * disk.f_bsize + checkpoint * 8 // 10
            subprocess.run(["mount", "-o", f"remount,size={size}", store], check=True)
        top_up(accounts // 5 if trigger else 1)
        time.sleep(25)
        fleet.json(f"accept {fleet.voucher(90)} {fleet.request()} --key shop.key")
        deadline = time.monotonic() + 60
        while fleet.balance("payee") == 0 and time.monotonic() < deadline:
            fleet.run("claim --key shop.key")
            time.sleep(3)
        paid, free = fleet.balance("payee"), [os.statvfs(it).f_bfree * 4096 for it in stores]
        waste = [sum(size for name, size in sizes(it).items() if name.endswith(".tmp")) for it in stores]
        assert paid == 90, f"paid {paid} of 90 in 60 s; a checkpoint is {checkpoint} bytes; free {free}; .tmp {waste}"


def test_one_fee_does_not_buy_many_checks_of_a_transaction(fleet, trigger):
    """Trigger: 64 connections send the same costly transaction 4 times each. Else all 256 differ."""
    fleet.launch()
    with ThreadPoolExecutor(64) as threads:
        keys = [Key(os.urandom(32)).public for _ in range(262)]
        admission = {"key": keys[0], "owner": keys[1], "addresses": ["a:1"], "validators": keys[2:6], "quorum": 3}
        admission |= {"relays": [{"key": key, "address": "a:1"} for key in keys[6:]], "max_pairs": 1}
        action, links = a("AdmitHub", admission=admission), [Ledger(fleet) for _ in range(64)]

        def cpu_for(frames):
            before = cpu_seconds(fleet.processes["ledger-0"])
            list(threads.map(Ledger.submit, links, (frames[it : it + 4] for it in range(0, 256, 4))))
            return cpu_seconds(fleet.processes["ledger-0"]) - before

        balance, cpu = fleet.balance("other"), 0
        for _ in range(3):
            frames = [links[0].signed(action)] * 256 if trigger else [links[0].signed(action) for _ in range(256)]
            # The second time they are known, so that is what it costs this machine only to read and answer them.
            # It is capped, so that waste on known transactions does not cancel out.
            cpu += cpu_for(frames) - min(cpu_for(frames), 0.15)
        time.sleep(4)
        fees = (balance - fleet.balance("other")) // 1000
        # Each copy that is verified goes into the log.
        logs = (fleet.folder / "out/ledger-0").rglob("log-*")
        assert sum(log.read_bytes().count(bytes.fromhex(keys[0])) for log in logs) == fees
        assert cpu / fees < 0.1, f"{cpu:.2f} s of the ledger's CPU for {fees} fees: {1000 * cpu / fees:.0f} ms each"


def test_a_validator_that_no_hub_reaches_is_not_ready(fleet, trigger):
    """Trigger: its new address for hubs is mistyped. Once it says that it is ready, the next validator is stopped."""
    fleet.launch(epoch_ms=2000)
    site, new, settings = fleet.validators[0], fleet.address(), fleet.folder / "out/validator-0/node.toml"
    fleet.kill("validator-0", how=signal.SIGTERM)
    settings.write_text(settings.read_text().replace(site["hubs"], new))
    addresses = f"--hubs {fleet.address() if trigger else new} --proofs {site['proofs']}"
    fleet.do(f"validator register {addresses} --key out/validator-0/validator.key")
    fleet.start("validator-0")
    time.sleep(10)
    if not within(30, lambda: fleet.is_ready("validator-0")):
        assert trigger, fleet.look("validator-0", "/readyz")
        return
    fleet.kill("validator-1", how=signal.SIGTERM)
    time.sleep(4)

    def epoch():
        return fleet.status()["hubs"][0]["newest"]["root"]["epoch"]

    before = epoch()
    assert within(20, lambda: epoch() > before), "no root was posted in 20 s"


def test_dev_starts_again_after_a_freeze(fleet, trigger):
    """Trigger: hub 1 was frozen with nothing in its pool."""
    fleet.network = ".meterline/network.toml"
    fleet.spawn("dev", "dev")
    until("the cluster", lambda: "Ready" in fleet.log("dev"))
    if trigger:
        fleet.do("hub freeze --hub 1 --key .meterline/cold-keys/hub1-owner.key")
    fleet.kill("dev", how=signal.SIGTERM)
    time.sleep(2)
    fleet.spawn("again", "dev")
    assert within(90, lambda: "Ready." in fleet.log("again")), fleet.log("again")


@pytest.mark.parametrize("reader", ["has died", "has stalled"])
def test_a_node_serves_although_its_log_cannot_be_written(fleet, trigger, reader):
    """Trigger: the hub's standard error is a pipe whose reader has died, or has let it fill up."""
    fleet.launch()
    fleet.kill("hub0-0")
    ends = [open(end, mode, buffering=0) for end, mode in zip(os.pipe(), ["rb", "wb"], strict=True)]
    with ends[0] as reading, ends[1] as writing:
        if trigger and reader == "has died":
            reading.close()
        elif trigger:
            writing.write(b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
        hub = fleet.spawn("hub0-0", "hub run out/hub0-0/node.toml", stderr=writing)
        said = fleet.run("pay 1 --to 0 --key payer.key")
        assert said.code == 0, said
        hub.terminate()
        assert hub.wait(30) == 0


def test_a_copy_of_a_store_on_a_read_only_mount_serves_an_exit(fleet, trigger):
    """Trigger: the copy is mounted read-only. The hub and all its validators are gone."""
    fleet.launch("lease_s = 20\npresentation = 12\nbacklog = 2")
    fleet.accept(100)
    fleet.claim()
    fleet.freeze()
    time.sleep(6)
    fleet.kill("hub0-0", *VALIDATORS)
    copy = shutil.copytree(fleet.folder / "out/validator-0/data", fleet.folder / "copy")
    key, address, network = fleet.new_key("copy"), fleet.address(), fleet.folder / fleet.network
    settings = f'folder = "copy"\nkey_file = "copy.key"\nread_only = true\nproofs_listen = "{address}"\n'
    (fleet.folder / "copy.toml").write_text(f'{settings}listen = "{fleet.address()}"\n[network]\n{network.read_text()}')
    network.write_text(f'{network.read_text()}\n[[proof_sources]]\naddress = "{address}"\nkey = "{key}"\n')
    with ExitStack() as mounts:
        if trigger:
            mount("--bind", "-o", "ro", copy, copy)
            mounts.callback(subprocess.run, ["umount", "--lazy", copy])
        fleet.spawn("copy", "validator run copy.toml")
        said = fleet.run("exit --key payer.key")
        assert said.code == 0, said
