"""An `accept` that is killed before its verdict, and has no name for its request."""

import pytest

from fleet import PRICE, until


@pytest.mark.xfail(reason="known bug: journal/bug-new-killed-accept-refuses-its-repeat.md")
def test_a_killed_accept_can_be_repeated_without_a_request_id(fleet, trigger):
    """Trigger: a first run is killed after the hub has charged the payer."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key"
    if trigger:
        proxy.mutes_after = 3
        fleet.spawn("accept", line)
        until("the charge", lambda: f"earned={PRICE}" in fleet.log("hub0-0"))
        fleet.kill("accept")
        proxy.mutes_after = None
    assert (said := fleet.run(line)).code == 0, said
