"""The stock clients hold a conversation of three turns through a gateway, with a tool and with reasoning."""

import json
import subprocess
import sys

import pytest

import reasoner
from market import MODEL, price
from models import ways
from processes import PATIENCE_S
from world import HERE

PORTS = ["Brest", "Cork", "Dover"]
PROGRAMS = {
    "python": [sys.executable, HERE / "agents/conversations.py"],
    "typescript": ["node", HERE / "agents/conversations.js"],
}


@pytest.fixture(scope="module")
def shop(market):
    return market.open_shop("reasoner", 'server = "generic"', reasoner.answer)


@pytest.mark.parametrize("language", PROGRAMS)
def test_every_client_holds_a_conversation_and_prepays_no_more_than_one_short_call_can_cost(market, shop, language):
    job = {"url": shop.gateway.url, "model": MODEL, "key": str(market.account.key), "account": market.account.id}
    job |= {"ports": PORTS, "ways": ways(language, ["whole", "stream"])}
    output = subprocess.check_output([*PROGRAMS[language], json.dumps(job)], timeout=PATIENCE_S)
    results = json.loads(output)
    answer = "Dover is high after Cork is high after Brest is high"
    assert {way: result["text"] for way, result in results.items()} == dict.fromkeys(job["ways"], answer)
    work = 2 * len(PORTS) * price(input=reasoner.INPUT_TOKENS, output=reasoner.OUTPUT_TOKENS)
    assert 0 < max(result["spent"] for result in results.values()) <= work + price(input=8000, output=4096)
