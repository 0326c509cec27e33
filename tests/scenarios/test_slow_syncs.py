"""Slow syncs at a gateway, beside a call that needs several orders."""

import time

import pytest

from fleet import require
from test_balancer import client_of
from test_gateway import slow_syncs


@pytest.mark.xfail(reason="known bug: journal/bugs/gateways/slow-syncs-add-up.md")
def test_a_call_that_needs_a_second_order_outlasts_no_10_s_of_slow_syncs(fleet, trigger):
    """Trigger: each sync takes 1.5 s. Another wallet has paid from the account, so the first order is short."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate = fleet.gate(env=environment)
    ours, other = client_of(fleet), client_of(fleet)
    for http in ours, other, other:
        require(http.get(f"{gate}/work").text == "work")
    if trigger:
        delay_ms.write_text("1500")
    began = time.monotonic()
    require(ours.get(f"{gate}/work").text == "work")
    assert time.monotonic() - began <= 10
