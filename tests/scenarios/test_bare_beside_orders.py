"""A pair that pays `accept` and a gateway of the same store gets each unit once, whichever answer is lost."""

import signal
from contextlib import suppress

import pytest

from callers import signer_for
from fleet import PRICE, until
from test_instances import shorten_the_horizon

BARE = 500_000


class Counter:
    """A gateway that has sold one call, and `accept` beside it. The hub soon forgets attempts."""

    def __init__(self, fleet, shop, store, earlier=0):
        fleet.launch()
        if earlier:
            fleet.do(f"pay {earlier} --to 0 --key payer.key --provider-key shop.key")
            fleet.claim()
            fleet.do("forget-store --key shop.key")
        shorten_the_horizon(fleet, 2)
        self.fleet, self.proxy, self.bought = fleet, fleet.proxy_hub(), 0
        self.settings = f'store = "{shop.database.url()}"' if store == "postgres" else ""
        self.gate = fleet.gate(settings=self.settings)
        self.options = f"--key shop.key --receipts {shop.database.url() if self.settings else fleet.store()}"
        fleet.sell(self.gate)

    def accept(self, *steps):
        for step in steps:
            self.fleet.do(f"accept {self.fleet.voucher(step)} --price {step} {self.options}")
            self.bought += step

    def undecided(self):
        return self.fleet.metrics("gate")["till_undecided"]

    def die_with_an_attempt(self, total):
        self.proxy.mutes_after = 3
        with suppress(TimeoutError):
            self.fleet.get(f"{self.gate}/work", signer_for(self.fleet, self.gate).header(total), timeout=1)
        until("the attempt", self.undecided)
        self.fleet.kill("gate", how=signal.SIGKILL)
        self.proxy.mutes_after = None

    def given_after_a_restart(self):
        """All that the payer has as work or as credit, once the attempt is decided."""
        self.fleet.gate(settings=self.settings)
        until("the decision", lambda: not self.undecided())
        return self.bought + sum(int(it["amount"]) for it in self.fleet.json(f"sales {self.options}")["received"])


@pytest.mark.parametrize("store, is_frozen", [("file", False), ("postgres", False), ("file", True)])
def test_a_voucher_that_accept_took_is_no_credit_at_a_gateway(fleet, shop, store, is_frozen):
    counter = Counter(fleet, shop, store)
    counter.accept(BARE, 100)
    counter.die_with_an_attempt(PRICE + BARE)
    if is_frozen:
        fleet.do(f"claim --wait {counter.options}")
        fleet.freeze()
    assert counter.given_after_a_restart() == PRICE + BARE + 100


@pytest.mark.parametrize("store, is_frozen", [("file", False), ("postgres", True)])
def test_a_lost_payment_between_bare_vouchers_is_credited_just_its_own_step(fleet, shop, store, is_frozen):
    counter = Counter(fleet, shop, store)
    counter.accept(BARE)
    counter.die_with_an_attempt(PRICE + BARE + 700)
    counter.accept(1, 1, 1, 1)
    if is_frozen:
        fleet.do(f"claim --wait {counter.options}")
        fleet.freeze()
    assert counter.given_after_a_restart() == PRICE + BARE + 704


def test_what_an_earlier_store_was_paid_is_no_room_for_a_second_credit(fleet, shop):
    counter = Counter(fleet, shop, "file", earlier=400_000)
    counter.die_with_an_attempt(400_000 + PRICE + 700)
    counter.accept(1, 1, 1, 1)
    assert counter.given_after_a_restart() == PRICE + 704
    counter.accept(BARE, 100)
    counter.die_with_an_attempt(400_000 + PRICE + 704 + BARE)
    assert counter.given_after_a_restart() == PRICE + 704 + BARE + 100


def test_a_recovered_voucher_is_no_credit_although_an_earlier_store_was_paid(fleet, shop):
    counter = Counter(fleet, shop, "file", earlier=400_000)
    # The pair's first bare voucher is not sent until the hub has answered a query.
    counter.accept(1)
    line = f"accept {fleet.voucher(BARE)} --price {BARE} --request one {counter.options}"
    counter.proxy.mutes_after = 3
    fleet.spawn("accept", line)
    claim = f"claim --wait {counter.options}"
    until("the payment", lambda: fleet.do(claim) and fleet.balance("payee") == 400_001 + PRICE + BARE)
    fleet.kill("accept")
    counter.proxy.mutes_after = None
    counter.accept(1, 1, 1, 1)
    fleet.do(line)
    counter.die_with_an_attempt(400_001 + PRICE + BARE)
    assert counter.given_after_a_restart() == PRICE + 5
