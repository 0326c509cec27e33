"""Plug-ins for the official `x402` package: `ClientScheme` pays, and `ServerScheme` charges."""

import re
from collections.abc import Mapping
from decimal import Decimal
from typing import TYPE_CHECKING

from x402.interfaces import PaymentFlowConfig
from x402.schemas import (
    AbortResult,
    AssetAmount,
    Network,
    PaymentRequirements,
    Price,
    SettleContext,
    SupportedKind,
    VerifyContext,
)

from .messages import ASSET, DECIMALS, NETWORK_PREFIX, SCHEME, Json, PaymentError, Terms, fields
from .wallet import Wallet
from .x402_facilitator import CANCELS, Facilitator, FacilitatorSync

if TYPE_CHECKING:
    import httpx
    import requests
    from x402 import x402ClientSync

__all__ = ["ANY_LEDGER", "ClientScheme", "Facilitator", "FacilitatorSync", "ServerScheme"]

#: Register a plug-in under this, for it to serve any Meterline ledger.
ANY_LEDGER = f"{NETWORK_PREFIX}*"


class ClientScheme:
    """Lets the official x402 client pay from a wallet. It must be both registered and put beneath the client:

        scheme = ClientScheme(wallet)
        transport = x402_httpx_transport(x402Client().register(ANY_LEDGER, scheme), scheme.transport())

    The client chooses the terms and applies its own spend controls. The order is signed in the transport,
    because only there is it known which origin will receive it. A plug-in sees just what the site wrote.
    """

    scheme = SCHEME

    def __init__(self, wallet: Wallet) -> None:
        self._wallet = wallet
        self._has_transport = False

    def transport(self, inner: "httpx.AsyncBaseTransport | None" = None) -> "httpx.AsyncBaseTransport":
        """A transport for `httpx` that signs and binds the payments which the client has chosen to make."""
        # These imports are late, because a program need not have both httpx and requests installed.
        from .x402_httpx import SigningTransport

        self._has_transport = True
        return SigningTransport(self._wallet, inner)

    def adapter(self, client: "x402ClientSync") -> "requests.adapters.HTTPAdapter":
        """The same for `requests`. Mount it on a session in place of `x402_http_adapter(client)`."""
        from .x402_requests import PayingAdapter

        self._has_transport = True
        return PayingAdapter(client, self._wallet)

    def find_default_asset(self, asset: str, network: Network) -> Json | None:
        """Without this, the client's spend controls refuse an asset that they do not know."""
        return {"asset": ASSET, "decimals": DECIMALS, "symbol": ASSET} if asset == ASSET else None

    def create_payment_payload(self, requirements: PaymentRequirements) -> Json:
        """An empty payload, for the transport to fill in."""
        if not self._has_transport:
            message = "a payment must be bound to its origin: put this scheme's transport() beneath the x402 client"
            raise PaymentError("meterline_no_binding", message)
        if not Terms.parse(requirements.model_dump(by_alias=True)):
            raise PaymentError("unsupported_terms", "the provider's requirements are malformed")
        return {}


class ServerScheme:
    """`x402ResourceServer(Facilitator(client)).register(ANY_LEDGER, ServerScheme())`.

    An HTTP middleware runs a handler only once its call is charged, and then confirms or cancels that charge.
    """

    scheme = SCHEME
    default_asset_transfer_method = "default"
    payment_flows: Mapping[str, PaymentFlowConfig] = {
        "default": {"supported": ["escrow", "upfront"], "default": "escrow"}
    }

    def before_verify(self, context: VerifyContext) -> AbortResult | None:
        """Refuses a caller that may take a verdict as leave to work, such as `x402.mcp.create_payment_wrapper`.

        In both flows nothing is verified, and the verdict is always "valid". The callers that know this, and
        settle first, all name their transport.
        """
        if context.transport_context is None:
            return AbortResult("Meterline payments must be settled before the work: use an HTTP middleware")
        return None

    def settle_on_cancel(self, context: SettleContext) -> object:
        """The handler has failed, so its price is to be the payer's credit."""
        terms = context.requirements
        return terms.model_copy(update={"extra": {**fields(terms.extra), "cancel": True}})

    def parse_price(self, price: Price, network: Network) -> AssetAmount:
        """As everywhere in x402, "$0.00025" is in the currency, and an `AssetAmount` in millionths."""
        if isinstance(price, AssetAmount | dict):
            amount = AssetAmount.model_validate(price)
        else:
            amount = AssetAmount(amount=_millionths(price), asset=ASSET)
        if amount.asset != ASSET or not re.fullmatch("[1-9][0-9]{0,18}", amount.amount):
            raise ValueError(f'write a price like "$0.00025", in whole millionths and above 0, not {price!r}')
        return amount

    def enhance_payment_requirements(
        self, requirements: PaymentRequirements, supported_kind: SupportedKind, extensions: list[str]
    ) -> PaymentRequirements:
        if not fields(supported_kind.extra).get(CANCELS):
            raise ValueError("wrap the facilitator's client in meterline.x402.Facilitator, or FacilitatorSync")
        provider = fields(supported_kind.extra).get("payTo")
        if requirements.pay_to != provider:
            raise ValueError(f"the facilitator serves provider {provider!r}, but pay_to is {requirements.pay_to!r}")
        return requirements


def _millionths(money: str | float) -> str:
    """Empty if it is not a whole number of them: rounding would change the price in silence."""
    text = money if isinstance(money, str) else f"{Decimal(str(money)):f}"
    match = re.fullmatch(r"\$?([0-9]+)(?:\.([0-9]{1,6}))?", text)
    return str(int(match[1] + (match[2] or "").ljust(DECIMALS, "0"))) if match else ""
