"""The books hide no loss and no fee."""

import json
import signal

from doors import taking_bare_vouchers
from fleet import FEE, PRICE, SHORT_WINDOW


def test_other_earnings_at_a_hub_do_not_hide_what_it_never_paid(fleet):
    fleet.launch(SHORT_WINDOW)
    fleet.sell(gate := fleet.gate())
    fleet.do("deposit 100000 --hub 0 --key other.key")
    fleet.kill("gate", how=signal.SIGTERM)
    with taking_bare_vouchers(fleet.store()):
        fleet.do(f"accept {fleet.voucher(3000, 'other')} {fleet.request()} --key shop.key --receipts {fleet.store()}")
    fleet.gate()
    fleet.claim(fleet.store())
    fleet.lose_the_hub(lambda: (fleet.sell(gate), fleet.kill("gate")))
    fleet.reach(fleet.freeze() + 4)
    said = fleet.run(f"books --receipts {fleet.store()} --json")
    figures = json.loads(said.out)["all_time"]
    assert (said.code, figures["missing"], figures["other_earnings"]) == (1, str(PRICE), "3000")


def test_a_top_up_of_the_hot_key_hides_no_fee(fleet):
    fleet.launch()
    fleet.sell(fleet.gate())
    fleet.claim()
    fleet.kill("gate", how=signal.SIGTERM)

    def fees():
        return int(fleet.json(f"books --receipts {fleet.store()}")["period"]["fees"])

    before = fees()
    fleet.do(f"transfer 7 --to {fleet.keys['owner']} --key shop.key")
    fleet.do(f"transfer 50000 --to {fleet.keys['shop']} --key other.key")
    assert fees() == before + FEE + 7
    fleet.gate()
    assert fees() == before + FEE + 7


def test_fees_are_counted_across_a_new_hot_key(fleet):
    """Each key pays once while it is hot, and once while it is not."""

    def fees():
        books = fleet.json(f"books --receipts {fleet.store()}")
        return int(books["period"]["fees"]), [it for it in books["unknown"] if "fees" in it]

    def pay(**amounts):
        for key, amount in amounts.items():
            fleet.do(f"transfer {amount} --to {fleet.keys['owner']} --key {key}.key")

    fleet.launch()
    for key in fleet.new_key("new"), fleet.keys["payee"]:
        fleet.do(f"transfer 50000000 --to {key} --key other.key")
    fleet.sell(fleet.gate())
    fleet.claim()
    fleet.kill("gate", how=signal.SIGTERM)
    before, _ = fees()
    pay(shop=1, new=20)
    fleet.do("replace-key --provider 0 --new-key new.key --key payee.key")
    pay(shop=300, new=4)
    assert fees() == (before + 2 * FEE + 5, [])


def fees_shown_of_two_that_a_top_up_makes_good(fleet, does_the_gateway_run):
    def fees():
        return int(fleet.json(f"books --receipts {fleet.store()}")["period"]["fees"])

    fleet.launch()
    fleet.sell(fleet.gate())
    fleet.claim()
    fleet.reach(fleet.height() + 8)
    if not does_the_gateway_run:
        fleet.kill("gate", how=signal.SIGTERM)
    before = fees()
    fleet.kill(*["gate"] * does_the_gateway_run, how=signal.SIGSTOP)
    fleet.do(f"transfer {FEE} --to {fleet.keys['owner']} --key shop.key")
    fleet.do(f"transfer {2 * FEE} --to {fleet.keys['shop']} --key other.key")
    if does_the_gateway_run:
        fleet.kill("gate", how=signal.SIGCONT)
        fleet.reach(fleet.height() + 8)
        fleet.do(f"transfer 1 --to {fleet.keys['shop']} --key other.key")
        fleet.reach(fleet.height() + 8)
    return fees() - before


def test_a_top_up_of_exactly_the_fees_hides_none_while_no_gateway_runs(fleet):
    assert fees_shown_of_two_that_a_top_up_makes_good(fleet, False) == 2 * FEE


def test_a_top_up_of_exactly_the_fees_hides_none_between_two_looks(fleet):
    assert fees_shown_of_two_that_a_top_up_makes_good(fleet, True) == 2 * FEE
