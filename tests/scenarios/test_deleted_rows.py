"""A database that has lost a whole row."""

import pytest

from fleet import PRICE


@pytest.mark.xfail(reason="known bug: journal/bug-new-deleted-row-is-not-noticed.md")
def test_a_deleted_row_does_not_silently_cost_its_payer_the_credit(fleet, shop, trigger):
    """Trigger: the payer's row is deleted."""
    fleet.launch()
    shop.sell(gate := shop.start(0), 5)
    shop.stop(0)
    if trigger:
        shop.database.sql("DELETE FROM meterline.signer")
    shop.spawn(0)
    assert not shop.has_started(0) or shop.credit(gate) == 4 * PRICE
