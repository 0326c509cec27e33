"""The wallet's rules: which total a call signs, whether it may, and when it waits for the wallet's other calls.

This is "Choosing the total" in docs/x402.md, and sdk/wallet-cases.txt has examples. Its only I/O is the budget file.
"""

import math
import threading
import time
from bisect import insort
from dataclasses import dataclass, field
from typing import Literal

from .budget_file import BudgetFile
from .call_name import CallName
from .inquiry import BALANCE_SEQ
from .messages import Json, PaymentError, Report, Settlement, Terms
from .pair import Pair, Site, Spending, Standing
from .voucher import Signer, new_call_id, unix_ms

#: A site could keep each voucher and call the order short. So beyond its limit, a call signs only this many times
#: the most that it can cost.
MAX_EXTRA_COSTS = 4
#: After a sign of another wallet, this many calls ask what is needed before they raise the total.
SHARED_FOR_CALLS = 16
#: No call waits for a stream that its program has not read for this long.
UNREAD_S = 1.0
#: How long a provider's word on the deposit lets streams start, and how long it holds one back.
AMPLE_FOR_S = 60.0
SCARCE_FOR_S = 2.0


@dataclass(eq=False)
class Limits:
    """What all of a wallet's calls share."""

    budget: int | None
    per_run: int | None
    per_provider: int | None
    per_call: int
    exclusive: bool
    #: The most that can have been paid: under `budget`, or else by this wallet. A refused voucher stays spendable.
    spent: int = 0
    #: The same under `per_run`.
    spent_in_run: int = 0
    #: The first network on which a payment was taken.
    paid_on: str | None = None
    #: The streams that have a limit and have not ended, at all providers.
    streams: set["Purchase"] = field(default_factory=set, repr=False)
    #: By network and id.
    providers: dict[tuple[str, int], "Provider"] = field(default_factory=dict, repr=False)
    lock: threading.RLock = field(default_factory=threading.RLock, repr=False)
    budget_file: BudgetFile | None = None

    def budgets(self) -> list[tuple[str, int, int]]:
        """The name, the size and the used part of each that all providers share."""
        total = ("total budget", self.budget, self.spent)
        run = ("budget for this run", self.per_run, self.spent_in_run)
        return [(name, limit, spent) for name, limit, spent in (total, run) if limit is not None]

    def update_budget_file(
        self, pair: tuple[str, int] | None = None, account: str = "", high: int = 0, rise: int | None = None
    ) -> None:
        """Saves that the wallet is about to make this rise to `high`, or else that the key has signed all of that."""
        if file := self.budget_file:
            before = file.totals[pair] if pair else 0
            file.update(f"{pair[0]} {pair[1]} {account} {high - (rise or high)} {high}" if pair else "")
            self.spent = file.totals.total()
            for key, total in file.totals.items():
                self.providers.setdefault(key, Provider()).spending.set_total(
                    total, min(rise or 0, total - before) if key == pair else 0
                )


@dataclass
class Purchases(Pair):
    """A pair, and its calls that have not ended."""

    #: Those that have a limit, and are not waiting.
    active: set["Purchase"] = field(default_factory=set)
    #: Those that wait for the others, in the order of their turns.
    waiting: list["Purchase"] = field(default_factory=list)


@dataclass
class Provider:
    spending: Spending = field(default_factory=Spending)
    #: By account. There are several only after a move.
    pairs: dict[str, Purchases] = field(default_factory=dict)
    #: By origin.
    sites: dict[str, Site] = field(default_factory=dict)


@dataclass(frozen=True)
class Order:
    """A signed payload, and what the wallet knew when it signed."""

    payload: Json
    total: int
    #: The most that its voucher can pay.
    amount: int
    billed: int
    version: int


class Purchase:
    """One call's part in a wallet's totals. Call `end` when the call is over.

    `used` is how much of the ceiling the call has used elsewhere: before a redirect, or at another provider.
    """

    def __init__(self, limits: Limits, signer: Signer, terms: Terms, origin: str, used: int) -> None:
        self.terms = terms
        #: The highest cost that the call can have.
        self.most = terms.price
        #: The most that its orders let it be charged.
        self.limit = 0
        #: The total of its next order.
        self.total = 0
        #: Since when its program has left its stream unread.
        self.unread_since = math.inf
        #: From when its stream may have been left for good: at once before its first read, and later after a pause.
        self.may_be_left_at = math.inf
        self._billed = 0
        self._limits = limits
        self._origin = origin
        self._provider = limits.providers.setdefault(terms.pair, Provider())
        self._site = self._provider.sites.setdefault(origin, Site())
        self._pay_from(self._site.signer or signer)
        self._has_followed = False
        self._used_elsewhere = used
        self._opened_at = time.monotonic()
        self._spent_at_start = self._provider.spending.total
        self._highest_limit = 0
        #: While it is short, its part of the total ends at `_need`, and is as large as its limit's last rise.
        self._need = 0
        self._last_rise = 0
        #: How far it has raised `allowed` beyond the open calls' limits.
        self._extra = 0
        self._highest_need = 0
        self._seq = 0
        self._releases_seen = self._pair.releases
        self._is_stream = False
        #: Whether the server may queue it behind the streams under way.
        self.may_be_queued = True
        self._has_ended = False
        self.renew_id()

    def _pay_from(self, signer: Signer) -> None:
        self._signer: Signer = signer
        self._pair: Purchases = self._provider.pairs.setdefault(signer.account, Purchases())
        self._standing: Standing = self._pair.standings.setdefault(self._origin, Standing())

    def destination(self, settlement: Settlement) -> str | None:
        """The account to go on from, if the settlement proves that this one has moved there."""
        account = self._signer.after_moves(self.terms.ledger, settlement.moves).account
        return None if self._has_followed or account == self._signer.account else account

    def follow(self, account: str) -> int:
        """Pays this origin from that account from now on. Returns what `take_untold` would of the old one.

        What the call has signed stays spendable, so only the unused part of its limit gives room in the new pair.
        """
        with self._limits.lock:
            if self._has_ended:
                return 0
            self._pair.active.discard(self)
            self._pair.releases += 1
            room, untold = self._pair.remove_limit(self.limit), self.take_untold()
            self._pay_from(self._signer.for_account(account))
            self._site.signer, self._site.asked_at, self._has_followed = self._signer, -math.inf, True
            self._pair.limits += self.limit
            self._pair.room += room
            self._need = self._highest_need = 0
            self.set_limit(self.limit)
            return untold

    def note_route(self, method: str, path: str) -> None:
        with self._limits.lock:
            self._site.method, self._site.path = method, path

    def renew_id(self, name: CallName | None = None) -> None:
        with self._limits.lock:
            known = self._site.names.get(name.digest) if name else None
            self.name = name = known if name and known and known.unix_ms >= name.unix_ms else name
            self.id = name.id() if name else new_call_id(unix_ms() + self._site.skew_ms)
            self._seq = 0 if name else self._seq
            self._site.unanswered.pop(self.id, None)
            self._site.deferred.pop(self.id, None)

    def replace_expired_id(self) -> None:
        """A named call never takes a random id, which its retry could not find."""
        if not (later := self.name.after_expiry(unix_ms() + self._site.skew_ms) if self.name else None):
            why = (
                "the provider takes no id of this Idempotency-Key: check the clock that made it, and retry in a minute"
            )
            raise PaymentError("meterline_expired", why)
        self.renew_id(later)

    def note_failure(self) -> None:
        """A named call that has failed for good must not keep the same request from being made again."""
        with self._limits.lock:
            if self.name:
                self._site.note_failure(self.name)

    @property
    def used(self) -> int:
        """The most that it can have used of its ceiling. Credit can pay for a call that has signed nothing."""
        signed = self._provider.spending.total - self._spent_at_start
        return self._used_elsewhere + max(min(self._highest_limit + self._extra, signed), self._billed)

    @property
    def reserve(self) -> int:
        """The highest limit that a stream can reach. Any other call is free if its money runs out, and has none."""
        return min(self.most, self._limits.per_call) if self._is_stream else 0

    def set_limit(self, limit: int) -> None:
        """Raises if the ceiling forbids it. The next order's total is a guess at what funds it, or else is free."""
        with self._limits.lock:
            pair, rise = self._pair, limit - self.limit
            if self._has_ended:
                return
            if rise > 0 and (error := self._over_ceiling(limit)):
                raise error
            self.limit, self._highest_limit = limit, max(limit, self._highest_limit)
            self._last_rise = rise if rise > 0 else self._last_rise
            pair.limits += rise
            pair.room += rise
            pair.active.add(self)
            wanted = pair.wanted(self._standing) or 0
            guess = min(wanted - pair.allowed, pair.room)
            may_guess = rise > 0 and guess > 0 and self.may_guess(rise) and not self._may_have_unread_bill()
            if may_guess and not self._over_budget(guess):
                self._count(guess)
            self.total = min(wanted, pair.allowed)

    def extra_for(self, total: int) -> int:
        """How far that total is beyond what the open calls' limits pay for."""
        return max(0, total - self._pair.allowed - self._pair.room) if total > self._pair.allowed else 0

    def beyond_own_parts(self, total: int) -> int:
        """How much of the rise to that total is not known to be for this wallet's own calls."""
        with self._limits.lock:
            reached, beyond = self._pair.allowed, 0
            for need, rise in sorted(
                (it._need, it._last_rise) for it in self._pair.active if reached < it._need <= total
            ):
                beyond += max(0, need - rise - reached)
                reached = need
            return beyond + max(0, total - reached)

    def obstacle_to(self, total: int) -> PaymentError | None:
        """Why the call may not sign that total, if so."""
        with self._limits.lock:
            extra = self.extra_for(total)
            if error := self._over_budget(total - self._pair.allowed) or self._over_ceiling(self.limit + extra):
                return error
            if extra and self._extra + extra > MAX_EXTRA_COSTS * self.most:
                message = f"the provider asks for {self._extra + extra} more than the call's limit of {self.limit}"
                return PaymentError("meterline_short", message)
            return None

    def can_spare(self, amount: int) -> bool:
        """Whether the ceiling would still allow the most that the call can cost, if this much were wasted."""
        return not self._over_ceiling(self.most + amount)

    def cover(self, total: int, most_extra: int) -> bool:
        """Makes that the next order's total, if it may. Returns whether that is news, and so worth sending at once."""
        with self._limits.lock:
            pair, extra = self._pair, self.extra_for(total)
            if self._has_ended or extra > most_extra or self.obstacle_to(total):
                return False
            if extra:
                self._extra += extra
                pair.room += extra
                pair.shared_for = SHARED_FOR_CALLS
            self._count(max(0, total - pair.allowed))
            is_new = total > self._highest_need
            self.total, self._highest_need = total, max(total, self._highest_need)
            return is_new

    def drop_guess(self) -> None:
        """Makes the next order's voucher one that is spent already."""
        self.total = min(self.total, self._pair.settled)

    def sign(self, pays: bool = True) -> Order:
        with self._limits.lock:
            pair, total = self._pair, self.total if pays else 0
            self._seq = max(self._seq + 1, self.name.seq() if self.name else 0)
            self._releases_seen = pair.releases
            listed = self._site.list_unanswered(self.name.previous_id() if self.name else None)
            order = (self._origin, self.limit, self.id, self._seq, listed)
            payload = self._signer.order(self.terms.ledger, self.terms.provider, total, *order)
            if self.may_be_queued:
                payload["reserve"] = str(self.reserve)
            return Order(payload, total, max(0, total - pair.settled), pair.billed, self._standing.version)

    def hear(self, order: Order, settlement: Settlement) -> None:
        """Takes in the reply to an order. It adopts a higher total only under the wallet's own signature."""
        if settlement.now_ms:
            self._site.skew_ms = settlement.now_ms - unix_ms()
        if not (report := settlement.report):
            return
        with self._limits.lock:
            pair, standing, terms = self._pair, self._standing, self.terms
            voucher = (terms.ledger, terms.provider, report.total, report.signature)
            if report.total > pair.settled and (report.total == order.total or self._signer.signed(*voucher)):
                # The first that a wallet hears may be of its own earlier run.
                if report.total > pair.allowed and any(it.version for it in pair.standings.values()):
                    pair.shared_for = SHARED_FOR_CALLS
                self._limits.paid_on = self._limits.paid_on or terms.network
                pair.settled, pair.allowed = report.total, max(report.total, pair.allowed)
            # A fixed price has no bill, and may be in the standing. Only a base that is too low corrects itself.
            may_be_charged = standing.base is None and not settlement.error and not terms.bills_by_usage
            billed = self.limit if may_be_charged and not settlement.bill else settlement.billed
            standing.hear(report, order.billed + min(billed, self._highest_limit), order.version)
            self._need = report.need or 0
            for call in report.ended:
                self._site.unanswered.pop(call, None)

    @property
    def settled(self) -> int:
        return self._pair.settled

    def note_told(self, amount: int) -> None:
        with self._limits.lock:
            self._pair.untold -= amount

    def await_receipts(self, more: int) -> None:
        with self._limits.lock:
            self._pair.receipts_awaited += more

    def take_untold(self) -> int:
        """Once no call is open: what the wallet may have paid, although no receipt has covered it."""
        with self._limits.lock:
            pair = self._pair
            if pair.limits or pair.receipts_awaited:
                return 0
            amount = max(0, pair.untold - (pair.allowed - pair.settled))
            pair.untold = max(0, pair.untold - amount)
            return amount

    def note_due(self) -> None:
        with self._limits.lock:
            self._pair.releases += 1

    def give_up(self, is_metered: bool = False) -> None:
        """Has later orders tell the server that no answer came, so that it ends the call or takes its charge back."""
        with self._limits.lock:
            # To list a model's call would drop its due answer, which a retry would have made again.
            if self.name and self.terms.bills_by_usage and not is_metered:
                self._site.give_up_later(self.id)
            else:
                self._site.give_up(self.id)

    def end(self, charge: int | None, had_funds: bool = True) -> None:
        """`charge` is None if it is unknown."""
        with self._limits.lock:
            pair = self._pair
            if self._has_ended:
                return
            self._has_ended = True
            self._limits.streams.discard(self)
            pair.active.discard(self)
            pair.remove_limit(self.limit)
            self._billed = self._highest_limit if charge is None else min(charge, self._highest_limit)
            pair.billed += self._billed
            pair.releases += had_funds
            pair.shared_for = max(0, pair.shared_for - 1)
            if charge is None:
                self._standing.replace_base(None)

    def start_stream(self) -> Literal["started", "ask", "budget", "deposit"]:
        """Sets its first limit, unless it shares money with streams under way that could not finish them all.

        Otherwise it returns what is short, or that the provider must be asked about the deposit.
        """
        with self._limits.lock:
            limits, provider = self._limits, self._provider
            here = {it for it in limits.streams if it._provider is provider}
            left = min(limit - spent for _, limit, spent in limits.budgets())
            left_here = min(limit - spent for _, limit, spent in self._budgets())
            if self._starves(limits.streams, left) or self._starves(here, left_here):
                return "budget"
            # A provider keeps enough for its own streams, but cannot see what the wallet does elsewhere.
            if self._starves(limits.streams, 0) and (here != limits.streams or self._recent_elsewhere()):
                is_scarce = self._starves(limits.streams, self._site.most_spent - limits.spent)
                if time.monotonic() - self._site.asked_at > (SCARCE_FOR_S if is_scarce else AMPLE_FOR_S):
                    return "ask"
                if is_scarce:
                    return "deposit"
            limits.streams.add(self)
            self._is_stream = True
            self.set_limit(self.terms.price)
            return "started"

    def sign_inquiry(self) -> Json:
        """The payload that asks what is left of the deposit."""
        with self._limits.lock:
            order = (self._origin, 0, self.id, BALANCE_SEQ, self._site.list_unanswered())
            return self._signer.order(self.terms.ledger, self.terms.provider, 0, *order)

    def sign_leaving(self) -> Json:
        """The payload of an inquiry that only says that the call's caller has left it."""
        order = (self._origin, 0, new_call_id(unix_ms() + self._site.skew_ms), BALANCE_SEQ, [self.id])
        return self._signer.order(self.terms.ledger, self.terms.provider, 0, *order)

    def hear_deposit(self, report: Report | None) -> None:
        """What cannot be learnt holds no stream back."""
        with self._limits.lock:
            self._site.most_spent, self._site.asked_at = math.inf, time.monotonic()
            if report and report.available is not None:
                unseen = max(0, self._pair.allowed - report.total) + self._recent_elsewhere()
                self._site.most_spent = self._limits.spent + report.available - unseen

    def _starves(self, streams: set["Purchase"], left: float) -> bool:
        pair, wanted = self._pair, self._pair.wanted(self._standing)
        unpaid = pair.room if wanted is None else wanted - pair.allowed
        rest = min(self.most, self._limits.per_call) + sum(it.reserve - it.limit for it in streams)
        rest += sum({id(it._pair): it._pair.room for it in streams if it._pair is not pair}.values())
        return unpaid + rest > max(0, left) and not all(it._is_unread() for it in streams)

    def _recent_elsewhere(self) -> int:
        return sum(it.spending.recent() for it in self._limits.providers.values() if it is not self._provider)

    def join_queue(self, has_begun: bool) -> None:
        with self._limits.lock:
            self._turn = (not has_begun, not self.limit, self._opened_at)
            self._pair.active.discard(self)
            insort(self._pair.waiting, self, key=lambda it: it._turn)

    def leave_queue(self) -> None:
        with self._limits.lock:
            self._pair.waiting.remove(self)
            if not self._has_ended:
                self._pair.active.add(self)

    def is_first_in_queue(self) -> bool:
        return self._pair.waiting[0] is self

    def may_have_funds(self) -> bool:
        """Whether another call has released funds since this one's last order."""
        return self._releases_seen != self._pair.releases

    def is_alone(self) -> bool:
        """Whether no other call is making progress, so that to wait is of no use."""
        with self._limits.lock:
            return all(it is self or it._is_unread() for it in self._pair.active)

    def waits_for_unread(self) -> bool:
        """Whether there are other calls under way, and all are streams that nobody reads."""
        with self._limits.lock:
            return bool(self._pair.active) and self.is_alone()

    def may_guess(self, rise: int) -> bool:
        """A guess that another wallet has overtaken is wasted, and still counts. Asking first costs one request."""
        return self._limits.exclusive or (not self._pair.shared_for and self.can_spare(rise))

    def _may_have_unread_bill(self) -> bool:
        """A stream that nobody reads may have ended, and left its limit as credit."""
        now = time.monotonic()
        return any(it is not self and it.may_be_left_at <= now for it in self._pair.active)

    def _is_unread(self) -> bool:
        return time.monotonic() - self.unread_since > UNREAD_S

    def _count(self, rise: int) -> None:
        limits, spending = self._limits, self._provider.spending
        if limits.budget_file and rise:
            limits.update_budget_file(self.terms.pair, self._signer.account, self._pair.allowed + rise, rise)
            if any(spent > limit for _, limit, spent in self._budgets()):
                raise PaymentError("budget_spent", "another wallet with the same budget file has just spent the rest")
        else:
            spending.add(rise)
            limits.spent += rise
        limits.spent_in_run += rise
        self._pair.allowed += rise
        self._pair.room -= rise
        self._pair.untold += rise

    def _budgets(self) -> list[tuple[str, int, int]]:
        name, limit = f"budget for provider {self.terms.provider}", self._limits.per_provider
        return self._limits.budgets() + ([] if limit is None else [(name, limit, self._provider.spending.total)])

    def _over_budget(self, rise: int) -> PaymentError | None:
        file, signed = self._limits.budget_file, (self.terms.pair, self._signer.account, self._pair.allowed)
        if file and rise > 0:
            self._limits.update_budget_file(*signed if file.lacks(*signed) else ())
        for name, limit, spent in self._budgets():
            if rise > 0 and spent + rise > limit:
                message = f"paying {rise} more would pass the {name}, with {spent} of {limit} spent"
                message += f" ({file.path} counts all runs)" if file and name == "total budget" else ""
                return PaymentError("budget_spent", message, min(rise, spent + rise - limit))
        if self._pair.allowed + rise >= 2**64:
            return PaymentError("unsupported_terms", "the price would take the pair's total past 64 bits")
        return None

    def _over_ceiling(self, amount: int) -> PaymentError | None:
        in_all, ceiling = self._used_elsewhere + self._extra + amount, self._limits.per_call
        message = f"this call would take {in_all} in all, and the wallet's ceiling on one call is {ceiling}"
        return PaymentError("over_ceiling", message, in_all - ceiling) if in_all > ceiling else None
