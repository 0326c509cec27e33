"""An agent's totals and limits: which total to sign next, and whether it may.

This is "Choosing the next total" in docs/x402.md. It does no I/O, and keeps nothing on disk.
"""

import os
import threading
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NotRequired, Self, TypedDict, Unpack
from urllib.parse import urlsplit
from weakref import WeakKeyDictionary, WeakSet

from .messages import Json, PaymentError, Settlement, Terms
from .unanswered import Unanswered
from .voucher import Signer, Voucher

#: 1.00 of the currency.
DEFAULT_CEILING = 1_000_000
#: How many of a pair's unanswered steps are remembered.
MAX_ABANDONED = 256
_DEFAULT_PORTS = {"http": 80, "https": 443}


@dataclass(frozen=True)
class Payment:
    """One voucher, as the wallet's callbacks see it."""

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

    #: The most that the wallet will sign away in all.
    budget: int
    #: The most that it will sign away to any one provider.
    per_provider: NotRequired[int | None]
    #: The most that it will sign away for any one call. The default is 1,000,000.
    per_call: NotRequired[int | None]
    #: Such as ["https://api.example.com"]. With this, it pays at no other origin.
    origins: NotRequired[Iterable[str] | None]
    #: Such as "meterline:6c65646765723031". With this, it signs for no other ledger.
    network: NotRequired[str | None]
    #: True if no other wallet signs for the account while this one lives. Guesses after a restart then cost nothing.
    #: How much of the budget that saves was not measured. It is off because a hostile site
    #: can take any amount from two such wallets that share an account. See journal/bug-g10-two-wallets.md.
    exclusive: NotRequired[bool | None]
    #: Asked before each voucher is signed. Credit may make the voucher smaller than the amount that was approved.
    approve: NotRequired[Callable[[Payment], bool] | None]
    #: Told of each voucher, once its outcome is known or the wallet has given up on it.
    on_payment: NotRequired[Callable[[Payment], object] | None]


@dataclass(frozen=True, eq=False)
class Step:
    """A voucher, on its way to the server at `origin`, that raises its pair's total from `start`."""

    terms: Terms
    origin: str
    voucher: Voucher
    binding: dict[str, str]
    start: int
    #: How much of the price it leaves to that server's credit.
    credit: int
    #: What we took the pair's total to be, when we signed.
    believed: int
    #: Only a step of 0 has one. It is empty in an inquiry.
    challenge: str | None = None
    #: Its call's early steps, which were left out when it was checked against the ceiling.
    replaced: Sequence["Step"] = field(default=(), repr=False)
    #: Whether it could have counted on credit, and pays the whole price to keep room under the ceiling.
    has_spared_credit: bool = False
    #: The totals that had been signed for calls which were given up.
    inherited: Sequence[tuple[int, int]] = field(default=(), repr=False)

    @property
    def amount(self) -> int:
        return self.voucher.total - self.start

    def payload(self) -> Json:
        payload = {"voucher": self.voucher.to_json(), "step": str(self.amount), "binding": self.binding}
        return payload if self.challenge is None else {**payload, "challenge": self.challenge}


#: The totals above the first, up to the second.
_Range = tuple[int, int]


@dataclass
class _Pair:
    #: The highest total that the hub is known to have.
    settled: int = 0
    #: The highest total that is known to be signed, and so may be spent.
    highest: int = 0
    #: How much of `highest` is this wallet's doing.
    spent: int = 0
    #: The ceilings of the calls that began at this pair, less all the new totals that they have signed.
    room: int = 0
    #: Whether a voucher that is shown to us next must be an earlier run's or our own. Another live wallet's would
    #: look the same, so this holds only in an exclusive wallet, until the first word of where the pair stands.
    fresh: bool = False
    #: The totals that were signed while it was fresh.
    guesses: set[int] = field(default_factory=set)
    #: An earlier run had signed up to this total, so guesses count towards a ceiling only above it.
    void_up_to: int = 0
    #: The highest that `settled` has been.
    peak: int = 0
    #: The totals above `peak` that this wallet has signed.
    own: set[int] = field(default_factory=set)
    #: The highest total that another wallet, or an earlier run, is known to have signed.
    foreign: int = 0
    #: Unanswered, in the order signed.
    open: list[Step] = field(default_factory=list)
    #: Our estimate of our credit at each origin, over all of its instances.
    credit: dict[str, int] = field(default_factory=dict)
    #: Whether the deposit fell short. A step on top of an open one would then wait in vain, and not be told why.
    is_unfunded: bool = False
    #: The origins whose last step ended with no answer, or was given up on.
    failing: set[str] = field(default_factory=set)
    #: What is left of the steps that another call's steps overlap.
    remainders: WeakKeyDictionary[Step, list[_Range]] = field(default_factory=WeakKeyDictionary)
    #: The steps that were refused for a gap below them, or that have taken on such a step's totals.
    early: WeakSet[Step] = field(default_factory=WeakSet)
    #: What a step has given in an exchange. It counts for both calls until those totals are signed again.
    given: WeakKeyDictionary[Step, list[_Range]] = field(default_factory=WeakKeyDictionary)
    #: The steps that are neither open nor paid, while they count for totals that may be signed again.
    #: Each has the lowest and the highest of those, so that thousands can be passed over quickly.
    unpaid: dict[Step, _Range] = field(default_factory=dict)
    #: The newest steps that ended with no answer, unless their calls have gone on. They may have landed.
    abandoned: list[Step] = field(default_factory=list)
    #: The steps that were taken for lost, but are still unanswered and may yet land.
    late: list[Step] = field(default_factory=list)

    def next_start(self, origin: str) -> int:
        if self.is_unfunded:
            return self.settled
        hopeful = [step for step in self.open if step.origin == origin or step.origin not in self.failing]
        ends = {step.start: step.voucher.total for step in hopeful}
        start = self.settled
        while start in ends:
            start = ends[start]
        return start

    def counted(self, step: Step) -> list[_Range]:
        """The totals for which a step's call is the one to answer."""
        return self.remainders.get(step, [(step.start, step.voucher.total)])

    def towards_ceiling(self, step: Step) -> list[_Range]:
        return self.counted(step) + self.given.get(step, [])

    def unpaid_near(self, step: Step) -> list[Step]:
        start, total = step.start, step.voucher.total
        return [it for it, (low, high) in self.unpaid.items() if low < total and start < high]

    def span(self, step: Step) -> _Range:
        ends = [end for part in self.towards_ceiling(step) for end in part]
        return min(ends, default=0), max(ends, default=0)

    def recount(self, step: Step, ranges: list[_Range]) -> None:
        self.remainders[step] = ranges
        if step in self.unpaid:
            self.unpaid[step] = self.span(step)

    def note_overlaps(self, step: Step, is_paid: bool) -> None:
        """A total can be charged only once. It counts for the step that is paid, or else for the last to end."""
        start, total = step.start, step.voucher.total
        others = [it for it in self.open if it is not step and it.start < total and start < it.voucher.total]
        if is_paid:
            self.unpaid.pop(step, None)
            self.take_over(step, others + self.unpaid_near(step), in_exchange=[step, *step.replaced])
            self.remainders.pop(step, None)
            self.given.pop(step, None)
            self.early.discard(step)
            self.late = [it for it in self.late if it.voucher.total <= start or total <= it.start]
        else:
            for other in others:
                self.take_over(other, [step], in_exchange=other.replaced)
            # To sign a finished call's totals again gave nothing away.
            if step.inherited:
                self.recount(step, _difference(self.counted(step), list(step.inherited)))

    def note_late_steps(self, refused: Step, is_in_doubt: bool) -> None:
        """A late step that has landed in the place of a refused one counts for its totals again, as if it were paid."""
        is_above = refused.voucher.total > self.settled
        for late in self.late:
            total = late.voucher.total
            has_landed = total <= self.settled if is_above else total == self.settled and not is_in_doubt
            if not (has_landed and any(start < total and late.start < end for start, end in self.counted(refused))):
                continue
            # Another step with the same voucher may be the one that landed.
            if all(it in (refused, late) or it.voucher.total != total for it in self.open + self.late):
                self.take_over(late, [refused], in_exchange=[late, *late.replaced])
                self.given.pop(late, None)
                self.recount(late, [(late.start, total)])

    def take_over(self, step: Step, others: list[Step], in_exchange: Sequence[Step]) -> None:
        """The totals of `step` stop counting for `others`, which take on as many from `in_exchange` as it has."""
        own = [(step.start, step.voucher.total)]
        for other in others:
            if other in self.given:
                self.given[other] = _difference(self.given[other], own)
            kept = _difference(self.counted(other), own)
            owed = _length_of_union(self.counted(other)) - _length_of_union(kept)
            for giver in in_exchange if owed and other not in in_exchange else []:
                for start, end in _difference(self.counted(giver), own + kept):
                    if size := min(owed, end - start):
                        kept.append((start, start + size))
                        self.remainders[giver] = _difference(self.counted(giver), kept[-1:])
                        self.given.setdefault(giver, []).append(kept[-1])
                        self.early.add(other)
                        owed -= size
            self.recount(other, kept)

    def shut(self, steps: list[Step], is_paid: bool = False) -> None:
        """The steps are no longer open."""
        ended = set(steps)
        if not is_paid:
            self.unpaid |= {step: self.span(step) for step in self.open if step in ended}
        for step in [step for step, (_, high) in self.unpaid.items() if high <= self.settled]:
            del self.unpaid[step]
        self.open = [step for step in self.open if step not in ended]

    def spare_credit(self, origin: str) -> int:
        counted_on = sum(step.credit for step in self.open if step.origin == origin)
        return max(0, self.credit.get(origin, 0) - counted_on)

    def update_credit(self, origin: str, change: int = 0, reported: int = 0) -> None:
        """Keeps a running balance, which a report can raise but not lower.

        A report is of one instance. If a low one replaced the balance, we would keep paying another instance that
        has plenty. A balance that is too high only makes a payment short, and that corrects it.
        """
        self.credit[origin] = max(self.credit.get(origin, 0) + change, reported)

    def adopt(self, total: int) -> None:
        """Moves on to a total that bears our signature."""
        # An earlier run had signed past all that this one has, so ours cost nothing.
        if self.fresh and total > self.highest:
            self.spent = 0
        # A total that we did not guess is an earlier run's. One that we did may be our own voucher, sent back.
        if self.fresh and total not in self.guesses:
            self.void_up_to = min(total, self.highest)
            self.room += self.void_up_to
        self.fresh = False
        self.guesses.clear()
        if total > self.peak:
            self.foreign = self.foreign if total in self.own else total
            self.peak = total
            self.own = {it for it in self.own if it > total}
        self.is_unfunded &= total <= self.settled
        self.settled = max(self.settled, total)
        self.highest = max(self.highest, total)

    def give_up_on_gap(self, behind: Step, total: int | None) -> None:
        """The steps that `behind` waited for in vain are lost or early too, so their totals can be signed again."""
        # Totals never fall, so some server claimed a payment that it never made. Signing lower is harmless.
        if total is not None and total < behind.believed == self.settled:
            self.settled = total
        lost = {step for step in self.open[: self.open.index(behind)] if step.start >= self.settled}
        # A newer step may have taken the lost one's place, on its way to the same dead server.
        lost |= {step for step in self.open if step.start == self.settled and step.origin in self.failing}
        self.failing |= {step.origin for step in lost if step.start == self.settled}
        self.late += [step for step in self.open if step in lost and step is not behind]
        self.shut([step for step in self.open if step in lost])


class Wallet:
    """Signs an account's payments within its owner's limits. Share one among all of an agent's threads and tasks."""

    def __init__(self, signer: Signer, **options: Unpack[WalletOptions]) -> None:
        if unknown := options.keys() - WalletOptions.__annotations__.keys():
            raise TypeError(f"a wallet has no option {min(unknown)!r}")
        self.budget = _limit("budget", options.get("budget"))
        self.per_provider = _limit("per_provider", options.get("per_provider"), default=self.budget)
        self.per_call = _limit("per_call", options.get("per_call"), default=DEFAULT_CEILING)
        origins = options.get("origins")
        self.origins = None if origins is None else frozenset(map(_canonical_origin, origins))
        self.network = options.get("network")
        self.exclusive = options.get("exclusive") is True
        self.approve = options.get("approve")
        self.on_payment = options.get("on_payment")
        self.unanswered = Unanswered()
        self._signer = signer
        self._pairs: dict[tuple[str, int], _Pair] = {}
        #: The origins that have sent a false bill, and what was wrong with it.
        self._blocked: dict[str, str] = {}
        self._spent = 0
        self._lock = threading.Lock()

    @classmethod
    def from_key_file(cls, path: str | os.PathLike[str], *, account: str, **options: Unpack[WalletOptions]) -> Self:
        return cls(Signer.from_file(path, account), **options)

    @property
    def spent(self) -> int:
        """The most that this wallet can have cost so far. A refused voucher counts: it stays spendable."""
        return self._spent

    def can_pay(self, terms: Terms) -> bool:
        return self.network in (None, terms.network)

    def check_origin(self, origin: str) -> None:
        """Raises if the wallet will not pay at this origin."""
        if self.origins is not None and origin not in self.origins:
            raise PaymentError("origin_not_allowed", f"{origin} asks for payment, and is not in the wallet's origins")
        if fault := self._blocked.get(origin):
            raise PaymentError("false_bill", f"the wallet no longer pays {origin}, which sent a false bill: {fault}")

    def block(self, origin: str, fault: str) -> None:
        """Stops paying an origin that sent a false bill, for as long as this wallet lasts."""
        self._blocked.setdefault(origin, fault)

    def sign(
        self, terms: Terms, origin: str, amount: int | None = None, earlier: Sequence[Step] = (), most: int = 0
    ) -> Step:
        """Signs for the price less our credit at `origin`, or for exactly `amount`. Call `close` afterwards.

        `earlier` is all that was signed for the same call, which counts towards the ceiling. `most` is its highest
        possible cost.
        """
        if not self.can_pay(terms):
            raise PaymentError("unsupported_terms", f"the provider is on {terms.network}, not {self.network}")
        self.check_origin(origin)
        with self._lock:
            pair = self._pairs.get((terms.network, terms.provider), _Pair(fresh=self.exclusive))
            credit = 0 if amount else min(pair.spare_credit(origin), terms.price - 1)
            start = pair.next_start(origin)
            spared = self._should_spare_credit(terms, pair, start, credit, most)
            credit = 0 if spared else credit
            total = start + (amount or terms.price - credit)
            rise = max(0, total - pair.highest)
            self._check_budgets(terms, pair, rise)
            # A total that is not new gives nothing more away, so it may take the place of an early step.
            replaced = [step for step in earlier if not rise and step in pair.early]
            self._check_ceiling(terms, start, total, [step for step in earlier if step not in replaced])
            self._take_room(pair, rise, earlier)
            voucher = self._signer.sign(terms.ledger, terms.provider, total)
            binding = self._signer.bind(terms.ledger, terms.provider, total, origin)
            pair.abandoned = [it for it in pair.abandoned if it not in earlier and it.voucher.total > pair.settled]
            inherited = [(it.start, it.voucher.total) for it in pair.abandoned]
            step = Step(terms, origin, voucher, binding, start, credit, pair.settled, None, replaced, spared, inherited)
            pair.open.append(step)
            # Without the exchange, this call would count for more than its ceiling, and others could sign that anew.
            pair.take_over(step, pair.unpaid_near(step), in_exchange=replaced)
            if pair.fresh:
                pair.guesses.add(total)
            pair.own.add(total)
            pair.highest += rise
            pair.spent += rise
            self._spent += rise
            self._pairs[terms.network, terms.provider] = pair
            return step

    def should_inquire(self, terms: Terms, most: int) -> bool:
        """Whether a first step would be a guess that, if wrong, left no room in our limits for a call worth `most`."""
        with self._lock:
            pair = self._pairs.get((terms.network, terms.provider), _Pair())
            room = min(self.per_call, self.per_provider, self.budget - self._spent)
            return not self.exclusive and pair.peak == 0 and terms.price <= room < terms.price + most

    def sign_no_step(self, terms: Terms, origin: str, challenge: str) -> Step:
        """Signs a total that is spent already, which costs nothing: to use credit alone, or with "" to inquire."""
        self.check_origin(origin)
        with self._lock:
            total = self._pairs.setdefault((terms.network, terms.provider), _Pair(fresh=self.exclusive)).settled
        voucher = self._signer.sign(terms.ledger, terms.provider, total)
        binding = self._signer.bind(terms.ledger, terms.provider, total, origin, challenge)
        return Step(terms, origin, voucher, binding, total, terms.price if challenge else 0, total, challenge)

    def close(self, step: Step, settlement: Settlement | None = None, is_in_doubt: bool = False) -> None:
        """Takes in the answer to a step, or the lack of one. It is in doubt if an earlier copy may have been paid."""
        with self._lock:
            pair = self._pairs[step.terms.network, step.terms.provider]
            # A step that came up short was charged too.
            is_paid = bool(settlement and (not settlement.error or settlement.error.code == "meterline_short"))
            pair.late = [it for it in pair.late if it is not step]
            if settlement:
                pair.note_overlaps(step, is_paid)
                self._learn(pair, step, settlement)
                if not is_paid:
                    pair.note_late_steps(step, is_in_doubt)
                # Only now, since this answer may come from a healthy instance behind the origin of a dead one.
                pair.failing.discard(step.origin)
            else:
                pair.failing.add(step.origin)
                # Guesses have rules of their own.
                if not pair.fresh:
                    pair.abandoned = [*pair.abandoned, step][-MAX_ABANDONED:]
            pair.shut([step], is_paid)

    def at_stake(self, terms: Terms, steps: Iterable[Step]) -> int:
        """What a provider could keep of one payment's steps, less the totals that count for other calls.

        It leaves out the totals that another wallet has signed past. Only the ceiling and the budgets limit those.
        """
        with self._lock:
            pair = self._pairs[terms.network, terms.provider]
            ranges = [part for step in steps for part in pair.towards_ceiling(step)]
            return _length_of_union(_difference(ranges, [(0, pair.foreign)]))

    def is_overtaken(self, step: Step) -> bool:
        """Whether another wallet has signed past the start of a step."""
        with self._lock:
            return self._pairs[step.terms.network, step.terms.provider].foreign > step.start

    def note_bill(self, terms: Terms, origin: str, unused: int, credit: int) -> None:
        """Takes in a bill: how far the call's funds were above its charge, and the instance's credit afterwards."""
        with self._lock:
            self._pairs[terms.network, terms.provider].update_credit(origin, unused, credit)

    def _learn(self, pair: _Pair, step: Step, settlement: Settlement) -> None:
        code = settlement.error and settlement.error.code
        if not code:
            pair.adopt(step.voucher.total)
        elif settlement.newest and self._signer.signed(step.terms.ledger, step.terms.provider, *settlement.newest):
            self._spent -= pair.spent
            pair.adopt(settlement.newest[0])
            self._spent += pair.spent
        if code == "insufficient_funds":
            pair.is_unfunded = True
        if code == "meterline_early":
            pair.early.add(step)
            if step in pair.open:
                pair.give_up_on_gap(step, settlement.total)
        if code in (None, "meterline_short"):
            pair.update_credit(step.origin, change=-step.credit)
        # Beside a bill, the figure includes what the call did not use. `note_bill` takes that in.
        if not settlement.bill:
            pair.update_credit(step.origin, reported=settlement.credit or 0)

    def _should_spare_credit(self, terms: Terms, pair: _Pair, start: int, credit: int, most: int) -> bool:
        """A step that comes up short counts towards its call's ceiling, although other calls may spend it.

        The call could then start and be unable to finish. So unless there is room for that, credit is left until it
        covers the price, or until the deposit or a budget does not.
        """
        step = terms.price - credit
        is_risky = credit > 0 and step > 1 and terms.price < most and terms.price <= self.per_call < step + most
        room = min(self.budget - self._spent, self.per_provider - pair.spent)
        return is_risky and not pair.is_unfunded and start + terms.price - pair.highest <= room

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

    def _take_room(self, pair: _Pair, rise: int, earlier: Iterable[Step]) -> None:
        """However totals move between calls, together they sign no more than the sum of their ceilings."""
        first = next((step.terms for step in earlier if step.amount), None)
        home = self._pairs[first.network, first.provider] if first else pair
        room = home.room + (0 if first else self.per_call)
        if rise > room:
            message = f"this call and the wallet's others would take over {self.per_call} each, which is its ceiling"
            raise PaymentError("over_ceiling", message)
        home.room = room - rise

    def _check_ceiling(self, terms: Terms, start: int, total: int, earlier: Iterable[Step]) -> None:
        """Adds up the ranges of totals that the call has signed for, counting an overlap once.

        Refused vouchers count, because a provider can keep a voucher that it says it refused.
        """
        ranges = {(terms.network, terms.provider): [(start, total)]}
        for step in earlier:
            key = (step.terms.network, step.terms.provider)
            void_up_to = self._pairs[key].void_up_to
            ranges.setdefault(key, []).extend(_difference(self._pairs[key].towards_ceiling(step), [(0, void_up_to)]))
        signed = sum(map(_length_of_union, ranges.values()))
        if signed > self.per_call:
            message = f"this call would take {signed} in all, and the wallet's ceiling on one call is {self.per_call}"
            raise PaymentError("over_ceiling", message)


def _difference(ranges: list[_Range], cuts: list[_Range]) -> list[_Range]:
    for low, high in cuts:
        parts = [part for start, end in ranges for part in [(start, min(end, low)), (max(start, high), end)]]
        ranges = [(start, end) for start, end in parts if start < end]
    return ranges


def _length_of_union(ranges: list[_Range]) -> int:
    length = 0
    reached = 0
    for start, end in sorted(ranges):
        length += max(0, end - max(start, reached))
        reached = max(reached, end)
    return length


def _limit(name: str, value: int | None, default: int | None = None) -> int:
    limit = default if value is None else value
    if type(limit) is not int or limit < 0:
        raise ValueError(f"{name} must be a whole number of millionths, 0 or more, not {limit!r}")
    return limit


def _canonical_origin(origin: str) -> str:
    """Writes an origin as a binding does: in lower case, with no default port and no trailing slash."""
    url = urlsplit(origin.lower())
    is_bare = url.path in ("", "/") and not (url.query or url.fragment or url.username or "*" in url.netloc)
    if url.scheme not in _DEFAULT_PORTS or not url.hostname or not is_bare:
        raise ValueError(f'origins must be a list like ["https://api.example.com"], but it has {origin!r}')
    return f"{url.scheme}://{url.netloc.removesuffix(f':{_DEFAULT_PORTS[url.scheme]}')}"
