"""All that an earlier release stored is there for this one, and can be spent and claimed."""

import re
from collections import Counter

import pytest

from fleet import PRICE, VALIDATORS, until, within
from meterline import Wallet, paying_client
from old_fleet import PAYERS, PROXY_ACCOUNT, PROXY_CALLS, SAMPLES
from servers import Postgres


def received(old, key, store):
    return sum(int(day["amount"]) for day in old.sales(key, store)["received"])


def spend_credit(old, key, gates):
    """Each payer buys more than its credit covers. Returns what they must have paid for that, by account."""
    due = Counter()
    for index, payer in enumerate(PAYERS):
        account, credit = f"0/{index}", old.facts["credit"][key][payer]
        due[account] -= credit
        for gate in gates:
            wallet = Wallet.from_key_file(old.folder / f"{payer}.key", account=account, per_run=1_000_000)
            with paying_client(wallet) as client:
                for _ in range(credit // PRICE + 3):
                    assert client.get(f"{old.url(gate)}/work").text == "work"
                    due[account] += PRICE
    return due


def spend_budget(old):
    """The proxy buys as much as is left of its budget. Returns what it paid for that."""
    found, before = old.json("payments --state proxy-state"), old.facts["payments"]
    assert (found["calls"], found["signed"]["total"]) == (before["calls"], before["signed"]["total"])
    left = PROXY_CALLS - old.facts["paid"]["solo"][PROXY_ACCOUNT] // PRICE
    assert old.ask_proxy(left + 1) == [200] * left + [402]
    return left * PRICE


@pytest.mark.parametrize("old", sorted(it.name.removesuffix(".tar.xz") for it in SAMPLES.glob("*.xz")), indirect=True)
def test_every_root_total_receipt_and_unit_of_credit_is_there_and_is_paid(old, request):
    """After a clean stop, the first provider's instances go on with PostgreSQL. After a kill, they go on as one."""
    facts, is_shared = old.facts, old.folder.name.endswith("stopped")
    old.restore_records()

    # No hub runs yet, so the validators have only their stores to prove from.
    old.start(*old.ledgers(), *VALIDATORS)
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

    stores = {"shop": old.store("holder"), "solo": old.store("lone"), "counter": "counter.receipts"}
    if is_shared:
        database = Postgres(old.address())
        request.addfinalizer(database.close)
        stores["shop"] = database.url()
    old.do(old.migration(f"--to {stores['shop']}" * is_shared, members=old.gates("shop")[1:]))
    old.replace_count_settings(f'store = "{stores["shop"]}"' * is_shared)

    sellers = {"shop": old.gates("shop") if is_shared else ["holder"], "solo": ["lone"]}
    for gate in sellers["shop"] + sellers["solo"]:
        old.start_gate(gate)
    paid = {key: Counter(totals) for key, totals in facts["paid"].items()}
    for key, gates in sellers.items():
        within(60, lambda key=key: received(old, key, stores[key]) == paid[key].total())
        assert received(old, key, stores[key]) == paid[key].total(), "the undecided payments were paid, so are credit"
        assert old.has_its_sales(key, stores[key])
        paid[key].update(spend_credit(old, key, gates))
    if facts.get("payments"):
        paid["solo"][PROXY_ACCOUNT] += spend_budget(old)
        assert re.search("idle_pairs=[1-9]", old.log("hub0-0"))

    for key, store in stores.items():
        files = f"--key {key}.key --receipts {store}"
        until("the receipts to be presented", lambda files=files: old.run(f"claim --wait {files}").code == 0)
        assert old.balance(f"{key}-payee") == paid[key].total()
        assert sum(int(it["receipted"]) for it in old.json(f"statement {files}")["lines"]) == paid[key].total()
        for account in "0/0", "0/1":
            assert int(old.json(f"proof {account} --key {key}.key")["total"]) == paid[key][account]
    # A replica whose results differ exits, and one that cannot use its files fetches its peers'.
    until("every replica", lambda: all(old.is_ready(it) for it in old.folders if it not in VALIDATORS))
    assert not [node for node in old.folders if "repaired from its peers" in old.log(node)]
