"""What a wallet knows of its dealings with one provider. This is "Choosing the total" in docs/x402.md."""

import math
import time
from dataclasses import dataclass, field, replace
from itertools import islice

from .call_name import CallName
from .messages import Report
from .voucher import Signer

#: The most unanswered calls that one order may list, and that are remembered for one origin.
MAX_LISTED = 64
MAX_UNANSWERED = 16_384
#: How long a gateway keeps an answer.
KEPT_S = 600


@dataclass
class Standing:
    """A pair as one origin reports it. Nothing that an origin says changes another's."""

    #: Its standing, less the pair's `billed`. For a lone wallet that is constant. It is None while unknown.
    base: int | None = None
    #: How often `base` has been replaced. The reply to an order from before that is out of date.
    version: int = 0

    def replace_base(self, base: int | None) -> None:
        self.base = base
        self.version += 1

    def hear(self, report: Report, billed: int, version: int) -> None:
        """`billed` and `version` are from when the order was signed.

        The standing may include later charges, so the lowest base is the best, until an order comes up short.
        """
        base = report.standing - billed
        if version != self.version:
            return
        if self.base is None or report.need is not None:
            self.replace_base(base)
        else:
            self.base = min(self.base, base)


@dataclass
class Site:
    """A provider at one origin, whichever account pays it."""

    #: For the account to which it says that the wallet's has moved.
    signer: Signer | None = None
    #: How far the wallet's `spent` can rise before the deposit is gone, by what it said at `asked_at`.
    most_spent: float = math.inf
    asked_at: float = -math.inf
    #: How far its clock is ahead of ours.
    skew_ms: int = 0
    #: The route that was last paid for, where a refund can be asked for.
    method: str = "GET"
    path: str = "/"
    #: The calls that we have given up, until it says that they have ended. This is an ordered set.
    unanswered: dict[str, None] = field(default_factory=dict)
    #: Those that a retry may yet take over, oldest first, and when they are to be listed.
    deferred: dict[str, float] = field(default_factory=dict)
    #: By digest, where a named call goes on after its failures.
    names: dict[str, CallName] = field(default_factory=dict)

    def note_failure(self, name: CallName) -> None:
        if len(self.names) >= MAX_UNANSWERED:
            self.names.clear()
        self.names[name.digest] = name.after_failure()

    def copy(self) -> "Site":
        return replace(self, unanswered=self.unanswered | dict.fromkeys(self.deferred), deferred={})

    def give_up(self, call: str) -> None:
        """A full list keeps its oldest, since the first calls to fail in an outage are those at stake."""
        if len(self.unanswered) < MAX_UNANSWERED:
            self.unanswered[call] = None

    def give_up_later(self, call: str) -> None:
        if len(self.deferred) < MAX_UNANSWERED:
            self.deferred.setdefault(call, time.monotonic() + KEPT_S)

    def list_unanswered(self, also: str | None = None) -> list[str]:
        """Those for one order. They go to the back, so that calls which have not ended keep none out."""
        while self.deferred and self.deferred[call := next(iter(self.deferred))] <= time.monotonic():
            del self.deferred[call]
            self.give_up(call)
        listed = list(islice(self.unanswered, MAX_LISTED - bool(also)))
        for call in listed:
            self.unanswered[call] = self.unanswered.pop(call)
        return [*listed, also] if also and also not in listed else listed


@dataclass
class Spending:
    """How far a wallet has raised its totals at one provider, over all its accounts. Budgets count this."""

    total: int = 0
    _minute: int = 0
    #: The total at the start of `_minute`, and of the minute before.
    _at_start: int = 0
    _before: int = 0

    def add(self, rise: int) -> None:
        self._advance()
        self.total += rise

    def set_total(self, total: int, rise: int) -> None:
        """The rest of the change is from other wallets or earlier runs, and does not count as recent."""
        self.add(rise)
        others = total - self.total
        self.total, self._at_start, self._before = total, self._at_start + others, self._before + others

    def recent(self) -> int:
        """The part from this minute and the last, which may be in no root yet."""
        self._advance()
        return self.total - self._before

    def _advance(self) -> None:
        if (minute := int(time.monotonic() // 60)) != self._minute:
            self._before = self._at_start if minute == self._minute + 1 else self.total
            self._minute, self._at_start = minute, self.total


@dataclass
class Pair:
    #: The highest total that is signed, or may be. To sign a lower one costs nothing.
    allowed: int = 0
    #: The sum of the open calls' limits.
    limits: int = 0
    #: How much of `limits` has not yet gone to raise `allowed`.
    room: int = 0
    #: The sum of the ended calls' charges.
    billed: int = 0
    #: The highest total that a server says has been paid.
    settled: int = 0
    #: How much of `spent` `on_payment` has not been told of, as paid or unknown.
    untold: int = 0
    #: How many receipts are yet to come in answers' bodies.
    receipts_awaited: int = 0
    #: For how many more calls it takes the account to be shared with another wallet.
    shared_for: int = 0
    #: How often a call has stopped holding funds, which may let a short one go on.
    releases: int = 0
    #: By origin.
    standings: dict[str, Standing] = field(default_factory=dict)

    @property
    def is_used(self) -> bool:
        """Another account's credit can fund a call for which nothing is signed."""
        return bool(self.allowed or self.releases)

    def wanted(self, standing: Standing) -> int | None:
        """The total that should fund all the open calls there."""
        return None if standing.base is None else max(0, standing.base + self.billed + self.limits)

    def remove_limit(self, limit: int) -> int:
        """Returns the room that goes with it."""
        room, self.limits = self.room, self.limits - limit
        self.room = min(room, self.limits) if self.limits else 0
        return max(0, room - self.room)
