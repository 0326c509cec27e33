"""Restarts, members, backups and `forget-store` lose no receipt and no credit, and hold up no payment."""

import shutil
import signal
import sqlite3
import time
from contextlib import closing, suppress

import pytest

from disks import slow_syncs
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, until, within


def instances(fleet, holder=""):
    count = f'"{fleet.host}:8404"'
    return (
        lambda: fleet.gate("holder", 8402, f"count_listen = {count}\n{holder}"),
        lambda: fleet.gate("member", 8403, f"count_address = {count}"),
    )


def back_up(fleet, name):
    with closing(sqlite3.connect(fleet.store(name))) as store:
        store.execute("VACUUM INTO ?", [str(fleet.folder / "copy.receipts")])


def restore(fleet, name):
    store = fleet.store(name)
    for file in store.parent.iterdir():
        file.unlink()
    shutil.copy(fleet.folder / "copy.receipts", store)


def lose_an_answer_and_freeze(fleet, proxy, gate):
    payment = fleet.payment(gate)
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gate}/work", payment, timeout=1)
    fleet.claim()
    fleet.freeze()
    time.sleep(1)
    proxy.mutes_after = None


def test_a_member_proves_a_short_root_while_the_holder_is_away(fleet, trigger):
    """Trigger: the holder is away when a restored hub posts a root without the member's receipt."""
    fleet.launch(SHORT_WINDOW)
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    time.sleep(3)
    data, copy = fleet.folder / "out/hub0-0/data", fleet.folder / "hub-copy"
    fleet.kill("hub0-0", how=signal.SIGTERM)
    shutil.copytree(data, copy)
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.sell(member)
    time.sleep(1.5)
    fleet.kill("hub0-0", *["holder"] * trigger)
    shutil.rmtree(data)
    shutil.copytree(copy, data)
    fleet.start(*VALIDATORS)
    options = f"--unsafe-skip-restart-barrier --http {fleet.monitor('hub0-0')}"
    fleet.spawn("hub0-0", f"hub run out/hub0-0/node.toml {options}")
    within(60, lambda: fleet.balance("payee") == 2 * PRICE)
    seen = fleet.run(f"statement --key shop.key --receipts {fleet.store('member')}")
    left = fleet.run("withdraw --key payer.key")
    if trigger:
        start_holder()
        within(30, lambda: fleet.balance("payee") == 2 * PRICE)
    paid = fleet.balance("payee")
    assert paid == 2 * PRICE, f"paid {paid} of {2 * PRICE}; the member's statement: {seen}; the payer: {left}"


@pytest.mark.parametrize("forget", [False, True])
def test_a_members_backup_does_not_cost_a_later_lost_answer_its_credit(fleet, trigger, forget):
    """Trigger: a stopped member is started on its backup, which is complete. Else on its own files."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    for gate in holder, member, member:
        fleet.sell(gate)
    fleet.claim()
    fleet.kill("member", how=signal.SIGTERM)
    back_up(fleet, "member")
    if trigger:
        restore(fleet, "member")
        if forget:
            fleet.do("forget-store --key shop.key")
    start_member()
    fleet.sell(member)
    lose_an_answer_and_freeze(fleet, proxy, holder)
    until("the decision", lambda: fleet.metrics("holder")["till_undecided"] == 0)
    paid, received = fleet.balance("payee"), fleet.received("holder") + fleet.received("member")
    assert paid == received, f"the payer paid {paid}, and has work or credit for {received}; nothing is undecided"


def test_a_backup_that_was_looked_at_is_still_a_backup(fleet, trigger):
    """Trigger: the provider checks its backup with `sales`. It later has to restore that backup twice."""
    fleet.launch()

    def start():
        return fleet.gate(settings="cap = 1000")

    gate = start()
    fleet.sell(gate)
    back_up(fleet, "gate")
    backup = (fleet.folder / "copy.receipts").read_bytes()
    if trigger:
        fleet.do("sales --key shop.key --receipts copy.receipts")
    fleet.kill("gate", how=signal.SIGTERM)
    restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    start()
    for _ in range(4):
        for _ in range(3):
            fleet.sell(gate)
        fleet.claim()
        time.sleep(3)
    fleet.kill("gate", how=signal.SIGTERM)
    assert (fleet.folder / "copy.receipts").read_bytes() == backup, "`sales` changed the backup"
    restore(fleet, "gate")
    fleet.spawn("probe", "gate gate.toml")
    time.sleep(5)
    refused = fleet.processes["probe"].poll() is not None
    fleet.kill("probe", how=signal.SIGTERM)
    if refused:
        fleet.do("forget-store --key shop.key")
    start()
    time.sleep(4)
    fleet.kill(*VALIDATORS)
    sold = 0
    while sold < 30 and fleet.buy(gate)[0] == 200:
        sold += 1
    assert refused and sold * PRICE <= 1000, f"backup refused: {refused}; {sold * PRICE} sold with no root, cap 1000"


def test_forget_store_just_before_a_freeze_does_not_hide_a_receipt(fleet, trigger):
    """Trigger: `forget-store` is run while the hub is down, and not yet frozen."""
    fleet.launch(SHORT_WINDOW)
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    fleet.kill("gate", how=signal.SIGTERM)
    old, said = fleet.store(), {}
    if trigger:
        said["forget"] = fleet.run(f"forget-store --key shop.key --receipts {old} --json")
    name = "new" if trigger and said["forget"].code == 0 else "gate"
    fleet.gate(name)
    closes = fleet.freeze()
    said["watch old"] = fleet.run(f"claim --watch --key shop.key --receipts {old}", seconds=5)
    for command in "exit --hub 0", "claim --wait", "statement":
        said[command] = fleet.run(f"{command} --key shop.key --receipts {fleet.store(name)}")
    fleet.reach(closes + 1)
    paid = fleet.balance("payee")
    assert paid == PRICE, f"paid {paid} of {PRICE}; " + "; ".join(f"{k}: {v}" for k, v in said.items())


def test_forget_store_does_not_take_a_members_store_for_the_holders(fleet, trigger):
    """Trigger: `forget-store` is given the member's store, while the holder's has a receipt to present."""
    fleet.launch(SHORT_WINDOW)
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(member)
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(holder))
    fleet.kill("member", "holder", how=signal.SIGTERM)
    fleet.freeze()
    said = fleet.run(f"forget-store --key shop.key --receipts {fleet.store('member' if trigger else 'holder')}")
    left = fleet.run("exit --hub 0 --key shop.key")
    assert said.code != 0, f"paid {fleet.balance('payee')} of {2 * PRICE}; forget-store: {said}; exit: {left}"


def test_a_gateway_that_outlives_forget_store_is_not_left_unnamed(fleet, trigger):
    """Trigger: `forget-store` is run while the gateway runs."""
    fleet.launch(SHORT_WINDOW)
    gate = fleet.gate()
    fleet.sell(gate)
    if trigger:
        fleet.do("forget-store --key shop.key")
    time.sleep(70)  # It checks its name each minute.
    if fleet.processes["gate"].poll() is not None:
        fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.freeze()
    said = fleet.run("exit --hub 0 --key shop.key")
    paid = fleet.balance("payee")
    assert said.code != 0 or paid == 2 * PRICE, f"paid {paid} of {2 * PRICE}; {said}"


@pytest.mark.xfail(reason="known bug: journal/bug-new-member-stopped-after-its-holder.md")
def test_nothing_waits_for_a_member_that_was_stopped_while_the_holder_was_away(fleet, trigger):
    """Trigger: the holder is stopped before the member, and not after it. Only the holder comes back."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    for gate in holder, member:
        fleet.sell(gate)
    fleet.claim()
    fleet.kill(*(("holder", "member") if trigger else ("member", "holder")), how=signal.SIGTERM)
    start_holder()
    fleet.sell(holder)
    lose_an_answer_and_freeze(fleet, proxy, holder)
    within(70, lambda: fleet.received("holder") == 3 * PRICE)
    paid, received = fleet.balance("payee"), fleet.received("holder") + fleet.received("member")
    assert paid == received, f"paid {paid}, with work or credit for {received}"


def test_a_member_that_nobody_can_pay_is_not_ready(fleet, trigger):
    """Trigger: the fleet has a second hub, through which nobody has paid. The holder is dead."""
    fleet.launch(hubs=1 + trigger)
    fleet.do(f"deposit 5000 --hub {int(trigger)} --key other.key")
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    time.sleep(15)
    fleet.kill("holder")
    until("a refusal", lambda: fleet.buy(member)[0] != 200)
    time.sleep(20)
    ready = fleet.look("member", "/readyz")
    answers = [fleet.buy(member, fleet.payment(member, payer=it))[0] for it in ("payer", "other")]
    spent = fleet.json("status --key other.key")["account"]["spent"]
    assert ready[0] != 200 or 200 in answers, f"{ready}; the two hubs' payers got {answers}; the second paid {spent}"


def test_a_restarted_gateway_that_is_ready_serves_without_the_ledger(fleet, trigger):
    """Trigger: the gateway was restarted, and has had no payment since, when the ledger stops."""
    fleet.launch(epoch_ms=2000)
    gate = fleet.gate()
    fleet.sell(gate)
    fleet.kill("gate")
    fleet.gate()
    until("the gateway to be ready", lambda: fleet.is_ready("gate"))
    if not trigger:
        fleet.sell(gate)
    time.sleep(3)
    payment = fleet.payment(gate)
    fleet.kill("ledger-0")
    began = time.monotonic()
    status, body = fleet.buy(gate, payment)
    took, ready = time.monotonic() - began, fleet.look("gate", "/readyz")
    assert status == 200 and took < 10, f"status {status} after {took:.0f} s, with /readyz {ready}: {body[:200]}"


def test_a_watcher_that_starts_while_the_ledger_is_away_waits_for_it(fleet, trigger):
    """Trigger: the ledger is down for the first 40 s of the watcher's life."""
    fleet.launch()
    if trigger:
        fleet.kill("ledger-0")
    watcher = fleet.spawn("watcher", "claim --watch --key shop.key")
    time.sleep(40)
    assert watcher.poll() is None, f"exit code {watcher.poll()}: {fleet.log('watcher')}"


def test_a_gateway_that_starts_while_the_ledger_is_away_sells_once_it_is_back(fleet, trigger):
    """Trigger: the ledger is down for the first 40 s after the gateway's restart."""
    fleet.launch()
    gate = fleet.gate()
    fleet.kill("gate", *["ledger-0"] * trigger)
    process = fleet.spawn("gate", "gate gate.toml")
    time.sleep(40)
    assert process.poll() is None, f"exit code {process.poll()}: {fleet.log('gate')}"
    fleet.start(*["ledger-0"] * trigger)
    until("the gateway", lambda: fleet.log("gate").count("listening on") == 2)
    fleet.sell(gate)


@pytest.mark.parametrize("line", ["gate gate.toml", "claim --watch --key shop.key"], ids=["gateway", "watcher"])
def test_a_service_whose_ledger_goes_away_in_the_middle_of_its_start_waits_for_it(fleet, trigger, line):
    """Trigger: the ledger stops while the service makes its store, which is between two of its lookups."""
    fleet.launch()
    fleet.write_gate_config()
    environment, delay_ms = slow_syncs(fleet)
    delay_ms.write_text("3000")
    service = fleet.spawn("service", line, env=environment)
    until("the store", lambda: any(fleet.folder.glob("*.receipts*")) or any(fleet.folder.glob("gate-data/*/*")))
    fleet.kill(*["ledger-0"] * trigger)
    delay_ms.unlink()

    def has_said(*words):
        assert service.poll() is None, f"exit code {service.poll()}: {fleet.log('service')}"
        return any(word in fleet.log("service") for word in words)

    until("the service", lambda: has_said("waiting for the ledger", "listening on", "Watching"))
    fleet.start(*["ledger-0"] * trigger)
    until("its start", lambda: has_said("listening on", "Watching"))


def test_a_member_that_restarts_before_its_holder_needs_no_validator(fleet, trigger):
    """Trigger: all validators are paused."""
    fleet.launch()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    for gate in [holder, member] * 3:
        fleet.sell(gate)
    time.sleep(6)
    fleet.kill(*VALIDATORS * trigger, how=signal.SIGSTOP)
    fleet.kill("holder", "member")
    start_member()
    time.sleep(1)
    start_holder()
    fleet.sell(holder)
    assert within(10, lambda: fleet.buy(member)[0] == 200), fleet.buy(member)
