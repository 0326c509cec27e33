"""Open bugs of gateways and nodes, most of which stop sound sales."""

import json
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from select import POLLIN, poll

import httpx2
import pytest

from callers import ORIGIN
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, until, within
from gateways import CHAT, Gateway, settlement
from meterline import PayingTransport, Wallet, new_call_id
from test_backups import starts
from test_copies import other_machine
from test_known_losses import ROUTE
from test_restored_machines import LONG_EPOCH_MS
from test_stream_outages import MODEL, QUESTION, read_words


def test_a_gateway_starts_on_its_newest_store_in_a_new_container(fleet, trigger):
    """Trigger: its records in /dev/shm and /var/tmp are gone."""
    fleet.launch()
    fleet.sell(fleet.gate())
    fleet.kill("gate", how=signal.SIGTERM)
    with other_machine(fleet) if trigger else nullcontext():
        has_started = starts(fleet, "gate")
    assert has_started, fleet.log("gate")


def test_a_provider_that_was_paid_needs_no_leaves_of_a_retired_hub(fleet, trigger):
    """Trigger: every validator's store is emptied, as an earlier release did."""
    fleet.launch(SHORT_WINDOW)
    fleet.sell(fleet.gate())
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.claim()
    fleet.freeze()
    fleet.kill("hub0-0")
    fleet.do(f"hub wind-up {fleet.as_owner()}")
    fleet.kill(*VALIDATORS)
    for validator in VALIDATORS[: 4 * trigger]:
        shutil.rmtree(fleet.folder / "out" / validator / "data")
    fleet.start(*VALIDATORS)
    said = fleet.run(f"claim --wait --key shop.key --receipts {fleet.store()}")
    assert said.code == 0, said
    said = fleet.run(f"statement --key shop.key --receipts {fleet.store()}")
    assert (said.code, "only sums were compared" in said.err) == (0, trigger), said


def stop_the_hub_between_roots(fleet, validator):
    """A validator whose store has the leaves of a root that has yet to land is not in doubt."""
    fleet.kill("hub0-0")
    config = fleet.folder / "out/hub0-0/node.toml"
    config.write_text(re.sub(r"epoch_ms = \d+", f"epoch_ms = {LONG_EPOCH_MS}", config.read_text()))
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))

    def holds_the_last_seal():
        held = fleet.metrics(validator)['validator_held_epoch{hub="0"}']
        return [epoch for name, epoch in fleet.metrics("hub0-0").items() if 'stage="open"' in name] == [held + 1]

    until("the last root", holds_the_last_seal)
    fleet.kill("hub0-0")


@pytest.mark.xfail(reason="known bug: journal/bugs/validators/restarted-validator-counts-as-faulty.md")
def test_a_validator_that_restarts_on_its_own_store_is_not_faulty(fleet, trigger):
    """Trigger: the hub is stopped too, so no root comes."""
    fleet.launch()
    fleet.accept(PRICE)
    fleet.claim()
    validator = VALIDATORS[0]
    if trigger:
        stop_the_hub_between_roots(fleet, validator)
    fleet.kill(validator, how=signal.SIGTERM)
    fleet.start(validator)
    fleet.reach(fleet.height() + 2)
    is_sound = within(6, lambda: fleet.metrics(validator).get('validator_faulty{hub="0"}') == 0)
    assert is_sound, fleet.look(validator, "/readyz")


def test_a_price_that_was_just_named_stays_good_through_a_restart(fleet, trigger):
    """Trigger: the gateway is restarted after the reload, within `price_grace_s`."""
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % PRICE)
    signer = gate.signer("/work")
    gate.reload(ROUTE % (2 * PRICE))
    if trigger:
        fleet.kill("gate", how=signal.SIGTERM)
        gate.start(ROUTE % (2 * PRICE))
    answer = gate.send("/work", signer.header(PRICE))
    assert answer.status == 200, settlement(answer)


def pay_a_running_call(fleet, gate, total, trigger):
    """The payment must be taken. Returns whether it met the bound."""
    signer, flood, call = gate.signer(CHAT, QUESTION), gate.signer("/work"), new_call_id()
    beyond_the_deposit = [flood.header(10**8) for _ in range(2100 * trigger)]
    gate.api.may_answer.clear()
    stream = gate.send(CHAT, signer.header(150, 150, call=call, seq=1), QUESTION)
    read_words(stream, 10)
    with ExitStack() as calls:
        fleet.kill("hub0-0", how=signal.SIGSTOP)
        for header in beyond_the_deposit:
            calls.callback(gate.ask("/work", header).close)
        within(5 * trigger, lambda: fleet.metrics("gate").get("till_undecided", 0) >= 2048)
        link = gate.ask(f"{CHAT}?meterline-call={call}", signer.header(total, 1000, call=call, seq=2), method="POST")
        (reply := poll()).register(link.sock, POLLIN)
        reply.poll(2000)
        undecided = fleet.metrics("gate").get("till_undecided")
        fleet.kill("hub0-0", how=signal.SIGCONT)
        answer = link.getresponse()
        assert answer.status == 200, f"with {undecided} undecided: {answer.read()}"
        assert undecided != 2048, "it got no spare place"
    return undecided > 2048


def test_a_running_calls_payment_is_not_turned_away_at_the_bound(fleet, trigger):
    """Trigger: the hub is paused, and new calls of that account fill its places for undecided payments."""
    fleet.launch()
    gate = Gateway(fleet).start(f"{ROUTE % PRICE}\n{MODEL}")
    # The gateway turns new calls away once it has noticed the pause, so a flood can be too slow to fill the places.
    for total in range(10**6 - 9, 10**6 + 1):
        if pay_a_running_call(fleet, gate, total, trigger) or not trigger:
            return
        until("the flood's end", lambda: fleet.metrics("gate")["till_undecided"] == 0)
    pytest.fail("it needed no spare place")


def test_a_call_that_reaches_a_hung_instance_is_served_by_another_within_10_s(fleet, shop, trigger):
    """Trigger: the instance that gets the first order is paused. All other requests reach its sibling."""
    ports = [8403]

    class Balancer(httpx2.HTTPTransport):
        def handle_request(self, request):
            port = ports.pop() if ports and "payment-signature" in request.headers else 8402
            url = request.url.copy_with(scheme="http", host=fleet.host, port=port)
            sent = httpx2.Request(request.method, url, headers=request.headers, extensions=request.extensions)
            return super().handle_request(sent)

    fleet.launch()
    for n in range(2):
        shop.start(n, f'origins = ["{ORIGIN}"]')
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, origins=[ORIGIN])
    transport = PayingTransport(wallet, Balancer())
    with httpx2.Client(transport=transport, timeout=90) as client, ThreadPoolExecutor() as threads:
        if trigger:
            shop.kill(1, how=signal.SIGSTOP)
        call = threads.submit(client.get, f"{ORIGIN}/work")
        is_in_time = within(10, call.done)
        shop.kill(1, how=signal.SIGCONT)
    assert is_in_time and call.result().status_code == 200


@pytest.mark.xfail(reason="known bug: journal/bugs/replicas/one-replicas-key-changes-the-members.md")
def test_one_replicas_key_cannot_change_the_members_without_the_owner(fleet, trigger):
    """Trigger: the command is given, with nothing but that replica's folder."""
    fleet.launch(replicas=3)
    node, stranger = "--node out/hub0-1/node.toml", fleet.new_key("stranger")
    if trigger:
        fleet.run(f"hub member add {fleet.address()} {stranger} {node}")
    assert not within(3, lambda: stranger in fleet.run(f"hub member list {node} --json").out)


@pytest.mark.xfail(reason="known bug: journal/bugs/hubs/hub-forgets-an-attempt.md")
def test_a_late_retry_gets_its_receipt(fleet, trigger):
    """Trigger: the hub is frozen between the lost answer and the retry."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    fleet.accept(PRICE)
    fleet.claim()
    line = f"accept {fleet.voucher(PRICE)} --price {PRICE} --request job --key shop.key --json"
    proxy.mutes_after = 3
    fleet.spawn("accept", line)
    until("a root with it", lambda: f'"total":{2 * PRICE}' in fleet.run("proof 0/0 --key shop.key --json").out)
    fleet.kill("accept")
    proxy.mutes_after = None
    if trigger:
        fleet.freeze()
        until("the freeze", lambda: fleet.metrics("hub0-0").get("hub_frozen"))
    said = fleet.run(line)
    assert json.loads(said.out or "{}").get("receipt"), said
