"""Asks a provider for the signer's unused credit. This is "Refunds" in docs/x402.md."""

import time
from dataclasses import dataclass

import httpx2

from .messages import Json, PaymentError, Settlement, Terms, decode_header, encode_header, fields, items, whole
from .pair import Site
from .voucher import Signer, new_call_id, unix_ms

REFUND_SEQ = 2**32 - 1
TIMEOUT_S = 10.0
#: The pause before each try.
_PAUSES_S = (0.0, 0.25, 0.5)
_MAY_PASS = ("unreachable", "meterline_busy", "meterline_expired", "settlement_pending")


@dataclass(frozen=True)
class Refund:
    """What one provider has said to `Wallet.close`."""

    origin: str
    provider: int
    #: What it is about to pay the account's owner, less the ledger's fee.
    pending: int = 0
    #: Why it could not be asked, or has refused. The credit then stays.
    error: PaymentError | None = None


def request_refund(http: httpx2.Client, signer: Signer, pair: tuple[str, int], origin: str, site: Site) -> Refund:
    for pause in _PAUSES_S:
        time.sleep(pause)
        try:
            return Refund(origin, pair[1], _ask(http, signer, pair, origin, site))
        except httpx2.HTTPError as lost:
            error = PaymentError("unreachable", f"{origin} could not be asked for a refund: {lost!r}")
        except PaymentError as refusal:
            error = refusal
        if error.code not in _MAY_PASS:
            break
    return Refund(origin, pair[1], error=error)


def _ask(http: httpx2.Client, signer: Signer, pair: tuple[str, int], origin: str, site: Site) -> int:
    def send(wanted: str, headers: dict[str, str]) -> Json:
        # A service would run the request if the route had become free, so it is never a DELETE or a PUT.
        method, url = "POST" if site.method == "POST" else "GET", f"{origin}{site.path}?meterline-refund"
        with http.stream(method, url, headers=headers, follow_redirects=False) as response:
            if wanted not in response.headers:
                code = "unreachable" if response.is_server_error else "bad_response"
                raise PaymentError(code, f"{origin} answered a request for a refund with {response.status_code}")
            return decode_header(response.headers[wanted])

    for accepted in items(send("payment-required", {}).get("accepts")):
        # Nothing is bought on these terms, so their price may be 0.
        if (terms := Terms.parse({**accepted, "amount": "1"})) and terms.pair == pair:
            break
    else:
        raise PaymentError("unsupported_terms", f"{origin} no longer sells for provider {pair[1]}")
    call = new_call_id(unix_ms() + site.skew_ms)
    payload = signer.order(terms.ledger, terms.provider, 0, origin, 0, call, REFUND_SEQ, site.list_unanswered())
    payment = encode_header({"x402Version": 2, "accepted": accepted, "payload": payload})
    said = send("payment-response", {"payment-signature": payment})
    settlement = Settlement.parse(said)
    if not settlement or not settlement.error:
        raise PaymentError("bad_response", f"{origin} did not answer the request for a refund")
    if settlement.now_ms:
        site.skew_ms = settlement.now_ms - unix_ms()
    if settlement.error.code != "meterline_inquiry":
        raise settlement.error
    if (pending := whole(fields(fields(said.get("extra")).get("refund")).get("pending"))) is None:
        raise PaymentError("no_refunds", f"{origin} does not pay credit back")
    return pending
