"""Events and prices. What needs a server is in tests/interop."""

import pytest

from meterline import Signer, Wallet
from meterline.messages import Terms
from meterline.meter import Meter, Need
from meterline.x402 import ServerScheme

TOKEN = 'data: {"choices":[{"delta":{"content":"é"}}]}\r\n\r\n'.encode()
NEED = b'event: payment-need-voucher\ndata: {"url":"/pay","amount":"9"}\n\n'


def test_events_are_the_same_wherever_a_stream_is_cut():
    stream = TOKEN + NEED + b": comment\n\n" + b"data: [DONE]"
    for cut in range(len(stream)):
        meter = Meter(Wallet(Signer(bytes(32), "0/0"), budget=0), "", Terms("", 7, 100, 100, {}))
        events = [*meter.feed(stream[:cut]), *meter.feed(stream[cut:]), meter.rest()]
        assert events == [TOKEN, Need("/pay", 9), b": comment\n\n", b"data: [DONE]"]


@pytest.mark.parametrize(
    "price, amount",
    [("$0.00025", "250"), ("2", "2000000"), (0.000001, "1"), ({"asset": "meterline", "amount": "7"}, "7")],
)
def test_a_price_is_in_millionths(price, amount):
    assert ServerScheme().parse_price(price, "meterline:*").amount == amount


@pytest.mark.parametrize("price", ["$0", "$0.0000015", "-1", "1 USDC", {"asset": "usdc", "amount": "7"}])
def test_a_price_is_never_rounded_or_converted(price):
    with pytest.raises(ValueError, match="write a price like"):
        ServerScheme().parse_price(price, "meterline:*")
