"""A payment, or its answer, is lost between the agent and the provider."""

from receipts import decode
from world import PRICE, Result, numbered


def test_a_payment_that_never_arrived_costs_nothing(world, agent, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert agent.get(url, lose=["request"])[0].error

    assert agent.get(url)[0].served
    assert world.charged(account) == agent.spent == PRICE

    assert agent.get(url)[0].served
    assert world.charged(account) == agent.spent == 2 * PRICE
    assert world.work(tag)["calls"] == 2


def test_a_payment_whose_answer_was_lost_is_not_taken_for_the_next(world, agent, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert agent.get(url, lose=["answer"])[0].error

    assert agent.get(url)[0].served
    assert world.charged(account) == agent.spent == 2 * PRICE
    assert world.work(tag)["calls"] == 2


def test_a_stream_outlives_lost_payments_and_answers(world, streamer, account, tag):
    lose = [None, "request", None, "answer"]
    assert streamer.stream(world.gate, tag, 950, lose=lose) == [Result(numbered(950))]
    # The payment whose answer was lost is made again. Nothing else is paid twice.
    [in_doubt] = [payment["amount"] for payment in streamer.payments if payment["status"] == "unknown"]
    assert 950 <= world.charged(account) == streamer.spent <= 950 + in_doubt

    # Whatever was paid beyond the 950 tokens is credit, to the unit.
    [call] = streamer.get(f"{world.gate}/work?tag={tag}")
    assert call.served
    assert world.charged(account) == 950 + PRICE + int(decode(call.settlement)["extra"]["credit"])
