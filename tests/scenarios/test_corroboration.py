"""Whose word holds a rebooted group back, and for how long."""

import re
import shutil
import signal

from disks import records_of
from fleet import PORTS, VALIDATORS, require, until, within
from test_replaced_disks import HUB, adopt, awaits_operator, data
from test_restored_machines import LONG_EPOCH_MS, ONE, is_comparing, lose_memory, snapshot

LEDGER = ["ledger-0"]
THREE_LEDGERS = [f"ledger-{index}" for index in range(3)]


def serves(fleet, nodes):
    until("a decision", lambda: awaits_operator(fleet, nodes) or any(map(fleet.is_ready, nodes)))
    return any(map(fleet.is_ready, nodes))


def waits_for_validators(fleet, nodes):
    until("a decision", lambda: is_comparing(fleet, nodes) or any(map(fleet.is_ready, nodes)))
    return not any(map(fleet.is_ready, nodes))


def restart(fleet, *nodes):
    fleet.kill(*nodes)
    fleet.start(*nodes)


def reboot(fleet, nodes):
    fleet.kill(*nodes)
    lose_memory(fleet, nodes)
    fleet.start(*nodes)


def restore_the_ledger(fleet, nodes):
    fleet.launch()
    restore = snapshot(fleet, nodes)
    fleet.accept(10)
    fleet.claim()
    fleet.reach(fleet.height() + 2)
    restore()


def test_validators_hold_back_a_restored_ledger_whose_hub_cannot(fleet):
    restore_the_ledger(fleet, LEDGER)
    fleet.kill(*ONE)
    fleet.start(*LEDGER)
    assert not serves(fleet, LEDGER)


def test_a_restart_does_not_end_a_refusal_and_an_operator_does(fleet):
    restore_the_ledger(fleet, LEDGER)
    fleet.start(*LEDGER)
    require(not serves(fleet, LEDGER), "the validators object")
    fleet.kill(*ONE, *VALIDATORS)
    restart(fleet, *LEDGER)
    assert waits_for_validators(fleet, LEDGER)
    adopt(fleet, *LEDGER)
    assert within(30, lambda: fleet.is_ready(*LEDGER))


def plan_three_ledgers(fleet):
    write_file = fleet.write_file

    def write_three_ledgers():
        fleet.ledger += [fleet.site(*PORTS["ledger"]) for _ in range(3 - len(fleet.ledger))]
        write_file()

    fleet.write_file = write_three_ledgers


def test_a_replica_that_hears_no_validator_does_not_overrule_peers_that_did(fleet):
    plan_three_ledgers(fleet)
    *early, late = nodes = THREE_LEDGERS
    restore_the_ledger(fleet, nodes)
    fleet.start(*nodes)
    require(not serves(fleet, nodes), "the validators object")
    fleet.kill(*ONE, *VALIDATORS, late)
    fleet.start(late)
    assert not serves(fleet, [late])
    assert not within(3, lambda: any(map(fleet.is_ready, [*early, late])))


def roots_signed(fleet, validator):
    return fleet.metrics(validator).get('validator_roots_signed_total{hub="0"}', 0)


def test_a_restored_hub_waits_for_validators_that_start_with_the_ledger(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    restore = snapshot(fleet, ONE)
    fleet.accept(90)
    signed = {it: roots_signed(fleet, it) for it in VALIDATORS}
    fleet.kill(*LEDGER)
    config = fleet.folder / "out/hub0-0/node.toml"
    settings = config.read_text()
    config.write_text(re.sub(r"(?m)^epoch_ms = .*", "epoch_ms = 500", settings))
    restart(fleet, *ONE)
    until("a root that cannot land", lambda: sum(roots_signed(fleet, it) > signed[it] for it in VALIDATORS) >= 3)
    config.write_text(settings)
    restart(fleet, *VALIDATORS)
    fleet.kill(*VALIDATORS, how=signal.SIGSTOP)
    restore()
    fleet.start(*ONE, *LEDGER)
    until("the hub's wait", lambda: is_comparing(fleet, ONE))
    adopt(fleet, *LEDGER)
    until("the ledger", lambda: fleet.is_ready(*LEDGER))
    has_served = within(4, lambda: fleet.is_ready(*ONE))
    fleet.kill(*VALIDATORS, how=signal.SIGCONT)
    assert not has_served
    assert not serves(fleet, ONE)


def test_validators_that_have_crashed_still_speak_for_a_rebooted_hub(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS)
    fleet.accept(10)
    restart(fleet, *VALIDATORS)
    until("their doubt", lambda: all(fleet.metrics(it).get('validator_faulty{hub="0"}') for it in VALIDATORS))
    fleet.kill(*LEDGER)
    reboot(fleet, ONE)
    assert within(30, lambda: fleet.is_ready(*ONE))


def test_a_follower_refuses_a_wrong_hot_key_while_the_ledger_is_away(fleet):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    within(10, lambda: any(data(fleet, *ONE).glob("hot-key-*")))
    fleet.kill(*LEDGER, *ONE)
    shutil.copy(fleet.folder / "other.key", fleet.folder / "out/hub0-0/hub.key")
    fleet.start(*ONE)
    assert within(30, lambda: "`key_file` holds" in fleet.log(*ONE))


def test_a_validator_that_moves_away_and_back_counts_as_faulty(fleet):
    fleet.launch(epoch_ms=6000)
    fleet.accept(10)
    moved, faulty = VALIDATORS[0], 'validator_faulty{hub="0"}'
    until("the validator", lambda: fleet.is_ready(moved))
    fleet.kill(*VALIDATORS[2:], moved, how=signal.SIGTERM)
    folder = fleet.folder / fleet.folders[moved]
    left = shutil.copytree(folder, fleet.folder / "left")
    first_machine = {it: it.read_bytes() for it in records_of(data(fleet, moved), "/var/tmp")}
    for record in first_machine:
        record.write_bytes(b"")
    fleet.start(moved)
    until("a signature", lambda: roots_signed(fleet, moved))
    fleet.kill(*ONE, moved)
    shutil.rmtree(folder)
    left.rename(folder)
    for record, content in first_machine.items():
        record.write_bytes(content)
    fleet.start(moved)
    assert within(10, lambda: fleet.metrics(moved).get(faulty))
