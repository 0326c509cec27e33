"""One payment buys work or credit once, even if the provider's machine loses power."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import count

from callers import ORIGIN, Facilitator, Signer, signer_for, told
from disks import Disk, slow_syncs
from fleet import PRICE, require, until, within
from meterline import new_call_id


def test_a_payment_succeeds_once(fleet, trigger):
    """Trigger: the facilitator's machine loses power just after a success. Else only its process is killed."""
    fleet.launch()
    with Disk(fleet, "facilitator") as disk, ThreadPoolExecutor() as threads:
        facilitator = Facilitator(fleet)
        signer = Signer(fleet, facilitator.terms, ORIGIN)
        require(told(facilitator.settle(signer.payment(PRICE))) == "success")
        payment = signer.payment(2 * PRICE)
        # The hub is slow, so the attempt is synced before its receipt comes.
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        settling = threads.submit(facilitator.settle, payment)
        time.sleep(0.5)
        fleet.kill("hub0-0", how=signal.SIGCONT)
        first = settling.result()
        disk.crash(trigger)
        facilitator.start()
        answers = [told(first), *(told(facilitator.settle(it)) for it in (payment, signer.payment(2 * PRICE)))]
        assert answers.count("success") == 1, f"one payment got {answers}, and was charged {fleet.spent() - PRICE}"


def test_credit_is_spent_once(fleet, trigger):
    """Trigger: as above, after a success that was paid from credit. The payer tries to spend that credit again."""
    fleet.launch()
    with Disk(fleet, "facilitator") as disk:
        facilitator = Facilitator(fleet)
        signer = Signer(fleet, facilitator.terms, ORIGIN)
        require(told(facilitator.settle(signer.payment(2 * PRICE, 2 * PRICE))) == "success")
        time.sleep(1)
        first = facilitator.settle(signer.payment(2 * PRICE + 1))
        require(told(first) == "success")
        disk.crash(trigger)
        facilitator.start()
        answers = ["success", told(first), told(facilitator.settle(signer.payment(2 * PRICE + 2)))]
        assert answers.count("success") * PRICE <= fleet.spent(), f"{answers} at {PRICE} each, for {fleet.spent()}"


def test_a_step_that_bought_no_work_becomes_credit(fleet, trigger):
    """Trigger: the gateway's machine loses power as the API gets a request. Else only its process is killed."""
    fleet.launch()
    with Disk(fleet, "gate") as disk:
        gate = fleet.gate()
        signer, crashed = signer_for(fleet, gate), threading.Event()
        fleet.sell(gate, signer.header(PRICE))
        time.sleep(1)
        fleet.api.on_work = lambda: (disk.crash(trigger), crashed.set())
        fleet.api.handle_error = lambda *_: None
        with suppress(OSError, HTTPException):
            require(fleet.buy(gate, signer.header(2 * PRICE))[0] != 200)
        crashed.wait(60)
        fleet.api.on_work = lambda: None
        fleet.gate()
        status, body = fleet.buy(gate, signer.header(2 * PRICE))
        reason = status if status == 200 else json.loads(body)["error"]["code"]
        within(20, lambda: fleet.received() == 2 * PRICE)
        paid, received = fleet.spent(), fleet.received()
        assert paid == received, f"paid {paid}, with work or credit for {received}; the retry got {reason}"


def test_a_payment_buys_one_answer(fleet, trigger):
    """Trigger: the gateway's machine loses power 10 ms after a whole answer. Else only its process is killed."""
    fleet.launch()
    with Disk(fleet, "gate") as disk, ThreadPoolExecutor() as threads:
        gate = fleet.gate()
        signer = signer_for(fleet, gate)
        fleet.sell(gate, signer.header(PRICE))
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        payment = signer.header(2 * PRICE)
        buying = threads.submit(fleet.buy, gate, payment)
        time.sleep(0.5)
        fleet.kill("hub0-0", how=signal.SIGCONT)
        first = buying.result()
        time.sleep(0.01)
        disk.crash(trigger)
        fleet.gate()
        answers = [first[0], *(fleet.buy(gate, it)[0] for it in (payment, signer.header(2 * PRICE)))]
        assert answers.count(200) == 1, f"one payment got {answers}, and was charged {fleet.spent() - PRICE}"


def test_cuts_in_the_middle_of_rounds_lose_no_answered_call_and_run_none_twice(fleet):
    """Syncs take 2 ms, so the power mostly fails while the log, the mark and the witness are being synced."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    delay_ms.write_text("2")
    totals, answered, worked = count(PRICE, PRICE), [], []
    fleet.start_api().on_work = lambda: worked.append(True)
    fleet.api.handle_error = lambda *_: None

    def buy_until_the_cut():
        while True:
            call = new_call_id()
            try:
                if fleet.buy(gate, signer.header(next(totals), call=call, seq=1))[0] == 200:
                    answered.append(call)
            except (OSError, HTTPException):
                return call

    with Disk(fleet, "gate") as disk, ThreadPoolExecutor() as threads:
        signer, calls = signer_for(fleet, gate := fleet.gate(env=environment)), set()
        for _ in range(5):
            callers = [threads.submit(buy_until_the_cut) for _ in range(2)]
            least = len(answered) + 20
            until("some calls", lambda least=least: len(answered) >= least)
            disk.crash(True)
            unanswered = [it.result() for it in callers]
            fleet.gate(env=environment)
            before = len(worked)
            for call in answered[-4:]:
                fleet.buy(gate, signer.header(0, call=call, seq=2))
            assert len(worked) == before, "an answered call ran again"
            calls.update(unanswered)
        assert within(60, lambda: fleet.received() == int(fleet.spent()))
        sold = fleet.json(f"sales --key shop.key --receipts {fleet.store()}")["sold"]
        assert len(answered) <= sum(int(it["charged"]) for it in sold) // PRICE <= len(worked)
        assert len(worked) <= len(answered) + len(calls)
