"""A restored ledger, beside a hub that has read what it lacks."""

import signal
import time

from fleet import VALIDATORS, require, until, within
from test_corroboration import LEDGER, THREE_LEDGERS, plan_three_ledgers, reboot, serves
from test_newest_disks import keep_machine, transfer
from test_replaced_disks import adopt, awaits_operator, data
from test_restored_machines import ONE, anchors, knows_its_keepers, snapshot


def test_a_ledger_that_lacks_blocks_which_a_running_hub_has_read_does_not_serve(fleet):
    """The validators are down while those blocks are made, and come back with the restored ledger."""
    fleet.launch()
    fleet.accept(10), fleet.claim()
    fleet.kill(*VALIDATORS)
    fleet.kill(*LEDGER, how=signal.SIGSTOP)
    put_back = keep_machine(fleet, *LEDGER)
    fleet.kill(*LEDGER, how=signal.SIGCONT)
    transfer(fleet)
    paid = fleet.balance("payee")
    put_back()
    fleet.start(*LEDGER, *VALIDATORS)
    until("a decision", lambda: awaits_operator(fleet, LEDGER) or fleet.is_ready(*LEDGER))
    assert not fleet.is_ready(*LEDGER) or fleet.balance("payee") == paid


def keep_running_machines(fleet, nodes):
    until("their keepers", lambda: all(knows_its_keepers(fleet, node) for node in nodes))
    fleet.kill(*nodes, how=signal.SIGSTOP)
    restores = [keep_machine(fleet, node) for node in nodes]
    fleet.kill(*nodes, how=signal.SIGCONT)
    return restores


def held_by_the_hub(fleet):
    file = data(fleet, *ONE) / "ledger-anchor"
    return file.exists() and file.read_bytes()


def until_the_hub_holds_a_later_block(fleet):
    fleet.reach(fleet.height() + 1)
    for _ in range(2):
        before = held_by_the_hub(fleet)
        until("the hub's anchor", lambda before=before: held_by_the_hub(fleet) != before)


def test_a_restored_ledger_stops_when_the_only_hub_that_knows_returns(fleet):
    fleet.launch()
    until("its keepers", lambda: knows_its_keepers(fleet, *LEDGER))
    fleet.kill(*VALIDATORS)
    (put_back,) = keep_running_machines(fleet, LEDGER)
    until_the_hub_holds_a_later_block(fleet)
    put_back()
    fleet.kill(*ONE)
    fleet.start(*VALIDATORS, *LEDGER)
    require(serves(fleet, LEDGER), "nobody who answers knows better")
    fleet.start(*ONE)
    assert within(20, lambda: awaits_operator(fleet, LEDGER))


def test_elections_do_not_put_off_the_anchor_that_a_hub_keeps(fleet):
    """The validators are down, and each leader is stopped as soon as the last one is back."""
    plan_three_ledgers(fleet)
    fleet.launch()
    until("the ledger", lambda: all(fleet.is_ready(it) and knows_its_keepers(fleet, it) for it in THREE_LEDGERS))
    fleet.kill(*VALIDATORS)
    restores, began = keep_running_machines(fleet, THREE_LEDGERS), time.monotonic()
    while time.monotonic() < began + 4:
        for node in THREE_LEDGERS:
            fleet.kill(node, how=signal.SIGTERM)
            fleet.start(node)
            until("the replica", lambda node=node: fleet.is_ready(node))
    fleet.kill(*THREE_LEDGERS)
    for restore in restores:
        restore()
    fleet.start(*VALIDATORS, *THREE_LEDGERS)
    assert not serves(fleet, THREE_LEDGERS)


def test_a_void_anchor_at_a_hub_holds_the_ledger_back_only_until_validators_answer(fleet):
    """The hub is down during the adoption, and is the first to answer after a power cut."""
    fleet.launch()
    restore = snapshot(fleet, LEDGER)
    fleet.kill(*VALIDATORS)
    until_the_hub_holds_a_later_block(fleet)
    fleet.kill(*ONE)
    fleet.start(*VALIDATORS)
    restore()
    fleet.start(*LEDGER)
    require(not serves(fleet, LEDGER), "the validators object")
    before = anchors(fleet)
    adopt(fleet, *LEDGER)
    until("the new anchors", lambda: sum(before.get(it) != now for it, now in anchors(fleet).items()) >= 4)
    fleet.kill(*VALIDATORS, *LEDGER)
    fleet.start(*ONE)
    reboot(fleet, LEDGER)
    until("the hub's objection", lambda: awaits_operator(fleet, LEDGER))
    fleet.start(*VALIDATORS)
    assert within(20, lambda: fleet.is_ready(*LEDGER))
