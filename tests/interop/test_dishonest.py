"""What a provider gains by lying to an agent. The lies are in servers/dishonest.js."""

import pytest

from world import PRICE


@pytest.fixture
def seen(world):
    """The totals that the liar has been sent since it was last asked."""

    def seen():
        return world.http.get(f"{world.dishonest}/seen").json()

    seen()
    return seen


def test_a_total_cannot_be_talked_up(world, agent, seen):
    assert "meterline_superseded" in agent.get(f"{world.dishonest}/inflate")[0].complaint
    assert set(seen()) == {PRICE}


def test_asking_again_and_again_gains_five_steps_at_most(world, agent, seen):
    assert "meterline_replay" in agent.get(f"{world.dishonest}/again")[0].complaint
    assert max(seen()) == agent.spent <= 5 * PRICE


def test_an_impostor_cannot_spoil_the_pair_with_an_honest_provider(world, agent, account, tag):
    assert agent.get(f"{world.dishonest}/impostor")[0].served
    assert agent.get(f"{world.gate}/work?tag={tag}")[0].served
    assert world.charged(account) == PRICE


@pytest.mark.parametrize("trick, units", [("ahead", 2), ("dear", 1)])
def test_a_stream_is_not_paid_beyond_its_tokens(world, streamer, seen, trick, units):
    [result] = streamer.stream(f"{world.dishonest}/{trick}", "tag", 1000)
    assert result.error.startswith("overcharged")
    assert max(seen()) == streamer.spent == units * PRICE
