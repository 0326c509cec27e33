"""A voucher that one instance has refused is not charged later through another instance's copy."""

import signal
import time
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from callers import ORIGIN, Signer
from fleet import PRICE, require, until
from meterline import new_call_id
from proxies import Delay

SETTINGS = f'origins = ["{ORIGIN}"]'


def spend_the_deposit(fleet, shop):
    """Returns two instances, a signer, and an order and its retry, whose voucher is beyond the deposit."""
    fleet.json(f"deposit {PRICE} --hub 0 --key other.key")
    gates = [shop.start(n, SETTINGS) for n in range(2)]
    fleet.sell(gates[0], fleet.payment(gates[0], origin=ORIGIN))
    signer, call = Signer(fleet, fleet.offer(gates[1]), ORIGIN, "other", 1), new_call_id()
    fleet.sell(gates[1], signer.header(PRICE))
    return gates, signer, [signer.header(2 * PRICE, call=call, seq=seq) for seq in (1, 2)]


def leave_undecided(fleet, shop, gate, order):
    """The payer hangs up once the attempt is saved. A gateway drops a request whose client has left already."""
    with closing(HTTPConnection(urlsplit(gate).netloc)) as connection:
        connection.request("GET", "/work", headers={"payment-signature": order})
        until("the attempt", lambda: shop.metrics(1)["till_undecided"])
        time.sleep(1)  # The voucher leaves only after that.


def refuse_and_top_up(fleet, gate, orders):
    """A proxy repeats the order. `meterline_replay` is no refusal of its voucher, so the payer then retries."""
    for order in orders:
        if "meterline_replay" not in (answer := fleet.buy(gate, order)[1]):
            break
    require("insufficient_funds" in answer, answer)
    fleet.json("deposit 1000 --hub 0 --key other.key")
    time.sleep(3)


def assert_is_not_charged(fleet, gate, signer):
    time.sleep(12)
    assert int(fleet.json("status --key other.key")["account"]["spent"]) == PRICE
    assert fleet.buy(gate, signer.header(2 * PRICE))[0] == 200, "the voucher is good for a new call"


def test_a_payment_that_one_instance_refused_is_not_charged_by_another(fleet, shop, trigger):
    """Trigger: an instance is killed with the payment in the store, before it has the hub's answer."""
    fleet.launch()
    gates, signer, orders = spend_the_deposit(fleet, shop)
    if trigger:
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        leave_undecided(fleet, shop, gates[1], orders[0])
    shop.kill(1)
    fleet.kill("hub0-0", how=signal.SIGCONT)
    refuse_and_top_up(fleet, gates[0], orders)
    shop.start(1, SETTINGS)
    assert_is_not_charged(fleet, gates[0], signer)


@pytest.mark.parametrize("how", [signal.SIGSTOP, signal.SIGKILL])
def test_a_copy_that_another_instance_left_on_its_way_is_not_charged_after_a_refusal(fleet, shop, trigger, how):
    """Trigger: an instance's copy is held up in the network, and its payer hangs up. It arrives after a top-up."""
    fleet.launch()
    delay = fleet.proxy_hub(Delay)
    gates, signer, orders = spend_the_deposit(fleet, shop)
    if trigger:
        delay.stall()
        leave_undecided(fleet, shop, gates[1], orders[0])
    shop.kill(1, how=how)
    refuse_and_top_up(fleet, gates[0], orders)
    delay.release()
    shop.kill(1, how=signal.SIGCONT)
    assert_is_not_charged(fleet, gates[0], signer)
