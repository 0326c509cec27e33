"""A copy that lacks a hub's anchor spends no old credit, even beside vouchers of one unit."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

import pytest

from fleet import PRICE
from test_witnesses import copy_of

CALLS = 8


@pytest.mark.parametrize("copy", ["started while its hub was paused", "a twin that has been idle"])
def test_a_voucher_of_one_unit_unlocks_no_credit_that_another_copy_has_spent(fleet, shop, copy):
    fleet.launch()
    shop.sell(shop.start(0), 1 + CALLS)
    shop.stop(0), shop.database.snapshot()
    url, is_twin = copy_of(shop).url(), "twin" in copy
    gate, old = shop.start(0), is_twin and shop.start(1, url=url)
    assert shop.spend_credit(gate) == CALLS
    shop.kill(0)
    if not is_twin:
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        old = shop.start(1, url=url)
    signer, worked = shop.signer(old), []
    fleet.api.on_work = lambda: worked.append(True)

    def buy(more):
        with suppress(OSError, HTTPException):
            fleet.buy(old, signer.header((1 + CALLS) * PRICE + more, seq=0))

    with ThreadPoolExecutor(CALLS) as pool:
        for more in range(1, CALLS + 1):
            pool.submit(buy, more)
        time.sleep(1)
        fleet.kill("hub0-0", how=signal.SIGCONT) if not is_twin else None
    assert not worked
