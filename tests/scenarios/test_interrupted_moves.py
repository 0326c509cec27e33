"""`move` and `withdraw` say truly where the money is after a pause, a freeze, or the loss of the hub's port."""

import json
import signal
import time

import pytest

from fleet import SHORT_WINDOW, VALIDATORS, require, until

ACCOUNT = "--account 0/0 --key payer.key"
MOVE = f"move --to 1 {ACCOUNT} --json"


def request(fleet, name, line):
    """Starts a command, and waits until its request is in a block."""
    before = fleet.balance("payer")
    process = fleet.spawn(name, line)
    until("the request's fee", lambda: fleet.balance("payer") != before)
    return process


def close_the_port(fleet):
    fleet.do(f"hub set-addresses {fleet.address()} {fleet.as_owner()}")


def claimable(fleet):
    return json.loads(fleet.run("statement --key payer.key --json").out)["lines"][0]["claimable"]


@pytest.mark.parametrize("case", ["frozen", "unreachable"])
def test_a_move_is_finished_without_the_hubs_record(fleet, trigger, case):
    """Trigger: the old hub is frozen, or out of the payer's reach, when a move that was killed is run again."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    fleet.kill(*VALIDATORS)
    request(fleet, "move", MOVE)
    fleet.kill("move")
    fleet.start(*VALIDATORS)
    fleet.do("deposit 5000 --hub 0 --key payer.key")
    fleet.do(f"withdraw --collect {ACCOUNT}")
    if trigger:
        fleet.freeze() if case == "frozen" else close_the_port(fleet)
    said = fleet.run(MOVE)
    moved = json.loads(said.out)
    assert (said.code, moved["deposited"], moved["left"]) == (0, 1_005_000, 0), said
    assert fleet.status()["hubs"][1]["pool"] == 1_005_000


def test_a_withdrawal_that_outlasts_a_freeze_is_not_reported_twice(fleet, trigger):
    """Trigger: `withdraw` is paused from before its root until after the refund."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    fleet.kill(*VALIDATORS)
    withdrawing = request(fleet, "withdraw", f"withdraw 300000 {ACCOUNT} --json")
    time.sleep(3)
    if trigger:
        withdrawing.send_signal(signal.SIGSTOP)
    fleet.start(*VALIDATORS)
    until("the release", lambda: claimable(fleet) == 300_000) if trigger else withdrawing.wait()
    fleet.freeze()
    moved = json.loads(fleet.do(MOVE))
    withdrawing.send_signal(signal.SIGCONT)
    if withdrawing.wait() == 0:
        withdrew = json.loads(fleet.log("withdraw").splitlines()[-1])
        assert withdrew["paid"] + moved["deposited"] <= 10**6, (withdrew, moved)


def test_a_move_is_not_told_that_its_money_was_moved_when_it_was_not(fleet, trigger):
    """Trigger: while the first move is paused and its payout is on the key, a second moves a top-up."""
    fleet.launch(hubs=2)
    fleet.kill(*VALIDATORS)
    moving = request(fleet, "move", MOVE)
    time.sleep(3)
    moving.send_signal(signal.SIGSTOP)
    fleet.start(*VALIDATORS)
    fleet.do(f"withdraw --collect {ACCOUNT}")
    if trigger:
        fleet.do("deposit 5000 --hub 0 --key payer.key")
        fleet.run(MOVE)
    moving.send_signal(signal.SIGCONT)
    code = moving.wait()
    pool = fleet.status()["hubs"][1]["pool"]
    assert pool >= 10**6 or "another move has deposited" not in fleet.log("move"), (pool, fleet.log("move"))
    assert code == (0 if pool >= 10**6 else 3), (pool, fleet.log("move"))


def test_a_move_finishes_with_a_closed_port_and_long_epochs(fleet, trigger):
    """Trigger: the hub cannot be reached at its listed address. A root has released an earlier move's request."""
    fleet.launch(hubs=2, epoch_ms=35000)
    request(fleet, "move", MOVE)
    fleet.kill("move")
    if trigger:
        close_the_port(fleet)
    until("a root that releases it", lambda: claimable(fleet) == 10**6 or fleet.status()["hubs"][0]["pool"] == 0)
    said = fleet.run(MOVE)
    assert fleet.status()["hubs"][1]["pool"] == 10**6, said
    assert said.code == 0, said


def test_overlapping_withdrawals_at_a_silent_hub_do_not_guess_their_parts(fleet, trigger):
    """Trigger: the hub cannot be reached. Both requests wait for one root, and empty the account."""
    fleet.launch()
    if trigger:
        close_the_port(fleet)
    fleet.kill(*VALIDATORS)
    fleet.reach(fleet.height() + 2)
    running = {name: request(fleet, name, f"withdraw 800000 {ACCOUNT} --json") for name in ("first", "second")}
    fleet.start(*VALIDATORS)
    for name, part in ("first", 800_000), ("second", 200_000):
        code, report = running[name].wait(), json.loads(fleet.log(name).splitlines()[-1])
        print(code, report)
        if trigger and code == 3:  # On a slow host, the root is so late that the command gives up.
            assert "is down" in report["error"] and "--collect" in report["error"], report
        else:
            assert code == 0 and report["paid"] in ([part, None] if trigger else [part]), report
            assert report["paid"] is not None or report["account_paid"] == 10**6, report


def test_overlapping_withdrawals_need_no_record_of_the_hubs_unless_a_deposit_came_between(fleet, trigger):
    """Trigger: the hub gives no record, as for an account that the first release opened."""
    fleet.launch()
    fleet.claim()
    if trigger:
        close_the_port(fleet)
    running = {name: fleet.spawn(name, f"withdraw 800000 {ACCOUNT} --json") for name in ("first", "second")}
    require([it.wait() for it in running.values()] == [0, 0])
    assert {json.loads(fleet.log(name).splitlines()[-1])["paid"] for name in running} == {800_000, 200_000}


def test_moves_that_find_nothing_and_open_one_account_both_succeed(fleet, trigger):
    """Trigger: two moves of an account that has been moved already wait for one root."""
    fleet.launch(hubs=3)
    fleet.do(MOVE)
    moves = {f"move-{it}": fleet.spawn(f"move-{it}", f"move --to 2 {ACCOUNT}") for it in range(1 + trigger)}
    for name, process in moves.items():
        assert process.wait() == 0, fleet.log(name)


@pytest.mark.parametrize("case", ["reachable", "frozen", "unreachable"])
def test_a_move_does_not_forget_the_money_that_an_earlier_one_left_on_the_key(fleet, trigger, case):
    """Trigger: a move is killed, and its money is collected. A top-up and two more moves follow."""
    fleet.launch(SHORT_WINDOW, hubs=2)
    if trigger:
        fleet.kill(*VALIDATORS)
        request(fleet, "move", MOVE)
        fleet.kill("move")
        fleet.start(*VALIDATORS)
        until("the release", lambda: claimable(fleet) == 10**6)
        fleet.do(f"withdraw --collect {ACCOUNT}")
    fleet.do("deposit 5000 --hub 0 --key payer.key")
    second = fleet.run(MOVE)  # If it is killed after its deposit, nobody sees what it says.
    require(fleet.status()["hubs"][1]["pool"] == 1_005_000, second)
    if case != "reachable":
        fleet.freeze() if case == "frozen" else close_the_port(fleet)
    said = fleet.run(MOVE)
    assert (said.code, json.loads(said.out)["deposited"]) == (0, 0), said
    assert fleet.status()["hubs"][1]["pool"] == 1_005_000
