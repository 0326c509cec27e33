"""The count that follows `forget-store` keeps what the old one knew of its members and of lost answers."""

import re
import time

from fleet import PRICE, SHORT_WINDOW, require, until, within
from test_copies import TERM, other_machine
from test_shared_count import drill
from test_stores import back_up, instances, lose_an_answer_and_freeze, restore


def test_a_members_older_backup_in_a_new_count_does_not_cost_a_lost_answer_its_credit(fleet, trigger):
    """Trigger: `forget-store` is run when the member's folder is lost. Else its backup is only restored."""
    fleet.launch(SHORT_WINDOW)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    holder, member = start_holder(), start_member()
    sell = lambda: fleet.sell(member, fleet.payment(member, payer="other"))  # noqa: E731
    sell()
    back_up(fleet, "member")
    for _ in range(3):
        sell()
    fleet.claim()
    fleet.kill("member", "holder", **TERM)
    restore(fleet, "member")
    if trigger:
        fleet.do("forget-store --key shop.key")
    start_holder(), start_member()
    sell()
    fleet.sell(holder)
    fleet.kill("member", **TERM)
    lose_an_answer_and_freeze(fleet, proxy, holder)
    require(fleet.balance("payee") == 7 * PRICE, "the lost step is in no root")
    until("the decision", lambda: fleet.metrics("holder")["till_undecided"] == 0, 120)
    got = fleet.received("holder")
    assert got == 2 * PRICE, f"the payer paid {2 * PRICE} at the holder, and has work or credit for {got}"


def test_a_replaced_member_stays_replaced_after_forget_store(fleet, trigger):
    """Trigger: `forget-store` is run while the files that a backup replaced are still in use."""
    fleet.launch()
    start_holder, start_member = instances(fleet, "cap = 1000")
    start_holder()
    member = start_member()
    fleet.sell(member, fleet.payment(member, step=2 * PRICE))  # This leaves 250 of credit.
    fleet.claim()
    time.sleep(8)
    back_up(fleet, "member")
    with other_machine(fleet):
        copy = drill(fleet)
    fleet.sell(copy, fleet.payment(copy, step=1))  # This spends it.
    for _ in range(2):
        fleet.sell(copy), fleet.sell(copy)
        fleet.claim()
        time.sleep(4)
    require(fleet.buy(member, fleet.payment(member, step=1))[0] != 200, "the old files still sell")
    time.sleep(8)
    fleet.kill("drill", "holder", **TERM)
    if trigger:
        fleet.do("forget-store --key shop.key")
    holder = start_holder()
    time.sleep(5)
    again = fleet.buy(member, fleet.payment(member, step=1))[0]
    fleet.kill("member")
    with other_machine(fleet):
        fleet.gate("drill", 8405, f'count_address = "{fleet.host}:8404"')
    fleet.buy(copy)
    fleet.claim()
    time.sleep(8)
    said = fleet.run(f"statement --key shop.key --receipts {fleet.store('holder')}")
    answers = [fleet.buy(it)[0] for it in (holder, copy)]
    assert again != 200 and said.code == 0 and answers == [200, 200], (
        f"spent credit got {again}; {said}; then {answers}"
    )


def test_accept_recovers_a_step_after_forget_store(fleet, trigger):
    """Trigger: `forget-store` is run, and the same store goes on."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    fleet.accept(100)
    voucher = fleet.voucher(30)
    proxy.mutes_after = 3
    said = fleet.run(f"accept {voucher} --price 30 --key shop.key")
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


def test_a_member_joins_a_new_count_at_a_hub_that_it_has_retired(fleet, trigger):
    """Trigger: `forget-store` gives up a lost member after the window. Else within it."""
    fleet.launch(SHORT_WINDOW)
    proxy = fleet.proxy_hub()
    start_holder, start_member = instances(fleet)
    start_holder()
    member, lost = start_member(), fleet.gate("lost", 8405, f'count_address = "{fleet.host}:8404"')
    fleet.sell(lost), fleet.sell(member)
    time.sleep(4)
    fleet.kill("lost")
    lose_an_answer_and_freeze(fleet, proxy, member)
    require(fleet.balance("payee") == 3 * PRICE, "the lost step is in no root")
    if trigger:
        fleet.reach(fleet.freeze() + 4)
    fleet.kill("holder", **TERM)
    fleet.do("forget-store --lost --key shop.key")
    start_holder()
    is_decided = within(90, lambda: fleet.metrics("member")["till_undecided"] == 0)
    if not is_decided:
        fleet.kill("member", **TERM)
        start_member()
        time.sleep(40)
    assert is_decided and fleet.received("member") == 2 * PRICE, (
        f"decided: {is_decided}; in the end {fleet.received('member')}"
    )
