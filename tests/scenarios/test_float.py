"""Credit stays in the provider's float until it is spent or refunded, and a thief of the hot key does bounded harm."""

import shutil
import signal

import pytest

from fleet import FEE, PRICE, until, within
from test_refunds_once import CALLS, CREDIT, refund, release
from test_stores import back_up

ASK = "refund --to {} --key payer.key --account 0/0 --wait-s {}"


def as_payee(fleet, options):
    fleet.do(f"transfer {FEE} --to {fleet.keys['payee']} --key other.key")
    fleet.do(f"float --provider 0 {options} --key payee.key")


def gauge(fleet, name, gate="gate"):
    return fleet.metrics(gate)[f"till_{name}"]


def test_a_claim_leaves_the_credit_in_the_float_until_it_is_spent(fleet, shop):
    fleet.launch()
    shop.sell(gate := fleet.gate(settings="claim_every_s = 2"), 21)
    assert within(30, lambda: (fleet.balance("payee"), fleet.float()["held"]) == (PRICE, 20 * PRICE))
    files = f"--receipts {fleet.store()}"
    assert fleet.json(f"statement --key shop.key {files}")["float"]["held"] == 20 * PRICE
    books = fleet.json(f"books {files}")["all_time"]
    assert [int(books[it]) for it in ("paid", "float", "to_payee")] == [21 * PRICE, 20 * PRICE, PRICE]
    assert shop.spend_credit(gate) == 20
    assert within(30, lambda: (fleet.balance("payee"), fleet.float()["held"]) == (21 * PRICE, 0))


def test_a_strangers_claim_leaves_the_credit_and_its_refund_costs_the_hot_key_nothing(fleet, shop):
    fleet.launch()
    shop.sell(gate := fleet.gate(), CALLS)
    until("the target", lambda: fleet.float()["target"] == CREDIT)
    fleet.kill("gate"), fleet.claim(), fleet.gate()
    before = fleet.balance("shop"), fleet.balance("payer")
    assert refund(fleet, gate) == CREDIT
    assert (fleet.balance("shop"), fleet.balance("payer") - CREDIT + FEE) == before
    assert (fleet.balance("payee"), fleet.float()["held"]) == (PRICE, 0)


@pytest.mark.parametrize("lack", ["the ceiling", "the float", "fees"])
def test_a_refund_waits_with_an_alert_and_its_credit_stays_whole(fleet, shop, lack):
    fleet.launch()
    shop.sell(gate := fleet.gate(), CALLS)
    fleet.kill("gate", how=signal.SIGTERM)
    if lack == "the ceiling":
        as_payee(fleet, "--ceiling 0")
    elif lack == "the float":
        fleet.claim(), as_payee(fleet, "--target 0")
    else:
        fleet.leave_fees(50)
    before = fleet.balance("payer")
    assert fleet.run(ASK.format(fleet.gate(), 0)).code == 3
    alert = "refunds_at_ceiling" if lack == "the ceiling" else "refunds_unfunded"
    until("the alert", lambda: gauge(fleet, alert) == CREDIT and "refunds are waiting" in fleet.log("gate"))
    shop.sell(gate, 0)
    assert (shop.credit(gate), fleet.balance("payer")) == (CREDIT - PRICE, before)
    fleet.kill("gate"), fleet.gate()
    if lack == "the ceiling":
        as_payee(fleet, f"--ceiling {CREDIT}")
    elif lack == "the float":
        fleet.do(f"float --provider 0 --fund {CREDIT} --key other.key")
    else:
        fleet.do(f"transfer {10 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert within(60, lambda: fleet.balance("payer") == before + CREDIT - PRICE - FEE)
    assert within(10, lambda: gauge(fleet, alert) == 0)


def test_a_refund_above_the_ceiling_takes_no_more_than_that_in_a_day(fleet, shop):
    fleet.launch()
    shop.sell(gate := fleet.gate(), CALLS)
    as_payee(fleet, f"--ceiling {CREDIT // 4}")
    assert fleet.run(f"float --ceiling {CREDIT} --key shop.key").code == 1
    before = fleet.balance("payer")
    fleet.run(ASK.format(gate, 0))
    until("the rest to wait", lambda: gauge(fleet, "refunds_at_ceiling") == CREDIT - CREDIT // 4)
    assert (fleet.balance("payer"), shop.credit(gate)) == (before + CREDIT // 4 - FEE, CREDIT - CREDIT // 4)


def test_credit_that_has_reached_the_payee_goes_back_from_later_earnings_in_parts(fleet, shop):
    fleet.launch()
    fleet.do("deposit 1000000 --hub 0 --key other.key")
    shop.sell(gate := fleet.gate(), CALLS)
    fleet.kill("gate"), fleet.claim(), as_payee(fleet, "--target 0")
    before = fleet.balance("payer")
    fleet.run(ASK.format(fleet.gate(), 0))
    until("the alert", lambda: gauge(fleet, "refunds_unfunded") == CREDIT)
    shop.sell(gate, 600, "other")
    assert within(60, lambda: fleet.balance("payer") == before + 600 * PRICE - FEE)
    shop.sell(gate, 800, "other")
    assert within(60, lambda: fleet.balance("payer") == before + CREDIT - 2 * FEE)


@pytest.mark.parametrize("way_on", ["a new key", "the provider's word"])
def test_a_refund_that_the_store_did_not_sign_stops_its_sales(fleet, shop, way_on):
    """Whoever has the hot key and an older backup refunds credit that has been spent since."""
    fleet.launch()
    shop.sell(gate := fleet.gate(), CALLS)
    back_up(fleet, "gate")
    for _ in range(4):
        shop.sell(gate, 0)
    fleet.kill("gate", how=signal.SIGTERM)
    (spare := fleet.folder / "thief-data" / fleet.store().parent.name).mkdir(parents=True)
    shutil.copy(fleet.folder / "copy.receipts", spare / "provider.receipts")
    fleet.do("forget-store --lost --key shop.key"), release(fleet, "thief")
    assert refund(fleet, fleet.gate("thief")) == CREDIT
    fleet.kill("thief"), fleet.do("forget-store --lost --key shop.key")
    fleet.gate()
    assert (shop.buy(gate, CALLS + 1)[0], fleet.is_ready("gate")) == (503, False)
    assert gauge(fleet, "refunds_unsigned") == CREDIT and "did not sign" in fleet.log("gate")
    fleet.kill("gate", how=signal.SIGTERM)
    if way_on == "a new key":
        fleet.do(f"transfer {100 * FEE} --to {fleet.new_key('next')} --key other.key")
        fleet.do(f"transfer {101 * FEE} --to {fleet.keys['payee']} --key other.key")
        fleet.do("replace-key --provider 0 --new-key next.key --key payee.key")
        (fleet.folder / "next.key").rename(fleet.folder / "shop.key")
    else:
        fleet.do(f"refunds --vouch --key shop.key --receipts {fleet.store()}")
    shop.sell(fleet.gate(), CALLS + 1)


@pytest.mark.parametrize("backup", ["is this release's", "may lack an uncounted refund"])
def test_only_a_backup_that_this_release_has_vetted_releases_credit(fleet, shop, backup):
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    shop.stop(0)
    if backup != "is this release's":
        shop.database.sql("DELETE FROM meterline.record WHERE name = 'memo restored credit is vetted'")
    for _ in range(2):
        shop.database.dump(), shop.database.restore(), shop.do("forget-store")
        shop.start(0), shop.stop(0)
    owed = CREDIT * (backup == "is this release's")
    released = fleet.json(shop.line(f"refunds --release {fleet.keys['payer']}"))["released"]
    assert (released, refund(fleet, shop.start(0)), shop.credit(gate)) == (owed, owed, CREDIT - owed)


def test_a_refund_key_is_refused_with_the_step_of_the_upgrade(fleet):
    fleet.launch()
    fleet.write_gate_config(settings='refund_key_file = "other.key"')
    for line in "gate gate.toml", f"facilitator --key shop.key --origin http://{fleet.host} --refund-key other.key":
        said = fleet.run(line + f" --listen {fleet.address()}" * line.startswith("facilitator"))
        assert said.code == 1 and "--fund all" in said.err, said
    assert "must keep its fees" in fleet.run("float --fund all --key shop.key").err
    before = fleet.balance("other")
    assert fleet.json("float --provider 0 --fund all --key other.key")["held"] == before - FEE


def test_credit_that_was_presented_before_any_float_goes_back(fleet, shop, trigger):
    """Trigger: the hot key is left with one fee, which presents the receipt."""
    fleet.launch()
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: shop.sell(gate, 41))
    if trigger:
        fleet.leave_fees(1)
    fleet.freeze()
    until("the payout", lambda: fleet.earned() == 41 * PRICE)
    fleet.do(f"transfer {100 * FEE} --to {fleet.keys['shop']} --key other.key")
    fleet.do(f"float --provider 0 --fund {40 * PRICE} --key other.key")
    assert refund(fleet, gate) == 40 * PRICE
