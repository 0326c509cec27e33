"""One paid request, through its refusals and retries. It decides; a transport does the I/O."""

from collections.abc import Mapping
from typing import Self

from .messages import SEND_AGAIN, SIGN_AGAIN, PaymentError, Settlement, Terms, decode_header, encode_header, items
from .wallet import Step, Wallet

#: A dishonest provider could take each voucher and ask for another.
MAX_TRIES = 5
PAUSE_S = 0.25


class Purchase:
    """Send `headers()` and pass the answer to `hear`, until that returns None. Use it in a `with`."""

    def __init__(self, wallet: Wallet, origin: str, terms: Terms | None, amount: int | None = None) -> None:
        self.wallet = wallet
        self.origin = origin
        #: None until the provider has named a price, or if it turned out to charge nothing.
        self.terms = terms
        self._amount = amount
        self._step: Step | None = None
        self._tries = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._close()

    def headers(self) -> dict[str, str]:
        if not self.terms:
            return {}
        self._tries += 1
        self._step = self._step or self.wallet.sign(self.terms, self.origin, self._amount)
        payment = {"x402Version": 2, "accepted": self.terms.accepted, "payload": self._step.payload()}
        return {"PAYMENT-SIGNATURE": encode_header(payment)}

    def hear(self, status: int, headers: Mapping[str, str]) -> float | None:
        """Seconds to pause before the next try, or None if this answer is the caller's."""
        settlement = Settlement.parse(decode_header(headers.get("payment-response"))) if self._step else None
        error = settlement and settlement.error
        if error and error.code in SEND_AGAIN:
            return self.again(error)
        self._close(settlement)
        if error and error.code in SIGN_AGAIN:
            return self.again(error, pause_s=0)
        if settlement and not error:
            return None
        required = decode_header(headers.get("payment-required"))
        new_terms = status == 402 and required and not self._amount
        if error and not (new_terms and error.code == "invalid_payment_requirements"):
            raise error
        if not new_terms:
            self.terms = None
            return None
        offers = (Terms.parse(offer) for offer in items(required.get("accepts")))
        self.terms = next((terms for terms in offers if terms and self.wallet.can_pay(terms)), None)
        if not self.terms:
            raise PaymentError("unsupported_terms", f"the provider does not take {self.wallet.network or 'Meterline'}")
        return self.again(PaymentError("invalid_payment_requirements", str(required.get("error"))), pause_s=0)

    def again(self, error: PaymentError, pause_s: float = PAUSE_S) -> float:
        """Raises `error` if the tries are used up."""
        if self._tries >= MAX_TRIES:
            raise error
        return pause_s * self._tries

    def _close(self, settlement: Settlement | None = None) -> None:
        if self._step:
            self.wallet.close(self._step, settlement)
            self._step = None
