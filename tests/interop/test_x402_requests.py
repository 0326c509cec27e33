"""The official x402 client on `requests`. The agents in the other tests have it on httpx and on fetch."""

import pytest
import requests
from x402 import x402ClientSync

from meterline import Wallet
from meterline.voucher import unix_ms
from meterline.x402 import ANY_LEDGER, ClientScheme
from world import PRICE


@pytest.fixture
def session(world, account):
    def note_receipt(payment):
        world.receipts.add(payment.receipt or "")

    wallet = Wallet.from_key_file(account.key, account=account.id, per_run=10_000, on_payment=note_receipt)
    scheme = ClientScheme(wallet)
    with requests.Session() as session:
        session.mount("http://", scheme.adapter(x402ClientSync().register(ANY_LEDGER, scheme)))
        yield session


def test_it_pays_by_the_request(world, session, account, urls, tag):
    assert [session.get(url).text for url in urls] == ["work", "work"]
    assert (world.charged(account), world.work(tag)["calls"]) == (2 * PRICE, 2)


@pytest.mark.parametrize("hours", [-2, 2])
def test_a_new_payer_pays_although_its_clock_is_wrong(world, session, account, tag, monkeypatch, hours):
    monkeypatch.setattr("meterline.purchase.unix_ms", lambda: unix_ms() + hours * 3_600_000)
    assert (session.get(f"{world.gate}/work?tag={tag}").text, world.charged(account)) == ("work", PRICE)


def test_it_pays_for_a_stream_and_raises_if_that_ends_early(world, session, account):
    def stream(prompt):
        body = {"model": "counter", "messages": [{"role": "user", "content": prompt}], "max_tokens": 300}
        return session.post(f"{world.gate}/v1/chat/completions", json={**body, "stream": True}).text

    assert stream("hi").endswith("data: [DONE]\n\n")
    assert world.charged(account) == 300
    with pytest.raises(requests.ConnectionError, match="upstream_failed"):
        stream("crash=10")
