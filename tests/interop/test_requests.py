"""Paying by the request: every client, against Express, FastAPI and the gate."""

import base64
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from meterline import new_call_id
from receipts import decode, encode
from world import PRICE, Account


def payment(world, account, url, **order):
    """An account's first payment for `url`, made by hand."""
    origin, _ = url.split("/work")
    return world.payment(account, origin, world.terms(url), total=PRICE, **order)


def test_an_agent_pays_and_goes_on_after_losing_its_state(world, agent, account, urls, tag):
    for _ in range(2):
        assert agent.get(urls[0])[0].served
    assert world.charged(account) == agent.spent == 2 * PRICE

    assert agent.begin(account, per_run=PRICE, exclusive=True).get(urls[1])[0].served
    assert agent.spent == PRICE
    assert (world.charged(account), world.work(tag)["calls"]) == (3 * PRICE, 3)


def test_one_payment_sent_10_times_at_once_is_served_once(world, account, urls, tag):
    # Each instance has an origin of its own, so the one voucher comes with two orders.
    call = new_call_id()
    headers = [encode(payment(world, account, url, call=call)) for url in urls]
    with ThreadPoolExecutor(10) as threads:
        responses = list(threads.map(world.get, urls * 5, headers * 5))

    outcomes = sorted((it.status_code, decode(it.headers["payment-response"]).get("errorReason")) for it in responses)
    assert outcomes == [(200, None)] + [(402, "meterline_replay")] * 9
    assert (world.charged(account), world.work(tag)["calls"]) == (PRICE, 1)


def test_one_voucher_sent_with_10_orders_at_once_pays_for_one(world, account, urls, tag):
    headers = [encode(payment(world, account, url, seq=0)) for url in urls * 5]
    with ThreadPoolExecutor(10) as threads:
        statuses = [response.status_code for response in threads.map(world.get, urls * 5, headers)]

    assert sorted(statuses) == [200] + [402] * 9
    assert (world.charged(account), world.work(tag)["calls"]) == (PRICE, 1)


def test_20_parallel_calls_through_two_instances_cost_20_times_the_price(world, agent, account, urls, tag):
    # No call is answered until all 20 are at work together, so they take the time of one, on any machine.
    results = agent.get(*[f"{url}&together=20" for url in urls * 10])

    assert [result for result in results if not result.served] == []
    assert world.charged(account) == agent.spent == 20 * PRICE
    assert world.work(tag)["calls"] == 20

    # And by the clock, for whoever runs this with -s.
    for count in (1, 20):
        began = time.monotonic()
        assert all(result.served for result in agent.get(*[f"{url}&ms=100" for url in urls * 10][:count]))
        print(f"{agent.name}: {count} of 100 ms took {(time.monotonic() - began) * 1000:.0f} ms", end="; ")
    assert world.charged(account) == agent.spent == 41 * PRICE


def test_20_parallel_calls_are_exact_just_after_the_state_was_lost(world, agent, account, tag):
    # The old total is no multiple of the price.
    dearer = f"{world.gate}/count?tag={tag}"
    first = world.payment(account, world.gate, world.terms(dearer), total=700)
    assert world.get(dearer, encode(first)).status_code == 200
    results = agent.get(*[f"{gate}/work?tag={tag}" for gate in world.servers["gate"] * 10])

    assert [result for result in results if not result.served] == []
    assert (world.charged(account), world.work(tag)["calls"]) == (700 + 20 * PRICE, 20)


@pytest.mark.deposit(2 * PRICE - 1)
def test_an_empty_deposit_is_a_clear_error(world, agent, account, urls, tag):
    [first], [second] = agent.get(urls[0]), agent.get(urls[0])

    assert first.served and second.status == 402
    assert "insufficient_funds" in second.complaint
    assert (world.charged(account), world.work(tag)["calls"]) == (PRICE, 1)


@pytest.mark.deposit(PRICE)
def test_an_empty_deposit_is_a_clear_error_for_each_of_many_parallel_calls(world, streamer, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert streamer.get(url)[0].served
    assert [it.complaint for it in streamer.get(*[url] * 20) if "insufficient_funds" not in it.complaint] == []


def test_a_spent_budget_is_a_clear_error(world, agent, account, tag):
    gate, express, fastapi = (f"{world.servers[kind][0]}/work?tag={tag}" for kind in ("gate", "express", "fastapi"))
    agent.begin(account, per_run=3 * PRICE, per_provider=2 * PRICE)

    assert agent.get(express)[0].served and agent.get(fastapi)[0].served
    assert "budget_spent" in (complaint := agent.get(express)[0].complaint) and "for provider 1" in complaint
    assert agent.get(gate)[0].served
    assert "budget_spent" in (complaint := agent.get(gate)[0].complaint) and "budget for this run" in complaint
    assert (agent.payments, agent.spent) == ([], 3 * PRICE)
    assert (world.charged(account), world.work(tag)["calls"]) == (3 * PRICE, 3)


def test_a_malformed_header_is_a_clear_error(world, account, urls, tag):
    good = payment(world, account, urls[0])
    voucher = good["payload"]["voucher"]

    def spoilt(**changes):
        return encode({**good, "payload": {**good["payload"], "voucher": {**voucher, **changes}}})

    stranger = Account("0/999999", account.key)
    unbound = {"voucher": voucher}
    old = {"voucher": voucher, "step": str(PRICE), "binding": {"origin": "", "key": "00" * 32, "signature": "00" * 64}}
    dearer = {"voucher": voucher, "order": {**good["payload"]["order"], "limit": "500"}}

    for header, reason in [
        (encode({**good, "payload": {}}), "invalid_payload"),
        (spoilt(signature="00"), "invalid_payload"),
        (spoilt(total="-250"), "invalid_payload"),
        (spoilt(total=str(2**64)), "invalid_payload"),
        (spoilt(account="nobody"), "invalid_payload"),
        (encode({**good, "payload": old}), "invalid_payload"),
        (encode({**good, "payload": dearer}), "meterline_bad_binding"),
        (spoilt(total="500"), "meterline_bad_signature"),
        (encode(payment(world, stranger, urls[0])), "meterline_unknown_account"),
        (encode({**good, "payload": unbound}), "meterline_no_binding"),
        (encode(payment(world, account, urls[1])), "meterline_wrong_origin"),
    ]:
        response = world.get(urls[0], header)
        settlement = decode(response.headers["payment-response"])
        assert response.status_code in (400, 402)
        assert (settlement["errorReason"], bool(settlement["errorMessage"])) == (reason, True), decode(header)

    # A stock middleware never shows these to us. It asks for payment, as if there were no header.
    for header in ["%%%", base64.b64encode(b"not json").decode(), encode(good)[:-40]]:
        response = world.get(urls[0], header)
        if urls[0].startswith(world.gate):
            assert (response.status_code, response.json()["error"]["code"]) == (400, "invalid_payload")
        else:
            assert response.status_code == 402 and decode(response.headers["payment-required"])["accepts"]

    assert (world.charged(account), world.work(tag)["calls"]) == (0, 0)


def test_the_price_of_a_failed_request_carries_over(world, agent, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert agent.get(f"{url}&status=418")[0].status == 418

    assert agent.get(url)[0].served
    assert world.charged(account) == PRICE
    assert agent.get(url)[0].served
    assert world.charged(account) == 2 * PRICE


def test_a_known_route_is_paid_on_the_first_request(streamer, urls):
    streamer.get(urls[0])
    assert streamer.get(urls[0])[0].served
    assert [exchange["paid"] for exchange in streamer.exchanges] == [True]


@pytest.mark.deposit(2 * PRICE)
def test_the_callbacks_see_each_payment_and_can_refuse_one(world, agent, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert "not_approved" in agent.begin(account, approve_up_to=PRICE - 1).get(url)[0].complaint
    assert (agent.payments, agent.spent, world.charged(account)) == ([], 0, 0)

    [result] = agent.begin(account, approve_up_to=PRICE).get(url)
    [paid] = agent.payments
    assert (paid["url"], paid["provider"], paid["amount"], paid["status"]) == (url, 0, PRICE, "paid")
    assert paid["receipt"] == decode(result.settlement)["extra"]["receipt"]

    # A new wallet is told only of what it pays itself.
    assert agent.begin(account).get(url)[0].served
    assert [(it["status"], it["amount"]) for it in agent.payments] == [("paid", PRICE)]
    agent.get(url)
    assert [(it["status"], it["reason"]) for it in agent.payments] == [("refused", "insufficient_funds")]


@pytest.mark.deposit(2 * PRICE)
def test_credit_is_good_when_the_deposit_is_spent(world, agent, account, urls, tag):
    origin = urls[0].partition("/work")[0]
    prepaid = world.payment(account, origin, world.terms(urls[0]), total=2 * PRICE)
    assert world.get(urls[0], encode(prepaid)).status_code == 200

    assert agent.get(urls[0])[0].served
    assert "insufficient_funds" in agent.get(urls[0])[0].complaint
    assert (world.charged(account), world.work(tag)["calls"]) == (2 * PRICE, 2)


def test_a_restarted_wallet_can_spend_all_of_its_limits_on_its_first_call(world, agent, account, urls, tag):
    for url in urls:
        assert agent.begin(account, per_run=PRICE, per_call=PRICE).get(url)[0].served
        assert agent.spent == PRICE
    assert (world.charged(account), world.work(tag)["calls"]) == (2 * PRICE, 2)


@pytest.mark.deposit(21 * PRICE)
def test_parallel_calls_are_served_from_credit_when_the_deposit_is_spent(world, streamer, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    prepaid = world.payment(account, world.gate, world.terms(url), total=21 * PRICE)
    assert world.get(url, encode(prepaid)).status_code == 200

    assert [result for result in streamer.get(*[url] * 20) if not result.served] == []
    assert (world.charged(account), world.work(tag)["calls"]) == (21 * PRICE, 21)
