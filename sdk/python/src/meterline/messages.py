"""What a provider says, as specified in docs/x402.md. None of it is trusted to be well formed."""

import base64
import json
import re
import struct
from dataclasses import dataclass, replace
from typing import Any, Self

SCHEME = "batch-settlement"
ASSET = "meterline"
#: A network's id is this and its ledger's, in hex.
NETWORK_PREFIX = "mline:"
DECIMALS = 6

Json = dict[str, Any]

_MAX_MOVES = 4
_MAX_WAIT_S = 86_400
#: The binding's own codes. A middleware that loses its facilitator gives its own error in their place, or none.
_OUR_CODES = re.compile(
    "meterline_[a-z_]+|settlement_pending|insufficient_funds|invalid_(payload|payment_requirements|x402_version)"
)


class PaymentError(Exception):
    """A payment was not made. `code` is an `errorReason` of the binding, or one of docs/agents.md."""

    def __init__(self, code: str, message: str, excess: int = 0) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        #: By how much the payment would have passed a ceiling, a budget or the deposit.
        self.excess = excess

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
        return bytes.fromhex(self.network.removeprefix(NETWORK_PREFIX))

    @property
    def pair(self) -> tuple[str, int]:
        return self.network, self.provider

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
        if not ours or not isinstance(network, str) or not is_network(network):
            return None
        if provider is None or provider >= 2**32 or not price:
            return None
        return cls(network, provider, price, offer)


@dataclass(frozen=True)
class Need:
    """The gateway's request to raise a call's limit, to be paid or declined at `path`."""

    path: str
    limit: int
    #: The limit that covers a stream's output so far, if `limit` also asks for tokens ahead.
    least: int | None = None

    @classmethod
    def parse(cls, body: Json, call_path: str) -> Self:
        """Only the query is the site's to choose, so a payment cannot be led to another path or origin."""
        query = re.fullmatch(r"/[^?]*(\?meterline-call=[0-9a-f]{32})", text(body.get("url")))
        if not query or not (limit := whole(body.get("limit"))):
            raise PaymentError("bad_response", "the provider asks for more money, without a valid path and limit")
        return cls(call_path + query[1], limit, whole(body.get("least")))


@dataclass(frozen=True)
class Report:
    """What a server says of the pair, in reply to an order."""

    #: The total at which nothing would be left.
    standing: int
    #: The total and the signature of the pair's newest voucher.
    total: int
    signature: str
    credit: int
    #: If the order lacks funds, the total that would bring them.
    need: int | None
    #: How much of `need` is for the calls that are ahead of this one.
    ahead: int
    #: What is left of the deposit, after `insufficient_funds` or an inquiry about that.
    available: int | None
    ended: list[str]

    @classmethod
    def parse(cls, extra: Json, code: str) -> Self | None:
        if not re.fullmatch("-?[0-9]{1,20}", standing := text(extra.get("standing"))):
            return None
        ended = extra.get("ended")
        return cls(
            standing=int(standing),
            total=whole(extra.get("total")) or 0,
            signature=text(fields(extra.get("voucher")).get("signature")),
            credit=whole(extra.get("credit")) or 0,
            need=whole(extra.get("need")) if code in ("meterline_short", "insufficient_funds") else None,
            ahead=whole(extra.get("ahead")) or 0,
            available=whole(extra.get("available")),
            ended=list(map(text, ended)) if isinstance(ended, list) else [],
        )


@dataclass(frozen=True)
class Settlement:
    """The answer to an order."""

    #: None if it was funded.
    error: PaymentError | None
    #: What the call holds, or was charged.
    amount: int | None
    report: Report | None
    #: The server's clock, or 0. It comes even without a report.
    now_ms: int
    #: Whether the refusal is for a fault, which a failover or another instance may soon end.
    is_outage: bool
    #: Each account to which the server says that the order's has moved in turn, with an expiry and a signature.
    moves: list[tuple[str, int, str]]
    #: The hub's receipt for the order's voucher, in hex.
    receipt: str | None
    #: What must still be paid before the gateway hands over the answer. It is empty if nothing is due.
    due: Json
    #: Empty if there is no bill that names a charge.
    bill: Json
    #: How long the server says that it waits for a stream's money, and that a running call may take, or 0.
    time_to_pay_s: int
    time_to_run_s: int

    @property
    def paid(self) -> int:
        """What the receipt is for. Its statement has the old total and the new one from byte 18."""
        previous, total = struct.unpack_from("<QQ", bytes.fromhex(self.receipt or ""), 18)
        return max(0, int(total - previous))

    @property
    def billed(self) -> int:
        return whole(self.bill.get("charged")) or 0

    @classmethod
    def parse(cls, body: Json) -> Self | None:
        if not isinstance(body.get("success"), bool):
            return None
        extra = fields(body.get("extra"))
        bill = fields(extra.get("bill"))
        code, receipt = text(body.get("errorReason")), text(extra.get("receipt"))
        message = text(body.get("errorMessage")) or "no reason given"
        if not _OUR_CODES.fullmatch(code):
            code, message = "settlement_pending", f"the server could not settle the payment: {code or message}"
        return cls(
            error=None if body["success"] else PaymentError(code, message),
            amount=whole(body.get("amount")),
            report=Report.parse(extra, code),
            now_ms=whole(extra.get("now")) or 0,
            is_outage=bool(text(extra.get("outage"))),
            moves=[
                (text(it.get("to")), whole(it.get("expires")) or 0, text(it.get("signature")))
                for it in items(extra.get("moves"))[:_MAX_MOVES]
            ],
            receipt=receipt if re.fullmatch("([0-9a-f]{2}){34,}", receipt) else None,
            due=fields(extra.get("due")),
            bill=bill if whole(bill.get("charged")) is not None else {},
            time_to_pay_s=min(_MAX_WAIT_S, whole(extra.get("timeToPay")) or 0),
            time_to_run_s=min(_MAX_WAIT_S, whole(extra.get("timeToRun")) or 0),
        )


def approved_terms(payment_header: str | None) -> Terms | None:
    """The terms that a stock x402 client has accepted in its PAYMENT-SIGNATURE, if they are Meterline's."""
    return Terms.parse(fields(decode_header(payment_header).get("accepted")))


def is_network(name: str) -> bool:
    return bool(re.fullmatch(NETWORK_PREFIX + "[0-9a-f]{16}", name))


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
