"""Calls that an idempotency key names."""

import time
import uuid

import httpx2
import pytest

from meterline import PayingTransport, Signer, Wallet
from meterline.messages import decode_header, encode_header

TERMS = {
    "scheme": "batch-settlement",
    "network": f"mline:{'0' * 16}",
    "asset": "meterline",
    "amount": "5",
    "payTo": "0",
}
PAID, FREE = {"success": True, "amount": "5"}, {"success": True, "amount": "0"}
FAILED = {**FREE}
AT_AN_OLD_PRICE = {"success": True, "extra": {"bill": {"charged": "9"}}}
CLOSED, EXPIRED = ({"success": False, "errorReason": f"meterline_{it}"} for it in ("closed", "expired"))
CLOSED_FREE, CLOSED_CHARGED = ({**CLOSED, "extra": {"bill": {"charged": it}}} for it in "05")


@pytest.mark.parametrize(
    "replies, ids",
    [
        ([PAID, PAID], [0, 0]),
        ([AT_AN_OLD_PRICE], [0]),
        ([FAILED, PAID], [0, 1]),
        ([FREE, FREE], [0, 0]),
        ([CLOSED_FREE, PAID, PAID], [0, 1, 1]),
        ([EXPIRED, PAID], [0, 1]),
    ],
)
def test_a_name_keeps_its_id_until_that_has_failed(replies, ids):
    calls, name = [], str(uuid.UUID(f"{time.time_ns() // 10**6:012x}70008000{0:012x}"))

    def answer(request):
        if not (payment := request.headers.get("payment-signature")):
            return httpx2.Response(402, headers={"payment-required": encode_header({"accepts": [TERMS]})})
        calls.append(decode_header(payment)["payload"]["order"]["call"])
        reply = replies[len(calls) - 1]
        return httpx2.Response(503 if reply is FAILED else 200, headers={"payment-response": encode_header(reply)})

    transport = PayingTransport(Wallet(Signer(bytes(32), "0/0"), per_run=5), httpx2.MockTransport(answer))
    with httpx2.Client(transport=transport) as client:
        for reply in filter(lambda it: it["success"], replies):
            assert client.get("http://localhost", headers={"idempotency-key": name}).is_success == (reply is not FAILED)
    assert list(map(calls.index, calls)) == ids


@pytest.mark.parametrize("closed", [CLOSED, CLOSED_CHARGED])
def test_a_name_that_may_stand_charged_is_not_made_again(closed):
    calls = []

    def answer(request):
        if not (payment := request.headers.get("payment-signature")):
            return httpx2.Response(402, headers={"payment-required": encode_header({"accepts": [TERMS]})})
        calls.append(decode_header(payment)["payload"]["order"]["call"])
        return httpx2.Response(410, headers={"payment-response": encode_header(closed)})

    key = str(uuid.UUID(f"{time.time_ns() // 10**6:012x}70008000{0:012x}"))
    transport = PayingTransport(Wallet(Signer(bytes(32), "0/0"), per_run=5), httpx2.MockTransport(answer))
    for _ in range(2):
        refusal = httpx2.Client(transport=transport).get("http://localhost/", headers={"idempotency-key": key})
        assert (refusal.status_code, refusal.json()["error"]["code"]) == (402, "idempotency_key_reused")
    assert calls == calls[:1] * 2


def test_a_name_whose_ids_have_all_expired_takes_no_random_one():
    key, calls = str(uuid.UUID(f"{time.time_ns() // 10**6:012x}70008000{0:012x}")), []

    def answer(request):
        if not (payment := request.headers.get("payment-signature")):
            return httpx2.Response(402, headers={"payment-required": encode_header({"accepts": [TERMS]})})
        calls.append(decode_header(payment)["payload"]["order"]["call"])
        return httpx2.Response(402, headers={"payment-response": encode_header(EXPIRED)})

    for _ in range(2):
        transport = PayingTransport(Wallet(Signer(bytes(32), "0/0"), per_run=5), httpx2.MockTransport(answer))
        refusal = httpx2.Client(transport=transport).get("http://localhost/", headers={"idempotency-key": key})
        assert refusal.json()["error"]["code"] == "meterline_expired"
    assert calls[:2] == calls[2:]


def test_a_key_from_a_clock_that_is_ahead_is_paid_for_at_most_once():
    key, calls = str(uuid.UUID(f"{time.time_ns() // 10**6 + 300_000:012x}70008000{0:012x}")), set()

    def answer(request):
        if not (payment := request.headers.get("payment-signature")):
            return httpx2.Response(402, headers={"payment-required": encode_header({"accepts": [TERMS]})})
        calls.add(decode_header(payment)["payload"]["order"]["call"])
        return httpx2.Response(200, headers={"payment-response": encode_header(PAID)})

    for _ in range(2):
        transport = PayingTransport(Wallet(Signer(bytes(32), "0/0"), per_run=5), httpx2.MockTransport(answer))
        httpx2.Client(transport=transport).get("http://localhost/", headers={"idempotency-key": key})
    assert len(calls) <= 1
