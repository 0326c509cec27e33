"""A provider's machines need not agree on the time."""

from pathlib import Path

import httpx2

from file_systems import preloading
from fleet import PRICE
from meterline import PayingTransport, Wallet


def test_a_gateway_whose_clock_is_ahead_of_its_databases_sells_on(fleet, shop, trigger):
    """Trigger: its clock is an hour ahead. A wallet takes its time from the first reply."""
    fleet.launch()
    environment = preloading(Path(__file__).with_name("clock_ahead.c"), fleet.folder)
    gate = shop.start(0, env=environment if trigger else None)
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=3 * PRICE)
    with httpx2.Client(transport=PayingTransport(wallet, httpx2.HTTPTransport()), timeout=60) as client:
        assert [client.get(f"{gate}/work").status_code for _ in range(3)] == [200] * 3
    assert shop.books() == (3 * PRICE, 3 * PRICE)
