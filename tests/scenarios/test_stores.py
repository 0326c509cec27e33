"""Restarts, backups and `forget-store` lose no receipt and no credit, and hold up no payment."""

import re
import shutil
import signal
import socket
import sqlite3
import time
from contextlib import closing, suppress

import pytest

from disks import slow_syncs
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, require, until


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


@pytest.mark.parametrize("service", ["gateway", "facilitator"])
def test_a_service_that_waits_to_start_holds_no_call_of_a_load_balancer(fleet, trigger, service):
    """Trigger: the ledger is down at the start."""
    fleet.launch()
    fleet.write_gate_config()
    address = f"{fleet.host}:8402"
    facilitator = f"facilitator --key shop.key --listen {address} --origin http://{address}"
    fleet.kill(*["ledger-0"] * trigger)
    fleet.spawn("service", "gate gate.toml" if service == "gateway" else facilitator)
    if trigger:
        until("the wait", lambda: "waiting for the ledger" in fleet.log("service"))
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((fleet.host, 8402)).close()
        fleet.start("ledger-0")
    until("its start", lambda: "listening on" in fleet.log("service"))
    socket.create_connection((fleet.host, 8402)).close()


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


def test_accept_recovers_a_step_after_forget_store(fleet, trigger):
    """Trigger: `forget-store` is run, and the same store goes on."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    fleet.accept(100)
    voucher = fleet.voucher(30)
    proxy.mutes_after = 3
    said = fleet.run(f"accept {voucher} {fleet.request()} --price 30 --key shop.key")
    proxy.mutes_after = None
    require(said.code == 3, said)
    attempt = re.search(r"--attempt (\w+)", said.out + said.err)[1]
    fleet.claim()
    require(fleet.balance("payee") == 130)
    if trigger:
        fleet.do("forget-store --key shop.key")
    fleet.accept(100)
    fleet.claim()
    fleet.freeze()
    said = fleet.run(f"accept {voucher} --price 30 --attempt {attempt} --key shop.key")
    assert said.code != 1 and "paid 30" in said.out, f"paid {fleet.balance('payee')}; {said}"


def test_accept_does_not_recover_a_step_out_of_another_stores_sale(fleet, trigger):
    """Trigger: the voucher that the hub never saw is asked about after a gateway has sold. Else none sold."""
    fleet.launch(SHORT_WINDOW)
    fleet.accept(100)
    fleet.claim()
    voucher = fleet.voucher(30)
    fleet.kill("hub0-0")
    said = fleet.run(f"accept {voucher} {fleet.request()} --price 30 --key shop.key")
    require(said.code == 3, said)
    attempt = re.search(r"--attempt (\w+)", said.out + said.err)[1]
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.do("forget-store --key shop.key")
    if trigger:
        fleet.sell(fleet.gate())
        fleet.kill("gate", how=signal.SIGTERM)
        fleet.do("forget-store --key shop.key")
    fleet.freeze()
    said = fleet.run(f"accept {voucher} --price 30 --attempt {attempt} --key shop.key")
    assert said.code != 0, f"all that the payer paid has bought work, but {said}"
