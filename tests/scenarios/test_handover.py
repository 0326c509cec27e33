"""The count moves to another store, and the other instances go on."""

import re
import shutil
import time
from contextlib import suppress

import pytest

from fleet import PRICE, SHORT_WINDOW, require, until, within
from test_backups import starts
from test_copies import TERM, other_machine
from test_stores import back_up, instances, lose_an_answer_and_freeze, restore


def holds(fleet, more=""):
    return f'count_listen = "{fleet.host}:8404"\n{more}'


def joins(fleet):
    return f'count_address = "{fleet.host}:8404"'


def place_backup(fleet, name, like):
    folder = fleet.folder / f"{name}-data" / fleet.store(like).parent.name
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    shutil.copy(fleet.folder / "copy.receipts", folder / "provider.receipts")


def test_a_new_holder_does_not_doubt_a_hub_that_has_paid_its_member(fleet, trigger):
    """Trigger: the member keeps running while the holder gets a new store. Else it is restarted too."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    start_holder, start_member = instances(fleet)
    start_holder()
    member = start_member()
    fleet.sell(member)
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(member))
    fleet.reach(fleet.freeze() + 5)
    require(fleet.balance("payee") == 2 * PRICE, "not all was paid")
    fleet.do(f"statement --key shop.key --receipts {fleet.store('holder')}")
    fleet.kill("holder", *["member"] * (not trigger), **TERM)
    shutil.rmtree(fleet.folder / "holder-data")
    fleet.do("forget-store --key shop.key")
    start_holder()
    if not trigger:
        start_member()
    time.sleep(15)
    said = [
        fleet.run(f"{it} --key shop.key --receipts {fleet.store('holder')}") for it in ("statement", "claim --wait")
    ]
    assert [it.code for it in said] == [0, 0], f"all is paid, but {said[0]}; {said[1]}"


def test_a_holder_that_comes_back_is_not_mistaken_for_its_backup(fleet, trigger):
    """Trigger: the spare member was started from the holder's backup, while that was away. Else with no store."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(holder), fleet.sell(member)
    back_up(fleet, "holder")
    fleet.sell(holder), fleet.sell(holder)
    fleet.kill("holder", "member", **TERM)  # The holder's machine is away, so its member takes over.
    fleet.do("forget-store --key shop.key")
    fleet.gate("member", 8403, holds(fleet))
    if trigger:
        place_backup(fleet, "spare", like="holder")
    with other_machine(fleet):
        spare = fleet.gate("spare", 8405, joins(fleet))
    fleet.sell(spare)
    fleet.kill("member", **TERM)  # The machine is back, and takes the count again.
    fleet.do("forget-store --key shop.key")
    start_holder(), start_member()
    fleet.sell(holder)
    time.sleep(5)
    fleet.buy(spare)
    fleet.claim()
    before, paid = fleet.received("holder"), fleet.balance("payee")
    lose_an_answer_and_freeze(fleet, proxy, holder)
    require(fleet.balance("payee") == paid + PRICE, "the lost step is in no root")
    is_decided = within(100, lambda: fleet.metrics("holder")["till_undecided"] == 0)
    got = fleet.received("holder") - before
    assert got == PRICE, f"the payer paid {PRICE}, and has credit for {got}; decided: {is_decided}"


@pytest.mark.parametrize("rounds", [2, 3])
def test_a_newer_backup_after_an_older_one_is_no_loss(fleet, trigger, rounds):
    """Trigger: a former holder first joins from an older backup, and then from its newest. Else only from that."""
    fleet.launch()
    cap = "cap = 1000"
    old = fleet.gate("old", 8403, cap)
    fleet.sell(old)
    back_up(fleet, "old")
    for _ in range(rounds):
        fleet.sell(old), fleet.sell(old)
        fleet.claim()
        time.sleep(2)
    fleet.kill("old", **TERM)
    (fleet.folder / "copy.receipts").rename(fleet.folder / "older")
    back_up(fleet, "old")
    (fleet.folder / "copy.receipts").rename(fleet.folder / "newer")
    fleet.do("forget-store --key shop.key")
    holder = fleet.gate("holder", 8402, holds(fleet, cap))
    for backup in ["older"] * trigger + ["newer"]:
        (fleet.folder / backup).rename(fleet.folder / "copy.receipts")
        restore(fleet, "old")
        fleet.gate("old", 8403, joins(fleet))
        status = fleet.buy(old)[0]
        fleet.claim()
        time.sleep(8)
        fleet.kill("old", **TERM)
    said = fleet.run(f"statement --key shop.key --receipts {fleet.store('holder')}")
    answers = [status, fleet.buy(holder)[0]]
    assert said.code == 0 and answers == [200, 200], f"member and holder answer {answers}; {said}"


def test_a_former_holders_backup_that_was_adopted_is_not_counted_twice(fleet, trigger):
    """Trigger: `adopt-store` is run on the backup before it is started as a member."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    fleet.sell(fleet.gate("member", 8403))
    back_up(fleet, "member")
    fleet.kill("member", **TERM)
    fleet.do("forget-store --key shop.key")
    holder, member = start_holder(), start_member()
    time.sleep(5)
    fleet.kill("member", **TERM)
    restore(fleet, "member")
    if trigger:
        print(fleet.run(f"adopt-store --key shop.key --receipts {fleet.store('member')}"))
    start_member()
    fleet.sell(member), fleet.sell(holder)
    fleet.claim()
    lose_an_answer_and_freeze(fleet, proxy, holder)
    require(fleet.balance("payee") == 4 * PRICE, "the lost step is in no root")
    until("the decision", lambda: fleet.metrics("holder")["till_undecided"] == 0, 120)
    got = fleet.received("holder")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} at the holder, and has work or credit for {got}"


@pytest.mark.parametrize("where", ["holder", "member"])
def test_a_lost_answer_keeps_its_credit_when_the_instances_swap_roles(fleet, trigger, where):
    """Trigger: after `forget-store` the member holds the count, and the holder joins it. Else both keep their roles."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    gates = {"holder": start_holder(), "member": start_member()}
    fleet.sell(gates["holder"]), fleet.sell(gates["member"])
    payment = fleet.payment(gates[where])
    proxy.mutes_after = 3
    with suppress(TimeoutError):
        fleet.get(f"{gates[where]}/work", payment, timeout=1)
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.claim()
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    fleet.freeze()
    if trigger:
        fleet.gate("member", 8403, holds(fleet)), fleet.gate("holder", 8402, joins(fleet))
    else:
        start_holder(), start_member()
    until("the decision", lambda: fleet.metrics(where)["till_undecided"] == 0, 120)
    got = fleet.received(where)
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} there, and has work or credit for {got}"


def test_a_former_holder_that_sold_nothing_itself_can_move_and_join(fleet, trigger):
    """Trigger: only its member has sold."""
    fleet.launch()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    fleet.sell(member if trigger else holder)
    fleet.kill("member", "holder", **TERM)
    fleet.do("forget-store --key shop.key")
    fleet.gate("member", 8403, holds(fleet))
    fleet.write_gate_config("holder", 8402, joins(fleet))
    with other_machine(fleet):
        said = fleet.run(f"adopt-store --key shop.key --receipts {fleet.store('holder')}")
        assert starts(fleet, "holder"), f"adopt-store: {said}; the gateway: {fleet.log('holder')}"


def test_accept_does_not_recover_a_step_out_of_another_stores_sale(fleet, trigger):
    """Trigger: the voucher that the hub never saw is asked about after a gateway has sold. Else none sold."""
    fleet.launch(SHORT_WINDOW)
    fleet.accept(100)
    fleet.claim()
    voucher = fleet.voucher(30)
    fleet.kill("hub0-0")
    said = fleet.run(f"accept {voucher} --price 30 --key shop.key")
    require(said.code == 3, said)
    attempt = re.search(r"--attempt (\w+)", said.out + said.err)[1]
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.do("forget-store --key shop.key")
    if trigger:
        fleet.sell(fleet.gate())
        fleet.kill("gate", **TERM)
        fleet.do("forget-store --key shop.key")
    fleet.freeze()
    said = fleet.run(f"accept {voucher} --price 30 --attempt {attempt} --key shop.key")
    assert said.code != 0, f"all that the payer paid has bought work, but {said}"
