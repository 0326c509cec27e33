"""What a provider says, as specified in docs/x402.md. None of it is trusted to be well formed."""

import base64
import json
import re
from dataclasses import dataclass, field, replace
from typing import Any, Self

SCHEME = "batch-settlement"
ASSET = "meterline"
DECIMALS = 6

Json = dict[str, Any]

#: Refusals that a newly signed voucher can cure.
SIGN_AGAIN = {f"meterline_{name}" for name in ("replay", "superseded", "underpaid", "early", "inquiry")}
#: Answers that decided nothing.
SEND_AGAIN = {"settlement_pending", "meterline_busy"}
#: The binding's own codes. A middleware that loses its facilitator gives its own error in their place, or none.
_OUR_CODES = re.compile(
    "meterline_[a-z_]+|settlement_pending|insufficient_funds|invalid_(payload|payment_requirements|x402_version)"
)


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
    #: The requirements as they came, which a payment must repeat.
    accepted: Json

    @property
    def ledger(self) -> bytes:
        return bytes.fromhex(self.network.removeprefix("meterline:"))

    @property
    def bills_by_usage(self) -> bool:
        """Whether this is a model's route. Its `price` is then the most that one particular call could cost."""
        return "pricesId" in fields(self.accepted.get("extra"))

    def with_price(self, price: int) -> Self:
        return replace(self, price=price, accepted={**self.accepted, "amount": str(price)})

    @classmethod
    def parse(cls, offer: Json) -> Self | None:
        """None unless this is a well-formed offer of Meterline's."""
        network, provider, price = offer.get("network"), whole(offer.get("payTo")), whole(offer.get("amount"))
        ours = offer.get("scheme") == SCHEME and offer.get("asset") == ASSET
        if not ours or not isinstance(network, str) or not re.fullmatch("meterline:[0-9a-f]{16}", network):
            return None
        if provider is None or provider >= 2**32 or not price:
            return None
        return cls(network, provider, price, offer)


@dataclass(frozen=True)
class Need:
    """The gateway's request for more money during a call, to be paid or declined at `path`."""

    path: str
    amount: int

    @classmethod
    def parse(cls, body: Json) -> Self:
        path = instance_path(body.get("url"))
        amount = whole(body.get("amount"))
        if not path or not amount:
            raise PaymentError("bad_response", "the provider asks for more money, without a valid path and amount")
        return cls(path, amount)


@dataclass(frozen=True)
class Settlement:
    """The answer to a payment."""

    #: None if it was taken.
    error: PaymentError | None = None
    credit: int | None = None
    #: What is said to be left of the deposit.
    available: int | None = None
    #: What the pair's total is said to be.
    total: int | None = None
    #: The total and signature of what is said to be the pair's newest voucher.
    newest: tuple[int, str] | None = None
    #: The hub's receipt, in hex.
    receipt: str | None = None
    #: Whether an earlier copy may have been taken, in spite of the error.
    is_inconclusive: bool = False
    #: What to sign in order to pay from credit alone, or to fetch an answer that is paid for.
    challenge: str | None = None
    #: After `meterline_short` or a challenge, the request's path at the instance that holds the credit.
    again: str | None = None
    #: What must still be paid before the gateway hands over the answer. It is empty if nothing is due.
    due: Json = field(default_factory=dict)
    #: Empty if there is no bill.
    bill: Json = field(default_factory=dict)

    @classmethod
    def parse(cls, body: Json) -> Self | None:
        if not isinstance(body.get("success"), bool):
            return None
        extra = fields(body.get("extra"))
        voucher = fields(extra.get("voucher"))
        total = whole(voucher.get("total"))
        code = text(body.get("errorReason"))
        challenge = text(extra.get("challenge"))
        message = text(body.get("errorMessage")) or "no reason given"
        if not _OUR_CODES.fullmatch(code):
            code, message = "settlement_pending", f"the server could not settle the payment: {code or message}"
        return cls(
            error=None if body["success"] else PaymentError(code, message),
            credit=whole(extra.get("credit")),
            available=whole(extra.get("available")),
            total=whole(extra.get("total")),
            newest=(total, text(voucher.get("signature"))) if total else None,
            receipt=text(extra.get("receipt")) or None,
            is_inconclusive=code == "meterline_inconclusive" or extra.get("inconclusive") is True,
            challenge=challenge if re.fullmatch("[0-9a-f]{32}", challenge) else None,
            again=instance_path(extra.get("again")),
            due=fields(extra.get("due")),
            bill=fields(extra.get("bill")),
        )


def approved_terms(payment_header: str | None) -> Terms | None:
    """The terms that a stock x402 client has accepted in its PAYMENT-SIGNATURE, if they are Meterline's."""
    return Terms.parse(fields(decode_header(payment_header).get("accepted")))


def instance_path(value: object) -> str | None:
    """A path that names one instance of a gateway. Appended to an origin, it cannot lead to another."""
    return text(value) if re.fullmatch(r"/\.meterline/[!-~]*", text(value)) else None


def whole(value: object) -> int | None:
    """A u64, from its decimal digits."""
    digits = str(value)
    return int(digits) if re.fullmatch("[0-9]{1,20}", digits) and int(digits) < 2**64 else None


def text(value: object) -> str:
    return value if isinstance(value, str) else ""


def fields(value: object) -> Json:
    return value if isinstance(value, dict) else {}


def items(value: object) -> list[Json]:
    return [fields(item) for item in value] if isinstance(value, list) else []


def parse_json(encoded: bytes) -> Json:
    try:
        return fields(json.loads(encoded))
    except (ValueError, RecursionError):
        return {}


def decode_header(header: str | None) -> Json:
    try:
        return parse_json(base64.b64decode(header or ""))
    except ValueError:
        return {}


def encode_header(body: Json) -> str:
    return base64.b64encode(json.dumps(body).encode()).decode()
