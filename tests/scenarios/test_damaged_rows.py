"""A damaged row in PostgreSQL stops as little as it can, and `repair-store` goes on with no backup."""

import signal

import pytest

from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, until, within
from meterline import new_call_id
from test_damaged_memos import DAMAGE
from test_refunds_once import CALLS, CREDIT
from test_shared_store import status_of

FLIP = "body = set_bit(body, 20, 1 - get_bit(body, 20))"


def test_one_payers_damaged_row_stops_no_other_payer(fleet, shop, trigger):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := shop.start(0), 2)
    if trigger:
        shop.database.sql("UPDATE meterline.signer SET body = set_bit(body, 20, 1)")
    status_of(shop, gate, 0)
    shop.spawn(1)
    assert shop.has_started(1)
    shop.sell(f"http://{fleet.host}:8403", 1, "other")


@pytest.mark.parametrize("table", ["signer", "call"])
def test_a_signer_with_a_damaged_row_pays_nothing_and_keeps_its_credit(fleet, shop, table):
    fleet.launch()
    gates, call = [shop.start(0), shop.start(1)], new_call_id()
    fleet.sell(gates[0], shop.signer(gates[0]).header(3 * PRICE, call=call))
    shop.database.sql(f"UPDATE meterline.{table} SET {FLIP}")
    retries = [shop.signer(gate).header(4 * PRICE, call=call, seq=9) for gate in gates]
    for n in 0, 1:
        assert fleet.buy(gates[n], retries[n])[0] == 503
        assert within(30, lambda: "repair-store" in shop.log(n)) and f"`{table}`" in shop.log(n), shop.log(n)  # noqa: B023
        assert within(30, lambda: shop.readiness(n)[0] == 200)  # noqa: B023
    assert shop.do("repair-store").endswith(f"with {2 * PRICE} of credit.")
    assert shop.do("repair-store") == "No row is damaged."
    fleet.api.on_work = (worked := [0]).pop
    fleet.buy(gates[0], shop.signer(gates[0]).header(3 * PRICE, call=call, seq=10))
    assert worked, "the call ran again"
    fleet.api.on_work = lambda: None
    assert (int(fleet.spent()), shop.spend_credit(gates[1])) == (3 * PRICE, 2)


@pytest.mark.parametrize(
    ("table", "change"),
    [
        ("hub", "total = 0"),
        ("hub", FLIP),
        ("sale", "charged = 1"),
        ("received", "amount = 1"),
        ("receipt", FLIP),
        ("sale", "calls = 0, charged = 0, checksum = 0"),
    ],
)
def test_a_repair_keeps_the_credit_and_the_books(fleet, shop, table, change):
    fleet.launch(SHORT_WINDOW)
    shop.sell(shop.start(0), 3)
    shop.kill(0)
    shop.database.sql(f"UPDATE meterline.{table} SET {change}")
    if table != "receipt":
        assert "repair-store" in shop.run("sales").err and "repair-store" in shop.refusal()
    assert len(fleet.json(shop.line("repair-store"))["repairs"]) == 1
    assert shop.books() == (3 * PRICE, PRICE)
    assert shop.spend_credit(gate := shop.start(0)) == 2
    fleet.claim()
    assert within(30, lambda: shop.buy(gate, 4)[0] == 200)
    fleet.lose_the_hub(lambda: shop.sell(gate, 5))
    fleet.freeze()
    assert (said := shop.run("exit --hub 0")).code == 0, said
    assert fleet.balance("payee") == 5 * PRICE


def test_a_store_that_has_lost_a_record_of_payments_goes_on_as_a_backup_of_itself(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), 3)
    shop.kill(0)
    shop.database.sql("UPDATE meterline.pair SET taken = 1")
    assert "forget-store" in shop.do("repair-store") and "forget-store" in shop.refusal()
    shop.do("forget-store")
    assert shop.spend_credit(shop.start(0)) == 2


def refund(fleet, gate):
    return fleet.json(f"refund --to {gate} --key payer.key --account 0/0")["refunded"]


def test_a_repair_turns_no_credit_of_a_backup_into_cash(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    shop.database.dump()
    shop.stop(0)
    shop.database.restore()
    shop.do("forget-store")
    shop.start(0)
    shop.database.sql(f"UPDATE meterline.signer SET {FLIP}")
    said = shop.do("repair-store")
    assert (refund(fleet, gate), shop.credit(gate)) == (0, CREDIT)
    assert "refunds --release" in said


def test_a_lost_stores_refund_is_not_debited_from_credit_that_was_pledged_after_the_restore(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), 1)
    shop.database.dump()
    shop.sell(gate, 1 + CALLS)
    assert refund(fleet, gate) == CREDIT
    shop.stop(0), shop.database.restore(), shop.do("forget-store")
    shop.sell(shop.start(0), 1 + 2 * CALLS)
    shop.database.sql(f"UPDATE meterline.signer SET {FLIP}")
    shop.do("repair-store")
    shop.do(f"refunds --release {fleet.keys['payer']}")
    # With the call that the lost store's last voucher bought.
    assert shop.credit(gate) == CREDIT + PRICE


def test_a_release_after_a_repair_repeats_no_refund_of_a_lost_store(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    shop.database.dump()
    assert refund(fleet, gate) == CREDIT
    shop.stop(0), shop.database.restore(), shop.do("forget-store")
    shop.sell(shop.start(0), CALLS + 11)
    shop.database.sql(f"UPDATE meterline.signer SET {FLIP}")
    shop.do("repair-store")
    for released in 10 * PRICE, 0:
        assert fleet.json(shop.line(f"refunds --release {fleet.keys['payer']}"))["released"] == released


def test_a_repaired_signers_credit_goes_back_unasked_although_it_had_a_refund_before(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    assert refund(fleet, gate) == CREDIT
    fleet.sell(gate, shop.signer(gate).header(2 * CALLS * PRICE))
    shop.stop(0)
    before = fleet.balance("payer")
    shop.database.sql(f"UPDATE meterline.signer SET {FLIP}")
    shop.do("repair-store")
    shop.start(0, "refund_after_s = 1")
    assert within(60, lambda: fleet.balance("payer") - before) == CREDIT - FEE


def test_a_repair_of_several_rows_gives_each_hub_and_each_kind_its_own(fleet, shop):
    fleet.launch(hubs=2)
    fleet.do("deposit 1000000 --hub 1 --key other.key")
    shop.sell(gate := shop.start(0), CALLS)
    fleet.sell(gate, fleet.payment(gate, 3 * PRICE, payer="other"))
    assert refund(fleet, gate) == CREDIT
    shop.stop(0)
    sound = fleet.json(shop.line("sales"))
    received, sale = "received SET amount = amount # 4", "sale SET charged = charged # 4 WHERE hub = 0"
    for changes in [received], [f"{sale} AND route = 'refund'"], [received, f"{sale} AND route = '/work'"]:
        for change in changes:
            shop.database.sql(f"UPDATE meterline.{change}")
        assert "unknown" not in shop.do("repair-store")
        assert fleet.json(shop.line("sales")) == sound
    shop.database.sql(f"UPDATE meterline.{sale}")
    assert shop.do("repair-store").count("its true amount is unknown") == 2


@pytest.mark.parametrize("unspent", [0, 3038287259199220266])
def test_a_repair_takes_a_signers_credit_from_the_books(fleet, shop, unspent):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := shop.start(0), 3)
    shop.sell(gate, 5, "other")
    for which in f"WHERE unspent = {2 * PRICE}", "":
        shop.database.sql(f"UPDATE meterline.signer SET {FLIP}, unspent = {unspent} {which}")
        assert ("do not confirm" in shop.do("repair-store")) == (not which)
    assert [shop.spend_credit(gate, it) for it in ("payer", "other")] == [2, 4]


@pytest.mark.parametrize(("is_back_first", "body"), [(False, "body = body"), (True, "body = body"), (False, FLIP)])
def test_a_signer_whose_key_is_damaged_gets_its_credit_back(fleet, shop, is_back_first, body):
    fleet.launch()
    shop.sell(shop.start(0), 3)
    shop.kill(0)
    shop.database.sql(f"UPDATE meterline.signer SET key = set_bit(key, 20, 1 - get_bit(key, 20)), {body}")
    gate = shop.start(0)
    if is_back_first:
        shop.sell(gate, 7)
    shop.do("repair-store")
    assert shop.spend_credit(gate) == 2 + 3 * is_back_first
    assert shop.do("repair-store") == "No row is damaged."


@pytest.mark.parametrize("has_run", [False, True])
def test_a_repair_ends_the_damage_of_a_hubs_commit_number(fleet, shop, has_run):
    fleet.launch()
    shop.sell(gate := shop.start(0), 1)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    sold = 1
    while not shop.database.sql("SELECT 1 FROM meterline.revenue") or not shop.has_ended(0):
        if shop.has_ended(0):
            shop.start(0)
        shop.sell(gate, sold := sold + 1)
        shop.kill(0)
    fleet.start(*VALIDATORS)
    shop.database.sql("UPDATE meterline.hub SET log_end = 0")
    if has_run:
        shop.spawn(0)
        until("the damage to be found", lambda: shop.has_ended(0))
    assert shop.do("repair-store") != "No row is damaged."
    shop.start(0)
    until("a sale", lambda: shop.buy(gate, sold + 1)[0] == 200)
    shop.require_rooted(sold + 1)
    assert shop.do("repair-store") == "No row is damaged."
    assert int(shop.database.sql("SELECT total FROM meterline.hub")) == (sold + 1) * PRICE


def test_a_damaged_memo_costs_no_credit(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), CALLS)
    shop.stop(0)
    shop.database.sql(DAMAGE)
    assert "forget-store" not in shop.do("repair-store")
    assert refund(fleet, shop.start(0)) == CREDIT


def test_a_repair_does_not_take_a_migrated_store_for_a_backup(fleet, shop):
    fleet.launch()
    shop.sell(fleet.gate(), CALLS)
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(f"migrate-store --key shop.key --receipts {fleet.store()} --to {shop.database.url()}")
    shop.database.sql(f"UPDATE meterline.signer SET {FLIP}")
    shop.do("repair-store")
    assert refund(fleet, shop.start(0)) == CREDIT


def test_a_refund_that_was_unsent_when_its_row_was_damaged_is_not_lost(fleet, shop):
    """The very commit that debits the refund is damaged. The repair waits ten minutes for its transfer to expire."""
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    shop.database.sql(
        "CREATE FUNCTION meterline.damage() RETURNS trigger LANGUAGE plpgsql AS"
        " 'BEGIN NEW.body := NEW.key; RETURN NEW; END'; CREATE TRIGGER damage BEFORE UPDATE ON meterline.signer"
        " FOR EACH ROW WHEN (NEW.unspent = 0) EXECUTE FUNCTION meterline.damage()"
    )
    before = fleet.balance("payer")
    fleet.run(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 0")
    until("the debit", lambda: shop.database.sql("SELECT 1 FROM meterline.signer WHERE unspent = 0"))
    shop.database.sql("DROP FUNCTION meterline.damage CASCADE")
    assert f"with {CREDIT} of credit" in (said := fleet.run(shop.line("repair-store"), seconds=1800)).out, said
    shop.do(f"refunds --release {fleet.keys['payer']}")
    assert (refund(fleet, gate), fleet.balance("payer") - before) == (CREDIT, CREDIT - FEE)
    fleet.do(f"books --receipts {shop.database.url()}")
