"""An agent's totals and budgets: which total to sign next, and whether it may.

This is "Choosing the next total" in docs/x402.md. It does no I/O, and keeps nothing on disk.
"""

import os
import threading
import time
from dataclasses import dataclass, field
from typing import Self

from .messages import Json, PaymentError, Settlement, Terms
from .voucher import Signer, Voucher

#: An unanswered step is forgotten after this long. The stock x402 clients never report a network error.
FORGET_AFTER_S = 60


@dataclass(frozen=True, eq=False)
class Step:
    """A voucher, on its way to the server at `origin`, that raises its pair's total from `start`."""

    terms: Terms
    origin: str
    voucher: Voucher
    start: int
    #: How much of the price it leaves to that server's credit.
    credit: int
    #: What we took the pair's total to be, when we signed.
    believed: int
    signed_at: float

    def payload(self) -> Json:
        return {"voucher": self.voucher.to_json(), "step": str(self.voucher.total - self.start)}


@dataclass
class _Pair:
    #: The highest total that the hub is known to have.
    settled: int = 0
    #: The highest total that is known to be signed, and so may be spent.
    highest: int = 0
    #: How much of `highest` is this wallet's doing.
    spent: int = 0
    #: Until the first word of where the pair stands.
    fresh: bool = True
    #: Unanswered, in the order signed.
    open: list[Step] = field(default_factory=list)
    #: What each server last said that it owes us.
    credit: dict[str, int] = field(default_factory=dict)

    def next_start(self) -> int:
        ends = {step.start: step.voucher.total for step in self.open}
        start = self.settled
        while start in ends:
            start = ends[start]
        return start

    def spare_credit(self, origin: str) -> int:
        counted_on = sum(step.credit for step in self.open if step.origin == origin)
        return max(0, self.credit.get(origin, 0) - counted_on)

    def adopt(self, total: int) -> None:
        """Moves on to a total that bears our signature."""
        # An earlier run had signed past all that this one has, so ours cost nothing. This is granted
        # once only, or a provider could renew two agents' budgets with each other's vouchers.
        if self.fresh and total > self.highest:
            self.spent = 0
        self.fresh = False
        self.settled = max(self.settled, total)
        self.highest = max(self.highest, total)

    def give_up_on_gap(self, behind: Step, total: int | None) -> None:
        """The step that `behind` waited for in vain is lost, so its total can be signed again."""
        # Totals never fall, so some server claimed a payment that it never made. Signing lower is harmless.
        if total is not None and total < behind.believed == self.settled:
            self.settled = total
        earlier = self.open[: self.open.index(behind)]
        self.open = [step for step in self.open if not (step.start == self.settled and step in earlier)]


class Wallet:
    """Signs an account's payments within a budget. Share one among all of an agent's threads and tasks.

    `budget` is the most that it will sign away in all, and `per_provider` the most to any one
    provider, both in millionths. With `network`, such as "meterline:6c65646765723031", it signs for
    no other ledger.
    """

    def __init__(
        self, signer: Signer, *, budget: int, per_provider: int | None = None, network: str | None = None
    ) -> None:
        self.budget = budget
        self.per_provider = budget if per_provider is None else per_provider
        if not all(isinstance(limit, int) and limit >= 0 for limit in (self.budget, self.per_provider)):
            raise ValueError("a budget is a whole number of millionths, 0 or more")
        self.network = network
        self._signer = signer
        self._pairs: dict[tuple[str, int], _Pair] = {}
        self._spent = 0
        self._lock = threading.Lock()

    @classmethod
    def from_key_file(
        cls,
        path: str | os.PathLike[str],
        *,
        account: str,
        budget: int,
        per_provider: int | None = None,
        network: str | None = None,
    ) -> Self:
        return cls(Signer.from_file(path, account), budget=budget, per_provider=per_provider, network=network)

    @property
    def spent(self) -> int:
        """The most that this wallet can have cost so far. A refused voucher counts: it stays spendable."""
        return self._spent

    def can_pay(self, terms: Terms) -> bool:
        return self.network in (None, terms.network)

    def sign(self, terms: Terms, origin: str, amount: int | None = None) -> Step:
        """Signs for the price less our credit at `origin`, or for exactly `amount`. Call `close` afterwards."""
        if not self.can_pay(terms):
            raise PaymentError("unsupported_terms", f"the provider is on {terms.network}, not {self.network}")
        with self._lock:
            pair, now = self._pairs.get((terms.network, terms.provider), _Pair()), time.monotonic()
            pair.open = [step for step in pair.open if now - step.signed_at < FORGET_AFTER_S]
            credit = 0 if amount else min(pair.spare_credit(origin), terms.price - 1)
            start = pair.next_start()
            total = start + (amount or terms.price - credit)
            rise = max(0, total - pair.highest)
            self._check_budgets(terms, pair, rise)
            voucher = self._signer.sign(terms.ledger, terms.provider, total)
            pair.open.append(Step(terms, origin, voucher, start, credit, pair.settled, now))
            pair.highest += rise
            pair.spent += rise
            self._spent += rise
            self._pairs[terms.network, terms.provider] = pair
            return pair.open[-1]

    def close(self, step: Step, settlement: Settlement | None = None) -> None:
        """Takes in the answer to a step, or the lack of one."""
        with self._lock:
            pair = self._pairs[step.terms.network, step.terms.provider]
            if settlement:
                self._learn(pair, step, settlement)
            if step in pair.open:
                pair.open.remove(step)

    def note_credit(self, terms: Terms, origin: str, credit: int) -> None:
        """Takes in the bill at the end of a stream."""
        with self._lock:
            self._pairs[terms.network, terms.provider].credit[origin] = credit

    def _learn(self, pair: _Pair, step: Step, settlement: Settlement) -> None:
        code = settlement.error and settlement.error.code
        if not code:
            pair.adopt(step.voucher.total)
        elif settlement.newest and self._signer.signed(step.terms.ledger, step.terms.provider, *settlement.newest):
            self._spent -= pair.spent
            pair.adopt(settlement.newest[0])
            self._spent += pair.spent
        if code == "meterline_early" and step in pair.open:
            pair.give_up_on_gap(step, settlement.total)
        if settlement.credit is not None:
            # Having counted on credit wrongly, pay the whole price next, which cannot be short.
            pair.credit[step.origin] = 0 if code == "meterline_short" else settlement.credit

    def _check_budgets(self, terms: Terms, pair: _Pair, rise: int) -> None:
        for name, limit, spent in (
            ("total budget", self.budget, self._spent),
            (f"budget for provider {terms.provider}", self.per_provider, pair.spent),
        ):
            if spent + rise > limit:
                message = f"paying {rise} more would pass the {name}, with {spent} of {limit} spent"
                raise PaymentError("budget_spent", message)
        if pair.highest + rise >= 2**64:
            raise PaymentError("unsupported_terms", "the price would take the pair's total past 64 bits")
