"""What a refund is paid from, and what it waits for."""

import os
from concurrent.futures import ThreadPoolExecutor

from protocol import Key

from callers import Signer
from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, Fleet, until, within

CREDIT = 200_000


def test_credit_that_only_a_presented_receipt_holds_is_refunded(fleet: Fleet) -> None:
    fleet.launch()
    gate, before = fleet.gate(), fleet.balance("payer")
    fleet.sell(gate)
    fleet.lose_the_hub(lambda: fleet.sell(gate, fleet.payment(gate, PRICE + CREDIT)))
    fleet.freeze()
    said = fleet.json(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 140")
    assert (said["refunded"], fleet.balance("payer")) == (CREDIT, before + CREDIT - FEE)


def test_a_receipt_that_a_frozen_hub_never_paid_holds_back_only_its_own_amount(fleet: Fleet) -> None:
    fleet.launch(SHORT_WINDOW)
    gate, before = fleet.gate(), fleet.balance("payer")
    fleet.sell(gate, fleet.payment(gate, PRICE + CREDIT))
    until("the root", lambda: fleet.json("statement --key payer.key")["lines"][0]["sealed"] == PRICE + CREDIT)
    fleet.lose_the_hub(lambda: fleet.sell(gate, fleet.payment(gate, PRICE + 50_000)))
    fleet.kill("gate")
    fleet.reach(fleet.freeze() + 1)
    fleet.gate()
    said, owed = fleet.json(f"refund --to {gate} --key payer.key --account 0/0"), CREDIT - PRICE
    assert (said["refunded"], fleet.balance("payer")) == (owed, before + owed - FEE)
    assert fleet.json(f"refund --to {gate} --key payer.key --account 0/0")["refunded"] == 0


def test_a_refund_waits_behind_a_reserved_receipt(fleet: Fleet) -> None:
    fleet.launch(SHORT_WINDOW)
    gate, before = fleet.gate(), fleet.balance("payer")
    fleet.sell(gate)
    until("the root", lambda: fleet.json("statement --key payer.key")["lines"][0]["sealed"])
    # With so few fees, the gateway reserves and does not settle.
    fleet.do(f"transfer {fleet.balance('shop') - 20 * FEE} --to {fleet.keys['owner']} --key shop.key")
    fleet.kill(*VALIDATORS)
    fleet.sell(gate, fleet.payment(gate, PRICE + CREDIT))
    fleet.reach(fleet.freeze() + 1)
    fleet.start(*VALIDATORS)
    assert fleet.run(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 8").code == 3
    fleet.do(f"transfer {200 * FEE} --to {fleet.keys['shop']} --key other.key")
    until("the refund", lambda: fleet.balance("payer") == before + CREDIT - FEE)


def test_idle_credit_goes_back_although_a_full_page_of_other_refunds_cannot_be_paid(fleet: Fleet) -> None:
    """The ledger's fee is more than those signers' credit."""
    fleet.launch(f"fee = {(fee := CREDIT - 1)}")
    gate = fleet.gate()
    keys = sorted((os.urandom(32) for _ in range(2220)), key=lambda seed: Key(seed).public)
    (fleet.folder / "signers").write_text("\n".join(Key(it).public for it in keys))
    opened = fleet.do(f"accounts open signers --deposit {2 * CREDIT} --hub 0 --key other.key")
    accounts = dict(line.split(",")[:2] for line in opened.splitlines())
    terms = fleet.offer(gate)

    def prepay(index: int) -> None:
        (file := fleet.folder / f"{index}.key").touch(0o600)
        file.write_text(keys[index].hex())
        credit = CREDIT if index >= 2200 else fee
        signer = Signer(fleet, terms, gate, index, accounts[Key(keys[index]).public].removeprefix("0/"))
        until("the account", lambda: fleet.buy(gate, signer.header(PRICE + credit))[0] == 200)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(prepay, range(len(keys))))
    fleet.kill("gate")
    before = fleet.balance("other")
    fleet.gate(settings="refund_after_s = 1")
    assert within(60, lambda: fleet.balance("other") == before + 20)
