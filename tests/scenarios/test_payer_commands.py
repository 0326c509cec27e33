"""A payer's commands move money once, and say truly what they moved."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import FEE, PRICE, VALIDATORS, Fleet, require, until

SHORT_TERMS = "lease_s = 30\nsilence = 15\npresentation = 16\nbacklog = 1"


def test_a_deposit_at_a_hub_that_is_down_is_not_reported_as_failed(fleet, trigger):
    """Trigger: the hub is down. A script repeats the command once, because it has failed."""
    fleet.launch()
    if trigger:
        fleet.kill("hub0-0")
    said = fleet.run("deposit 300000 --hub 0 --key other.key")
    if trigger:
        fleet.start("hub0-0")
    if said.code == 1:
        fleet.json("deposit 300000 --hub 0 --key other.key")
    locked = fleet.json("status --key other.key")["account"]["deposited"]
    assert locked == 300_000, f"{locked} is locked; the first try: {said}"


def test_a_top_up_is_not_reported_as_failed_if_the_hub_dies_meanwhile(fleet, trigger):
    """Trigger: the hub dies between the top-up's start and its block."""
    fleet.launch()
    fleet.json(f"transfer 1 --to {fleet.keys['other']} --key shop.key")  # It returns just after a block.
    topping = fleet.spawn("top-up", "deposit 300000 --key payer.key")
    time.sleep(0.8)
    if trigger:
        fleet.kill("hub0-0")
    code = topping.wait()
    if trigger:
        fleet.start("hub0-0")
    added = fleet.json("status --key payer.key")["account"]["deposited"] - 1_000_000
    assert code != 1 or added == 0, f"{added} was added; exit code {code}: {fleet.log('top-up').strip()}"


def test_a_transfer_that_outlasts_the_ledgers_pause_is_not_reported_as_failed(fleet, trigger):
    """Trigger: the ledger is paused for over 30 s, and not for 5, just after it has queued the transfer."""
    fleet.launch()
    fleet.json(f"transfer 1 --to {fleet.keys['other']} --key shop.key")  # It returns just after a block.
    transfer = fleet.spawn("transfer", f"transfer 7000 --to {fleet.keys['payee']} --key payer.key")
    time.sleep(0.8)
    fleet.kill("ledger-0", how=signal.SIGSTOP)
    time.sleep(40 if trigger else 5)
    fleet.kill("ledger-0", how=signal.SIGCONT)
    code = transfer.wait()
    time.sleep(6)
    moved = fleet.balance("payee")
    assert code != 1 or moved == 0, f"{moved} was moved; exit code {code}: {fleet.log('transfer').strip()}"


def test_a_statement_shows_every_account(fleet, trigger):
    """Trigger: the second deposit goes to another hub."""
    fleet.launch(hubs=2)
    fleet.json(f"deposit 5000 --hub {int(trigger)} --key payer.key")
    said = fleet.run("statement --key payer.key --json")
    shown = sum(line["deposited"] for line in json.loads(said.out)["lines"])
    assert shown == 1_005_000, f"it shows deposits of {shown}, of 1005000; exit code {said.code}"


def test_a_released_withdrawal_is_collected_without_the_hub(fleet, trigger):
    """Trigger: the hub dies after a root has released the withdrawal."""
    fleet.launch()
    withdrawing = fleet.spawn("withdraw", "withdraw 4000 --key payer.key")
    until("the request", lambda: "Waiting" in fleet.log("withdraw"))
    time.sleep(0.5)
    withdrawing.kill()
    until("the release", lambda: fleet.json("statement --key payer.key")["lines"][0]["claimable"] == 4000)
    if trigger:
        fleet.kill("hub0-0")
    before = fleet.balance("payer")
    said = fleet.run("withdraw --collect --key payer.key")
    assert fleet.balance("payer") > before, said


def test_exit_refunds_every_account_at_the_hub(fleet, trigger):
    """Trigger: the payer's second deposit at the hub has a signer of its own."""
    fleet.launch("lease_s = 20\npresentation = 12\nbacklog = 2")
    fleet.json("keys new agent.key")
    fleet.json("deposit 5000 --key payer.key" + " --signer agent.key" * trigger)
    fleet.freeze()
    said = [fleet.run(f"exit {it} --key payer.key --json") for it in ("--hub 0", "")]
    refunds = [json.loads(it.out)["payer"] for it in said if it.code == 0]
    back = sum(it["refunded"] for it in refunds)
    assert back == 1_005_000, f"{back} of 1005000 came back, from two runs that succeeded: {refunds}"


def test_two_moves_deposit_the_money_once(fleet, trigger):
    """Trigger: the payer runs `move` again while the first still waits for the frozen hub's window."""
    fleet.launch(SHORT_TERMS, hubs=2)
    fleet.do("deposit 5 --hub 1 --key payer.key")
    fleet.freeze()
    moves = [fleet.spawn(f"move-{it}", "move --to 1 --account 0/0 --key payer.key") for it in range(1 + trigger)]
    codes = [it.wait(120) for it in moves]
    moved = fleet.json("status --key payer.key")["account"]["deposited"] - 5
    assert moved == 1_000_000, f"exit codes {codes}: 1000000 was taken out, and {moved} was deposited"


def test_move_takes_the_frozen_deposit_and_not_the_working_one(fleet, trigger):
    """Trigger: to keep paying after the freeze of hub 0, the payer has first deposited at hub 1."""
    fleet.launch(SHORT_TERMS, hubs=3)
    fleet.freeze()
    if trigger:
        fleet.do("deposit 5000 --hub 1 --key payer.key")
    said = fleet.run("move --to 2 --key payer.key --json")
    assert json.loads(said.out)["from"] == "0/0" if said.code == 0 else trigger, said


def test_status_does_not_show_a_refunded_deposit_as_available(fleet, trigger):
    """Trigger: the money leaves by a refund, from a frozen hub whose replicas still run, and not by a withdrawal."""
    fleet.launch("lease_s = 20\npresentation = 12\nbacklog = 2")
    if trigger:
        fleet.freeze()
    fleet.do(f"{'exit' if trigger else 'withdraw'} --key payer.key")
    account = fleet.json("status --key payer.key")["account"]
    assert (account["withdrawn"], account.get("available", 0)) == (1_000_000, 0), account


def test_a_move_that_finds_the_money_on_the_key_does_not_report_success(fleet, trigger):
    """Trigger: the old account has paid out already, as after a move that was cut short."""
    fleet.launch(hubs=2)
    if trigger:
        fleet.do("withdraw --key payer.key")
    said = fleet.run("move --to 1 --key payer.key")
    deposited = fleet.json("status --key payer.key")["account"]["deposited"]
    assert (said.code, deposited) == ((3, 0) if trigger else (0, 1_000_000)), said


def test_a_deposit_at_the_target_does_not_pass_for_a_finished_move(fleet, trigger):
    """Trigger: the old account's money is on the key, as after a move that was cut short. Else it has been moved."""
    fleet.launch(hubs=2)
    line = "move --to 1 --account 0/0 --key payer.key"
    fleet.do("deposit 5 --hub 1 --key payer.key")
    fleet.do("withdraw --account 0/0 --key payer.key" if trigger else line)
    said = fleet.run(line)
    deposited = fleet.json("status --key payer.key")["account"]["deposited"]
    assert (said.code, deposited) == ((3, 5) if trigger else (0, 1_000_005)), said


def run_through_a_pause(fleet, line, is_long):
    """Pauses the ledger once it has queued the command's first transaction: for 5 s, or until the command ends."""
    fleet.json(f"transfer 1 --to {fleet.keys['owner']} --key other.key")  # It returns just after a block.
    process = fleet.spawn("command", line)
    time.sleep(1.2)
    fleet.kill("ledger-0", how=signal.SIGSTOP)
    process.wait() if is_long else time.sleep(5)
    fleet.kill("ledger-0", how=signal.SIGCONT)
    code = process.wait()
    time.sleep(6)
    return code, fleet.log("command")


def test_the_advice_of_a_move_that_lost_the_ledger_finishes_it(fleet, trigger):
    """Trigger: the ledger is away for long once it has queued the request. The payer then does as it is told."""
    fleet.launch(hubs=2)
    line = "move --to 1 --key payer.key"
    code, said = run_through_a_pause(fleet, line, trigger)
    if code != 0:
        _, _, transaction = said.partition("meterline resend ")
        fleet.do(f"resend {transaction.strip()}" if transaction else line)
    account = fleet.json("status --key payer.key")["account"]
    assert (account["id"], account["deposited"]) == ("1/0", 1_000_000), said


def test_an_exit_that_has_presented_is_not_reported_as_failed(fleet, trigger):
    """Trigger: the ledger is away for long once it has queued a provider's receipts."""
    fleet.launch("lease_s = 76\npresentation = 40\nbacklog = 2")
    fleet.lose_the_hub(lambda: fleet.accept(90))
    fleet.freeze()
    code, said = run_through_a_pause(fleet, "exit --hub 0 --key shop.key", trigger)
    assert code != 1 or fleet.balance("payee") == 0, said


def assert_true_reports(fleet, parts):
    """`parts` is what the hub released for each of two commands."""
    reports = [json.loads(fleet.log(it).splitlines()[-1]) for it in ("first", "second")]
    paid = fleet.json("status --key payer.key")["account"]["withdrawn"]
    assert [it["paid"] for it in reports] == parts, reports
    assert sum(it["collected"] for it in reports) == paid == sum(parts), reports


def test_two_withdrawals_do_not_report_more_than_was_paid(fleet, trigger):
    """Trigger: two withdrawals of 800,000 from 1,000,000 overlap."""
    fleet.launch()
    running = []
    for name in "first", "second":
        running.append(fleet.spawn(name, "withdraw 800000 --key payer.key --json"))
        if not trigger:
            running[-1].wait()
    require([it.wait() for it in running] == [0, 0])
    is_second_earlier = json.loads(fleet.log("second").splitlines()[-1])["paid"] == 800000
    assert_true_reports(fleet, [200000, 800000] if is_second_earlier else [800000, 200000])


def test_the_advised_collect_finishes_the_withdrawal(fleet, trigger):
    """Trigger: the owner has a newer account than the one that it withdraws from."""
    fleet.launch(hubs=2)
    if trigger:
        fleet.do("deposit 5000 --hub 1 --key payer.key")
    fleet.kill(*VALIDATORS)
    withdrawing = fleet.spawn("withdraw", "withdraw 4000 --account 0/0 --key payer.key")
    until("the request", lambda: "Waiting" in fleet.log("withdraw"))
    fleet.kill("hub0-0")
    require(withdrawing.wait() == 3, fleet.log("withdraw"))
    fleet.start("hub0-0", *VALIDATORS)
    advice = fleet.log("withdraw").split("`")[1]
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.claim()
    said = fleet.run(f"{advice} --key payer.key")
    paid = fleet.json("statement --key payer.key")["lines"][0]["paid"]
    assert said.code != 0 or paid == 4000, f"{paid} of 4000 was paid; `{advice}`: {said}"


@pytest.mark.parametrize("case", ["top-up", "all"])
def test_overlapping_withdrawals_report_what_they_paid(fleet, trigger, case):
    """Trigger: both requests wait for the same root. One asks for more than there is."""
    fleet.launch(epoch_ms=2000)
    if trigger:
        fleet.kill(*VALIDATORS)
    running = []
    amounts = ("5000000", "300000") if case == "top-up" else ("800000", "")
    for name, amount in zip(("first", "second"), amounts, strict=True):
        running.append(fleet.spawn(name, f"withdraw {amount} --key payer.key --json"))
        time.sleep(3) if trigger else running[-1].wait()
        if name == "first" and case == "top-up":
            fleet.do("deposit 500000 --hub 0 --key payer.key")
    if trigger:
        fleet.start(*VALIDATORS)
    assert [it.wait() for it in running] == [0, 0]
    assert_true_reports(fleet, [10**6, 300000] if case == "top-up" else [800000, 200000])


def test_a_second_withdrawal_reports_what_it_collects_for_the_first(fleet, trigger):
    """Trigger: an earlier `withdraw` was interrupted after its request."""
    fleet.launch()
    if trigger:
        fleet.kill(*VALIDATORS)
        fleet.spawn("first", "withdraw --key payer.key")
        until("the request", lambda: "Waiting" in fleet.log("first"))
        time.sleep(5)
        fleet.kill("first", how=signal.SIGTERM)
        fleet.start(*VALIDATORS)
    said = fleet.run("withdraw --key payer.key")
    assert said.code == 0 and "1,000,000" in said.out, said


def test_a_payment_between_two_withdrawals_does_not_change_their_reports(fleet, trigger):
    """Trigger: both requests wait for the same root."""
    fleet.launch(epoch_ms=2000)
    fleet.kill(*VALIDATORS[: 4 * trigger])
    running = [fleet.spawn("first", "withdraw 5000000 --key payer.key --json")]
    time.sleep(5) if trigger else running[0].wait()
    fleet.do("deposit 500000 --hub 0 --key payer.key")
    time.sleep(3)
    fleet.accept(100000)
    running.append(fleet.spawn("second", "withdraw --key payer.key --json"))
    time.sleep(3)
    fleet.start(*VALIDATORS[: 4 * trigger])
    require([it.wait() for it in running] == [0, 0])
    assert_true_reports(fleet, [10**6, 400000])


def until_it_waits(fleet, name, balance):
    """A withdrawal pays for its request at once. A move first waits for the root of any earlier one."""
    until(f"the {name}", lambda: "Waiting" in fleet.log(name) if name == "move" else fleet.balance("payer") != balance)
    if name == "move":
        fleet.reach(fleet.height() + 2)


def test_a_move_leaves_the_money_of_an_overlapping_withdrawal(fleet, trigger):
    """Trigger: both requests wait for the same root."""
    fleet.launch(hubs=2)
    fleet.kill(*VALIDATORS[: 4 * trigger])
    running = []
    for name, line in ("withdraw", "withdraw 300000"), ("move", "move --to 1"):
        before = fleet.balance("payer")
        running.append(fleet.spawn(name, f"{line} --key payer.key --json"))
        until_it_waits(fleet, name, before)
        if not trigger:
            running[-1].wait()
    fleet.start(*VALIDATORS[: 4 * trigger])
    require([it.wait() for it in running] == [0, 0])
    moved = json.loads(fleet.log("move").splitlines()[-1])
    assert (moved["recovered"], moved["deposited"]) == (700000, 700000)


def test_a_move_leaves_the_money_of_a_withdrawal_of_everything(fleet, trigger):
    """Trigger: both requests wait for the same root, with a top-up between them."""
    fleet.launch(hubs=2)
    fleet.kill(*VALIDATORS[: 4 * trigger])
    running = []
    for name, line in ("withdraw", "withdraw"), ("move", "move --to 1"):
        before = fleet.balance("payer")
        running.append(fleet.spawn(name, f"{line} --key payer.key --json"))
        until_it_waits(fleet, name, before)
        if not trigger:
            running[-1].wait()
        if name == "withdraw":
            fleet.do("deposit 5000 --hub 0 --key payer.key")
    fleet.start(*VALIDATORS[: 4 * trigger])
    require([it.wait() for it in running] == [0, 0])
    withdrew, moved = (json.loads(fleet.log(it).splitlines()[-1]) for it in ("withdraw", "move"))
    assert (moved["deposited"], withdrew["paid"]) == (5000, 10**6)


def test_a_move_deposits_what_an_earlier_one_left_on_the_key(fleet, trigger):
    """Trigger: the first move was killed, and its money collected. Else it finished. A top-up follows."""
    fleet.launch(hubs=2)
    line = "move --to 1 --account 0/0 --key payer.key"
    if trigger:
        fleet.kill(*VALIDATORS)
        before = fleet.balance("payer")
        fleet.spawn("move", line)
        until("the request's fee", lambda: fleet.balance("payer") != before)
        fleet.kill("move")
        fleet.start(*VALIDATORS)
    else:
        fleet.do(line)
    fleet.do("deposit 5000 --hub 0 --key payer.key")
    fleet.do("withdraw --collect --account 0/0 --key payer.key")
    said = fleet.run(f"{line} --json")
    assert said.code == 0, said
    moved = json.loads(said.out)
    assert (moved["deposited"], moved["left"]) == (5000 + 10**6 * trigger, 0)


def test_a_move_that_is_run_again_after_a_top_up_moves_everything(fleet, trigger):
    """Trigger: the account is topped up between a move that was killed and its repeat."""
    fleet.launch(hubs=2)
    fleet.claim()
    fleet.kill(*VALIDATORS)
    before = fleet.balance("payer")
    fleet.spawn("move", "move --to 1 --key payer.key")
    until("the request's fee", lambda: fleet.balance("payer") != before)
    fleet.kill("move")
    fleet.start(*VALIDATORS)
    if trigger:
        fleet.do("deposit 5000 --hub 0 --key payer.key")
    fleet.claim()
    assert fleet.json("move --to 1 --key payer.key")["deposited"] == 10**6 + 5000 * trigger


def test_commands_after_a_wind_up_say_that_the_money_is_back(fleet, trigger):
    """Trigger: the operator has sent the refund, and no validator is left."""
    fleet.launch(SHORT_TERMS)
    fleet.claim()
    fleet.freeze()
    if trigger:
        fleet.do("hub wind-up --hub 0 --key other.key")
        fleet.kill(*VALIDATORS)
    assert "1,000,000" in fleet.do("exit --key payer.key")
    said = fleet.run("withdraw --collect --key payer.key")
    assert "Withdrew 0" in said.out and "spend" not in said.out and "validator" not in said.err, said


def test_a_wind_up_reports_the_reserved_receipts_that_it_pays(fleet, trigger):
    """Trigger: no validator answers when the provider runs `exit`, so it reserves a receipt that no root holds."""
    fleet.launch("lease_s = 60\npresentation = 35\nbacklog = 2")
    fleet.accept(10)
    fleet.claim()
    fleet.kill(*VALIDATORS[: 4 * trigger])
    fleet.accept(90)
    fleet.freeze()
    fleet.run("exit --hub 0 --key shop.key")
    fleet.start(*VALIDATORS[: 4 * trigger])
    due = 100 - fleet.balance("payee")
    require(due == 90 * trigger, due)
    paid = fleet.json("hub wind-up --hub 0 --key other.key")
    assert (paid["claimed"], paid["refunded"], fleet.balance("payee")) == (due, 10**6 - 100, 100)


def each(job, items):
    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(job, items))


def test_reserved_receipts_do_not_use_up_the_fees_for_a_refund(fleet, trigger):
    """Trigger: no validator answers when five providers run `exit`. The payer has only ten fees left."""
    fleet.launch("lease_s = 60\npresentation = 35\nbacklog = 2")
    shops = [f"shop{it}" for it in range(5)]

    def open_shop(name):
        key = fleet.new_key(name)
        fleet.do(f"transfer 100000000 --to {key} --key other.key")
        return fleet.json(f"register --key {name}.key --payee {key}")["provider"]

    ids = each(open_shop, shops)
    most = fleet.balance("payer") - 11 * FEE
    require(fleet.run(f"deposit {most + 1} --hub 0 --key payer.key").code == 1)
    fleet.do(f"deposit {most} --hub 0 --key payer.key")
    for name, provider in zip(shops, ids, strict=True):
        fleet.do(
            f"accept {fleet.do(f'pay {PRICE} --to {provider} --key payer.key')} {fleet.request()} --key {name}.key"
        )
    # Every receipt is in a root, and has been paid.
    each(lambda name: fleet.do(f"claim --wait --key {name}.key"), shops)
    if trigger:
        fleet.kill(*VALIDATORS)
    closes = fleet.freeze()
    each(lambda name: fleet.run(f"exit --hub 0 --key {name}.key"), shops)
    if trigger:
        fleet.start(*VALIDATORS)
    fleet.reach(closes + 1)
    said = fleet.run("exit --hub 0 --key payer.key")
    left = fleet.balance("payer")
    assert left > most, f"the payer has {left} on its key, and {most + 10**6 - 5 * PRICE} in the pool: {said}"


def test_a_payer_can_leave_a_hub_that_shuts_out_its_clients_and_posts_roots(fleet, trigger):
    """Trigger: the hub cannot be reached at its listed address, as behind a firewall. It goes on posting roots."""
    fleet.launch()
    if trigger:
        fleet.do(f"hub set-addresses {fleet.address()} {fleet.as_owner()}")
    said = fleet.run("withdraw --key payer.key")
    assert (said.code, fleet.status()["hubs"][0]["pool"]) == (0, 0), said


def test_first_accounts_spread_over_the_hubs_that_serve(fleet: Fleet, trigger: bool) -> None:
    """Trigger: hub 1 is down. Hub 0 has one account already."""
    fleet.launch(hubs=3)
    if trigger:
        fleet.kill("hub1-0")
    accounts = [fleet.json(f"deposit 5000 --key {name}.key")["account"] for name in ("other", "shop")]
    assert accounts == (["2/0", "0/1"] if trigger else ["1/0", "2/0"])
