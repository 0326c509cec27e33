"""An owner can use the account that a move opened and never reached."""

from fleet import VALIDATORS, until


def test_a_deposit_in_an_abandoned_moves_account_pays_and_is_withdrawn(fleet):
    fleet.launch(hubs=2)
    fleet.kill(*VALIDATORS)
    fleet.spawn("move", "move --to 1 --key payer.key")
    until("the move", lambda: "Waiting" in fleet.log("move"))
    fleet.reach(fleet.height() + 2)
    fleet.kill("move")
    fleet.start(*VALIDATORS)
    fleet.do("withdraw --account 0/0 --key payer.key")
    fleet.do("deposit 500000 --hub 1 --key payer.key")
    fleet.accept(250)
    assert "499,750" in fleet.do("withdraw --key payer.key")
