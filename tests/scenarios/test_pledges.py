"""A pledge costs its payer a day, and no money."""

from pathlib import Path

import pytest

from file_systems import preloading
from fleet import FEE, require, until, within
from gateways import Gateway, rest_of
from test_retention import AN_HOUR_LATER
from test_unpaid_work import Model

PRICE = 1_000_000
SETTINGS = f'route = [{{ path = "/work", per_request = {PRICE} }}]'


@pytest.mark.parametrize("store", ["file", "database"])
def test_credit_that_an_apis_crash_has_left_goes_back_whole(fleet, shop, store):
    """The API resets the connection within its answer, which leaves the call free and a tenth pledged."""
    fleet.launch()
    gate = Gateway(fleet, Model, store=shop.database.url() if store == "database" else None).start(SETTINGS)
    gate.api.hidden, signer, before = 0, gate.signer("/work", {"a": 1}), fleet.balance("payer")
    gate.api.may_answer.clear()
    answer = gate.send("/work", signer.header(PRICE), {"a": 1})
    require(any(b"first" in it for it in answer))
    gate.api.may_answer.set()
    rest_of(answer)
    until("the credit", lambda: gate.standing(signer)["credit"] == str(PRICE))
    fleet.do(f"refund --to {gate.url} --key payer.key --account 0/0")
    assert fleet.balance("payer") - before == PRICE - PRICE // 10 - FEE

    fleet.kill("gate")
    options = {}
    if store == "file":
        options["env"] = preloading(Path(__file__).with_name("clock_ahead.c"), fleet.folder) | {"AHEAD_HOURS": "24"}
    else:
        shop.database.sql(AN_HOUR_LATER.replace("1 hour", "24 hours"))
    fleet.spawn("gate", "gate gate.toml", **options)
    assert within(60, lambda: fleet.balance("payer") - before == PRICE - 2 * FEE), gate.log()
