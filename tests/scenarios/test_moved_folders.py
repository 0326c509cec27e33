"""A machine's record outlasts a run elsewhere, and must not then let a backup from before that run serve."""

import shutil
import signal
import time
from pathlib import Path

import pytest

from disks import records_of
from file_systems import preloading
from fleet import VALIDATORS, until, within
from test_corroboration import serves
from test_replaced_disks import HUB, adopt, awaits_operator, data, restart
from test_restored_machines import LONG_EPOCH_MS, ONE, has_stopped, is_comparing, knows_its_keepers, lose_memory


def stop_and_hide_var_tmp(fleet, node):
    """Returns a function that brings back that /var/tmp and the folder as it is now, after a reboot."""
    fleet.kill(node, how=signal.SIGTERM)
    backup = shutil.copytree(data(fleet, node), fleet.folder / f"{node}-backup")
    left_behind = {record: record.read_bytes() for record in records_of(data(fleet, node), "/var/tmp")}
    for record in left_behind:
        record.write_bytes(b"")

    def restore():
        shutil.rmtree(data(fleet, node))
        backup.rename(data(fleet, node))
        for record, content in left_behind.items():
            record.write_bytes(content)
        lose_memory(fleet, [node])

    return restore


@pytest.mark.parametrize("nodes", [ONE, HUB], ids=["one", "three"])
def test_a_backup_from_before_a_run_with_a_private_var_tmp_does_not_serve(fleet, nodes):
    fleet.launch(replicas=len(nodes), epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    until("the hub", lambda: all(map(fleet.is_ready, nodes)))
    restores = [stop_and_hide_var_tmp(fleet, node) for node in nodes]
    fleet.start(*nodes)
    fleet.accept(90)
    fleet.kill(*nodes)
    for restore in restores:
        restore()
    fleet.start(*nodes)

    def refuses(node):
        return has_stopped(fleet, [node]) or awaits_operator(fleet, [node])

    until("a decision", lambda: all(map(refuses, nodes)) or any(map(fleet.is_ready, nodes)))
    assert not any(map(fleet.is_ready, nodes))


def test_a_moved_hub_that_reaches_no_validator_waits_through_a_restart_for_its_operators_word(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    fleet.kill(*VALIDATORS)
    stop_and_hide_var_tmp(fleet, *ONE)
    for _ in range(2):
        fleet.kill(*ONE)
        (fleet.folder / "hub0-0.log").write_text("")
        fleet.start(*ONE)
        until("a decision", lambda: is_comparing(fleet, ONE) or fleet.is_ready(*ONE))
        assert not fleet.is_ready(*ONE)
    adopt(fleet, *ONE)
    assert within(30, lambda: fleet.is_ready(*ONE))


def test_replicas_move_one_at_a_time_without_the_ledger_or_the_validators(fleet):
    fleet.launch(replicas=3, epoch_ms=LONG_EPOCH_MS)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    fleet.kill("ledger-0", *VALIDATORS)
    for node in HUB:
        stop_and_hide_var_tmp(fleet, node)
        fleet.start(node)
        assert within(30, lambda: all(map(fleet.is_ready, HUB)))


@pytest.mark.parametrize("node", [*ONE, "ledger-0", VALIDATORS[0]])
def test_a_node_syncs_the_files_of_a_copied_folder_before_it_is_ready(fleet, monkeypatch, node):
    fleet.launch()
    fleet.accept(10)
    fleet.kill(node, how=signal.SIGTERM)
    shutil.copytree(data(fleet, node).rename(fleet.folder / "former"), data(fleet, node))
    copied = {file.name: file.stat().st_ino for file in data(fleet, node).iterdir() if file.stat().st_size}
    monkeypatch.setenv("LD_PRELOAD", preloading(Path(__file__).with_name("listed_syncs.c"), fleet.folder)["LD_PRELOAD"])
    fleet.start(node)
    until("the node", lambda: fleet.is_ready(node))
    log = fleet.log(node)
    assert copied
    assert not [name for name, inode in copied.items() if f"synced inode {inode}." not in log]


def test_a_backup_from_before_moves_in_turn_does_not_serve(fleet, trigger):
    """No root is signed meanwhile. Trigger: the ledger is away too."""
    fleet.launch(replicas=3, epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    until("the hub", lambda: all(fleet.is_ready(node) and knows_its_keepers(fleet, node) for node in HUB))
    fleet.kill(*["ledger-0"] * trigger)
    restores = []
    for node in HUB:
        restores.append(stop_and_hide_var_tmp(fleet, node))
        fleet.start(node)
        until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    restart(fleet, HUB[0])  # Its new session is an entry that no backup has.
    time.sleep(2)
    fleet.kill(*HUB)
    for restore in restores:
        restore()
    fleet.start(*HUB)
    assert not serves(fleet, HUB)
