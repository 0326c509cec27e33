"""What a provider says, as specified in docs/x402.md. None of it is trusted to be well formed."""

import base64
import json
import re
from dataclasses import dataclass
from typing import Any, Self

SCHEME = "batch-settlement"
ASSET = "meterline"
DECIMALS = 6

Json = dict[str, Any]

#: Refusals that a newly signed voucher can cure.
SIGN_AGAIN = {f"meterline_{name}" for name in ("replay", "superseded", "underpaid", "early", "short")}
#: Answers that decided nothing.
SEND_AGAIN = {"settlement_pending", "meterline_busy"}


class PaymentError(Exception):
    """A payment was not made. `code` is an `errorReason` of the binding, or one of docs/agents.md."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    def to_json(self) -> Json:
        """In OpenAI's shape, which its clients raise as their own errors."""
        return {"error": {"type": "payment_error", "code": self.code, "message": self.message}}


@dataclass(frozen=True)
class Terms:
    """One way to pay that a provider offers."""

    network: str
    provider: int
    price: int
    #: Set if the price is of this many tokens of a stream, rather than of a request.
    tokens_per_unit: int | None
    #: The requirements as they came, which a payment must repeat.
    accepted: Json

    @property
    def ledger(self) -> bytes:
        return bytes.fromhex(self.network.removeprefix("meterline:"))

    @classmethod
    def parse(cls, offer: Json) -> Self | None:
        """None unless this is a well-formed offer of Meterline's."""
        network, provider, price = offer.get("network"), whole(offer.get("payTo")), whole(offer.get("amount"))
        ours = offer.get("scheme") == SCHEME and offer.get("asset") == ASSET
        if not ours or not isinstance(network, str) or not re.fullmatch("meterline:[0-9a-f]{16}", network):
            return None
        if provider is None or provider >= 2**32 or not price:
            return None
        return cls(network, provider, price, whole(fields(offer.get("extra")).get("tokensPerUnit")) or None, offer)


@dataclass(frozen=True)
class Settlement:
    """The answer to a payment."""

    #: None if it was taken.
    error: PaymentError | None = None
    credit: int | None = None
    #: What the pair's total is said to be.
    total: int | None = None
    #: The total and signature of what is said to be the pair's newest voucher.
    newest: tuple[int, str] | None = None

    @classmethod
    def parse(cls, body: Json) -> Self | None:
        if not isinstance(body.get("success"), bool):
            return None
        extra = fields(body.get("extra"))
        voucher = fields(extra.get("voucher"))
        total = whole(voucher.get("total"))
        code, message = body.get("errorReason") or "meterline_refused", body.get("errorMessage") or "no reason given"
        return cls(
            None if body["success"] else PaymentError(str(code), str(message)),
            whole(extra.get("credit")),
            whole(extra.get("total")),
            (total, str(voucher.get("signature"))) if total else None,
        )


def whole(value: object) -> int | None:
    """A u64, from its decimal digits."""
    digits = str(value)
    return int(digits) if re.fullmatch("[0-9]{1,20}", digits) and int(digits) < 2**64 else None


def fields(value: object) -> Json:
    return value if isinstance(value, dict) else {}


def items(value: object) -> list[Json]:
    return [fields(item) for item in value] if isinstance(value, list) else []


def parse_json(text: bytes) -> Json:
    try:
        return fields(json.loads(text))
    except (ValueError, RecursionError):
        return {}


def decode_header(header: str | None) -> Json:
    try:
        return parse_json(base64.b64decode(header or ""))
    except ValueError:
        return {}


def encode_header(body: Json) -> str:
    return base64.b64encode(json.dumps(body).encode()).decode()
