"""Groups whose whole machines are restored from snapshots, with their records in /var/tmp."""

import os
import re
import shutil
import signal
import tomllib
import zlib

import pytest

from disks import records_of
from fleet import PRICE, VALIDATORS, require, until, within
from test_replaced_disks import HUB, adopt, awaits_operator, data, records

ONE = ["hub0-0"]
LONG_EPOCH_MS = 1_000_000


def lose_memory(fleet, nodes):
    for node in nodes:
        for record in records_of(data(fleet, node), "/dev/shm"):
            record.write_bytes(b"")


def knows_its_keepers(fleet, node):
    """The note's last byte says that they have signed a root."""
    note = data(fleet, node) / "keepers"
    return note.exists() and note.read_bytes().endswith(b"\1")


def anchors(fleet):
    return {it: it.read_bytes() for node in VALIDATORS for it in data(fleet, node).glob("anchor-*[!p]")}


def put_anchors_back(fleet, earlier):
    """Leaves the validators as if they had been away since."""
    running = [node for node in VALIDATORS if fleet.processes[node].poll() is None]
    fleet.kill(*running)
    for file in anchors(fleet):
        file.write_bytes(earlier[file]) if file in earlier else file.unlink()
    fleet.start(*running)


def snapshot(fleet, nodes):
    """Returns a function that kills the nodes and puts their machines back as they are now.

    With `unnoticed`, no validator has a later anchor.
    """
    until("the nodes", lambda: all(map(fleet.is_ready, nodes)))
    until("their keepers", lambda: all(knows_its_keepers(fleet, node) for node in nodes))
    fleet.kill(*nodes)
    held = anchors(fleet)
    lasting = {it: it.read_bytes() for node in nodes for it in records_of(data(fleet, node), "/var/tmp")}
    for node in nodes:
        shutil.copytree(data(fleet, node), fleet.folder / f"{node}-snapshot")
    fleet.start(*nodes)
    until("the nodes", lambda: all(map(fleet.is_ready, nodes)))

    def restore(unnoticed=False):
        fleet.kill(*nodes)
        if unnoticed:
            put_anchors_back(fleet, held)
        for node in nodes:
            for file in data(fleet, node).iterdir():
                file.unlink()
            shutil.copytree(fleet.folder / f"{node}-snapshot", data(fleet, node), dirs_exist_ok=True)
        lose_memory(fleet, nodes)
        for record, content in lasting.items():
            record.write_bytes(content)

    return restore


def all_say(fleet, nodes, words):
    return all(words in fleet.look(node, "/readyz")[1] for node in nodes)


def has_stopped(fleet, nodes):
    return all_say(fleet, nodes, "stopped for good")


def is_comparing(fleet, nodes):
    return all("It serves once a quorum of validators" in fleet.log(node) for node in nodes)


def test_a_restored_hub_that_lacks_a_root_never_serves(fleet):
    fleet.launch(replicas=3)
    restore = snapshot(fleet, HUB)
    fleet.accept(90)
    fleet.claim()
    fleet.kill("ledger-0", *VALIDATORS)
    restore()
    for _ in range(2):  # The second start finds its records in memory.
        fleet.kill(*HUB)
        for node in HUB:
            (fleet.folder / f"{node}.log").write_text("")
        fleet.start(*HUB)
        until("a decision", lambda: is_comparing(fleet, HUB) or any(map(fleet.is_ready, HUB)))
        assert not any(map(fleet.is_ready, HUB))
    fleet.start(*VALIDATORS)
    assert within(30, lambda: awaits_operator(fleet, HUB))
    adopt(fleet, HUB[0])
    fleet.start("ledger-0")
    assert within(30, lambda: has_stopped(fleet, HUB))


@pytest.mark.parametrize("is_restored", [True, False])
def test_validators_tell_a_restored_hub_from_a_rebooted_one_while_the_ledger_is_away(fleet, is_restored):
    fleet.launch()
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    fleet.claim()
    fleet.kill("ledger-0", *ONE)
    restore() if is_restored else lose_memory(fleet, ONE)
    fleet.start(*ONE)
    until("a decision", lambda: awaits_operator(fleet, ONE) or fleet.is_ready(*ONE))
    assert fleet.is_ready(*ONE) != is_restored


def test_a_rebooted_hub_that_can_ask_nobody_serves_at_its_operators_word(fleet):
    fleet.launch()
    fleet.accept(10)
    fleet.kill("ledger-0", *VALIDATORS, *ONE)
    lose_memory(fleet, ONE)
    fleet.start(*ONE)
    adopt(fleet, *ONE)
    assert within(30, lambda: fleet.is_ready(*ONE))


def test_replicas_that_reboot_in_turn_ask_nobody(fleet):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    fleet.kill("ledger-0", *VALIDATORS)
    for node in HUB:
        fleet.kill(node)
        lose_memory(fleet, [node])
        fleet.start(node)
        assert within(30, lambda: all(map(fleet.is_ready, HUB)))


@pytest.mark.parametrize("holder", ["gateway", "relay", "gateway behind a relay"])
def test_a_hub_that_is_restored_within_an_epoch_stops_at_a_receipt_that_it_lacks(fleet, holder):
    fleet.launch(replicas=3, relays=int("relay" in holder), epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, HUB)
    if "relay" in holder:
        until("the relay", lambda: fleet.is_ready("relay-0"))
    fleet.sell(fleet.gate())
    restore(unnoticed=True)
    if holder == "relay":
        fleet.kill("gate")
    elif "relay" in holder:
        fleet.kill("gate", how=signal.SIGSTOP)
        fleet.kill("relay-0")
        fleet.start("relay-0")
    fleet.start(*HUB)
    if holder == "gateway behind a relay":
        until("the hub and the relay", lambda: all(map(fleet.is_ready, [*HUB, "relay-0"])))
        fleet.kill("gate", how=signal.SIGCONT)
    assert within(30, lambda: has_stopped(fleet, HUB))


def restore_while_the_gateway_is_away(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, ONE)
    fleet.sell(fleet.gate())
    fleet.kill("gate", how=signal.SIGSTOP)
    return restore


@pytest.mark.xfail(reason="known bug: journal/bugs/replicas/hub-restored-with-its-machines.md")
def test_a_hub_that_is_restored_within_an_epoch_stops_with_nobody_to_tell_it(fleet, trigger):
    """Trigger: the machine is restored, and no validator has a later anchor. Else the hub is only killed."""
    restore = restore_while_the_gateway_is_away(fleet)
    restore(unnoticed=True) if trigger else fleet.kill(*ONE)
    fleet.start(*ONE)
    until("a decision", lambda: has_stopped(fleet, ONE) or fleet.is_ready(*ONE))
    assert has_stopped(fleet, ONE) or int(fleet.spent()) == PRICE


def test_such_a_hub_stops_once_the_provider_is_back_and_the_lost_receipt_is_paid(fleet):
    restore_while_the_gateway_is_away(fleet)(unnoticed=True)
    fleet.start(*ONE)
    until("the hub", lambda: fleet.is_ready(*ONE))
    fleet.kill("gate", how=signal.SIGCONT)
    assert within(30, lambda: has_stopped(fleet, ONE))
    fleet.freeze()
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    assert fleet.balance("payee") == PRICE


def test_a_restored_ledger_waits_for_its_operator_if_validators_hold_a_later_anchor(fleet):
    fleet.launch()
    restore = snapshot(fleet, ["ledger-0"])
    fleet.accept(10)
    fleet.claim()
    restore()
    fleet.start("ledger-0")
    until("a decision", lambda: awaits_operator(fleet, ["ledger-0"]) or fleet.is_ready("ledger-0"))
    assert not fleet.is_ready("ledger-0")
    assert within(30, lambda: "hold an anchor that this group lacks" in fleet.log("ledger-0"))


def name_in_0_2_0(fleet, record):
    """That release named a machine's records after `replica.listen`."""
    listen = tomllib.loads((fleet.folder / "out/hub0-0/node.toml").read_text())["replica"]["listen"]
    name, count = re.subn(r"(?<=[0-9a-f]{64}-)[0-9a-f]{8}", f"{zlib.crc32(listen.encode()):08x}", record.name)
    require(count == 1, record)
    renamed = record.with_name(name)
    renamed.with_suffix(".folder").symlink_to(data(fleet, *ONE).resolve())
    return renamed


def test_a_stale_record_of_an_earlier_release_does_not_replace_the_current_one(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    fleet.kill(*ONE, how=signal.SIGTERM)
    (record,) = records_of(data(fleet, *ONE), "/var/tmp")
    current = record.read_bytes()
    restore()
    os.utime(shutil.copy(record, name_in_0_2_0(fleet, record)), (0, record.stat().st_mtime - 60))
    record.write_bytes(current)
    fleet.start(*ONE)
    until("a decision", lambda: fleet.processes["hub0-0"].poll() or fleet.is_ready(*ONE))
    assert "this disk is older" in fleet.log(*ONE)


def test_a_machine_that_was_left_under_an_earlier_release_does_not_vouch_for_a_later_backup(fleet):
    """That release raised no generation at a move, so both machines' records have the same one."""
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    fleet.kill(*ONE, how=signal.SIGTERM)
    (record,) = records_of(data(fleet, *ONE), "/var/tmp")
    of_the_first_machine = record.read_bytes()
    for each in records(fleet, *ONE):
        each.rename(name_in_0_2_0(fleet, each))
    fleet.start(*ONE)
    assert_no_later_backup_serves_with(fleet, record, of_the_first_machine)


def assert_no_later_backup_serves_with(fleet, record, content):
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    restore()
    record.write_bytes(content)
    fleet.start(*ONE)
    until("a decision", lambda: awaits_operator(fleet, ONE) or fleet.is_ready(*ONE))
    assert not fleet.is_ready(*ONE)


def test_a_stale_record_in_memory_does_not_lower_the_watermark(fleet):
    """In between, the replica ran with a /dev/shm of its own. Only its folder is restored."""
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    fleet.kill(*ONE, how=signal.SIGTERM)
    (record,) = records_of(data(fleet, *ONE), "/dev/shm")
    stale, backup = record.read_bytes(), shutil.copytree(data(fleet, *ONE), fleet.folder / "backup")
    fleet.start(*ONE)
    fleet.accept(90)
    fleet.kill(*ONE, how=signal.SIGTERM)
    shutil.rmtree(data(fleet, *ONE))
    backup.rename(data(fleet, *ONE))
    record.write_bytes(stale)
    fleet.start(*ONE)
    until("a decision", lambda: fleet.processes["hub0-0"].poll() or fleet.is_ready(*ONE))
    assert "this disk is older" in fleet.log(*ONE)


def test_a_watermark_that_a_run_did_not_keep_does_not_vouch_for_that_runs_backup(fleet):
    """That run had a /var/tmp of its own."""
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    fleet.kill(*ONE, how=signal.SIGTERM)
    (record,) = records_of(data(fleet, *ONE), "/var/tmp")
    outdated = record.read_bytes()
    record.write_bytes(b"")
    fleet.start(*ONE)
    assert_no_later_backup_serves_with(fleet, record, outdated)
