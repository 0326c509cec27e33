"""Asks a provider for the signer's balance, or its unused credit. This is "Refunds and balances" in docs/x402.md."""

import time
from collections.abc import Callable
from dataclasses import dataclass

import httpx2

from .messages import Json, PaymentError, Settlement, Terms, decode_header, encode_header, fields, items, whole
from .pair import Site
from .voucher import Signer, new_call_id, unix_ms

REFUND_SEQ = 2**32 - 1
BALANCE_SEQ = 2**32 - 2
QUERY = "?meterline-refund"
TIMEOUT_S = 10.0
#: The pauses between tries.
_PAUSES_S = (0.25, 0.5)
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


@dataclass(frozen=True)
class Balance:
    """What one provider has said to `Wallet.balance`."""

    #: What is left of the deposit. Payments to other providers count once they are in a root.
    available: int
    #: The credit at this provider.
    credit: int


def request_refund(http: httpx2.Client, signer: Signer, pair: tuple[str, int], origin: str, site: Site) -> Refund:
    try:
        extra = _retry(lambda: _ask(http, signer, lambda terms: terms.pair == pair, origin, site, REFUND_SEQ))
        if (pending := whole(fields(extra.get("refund")).get("pending"))) is None:
            raise PaymentError("bad_response", f"{origin} gave no word on the refund")
    except PaymentError as error:
        return Refund(origin, pair[1], error=error)
    return Refund(origin, pair[1], pending)


def read_balance(
    http: httpx2.Client, signer: Signer, fits: Callable[[Terms], bool], origin: str, site: Site
) -> Balance:
    extra = _retry(lambda: _ask(http, signer, fits, origin, site, BALANCE_SEQ, follows=True))
    if (available := whole(extra.get("available"))) is None:
        raise PaymentError("meterline_busy", f"{origin} cannot tell what is left of the deposit just now")
    return Balance(available, whole(extra.get("credit")) or 0)


def _retry(ask: Callable[[], Json]) -> Json:
    for pause in _PAUSES_S:
        try:
            return ask()
        except PaymentError as error:
            if error.code not in _MAY_PASS:
                raise
        time.sleep(pause)
    return ask()


def _ask(
    http: httpx2.Client,
    signer: Signer,
    fits: Callable[[Terms], bool],
    origin: str,
    site: Site,
    seq: int,
    *,
    follows: bool = False,
) -> Json:
    def send(wanted: str, headers: dict[str, str]) -> Json:
        # A service would run the request if the route had become free, so it is never a DELETE or a PUT.
        method, url = "POST" if site.method == "POST" else "GET", f"{origin}{site.path}{QUERY}"
        try:
            with http.stream(method, url, headers=headers, follow_redirects=False) as response:
                if wanted in response.headers:
                    return decode_header(response.headers[wanted])
        except httpx2.HTTPError as lost:
            raise PaymentError("unreachable", f"{origin} could not be asked: {lost!r}") from lost
        code = "unreachable" if response.is_server_error else "bad_response"
        raise PaymentError(code, f"{origin} answered an inquiry with {response.status_code}")

    for accepted in items(send("payment-required", {}).get("accepts")):
        # Nothing is bought on these terms, so their price may be 0.
        if (terms := Terms.parse({**accepted, "amount": "1"})) and fits(terms):
            break
    else:
        raise PaymentError("unsupported_terms", f"{origin} sells on another ledger, or for another provider")
    call = new_call_id(unix_ms() + site.skew_ms)
    payload = signer.order(terms.ledger, terms.provider, 0, origin, 0, call, seq, site.list_unanswered())
    payment = encode_header({"x402Version": 2, "accepted": accepted, "payload": payload})
    said = send("payment-response", {"payment-signature": payment})
    settlement = Settlement.parse(said)
    if not settlement or not settlement.error:
        raise PaymentError("bad_response", f"{origin} did not answer the inquiry")
    if settlement.now_ms:
        site.skew_ms = settlement.now_ms - unix_ms()
    if settlement.error.code != "meterline_inquiry":
        raise settlement.error
    if follows and (moved := signer.after_moves(terms.ledger, settlement.moves)) is not signer:
        return _ask(http, moved, fits, origin, site, seq)
    return fields(said.get("extra"))
