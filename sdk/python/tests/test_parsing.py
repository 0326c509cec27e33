"""Events, quotes and prices. What needs a server is in tests/interop."""

import json
from pathlib import Path
from types import SimpleNamespace

import pytest

from meterline import PaymentError, Signer, Wallet
from meterline.messages import Need
from meterline.pricing import quote
from meterline.stream import StreamReader
from meterline.x402 import ClientScheme, ServerScheme

QUOTES = json.loads((Path(__file__).parents[3] / "crates/rules/billing/tests/quotes.json").read_text())
URL = "/v1/chat?meterline-call=" + "0" * 32
NEED = b': meterline {"need":{"url":"%s","limit":"9"}}\n\n' % URL.encode()
BILL = b': meterline {"bill":{"charged":"7"}}\n\n'


def read(*chunks):
    """The caller's bytes, the needs and the bills in a stream."""
    bills = []
    reader = StreamReader(
        SimpleNamespace(
            path="/v1/chat",
            check_bill=bills.append,
            declined=None,
            note_need=lambda: None,
            note_unanswered=lambda: None,
        )
    )
    events = [event for chunk in chunks for event in reader.feed(chunk)]
    reader.finish()
    needs = [event for event in events if isinstance(event, Need)]
    return b"".join(event for event in events if event not in needs), needs, bills


@pytest.mark.parametrize("line_end", [b"\n", b"\r", b"\r\n"])
def test_events_are_the_same_wherever_a_stream_is_cut(line_end):
    # Its text looks like the end of a stream, and is not.
    token = 'data: {"delta":"é [DONE]","metadata":{"type":"error"}}'.encode() + 2 * line_end
    last = b"data: [DONE]" + 2 * line_end
    stream = token + NEED + b": comment\n\n" + BILL + last
    for cut in range(len(stream)):
        output, needs, bills = read(stream[:cut], stream[cut:])
        # The stream's very last LF is not waited for, if it comes apart from its CR.
        assert output.rstrip() == (token + b": comment\n\n" + last).rstrip()
        assert (needs, bills) == ([Need(URL, 9)], [{"charged": "7"}])


def test_a_stream_that_stops_anywhere_before_its_end_fails():
    stream = b"data: {}\n\n" + BILL + b"data: [DONE]\n\n"
    for cut in range(len(stream)):
        with pytest.raises(PaymentError, match="stream_broken"):
            read(stream[:cut])


@pytest.mark.parametrize("url", ["@evil.example/", ".evil.example/", "http://evil.example/", "/admin?delete=all&"])
def test_a_need_cannot_lead_elsewhere(url):
    with pytest.raises(PaymentError, match="bad_response"):
        read(NEED.replace(b"/v1/chat", url.encode()))


@pytest.mark.parametrize("path", [b"/admin", b"//evil.example/"])
def test_a_need_is_paid_at_the_calls_own_path(path):
    assert read(NEED.replace(b"/v1/chat", path), BILL, b"data: [DONE]\n\n")[1] == [Need(URL, 9)]


@pytest.mark.parametrize("case", QUOTES, ids=lambda case: case["name"])
def test_a_quote_matches_the_gateways(case):
    ours = quote(case["prices"], case["body"].encode())
    bounds = ours and {"inputBound": ours.input_bound, "outputBound": ours.output_bound}
    assert (ours and {"first": str(ours.first), "most": str(ours.most), **bounds}) == case["call"]


def test_a_scheme_without_its_transport_says_that_the_binding_is_missing():
    with pytest.raises(PaymentError, match="meterline_no_binding"):
        ClientScheme(Wallet(Signer(bytes(32), "0/0"), per_run=1)).create_payment_payload(None)


@pytest.mark.parametrize(
    "price, amount",
    [("$0.00025", "250"), ("2", "2000000"), (0.000001, "1"), ({"asset": "meterline", "amount": "7"}, "7")],
)
def test_a_price_is_in_millionths(price, amount):
    assert ServerScheme().parse_price(price, "mline:*").amount == amount


@pytest.mark.parametrize("price", ["$0", "$0.0000015", "-1", "1 USDC", {"asset": "usdc", "amount": "7"}])
def test_a_price_is_never_rounded_or_converted(price):
    with pytest.raises(ValueError, match="write a price like"):
        ServerScheme().parse_price(price, "mline:*")
