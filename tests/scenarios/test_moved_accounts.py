"""An owner's limits and commands follow its accounts from hub to hub."""

import signal

from fleet import PRICE, VALIDATORS, require, until
from meterline import Wallet, paying_client

OWNER = "--key payer.key"


def top_up(fleet, limit=10**8):
    return fleet.json(f"accounts top-up --below 2000000 --to 3000000 --limit {limit} {OWNER}")["amount"]


def pools(fleet):
    return [hub["pool"] for hub in fleet.status()["hubs"]]


def begin_a_move(fleet):
    """It is paused once it has begun, and before any root has seen it."""
    fleet.kill(*VALIDATORS)
    moving = fleet.spawn("move", f"move --to 1 {OWNER}")
    until("the new account", lambda: len(fleet.json(f"status {OWNER}")["accounts"]) == 2)
    moving.send_signal(signal.SIGSTOP)
    fleet.start(*VALIDATORS)
    return moving


def test_a_move_renews_no_limit(fleet, trigger):
    """Trigger: the account is moved after it has spent 600,000 of its 1,000,000."""
    fleet.launch(hubs=2)
    fleet.accept(600_000)
    if trigger:
        fleet.do(f"move --to 1 {OWNER}")
    assert top_up(fleet, limit=1_100_000) == 100_000


def test_commands_follow_a_move_there_and_back(fleet, trigger):
    """Trigger: the second move leads back to the first hub. The owner then withdraws by the id that is out of date."""
    fleet.launch(hubs=3)
    (fleet.folder / "signers.csv").write_text(fleet.keys["payer"])
    fleet.do(f"move --to 1 {OWNER}")
    live = fleet.json(f"move --to {0 if trigger else 2} --account 1/0 {OWNER}")["account"]
    assert fleet.json(f"accounts open signers.csv --deposit 5 {OWNER}")["accounts"][0]["account"] == live
    assert fleet.json(f"status {OWNER}")["account"]["id"] == live
    assert top_up(fleet) == 2_000_000
    assert fleet.json(f"withdraw --account 1/0 {OWNER}")["paid"] == 3_000_000
    assert (top_up(fleet), pools(fleet)) == (0, [0, 0, 0])


def test_a_wallet_that_knows_its_owner_follows_an_empty_account(fleet, trigger):
    """Trigger: the account has spent everything when it is moved."""
    fleet.launch(hubs=2)
    fleet.new_key("agent")
    old = fleet.json(f"deposit {PRICE * (2 - trigger)} --hub 0 --signer agent.key {OWNER}")["account"]
    gate = fleet.gate()
    wallet = Wallet.from_key_file(fleet.folder / "agent.key", account=old, owner=fleet.keys["payer"], per_run=10**6)
    with paying_client(wallet) as http:
        until("the first call", lambda: http.get(f"{gate}/work").is_success)
        fleet.do(f"move --to 1 --account {old} {OWNER}")
        assert fleet.json(f"deposit {PRICE} --account {old} {OWNER}")["account"] == "1/0"
        until("a call from the new account", lambda: http.get(f"{gate}/work").is_success)


def test_a_wallet_follows_a_move_without_the_old_hub(fleet, trigger):
    """Trigger: the old hub is gone before the wallet's next call."""
    fleet.launch(hubs=2)
    gate = fleet.gate()
    with paying_client(Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**6)) as http:
        require(http.get(f"{gate}/work").is_success)
        fleet.do(f"move --to 1 {OWNER}")
        if trigger:
            fleet.kill("hub0-0")
        until("the new hub", lambda: fleet.json(f"status {OWNER}")["account"].get("available"))
        assert http.get(f"{gate}/work").is_success


def test_a_paused_hub_gets_no_move_and_no_new_account(fleet, trigger):
    """Trigger: the hub is paused, and not closed. The payer's newest account is there."""
    fleet.launch(hubs=2)
    fleet.new_key("agent")
    fleet.do(f"hub {'pause-accounts' if trigger else 'close'} {fleet.as_owner()}")
    assert fleet.json(f"deposit 5000 --signer agent.key {OWNER}")["account"] == "1/0"
    said = fleet.run(f"move --to 0 --account 1/0 {OWNER}")
    assert (said.code, pools(fleet)) == (1, [10**6, 5000]), said


def test_a_move_whose_hub_closes_midway_is_finished_at_another(fleet, trigger):
    """Trigger: the new hub is closed while the money is between the two."""
    fleet.launch(hubs=3)
    moving = begin_a_move(fleet)
    if trigger:
        fleet.do(f"hub close {fleet.as_owner(1)}")
    moving.send_signal(signal.SIGCONT)
    require(moving.wait() == 3 * trigger, fleet.log("move"))
    fleet.do(f"move --to 2 {OWNER}")
    assert pools(fleet) == [0, 0, 10**6]


def test_a_deposit_in_an_abandoned_moves_account_starts_no_top_ups(fleet, trigger):
    """Trigger: the move's empty account gets one unit, as anyone can give it, after the agent was cut off."""
    fleet.launch(hubs=2)
    begin_a_move(fleet).kill()
    fleet.do(f"withdraw --account 0/0 {OWNER}")
    if trigger:
        fleet.do(f"deposit 1 --account 1/0 {OWNER}")
    assert top_up(fleet) == 0


def test_a_pending_move_does_not_refill_an_agent_that_was_cut_off(fleet, trigger):
    """Trigger: the withdrawal names the move's new account, and not its old one."""
    fleet.launch(hubs=2)
    moving = begin_a_move(fleet)
    assert top_up(fleet) == 0
    fleet.do(f"withdraw --account {int(trigger)}/0 {OWNER}")
    moving.send_signal(signal.SIGCONT)
    assert (moving.wait(), top_up(fleet), pools(fleet)) == (3, 0, [0, 0]), fleet.log("move")
