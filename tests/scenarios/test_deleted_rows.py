"""A database that has lost a whole row."""

import signal
from contextlib import closing

import pytest

from doors import set_door, taking_bare_vouchers
from fleet import PRICE, VALIDATORS, require, within
from servers import Postgres
from test_damaged_rows import refund
from test_refunds_once import CALLS, CREDIT


def accept_and_upgrade(fleet, shop, amount, payer="payer"):
    """An earlier release takes a bare voucher beside instance 0, which is then started again."""
    shop.stop(0)
    with taking_bare_vouchers(shop.database):
        shop.do(f"accept {fleet.voucher(amount, payer)} {fleet.request()}")
    shop.start(0)


def test_a_deleted_row_does_not_silently_cost_its_payer_the_credit(fleet, shop, trigger):
    """Trigger: the payer's row is deleted."""
    fleet.launch()
    shop.sell(gate := shop.start(0), 5)
    shop.stop(0)
    if trigger:
        shop.database.sql("DELETE FROM meterline.signer")
    shop.spawn(0)
    assert not shop.has_started(0) or shop.credit(gate) == 4 * PRICE


@pytest.mark.parametrize("tables", [["signer"], ["call", "signer"]])
def test_instances_stop_at_lost_rows_and_a_repair_gives_each_payer_its_credit(fleet, shop, tables):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := shop.start(0), CALLS)
    shop.sell(gate, 3, "other")
    shop.database.sql(";".join(f"DELETE FROM meterline.{it}" for it in tables))
    assert within(90, lambda: shop.has_ended(0)) and "repair-store" in shop.log(0) + shop.refusal()
    assert len(fleet.json(shop.line("repair-store"))["repairs"]) == 2
    assert shop.do("repair-store") == "No row is damaged."
    assert refund(fleet, shop.start(0)) == 0
    shop.do(f"refunds --release {fleet.keys['payer']}")
    assert (refund(fleet, gate), shop.spend_credit(gate, "other")) == (CREDIT, 2)


@pytest.mark.parametrize("buys", [False, True])
def test_a_payer_that_came_back_before_the_loss_was_noticed_gets_its_credit_too(fleet, shop, buys):
    """The books are made to balance meanwhile, which holds off the check as a large store's pause does."""
    fleet.launch()
    shop.sell(gate := shop.start(0), 5)
    hide = f"INSERT INTO meterline.sale VALUES (0, 'pause', '', 0, 9, 0, {4 * PRICE}, 0, 0)"
    shop.database.sql(f"DELETE FROM meterline.call; DELETE FROM meterline.signer; {hide}")
    shop.sell(gate, 7) if buys else shop.credit(gate)
    shop.stop(0)
    shop.database.sql("DELETE FROM meterline.sale WHERE route = 'pause'")
    shop.do("repair-store")
    assert shop.spend_credit(shop.start(0)) == 4 + buys


def test_a_payer_with_bare_vouchers_that_came_back_gets_its_lost_credit_too(fleet, shop, trigger):
    fleet.launch()
    shop.sell(gate := shop.start(0), 5)
    if trigger:
        accept_and_upgrade(fleet, shop, PRICE)
    hide = f"INSERT INTO meterline.sale VALUES (0, 'pause', '', 0, 9, 0, {4 * PRICE}, 0, 0)"
    shop.database.sql(f"DELETE FROM meterline.call; DELETE FROM meterline.signer; {hide}")
    shop.credit(gate), shop.stop(0)
    shop.database.sql("DELETE FROM meterline.sale WHERE route = 'pause'")
    shop.do("repair-store")
    assert shop.credit(shop.start(0)) == 4 * PRICE


def test_neither_a_lost_sale_nor_a_bare_voucher_becomes_credit(fleet, shop):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := shop.start(0), 3)
    accept_and_upgrade(fleet, shop, PRICE, "other")
    shop.stop(0)
    shop.database.sql("DELETE FROM meterline.sale")
    assert "repair-store" in shop.refusal() and "`unknown`" in shop.do("repair-store")
    assert shop.books() == (3 * PRICE, PRICE)
    shop.start(0)
    assert [shop.credit(gate, it) for it in ("payer", "other")] == [2 * PRICE, 0]
    fleet.do(f"books --by payer --receipts {shop.database.url()}")


def credits_after_both_rows_are_lost(fleet, shop, bare_payers, harm="DELETE FROM meterline.signer"):
    """A repair goes by the signers' keys, and those with the lowest have paid by bare vouchers too."""
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    gate, payers = shop.start(0), sorted(["payer", "other"], key=fleet.keys.get)
    for payer in payers:
        shop.sell(gate, 3, payer)
    for payer in payers[:bare_payers]:
        accept_and_upgrade(fleet, shop, 5 * PRICE, payer)
    shop.stop(0)
    shop.database.sql(harm)
    assert "Whether it had more is unknown" not in shop.do("repair-store")
    shop.start(0)
    return [shop.credit(gate, it) for it in payers]


@pytest.mark.parametrize("harm", ["DELETE FROM meterline.signer", "UPDATE meterline.signer SET body = '', unspent = 0"])
@pytest.mark.parametrize("pick", [min, max])
def test_a_sound_payer_with_bare_vouchers_gets_nothing_of_anothers_credit(fleet, shop, harm, pick):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    gate, payers = shop.start(0), ["payer", "other"]
    for payer in payers:
        shop.sell(gate, 3, payer)
        accept_and_upgrade(fleet, shop, 5 * PRICE, payer)
    shop.stop(0)
    shop.database.sql(f"{harm} WHERE key = decode('{pick(map(fleet.keys.get, payers))}', 'hex')")
    shop.do("repair-store")
    shop.start(0)
    assert [shop.credit(gate, it) for it in payers] == [2 * PRICE] * 2


@pytest.mark.parametrize("harm", ["DELETE FROM meterline.signer", "UPDATE meterline.signer SET body = '', unspent = 0"])
def test_an_earlier_repairs_unknown_sum_takes_nothing_of_a_payers_credit(fleet, shop, harm):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := shop.start(0), 3)
    shop.sell(gate, 3, "other")
    accept_and_upgrade(fleet, shop, 5 * PRICE)
    shop.stop(0)
    shop.database.sql("DELETE FROM meterline.call")  # As after ten minutes.
    for sql in "DELETE FROM meterline.sale WHERE account = 1", f"{harm} WHERE key = '\\x{fleet.keys['payer']}'":
        shop.database.sql(sql)
        shop.do("repair-store")
    assert shop.credit(shop.start(0)) == 2 * PRICE


def test_one_payers_bare_vouchers_take_nothing_of_anothers_lost_credit(fleet, shop):
    assert credits_after_both_rows_are_lost(fleet, shop, 1) == [2 * PRICE] * 2


@pytest.mark.parametrize("harm", ["DELETE FROM meterline.signer", "UPDATE meterline.signer SET body = '', unspent = 0"])
def test_lost_credit_is_divided_rightly_although_both_payers_had_bare_vouchers(fleet, shop, harm):
    assert credits_after_both_rows_are_lost(fleet, shop, 2, harm) == [2 * PRICE] * 2
    assert shop.database.sql("SELECT charged FROM meterline.sale WHERE route = 'unknown'") == ""


def test_a_payer_that_has_bought_nothing_gets_the_credit_of_its_lost_row(fleet, shop):
    fleet.launch()
    gate = shop.start(0)
    require(fleet.buy(gate, shop.signer(gate).header(PRICE - 1, seq=0))[0] == 402)
    require(shop.credit(gate) == PRICE - 1)
    shop.stop(0)
    shop.database.sql("DELETE FROM meterline.call; DELETE FROM meterline.signer")
    shop.do("repair-store")
    assert shop.credit(shop.start(0)) == PRICE - 1


def test_a_lost_sale_is_no_credit_although_its_payer_has_no_row(fleet, shop, trigger):
    """The conversion of an old store leaves no row for a payer that has no credit. A gateway then starts on it."""
    fleet.launch()
    shop.sell(shop.start(0), 1)
    shop.stop(0)
    if trigger:
        shop.database.sql("DELETE FROM meterline.call; DELETE FROM meterline.signer")
        set_door(shop.database, None), shop.start(0), shop.stop(0)
    shop.database.sql("DELETE FROM meterline.sale")
    shop.do("repair-store")
    assert shop.credit(shop.start(0)) == 0


@pytest.mark.parametrize("old", ["2e0b9e42-stopped"], indirect=True)
def test_a_lost_sale_is_no_credit_although_its_payers_converted_row_looks_new(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    with closing(Postgres(old.address())) as database:
        old.do(f"migrate-store --key solo.key --receipts {old.store('lone')} --to {database.url()}")
        before = database.sql(credits := "SELECT unspent FROM meterline.signer ORDER BY key")
        database.sql("DELETE FROM meterline.sale WHERE hub = 0")
        said = old.do(f"repair-store --key solo.key --receipts {database.url()}")
        assert database.sql(credits) == before and "`unknown`" in said, said


def test_a_migrated_payer_whose_row_and_calls_are_gone_gets_its_credit(fleet, shop):
    fleet.launch()
    shop.sell(fleet.gate(), 3)
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(f"migrate-store --key shop.key --receipts {fleet.store()} --to {shop.database.url()}")
    shop.database.sql("DELETE FROM meterline.call; DELETE FROM meterline.signer")
    shop.do("repair-store")
    assert shop.credit(shop.start(0)) == 2 * PRICE
