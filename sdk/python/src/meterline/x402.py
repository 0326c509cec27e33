"""Plug-ins for the official `x402` package: `ClientScheme` pays, and `ServerScheme` charges."""

import re
from collections.abc import Mapping
from contextvars import ContextVar
from decimal import Decimal
from urllib.parse import urlsplit

from x402.interfaces import PaymentFlowConfig
from x402.schemas import AssetAmount, Network, PaymentRequirements, Price, SupportedKind
from x402.schemas.hooks import PaymentCreationContext, PaymentResponseContext, RecoveredResponseResult

from .messages import ASSET, DECIMALS, SCHEME, SEND_AGAIN, SIGN_AGAIN, Json, PaymentError, Settlement, Terms, fields
from .wallet import Step, Wallet

#: Register a plug-in under this, for it to serve any Meterline ledger.
ANY_LEDGER = "meterline:*"

# Credit is kept by server, and only the hook before a payment is told which one this is.
_origin = ContextVar("meterline_origin", default="")


class ClientScheme:
    """`x402Client().register(ANY_LEDGER, ClientScheme(wallet))`, or the same with `x402ClientSync`."""

    scheme = SCHEME

    def __init__(self, wallet: Wallet) -> None:
        self.scheme_hooks = self
        self._wallet = wallet

    def find_default_asset(self, asset: str, network: Network) -> Json | None:
        """Without this, the client's spend controls refuse an asset that they do not know."""
        return {"asset": ASSET, "decimals": DECIMALS, "symbol": ASSET} if asset == ASSET else None

    def on_before_payment_creation(self, context: PaymentCreationContext) -> None:
        url = urlsplit(getattr(getattr(context.payment_required, "resource", None), "url", ""))
        _origin.set(f"{url.scheme}://{url.netloc}")

    def create_payment_payload(self, requirements: PaymentRequirements) -> Json:
        terms = Terms.parse(requirements.model_dump(by_alias=True))
        if not terms:
            raise PaymentError("unsupported_terms", "the provider's requirements are malformed")
        if terms.tokens_per_unit:
            raise PaymentError("unsupported_terms", "this route is paid as it streams: use meterline.paying_client")
        step = self._wallet.sign(terms, _origin.get())
        payload = step.payload()
        payload["voucher"] = _Carrier(payload["voucher"], step)
        return payload

    def on_payment_response(self, context: PaymentResponseContext) -> RecoveredResponseResult | None:
        voucher, answer = context.payment_payload.payload.get("voucher"), context.settle_response
        if not isinstance(voucher, _Carrier):
            return None
        settlement = Settlement.parse(answer.model_dump(by_alias=True)) if answer else None
        self._wallet.close(voucher.step, settlement)
        # A step that is closed unpaid is signed again to the same bytes, so that serves for both kinds.
        curable = settlement and settlement.error and settlement.error.code in SIGN_AGAIN | SEND_AGAIN
        return RecoveredResponseResult() if curable else None


class _Carrier(dict[str, str]):
    """A voucher's JSON, which brings its step back to us with the answer."""

    def __init__(self, voucher: Mapping[str, str], step: Step) -> None:
        super().__init__(voucher)
        self.step = step


class ServerScheme:
    """`x402ResourceServer(facilitator).register(ANY_LEDGER, ServerScheme())`.

    It offers the `upfront` flow alone, so a handler runs only once its receipt exists.
    """

    scheme = SCHEME
    default_asset_transfer_method = "default"
    payment_flows: Mapping[str, PaymentFlowConfig] = {"default": {"supported": ["upfront"], "default": "upfront"}}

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
        provider = fields(supported_kind.extra).get("payTo")
        if requirements.pay_to != provider:
            raise ValueError(f"the facilitator serves provider {provider!r}, but pay_to is {requirements.pay_to!r}")
        return requirements


def _millionths(money: str | float) -> str:
    """Empty if it is not a whole number of them: rounding would change the price in silence."""
    text = money if isinstance(money, str) else f"{Decimal(str(money)):f}"
    match = re.fullmatch(r"\$?([0-9]+)(?:\.([0-9]{1,6}))?", text)
    return str(int(match[1] + (match[2] or "").ljust(DECIMALS, "0"))) if match else ""
