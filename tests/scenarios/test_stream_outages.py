"""A stream that its provider's store holds up costs what it has released, and nothing else."""

import json
import signal
import socket
import time

import pytest

from fleet import until
from gateways import CHAT, Gateway, rest_of
from meterline import new_call_id

#: A token costs 1, so a call costs at most 1,000. The API writes 600.
MODEL = 'server = "vllm"\nmodel = [{ name = "tiny", input = 0, output = "$1 / 1M", max_output = 1000 }]'
QUESTION = {"model": "tiny", "messages": [{"role": "user", "content": "hello"}], "stream": True}


def read_words(answer, count):
    for _ in range(count):
        next(line for line in answer if b"word" in line)


def bills_in(text):
    return [json.loads(line.partition("meterline")[2])["bill"] for line in text.splitlines() if '{"bill"' in line]


@pytest.mark.parametrize("payer", ["leaves", "stays", "owes"])
def test_an_outage_of_the_database_pledges_nothing_and_uses_up_no_time_to_pay(fleet, shop, trigger, payer):
    """Trigger: the database is down for longer than `payment_timeout_s`. Only the payer that owes has not prepaid."""
    fleet.launch()
    gate = Gateway(fleet, store=shop.database.url()).start(f"payment_timeout_s = 8\n{MODEL}")
    signer, call = gate.signer(CHAT, QUESTION), new_call_id()
    gate.api.may_answer.clear()
    gate.api.halfway = 110
    link = gate.ask(CHAT, signer.header(1000, 150 if payer == "owes" else 1000, call=call, seq=1), QUESTION)
    read_words(answer := link.getresponse(), 110)
    if trigger:
        shop.database.kill()
    gate.api.may_answer.set()
    time.sleep(10 * trigger)
    if payer == "leaves":
        link.sock.shutdown(socket.SHUT_RDWR)
        until("the stream's end", lambda: any(it.startswith("gate_calls_total") for it in fleet.metrics("gate")))
    if trigger:
        shop.database.start()
    if payer == "owes":
        orders = (signer.header(1000, 1000, call=call, seq=seq) for seq in range(2, 10_000))
        until("the payment", lambda: gate.send(f"{CHAT}?meterline-call={call}", next(orders)).status != 503)
    if payer != "leaves":
        assert [it["charged"] for it in bills_in(rest_of(answer))] == ["600"]
    until("the charge", lambda: shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
    standing = until("an inquiry", lambda: (it := gate.standing(signer)).get("credit") and it)
    charged = 1000 - int(standing["credit"])
    assert int(standing["standing"]) == charged, "some credit is pledged"
    assert charged <= (211 if trigger and payer == "leaves" else 600)


def test_a_stream_that_another_gateway_has_closed_ends_with_its_bill(fleet, shop, trigger):
    """Trigger: its own gateway is paused for longer than its lease."""
    fleet.launch()
    Gateway(fleet, name="second", port=8403, store=shop.database.url()).start(MODEL)
    gate = Gateway(fleet, store=shop.database.url()).start(MODEL)
    signer = gate.signer(CHAT, QUESTION)
    gate.api.may_answer.clear()
    gate.api.halfway = 110
    read_words(answer := gate.send(CHAT, signer.header(1000), QUESTION), 110)
    if trigger:
        fleet.kill("gate", how=signal.SIGSTOP)
        until("the call's end", lambda: shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
        fleet.kill("gate", how=signal.SIGCONT)
    gate.api.may_answer.set()
    bills = bills_in(rest_of(answer))
    credit = until("an inquiry", lambda: gate.standing(signer).get("credit"))
    assert [(int(it["charged"]), it["credit"]) for it in bills] == [(1000 - int(credit), credit)]
