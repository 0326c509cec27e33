"""The conversion of a store in which an earlier release took orders and bare vouchers gives each unit once."""

import json
import signal
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from callers import signer_for
from doors import ORDERS, set_door, taking_bare_vouchers
from fleet import PRICE, until
from gateways import settlement
from test_instances import shorten_the_horizon
from web import get

BARE = 500_000


class Counter:
    """A gateway that has sold one call, and `accept` on its store, as before. The hub soon forgets attempts."""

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
        self.store = shop.database if self.settings else fleet.store()
        fleet.sell(self.gate)

    def stop(self):
        self.fleet.kill("gate", how=signal.SIGTERM)

    @contextmanager
    def by_hand(self):
        """A gateway that restarts asks for the pair's total, which no earlier release did. So a file's runs on."""
        if self.settings:
            self.stop()
        elif self.fleet.processes["gate"].poll() is None:
            self.fleet.get(f"{self.gate}/work", signer_for(self.fleet, self.gate).header(0, 0))
            Path(f"{self.store}-lock").unlink(missing_ok=True)
        with taking_bare_vouchers(self.store, afterwards=ORDERS):
            yield

    def accept(self, *steps):
        with self.by_hand():
            for step in steps:
                voucher = self.fleet.voucher(step)
                self.fleet.do(f"accept {voucher} {self.fleet.request()} --price {step} {self.options}")
                self.bought += step

    def lose_a_bare_answer(self, step):
        """Returns the command, which is killed once the hub has taken its voucher."""
        fleet, spent = self.fleet, self.fleet.spent()
        line = f"accept {fleet.voucher(step)} --price {step} --request one {self.options}"
        with self.by_hand():
            self.proxy.mutes_after = 3
            fleet.spawn("accept", line)
            claim = f"claim --wait {self.options}"
            until("the payment", lambda: fleet.do(claim) and fleet.balance("payee") == spent + step)
            fleet.kill("accept")
            self.proxy.mutes_after = None
        return line

    def undecided(self):
        return self.fleet.metrics("gate")["till_undecided"]

    def die_with_an_attempt(self, total):
        if self.fleet.processes["gate"].poll() is not None:
            self.fleet.gate(settings=self.settings)
        self.proxy.mutes_after = 3
        with suppress(TimeoutError):
            self.fleet.get(f"{self.gate}/work", signer_for(self.fleet, self.gate).header(total), timeout=1)
        until("the attempt", self.undecided)
        self.fleet.kill("gate", how=signal.SIGKILL)
        self.proxy.mutes_after = None

    def given_after_a_restart(self):
        """All that the payer has as work or as credit, once the attempt is decided."""
        self.stop()
        set_door(self.store, None)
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
    line = counter.lose_a_bare_answer(BARE)
    counter.accept(1, 1, 1, 1)
    with counter.by_hand():
        fleet.do(line)
    counter.die_with_an_attempt(400_001 + PRICE + BARE)
    assert counter.given_after_a_restart() == PRICE + 5


@pytest.mark.parametrize("store, later_steps", [("file", []), ("postgres", [1, 1, 1, 1])])
def test_a_bare_voucher_whose_answer_was_lost_becomes_credit_once(fleet, shop, store, later_steps):
    counter = Counter(fleet, shop, store)
    counter.lose_a_bare_answer(700)
    counter.accept(*later_steps)
    for _ in range(2):
        assert counter.given_after_a_restart() == PRICE + 700 + sum(later_steps)
        fleet.kill("gate")


@pytest.mark.parametrize("store", ["file", "postgres"])
def test_a_wallet_learns_its_total_from_a_converted_store_and_a_replay_buys_nothing(fleet, shop, store):
    counter = Counter(fleet, shop, store)
    counter.accept(BARE, 1, 1, 1, 1)
    fleet.do(f"claim --wait {counter.options}")
    assert counter.given_after_a_restart() == PRICE + BARE + 4
    answer = get(f"{counter.gate}/work", signer_for(fleet, counter.gate).header(PRICE + BARE, seq=0))
    assert answer.status == 402 and str(PRICE + BARE + 4) in json.dumps(settlement(answer)), settlement(answer)
    fleet.sell(counter.gate)
