"""`accept` ends in a bounded time, whatever a hub does."""

import json

from fleet import PRICE, within


def test_a_new_stores_first_accept_ends_although_its_hub_serves_only_others(fleet, trigger):
    """Trigger: the hub posts its roots, and none of its answers reaches the provider."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    fleet.accept(PRICE)
    fleet.claim()
    fleet.do("forget-store --key shop.key")
    line = f"accept {fleet.voucher(PRICE)} --request job --key shop.key --json"
    proxy.mutes_after = 0 if trigger else None
    accept = fleet.spawn("accept", line)
    within(45, lambda: accept.poll() is not None)
    proxy.mutes_after = None
    assert within(10, lambda: accept.poll() is not None), "it still waits, although the hub answers again"
    assert accept.returncode == (3 if trigger else 0), fleet.log("accept")
    assert json.loads(fleet.do(line))["outcome"] == "paid"
