"""The books hide no loss and no fee."""

import json

from fleet import PRICE, SHORT_WINDOW


def test_other_earnings_at_a_hub_do_not_hide_what_it_never_paid(fleet):
    fleet.launch(SHORT_WINDOW)
    fleet.sell(gate := fleet.gate())
    fleet.do("deposit 100000 --hub 0 --key other.key")
    fleet.do(f"accept {fleet.voucher(3000, 'other')} --key shop.key --receipts {fleet.store()}")
    fleet.claim(fleet.store())
    fleet.lose_the_hub(lambda: (fleet.sell(gate), fleet.kill("gate")))
    fleet.reach(fleet.freeze() + 4)
    said = fleet.run(f"books --receipts {fleet.store()} --json")
    figures = json.loads(said.out)["all_time"]
    assert (said.code, figures["missing"], figures["other_earnings"]) == (1, str(PRICE), "3000")
