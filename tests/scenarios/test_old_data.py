"""All that an earlier release stored is there for this one, and can be spent and claimed."""

from collections import Counter
from contextlib import closing

import pytest

from fleet import PRICE, VALIDATORS, until, within
from meterline import Wallet, paying_client
from old_fleet import PAYERS, PROVIDERS, SAMPLES, OldFleet


@pytest.fixture(params=sorted(it.name.removesuffix(".tar.xz") for it in SAMPLES.glob("*.tar.xz")))
def old(request, tmp_path):
    with closing(OldFleet(tmp_path, request.param)) as fleet:
        print(f"The logs are in {fleet.folder}")
        yield fleet


def add_up(reports):
    """The rows of several stores' `sales`, as one table."""
    table = Counter()
    for row in (row for report in reports for row in report["sold"]):
        for column in "calls", "charged", "written_off":
            table[row["day"], row["route"][:20], len(row["route"]), row["payer"], column] += int(row[column])
    return table


def sales(old, key):
    return [old.json(f"sales --key {key}.key --receipts {old.store(gate)}") for gate in PROVIDERS[key]]


def received(old, key):
    return sum(int(day["amount"]) for report in sales(old, key) for day in report["received"])


def spend_credit(old, key):
    """Each payer buys more than its credit covers. Returns what they must have paid for that, by account."""
    due = Counter()
    for index, payer in enumerate(PAYERS):
        account, credit = f"0/{index}", old.facts["credit"][key][payer]
        due[account] -= credit
        for gate in PROVIDERS[key]:
            wallet = Wallet.from_key_file(old.folder / f"{payer}.key", account=account, budget=1_000_000)
            with paying_client(wallet) as client:
                for _ in range(credit // PRICE + 3):
                    assert client.get(f"{old.url(gate)}/work").text == "work"
                    due[account] += PRICE
    return due


def test_every_root_total_receipt_and_unit_of_credit_is_there_and_is_paid(old):
    facts = old.facts
    old.restore_records()

    # No hub runs yet, so the validators have only their stores to prove from.
    old.start("ledger-0", *VALIDATORS)
    assert old.balances() == facts["balances"]
    assert old.proofs() == facts["proofs"]

    old.resume_hubs()
    old.do("exit --hub 2 --key counter.key")
    old.do("claim --wait --key counter.key")
    for sale in facts["receipts"]:
        statement = sale["receipt"]["statement"]
        if statement["account"].startswith("0/"):
            again = old.json(f"accept {sale['voucher']} --attempt {statement['attempt']} --key counter.key")
            assert again["receipt"]["statement"] == statement

    for gate in (gate for gates in PROVIDERS.values() for gate in gates):
        old.start_gate(gate)
    paid = {key: Counter(totals) for key, totals in facts["paid"].items()}
    for key in "shop", "solo":
        within(60, lambda key=key: received(old, key) == paid[key].total())
        assert received(old, key) == paid[key].total(), "the undecided payments were paid, and so are credit"
        assert add_up(sales(old, key)) == add_up(facts["sales"][gate] for gate in PROVIDERS[key])
        paid[key].update(spend_credit(old, key))

    for key, gates in PROVIDERS.items():
        claim = f"claim --wait --key {key}.key" + (f" --receipts {old.store(gates[0])}" if gates else "")
        until("the receipts to be presented", lambda claim=claim: old.run(claim).code == 0)
        assert old.balance(f"{key}-payee") == paid[key].total()
        for account in "0/0", "0/1":
            assert int(old.json(f"proof {account} --key {key}.key")["total"]) == paid[key][account]
