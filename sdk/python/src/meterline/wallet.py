"""An agent's key, limits and callbacks."""

import asyncio
import logging
import os
import re
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from dataclasses import dataclass
from typing import NotRequired, Self, TypedDict, Unpack
from urllib.parse import urlsplit

import httpx2

from .budget_file import BudgetFile
from .inquiry import TIMEOUT_S, Balance, Refund, read_balance, request_refund
from .messages import NETWORK_PREFIX, PaymentError, Terms, is_network
from .pair import Site
from .purchase import Limits, Purchase
from .voucher import Signer

#: 1.00 of the currency.
DEFAULT_CEILING = 1_000_000
_DEFAULT_PORTS = {"http": 80, "https": 443}


@dataclass(frozen=True)
class Payment:
    """One payment, as the wallet's callbacks see it."""

    #: The URL of the call that it is for.
    url: str
    provider: int
    amount: int
    #: "proposed" for `approve`. For `on_payment`: "paid", "refused", or "unknown" if no answer said which.
    status: str
    #: The provider's `errorReason`, if it gave one.
    reason: str | None = None
    #: The hub's receipt in hex, as the provider passed it on. The wallet does not verify it.
    receipt: str | None = None


class WalletOptions(TypedDict):
    """Amounts are in millionths of the currency."""

    #: The most that will be signed away over all runs. A wallet needs this, or `per_run`, or both.
    budget: NotRequired[int | None]
    #: The most that this one wallet will sign away. It starts again with the program.
    per_run: NotRequired[int | None]
    #: Where `budget` and `per_provider` are counted. By default it is the key's file, with `.budget` added to its name.
    budget_file: NotRequired[str | os.PathLike[str] | None]
    #: The most that it will sign away to any one provider.
    per_provider: NotRequired[int | None]
    #: The most that it will sign away for any one call. The default is 1,000,000.
    per_call: NotRequired[int | None]
    #: Such as ["https://api.example.com"], or "any". It pays at no other origin, and by default only on loopback.
    origins: NotRequired[Iterable[str] | None]
    #: Such as "mline:6c65646765723031". It signs for no other ledger, or by default keeps to the first that it pays on.
    network: NotRequired[str | None]
    #: The public key of the account's owner, if not the wallet's own. It follows only moves that this key signed.
    owner: NotRequired[str | None]
    #: True if no other wallet signs for the account while this one lives. A call whose ceiling has no room for a wasted
    #: payment then pays without asking first, which saves one request. It is off because such a call fails, uncharged,
    #: if another wallet has paid meanwhile. See journal/decisions/wallet-orders.md.
    exclusive: NotRequired[bool | None]
    #: Asked before each payment is signed. Credit may make the payment smaller than the amount that was approved.
    approve: NotRequired[Callable[[Payment], bool] | None]
    #: Told of each payment, once its outcome is known or the wallet has given up on it.
    on_payment: NotRequired[Callable[[Payment], object] | None]


class Wallet(Limits):
    """Signs an account's payments within its owner's limits. Share one among all of an agent's threads and tasks."""

    def __init__(self, signer: Signer, **options: Unpack[WalletOptions]) -> None:
        if unknown := options.keys() - WalletOptions.__annotations__.keys():
            raise TypeError(f"a wallet has no option {min(unknown)!r}")
        budget, per_run = _limit("budget", options.get("budget")), _limit("per_run", options.get("per_run"))
        if budget is None and (per_run is None or options.get("budget_file") is not None):
            raise ValueError("a wallet needs a budget over all its runs, or per_run and no budget_file")
        per_provider = _limit("per_provider", options.get("per_provider"))
        per_call = DEFAULT_CEILING if (ceiling := _limit("per_call", options.get("per_call"))) is None else ceiling
        super().__init__(budget, per_run, per_provider, per_call, exclusive=options.get("exclusive") is True)
        origins = options.get("origins")
        self._pays_anywhere = origins == "any"
        self.origins = None if origins is None or self._pays_anywhere else frozenset(map(_canonical_origin, origins))
        self.network = options.get("network")
        if self.network is not None and not is_network(self.network):
            raise ValueError(
                f'network must be "{NETWORK_PREFIX}" and the 16 hex digits of a ledger, not {self.network!r}'
            )
        if self._pays_anywhere and self.network is None:
            raise ValueError('origins="any" needs a network, or any site could choose the ledger that pays it')
        self.approve = options.get("approve")
        self.on_payment = options.get("on_payment")
        self._signer = signer if (owner := options.get("owner")) is None else signer.owned_by(owner)
        #: Each ends the call of a stream that was collected. The collector can interrupt a holder of the lock.
        self.dropped: list[Callable[[], None]] = []
        #: The origins that have sent a false bill, and what was wrong with it.
        self._blocked: dict[str, str] = {}
        if budget is not None:
            self.budget_file = _open_budget_file(options.get("budget_file"), signer.file)
            self.update_budget_file()

    @classmethod
    def from_key_file(cls, path: str | os.PathLike[str], *, account: str, **options: Unpack[WalletOptions]) -> Self:
        return cls(Signer.from_file(path, account), **options)

    def balance(self, url: str, method: str = "GET", http: httpx2.Client | None = None) -> Balance:
        """Asks a provider what the account has left. `url` is any of a gateway's, or else a paid route."""
        parts = urlsplit(url)
        origin = _canonical_origin(f"{parts.scheme}://{parts.netloc}")
        self.check_origin(origin)
        with nullcontext(http) if http else httpx2.Client(timeout=TIMEOUT_S) as client:
            return read_balance(client, self._signer, self.can_pay, origin, Site(method=method, path=parts.path or "/"))

    def close(self, http: httpx2.Client | None = None) -> list[Refund]:
        """Asks each provider that this wallet has dealt with to pay the unused credit back. It renews no budget.

        It does not wait for the money. `http` is a plain client, for providers that need your headers or certificates.
        """
        with self.lock:
            used = [(key, it) for key, it in self.providers.items() if any(pair.is_used for pair in it.pairs.values())]
            sites = [(key, origin, site.copy()) for key, it in used for origin, site in it.sites.items()]
        with nullcontext(http) if http else httpx2.Client(timeout=TIMEOUT_S) as client:
            return [request_refund(client, self._signer, *site) for site in sites]

    async def aclose(self, http: httpx2.Client | None = None) -> list[Refund]:
        return await asyncio.to_thread(self.close, http)

    def can_pay(self, terms: Terms) -> bool:
        return (self.network or self.paid_on) in (None, terms.network)

    def allows_origin(self, origin: str) -> bool:
        return self._pays_anywhere or (_is_loopback(origin) if self.origins is None else origin in self.origins)

    def check_origin(self, origin: str) -> None:
        """Raises if the wallet will not pay at this origin."""
        if not self.allows_origin(origin):
            raise PaymentError("origin_not_allowed", f"{origin} asks for payment, and is not in the wallet's origins")
        if fault := self._blocked.get(origin):
            raise PaymentError("false_bill", f"the wallet no longer pays {origin}, which sent a false bill: {fault}")

    def block(self, origin: str, fault: str) -> None:
        """Stops paying an origin that sent a false bill, for as long as this wallet lasts."""
        self._blocked.setdefault(origin, fault)

    def open(self, terms: Terms, origin: str, used: int = 0) -> Purchase:
        """Begins a call, or raises if the wallet will not pay on those terms or at that origin."""
        if not self.can_pay(terms):
            raise PaymentError(
                "unsupported_terms", f"the provider is on {terms.network}, not {self.network or self.paid_on}"
            )
        self.check_origin(origin)
        with self.lock:
            dropped = [self.dropped.pop() for _ in range(len(self.dropped))]
        for close in dropped:
            close()
        with self.lock:
            return Purchase(self, self._signer, terms, origin, used)

    def ask_approval(self, proposal: Payment) -> None:
        """Raises unless `approve` agrees."""
        try:
            is_approved = not self.approve or self.approve(proposal) is True
        except Exception as error:
            raise PaymentError("not_approved", f"the wallet's approve callback failed: {error!r}") from error
        if not is_approved:
            host = urlsplit(proposal.url).hostname
            raise PaymentError("not_approved", f"a payment of {proposal.amount} to {host} was not approved")

    def tell(self, payment: Payment) -> None:
        try:
            if self.on_payment:
                self.on_payment(payment)
        except Exception:
            # The money has moved, so the caller must still get what it paid for.
            logging.getLogger("meterline").exception("the wallet's on_payment callback failed")


def _open_budget_file(named: str | os.PathLike[str] | None, key_file: str | None) -> BudgetFile:
    choices = "Give budget_file a path that outlasts the program, or give per_run for a limit that starts again with it"
    if named is not None:
        return BudgetFile(named)
    if key_file is None:
        raise ValueError(f"a budget is kept beside its key's file, and this key has none. {choices}")
    try:
        return BudgetFile(f"{key_file}.budget", counts_all=True)
    except OSError as error:
        raise OSError(error.errno, f"the budget cannot be kept beside its key ({error}). {choices}") from error


def _limit(name: str, limit: int | None) -> int | None:
    if limit is not None and (type(limit) is not int or limit < 0):
        raise ValueError(f"{name} must be a whole number of millionths, 0 or more, not {limit!r}")
    return limit


def _is_loopback(origin: str) -> bool:
    return bool(re.fullmatch(r"localhost|::1|127(\.[0-9]+){3}", urlsplit(origin).hostname or ""))


def _canonical_origin(origin: str) -> str:
    """Writes an origin as an order does: in lower case, with no default port and no trailing slash."""
    url = urlsplit(origin.lower())
    is_bare = url.path in ("", "/") and not (url.query or url.fragment or url.username or "*" in url.netloc)
    if url.scheme not in _DEFAULT_PORTS or not url.hostname or not is_bare:
        raise ValueError(f'origins must be a list like ["https://api.example.com"], but it has {origin!r}')
    return f"{url.scheme}://{url.netloc.removesuffix(f':{_DEFAULT_PORTS[url.scheme]}')}"
