"""Sends a call's orders until one is funded or the call must fail. This is the table of errors in docs/x402.md.

It does no I/O, so that the blocking and the asyncio transport can share it. Each flow is a generator that yields a
`Send` for every HTTP request, and is resumed with the `Reply`. It yields a number to pause for that many seconds.
"""

import math
import time
from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TypeVar

from .inquiry import QUERY
from .mcp import RECEIPT_FOLLOWS, ReceiptFinder
from .messages import Json, Need, PaymentError, Report, Settlement, decode_header, encode_header
from .pair import KEPT_S
from .purchase import Order, Purchase
from .wallet import Payment, Wallet

#: How many replies may decide nothing, before a call that has not begun fails.
MAX_TRIES = 5
#: The pause after such a reply grows by this much each time, for that many times.
BACKOFF_S = 0.25
#: The pause after an instance has no store, which doubles while that repeats. The next instance may have one.
OUTAGE_PAUSE_S = 0.04
#: How long a gateway waits for a call's money by default, and so how long a call keeps trying or waiting.
TIME_TO_PAY_S = 60.0
#: How proxies say that they have lost a request. Those from 520 are Cloudflare's.
PROXY_ERRORS = (502, 503, 504, *range(520, 528))
#: How long a call whose connection broke waits for work that the server says is still running, beyond the time that
#: the server names.
RETRY_FOR_S = 540
#: The first pause of a call that asks whether it is its turn.
POLL_S = 0.01
#: It pauses no longer than this for each call that is ahead of it.
POLL_PER_PLACE_S = 0.02
#: Its longest pause, which is half of the time for which a server keeps its place.
MAX_POLL_S = 1.0
#: How long it leaves the calls ahead of it to their own wallets.
PAY_FOR_OTHERS_AFTER_S = 1.0
#: These decide nothing about the call.
SEND_AGAIN = ("settlement_pending", "meterline_busy", "meterline_replay")
_ALREADY_MADE = (
    "the call with this Idempotency-Key has been made, and its answer is not kept: "
    "a new key makes a new call, which is charged"
)


@dataclass(frozen=True)
class Send:
    """A request for the transport to make. By default it is the caller's own."""

    #: Another path and query on the same origin.
    path: str | None = None
    #: If this is set, the request has this method, and no body. It keeps the caller's headers, which a proxy may check.
    method: str | None = None
    #: The value of PAYMENT-SIGNATURE.
    payment: str | None = None
    #: Whether it repeats a request that is still under way.
    is_copy: bool = False
    #: Whether its answer may ask for money as it goes. A hop that compressed it would hold that back.
    is_stream: bool = False


@dataclass(frozen=True)
class Reply:
    status: int = 0
    headers: Mapping[str, str] = field(default_factory=dict)
    #: The transport gives the body only if `names_terms`.
    body: bytes = b""
    #: The network error that came in place of a response.
    error: Exception | None = None
    #: With an error: whether no connection was made.
    is_unsent: bool = False
    #: With an error: whether the caller's own time limit for an answer has passed.
    is_timeout: bool = False

    @property
    def names_terms(self) -> bool:
        return self.status == 402 and "payment-required" in self.headers

    @cached_property
    def settlement(self) -> Settlement | None:
        return Settlement.parse(decode_header(self.headers.get("payment-response")))

    @property
    def code(self) -> str | None:
        return self.settlement.error.code if self.settlement and self.settlement.error else None

    @property
    def is_stored(self) -> bool:
        """Whether an earlier request did the work."""
        return "meterline-stored" in self.headers

    @property
    def is_free_failure(self) -> bool:
        return self.status >= 400 and self.settlement is not None and not self.code and self.settlement.amount == 0


Result = TypeVar("Result")
Flow = Generator[Send | float, Reply, Result]


class AnswerTimeout(TimeoutError):
    """The caller's own time limit has passed. A transport raises its client's error in place of this."""


class Payer:
    """Pays for one call. `patience_s` bounds each wait for the wallet's other calls, and `timeout_s` that for work."""

    def __init__(self, wallet: Wallet, purchase: Purchase, url: str, patience_s: float, timeout_s: float) -> None:
        self.purchase = purchase
        #: Whether the server has said that it started the call.
        self.has_begun = False
        #: Whether an order may have been acted on, although no reply says so.
        self.is_in_doubt = False
        #: Whether a refused call may have a place in the server's queue, or a copy that a proxy made may have run.
        self.may_be_recorded = False
        #: Whether the call is over, so that a payment under way is not worth another order.
        self.is_closed = False
        #: Whether the stream has asked for more, which it does only once the last payment has reached it.
        self.has_next_need = False
        #: When it last sent an order, or its program last had some of the stream or asked for more.
        self.active_at = time.monotonic()
        self._wallet = wallet
        self._url = url
        self._patience_s = patience_s
        self._timeout_s = timeout_s
        #: The longest that the server has said it waits for the call's money.
        self._time_to_pay_s = 0
        #: While it pays a need: the lowest limit that would let more output through.
        self._least_part = math.inf
        #: When each copy of its answer broke off.
        self._breaks: list[float] = []
        #: The last order that may have paid, while `on_payment` has not been told of it.
        self._untold: Order | None = None
        #: The most that was paid by an order whose receipt is yet to come in its answer's body.
        self._awaited = 0
        self._finder = ReceiptFinder()

    def approve(self, amount: int) -> None:
        if amount > 0:
            self._wallet.ask_approval(Payment(self._url, self.purchase.terms.provider, amount, "proposed"))

    def wait_until(self, is_ready: Callable[[], bool], deadline: float = 0, even_alone: bool = False) -> Flow[bool]:
        """Queues behind the wallet's other calls, by default for as long as they make progress. It sends no request."""
        purchase, deadline = self.purchase, deadline or time.monotonic() + self._patience_s
        purchase.join_queue(self.has_begun)
        try:
            while not (self.is_closed or self.has_next_need) and time.monotonic() < deadline:
                if purchase.is_first_in_queue():
                    is_alone = purchase.is_alone()
                    if is_ready():
                        return True
                    if is_alone and not even_alone:
                        break
                yield POLL_S
            return False
        finally:
            purchase.leave_queue()

    def start_stream(self, path: str) -> Flow[None]:
        """Streams that shared too little money would all be cut short, so this one may have to wait."""
        purchase, deadline = self.purchase, time.monotonic() + self._patience_s
        state = purchase.start_stream()

        def is_ready() -> bool:
            nonlocal state
            state = purchase.start_stream()
            return state in ("started", "ask")

        while state != "started":
            if state == "ask":
                reply = yield Send(path + QUERY, "POST", self._header(purchase.sign_inquiry()))
                if reply.settlement and (account := purchase.destination(reply.settlement)):
                    self._tell(purchase.follow(account), "unknown")
                else:
                    purchase.hear_deposit(reply.settlement.report if reply.settlement else None)
                state = purchase.start_stream()
            elif not (yield from self.wait_until(is_ready, deadline, even_alone=True)):
                code = "budget_spent" if state == "budget" else "insufficient_funds"
                raise PaymentError(code, f"the streams under way may need the rest of the {state}")

    def end(self, charge: int | None, had_funds: bool = True) -> None:
        self.is_closed = True
        self.purchase.end(charge, had_funds)
        self._tell(self.purchase.take_untold(), "unknown")

    def note_body(self, chunk: bytes | None) -> None:
        """Takes the answer's next chunk, or None once no more will be read."""
        if self._awaited and ((receipt := self._finder.feed(chunk or b"")) or chunk is None):
            amount, self._awaited = self._awaited, 0
            self.purchase.await_receipts(-1)
            paid = receipt and Settlement.parse({"success": True, "extra": {"receipt": receipt}})
            self._tell(paid.paid if paid else amount, "paid" if paid else "unknown", receipt=receipt)
            self._tell(self.purchase.take_untold(), "unknown")

    def decline(self, path: str) -> Flow[None]:
        """If this is lost, the gateway ends the call at its timeout."""
        yield Send(path, "DELETE", self._header(self.purchase.sign(pays=False).payload))

    def is_running(self, path: str) -> Flow[bool]:
        """Asks by an order that pays nothing."""
        reply = yield Send(path, "POST", self._header(self.purchase.sign(pays=False).payload))
        return bool(reply.settlement and not reply.code)

    def leave(self, path: str) -> Flow[None]:
        """If this is lost, the wallet's next order there says the same."""
        yield Send(path + QUERY, "POST", self._header(self.purchase.sign_leaving()))

    def fetch_again(self) -> Flow[None]:
        """Asks for the stored answer of a call that has ended. The last response has it, unless this raises."""
        since = running_at = time.monotonic()
        latest = since + RETRY_FOR_S
        self._breaks.append(since)
        if len(self._breaks) >= MAX_TRIES:
            if since >= self._breaks[0] + self._patience_s:
                raise PaymentError("meterline_closed", "every copy of the answer broke off")
            yield _poll_pause(self._breaks[0])
        while time.monotonic() < min(latest, running_at + TIME_TO_PAY_S):
            reply = yield Send(payment=self._header(self.purchase.sign().payload))
            if reply.settlement and not reply.code:
                return
            if reply.is_timeout or not (reply.code == "meterline_running" or is_undecided(Send(), reply)):
                break
            yield BACKOFF_S + _poll_pause(since)
            # A gateway can take a minute to notice the break, and then charges for the answer that it stores.
            if reply.code == "meterline_running":
                running_at, latest = time.monotonic(), since + _time_to_run_s(reply)
        raise PaymentError("meterline_closed", "the answer broke off, and the provider did not repeat it")

    def pay(self, send: Send) -> Flow[Reply]:
        """Returns a success, new terms, `meterline_closed`, or a response that ignores the order. Else it raises."""
        try:
            return (yield from self._pay(send))
        finally:
            self._tell_unknown()

    def pay_need(self, need: Need) -> Flow[tuple[Reply, PaymentError | None]]:
        """If only the need's tokens ahead are beyond reach, it pays what it can at once.

        It then waits for other calls to free the rest, and also returns why, if they do not.
        """
        purchase, deadline = self.purchase, time.monotonic() + self._patience_s
        reply, obstacle = yield from self._pay_part(need)
        while obstacle and obstacle.code != "over_ceiling" and reply.settlement and not reply.code:
            paid = purchase.limit
            if not (yield from self.wait_until(purchase.may_have_funds, deadline)):
                break
            try:
                reply, obstacle = yield from self._pay_part(need)
            except PaymentError as error:
                purchase.set_limit(paid)
                return reply, error
        return reply, obstacle

    def _pay_part(self, need: Need) -> Flow[tuple[Reply, PaymentError | None]]:
        """It waits for other calls only if no part that it can pay would let more output through."""
        before = self.purchase.limit
        limit, obstacle, tries = max(before, need.limit), None, 0
        self._least_part = max(before + 1, need.least or need.limit)
        while True:
            try:
                self.purchase.set_limit(limit)
                return (yield from self.pay(Send(need.path, "POST"))), obstacle
            except PaymentError as error:
                limit, obstacle, tries = limit - error.excess, error, tries + 1
                if not error.excess or limit < self._least_part or self.is_closed or tries > MAX_TRIES:
                    raise
                self.purchase.set_limit(before)

    def _pay(self, send: Send) -> Flow[Reply]:
        since, tries, shorts = time.monotonic(), 0, 0
        lost_at, running_since, is_cancelling, outages = 0.0, 0.0, False, 0
        while True:
            is_new = not (self.has_begun or self.is_in_doubt)
            reply = yield from self._send_order(send)
            code, settlement, name = reply.code, reply.settlement, self.purchase.name
            # A key is charged once, so only a call that cost nothing is made again.
            if is_new and name and _stands_charged(reply):
                raise PaymentError("idempotency_key_reused", _ALREADY_MADE)
            was_free = code == "meterline_closed" and not _stands_charged(reply)
            if was_free or reply.is_free_failure:
                self.purchase.note_failure()
            had_ended = was_free or (reply.is_stored and reply.is_free_failure)
            if is_new and had_ended and name and time.monotonic() < since + RETRY_FOR_S:
                self.has_begun = False
                self.purchase.renew_id(name)
                continue
            outages = outages + 1 if settlement and settlement.is_outage else 0
            running_since = running_since or (time.monotonic() if code == "meterline_running" else 0)
            if self.is_closed or self.has_next_need or (settlement and not code):
                return reply
            if settlement and (account := self.purchase.destination(settlement)):
                self._tell_unknown()
                self._tell(self.purchase.follow(account), "unknown")
            elif settlement and settlement.error and settlement.report and settlement.report.need is not None:
                yield from self._make_up(settlement.error, settlement.report, since, shorts)
                shorts += 1
            elif settlement and settlement.error and code == "meterline_queued":
                yield from self._wait_for_streams(settlement.error, since)
            elif code == "meterline_running" and time.monotonic() < running_since + _time_to_run_s(reply):
                if time.monotonic() > running_since + self._timeout_s:
                    raise AnswerTimeout(f"the call is still running after {self._timeout_s} s, and may be charged")
                tries, lost_at = 0, 0.0
                yield BACKOFF_S + _poll_pause(since)
            elif code == "meterline_expired" and name and (is_new or self._has_aged_unused(reply, since)):
                self.is_in_doubt = False
                self.purchase.replace_expired_id()
            elif self._can_repeat(send, reply) or (is_cancelling and _stands_charged(reply)):
                # A service that has lost a `success` cancels it, and the call can then be settled again.
                is_cancelling |= code == "settlement_pending"
                tries += 1
                if self.has_begun or _is_lost(send, reply) or (settlement and settlement.is_outage):
                    # The answer may be stored, and a client's own retry would be charged as a new call.
                    lost_at = lost_at or time.monotonic()
                patience_s = TIME_TO_PAY_S if self.has_begun or self.is_in_doubt else self._patience_s
                patience_s = max(patience_s, self._time_to_pay_s)
                if tries >= MAX_TRIES and not (lost_at and time.monotonic() < lost_at + patience_s):
                    return self._give_up(send, reply)
                if code == "meterline_expired":
                    self.purchase.renew_id()
                elif outages:
                    yield OUTAGE_PAUSE_S * 2 ** min(outages - 1, MAX_TRIES)
                elif code != "meterline_replay" or tries > 1:
                    yield BACKOFF_S * min(tries, MAX_TRIES)
            else:
                return self._give_up(send, reply)

    def _has_aged_unused(self, refusal: Reply, since: float) -> bool:
        """Whether a name's id has expired by its age, so soon that the server would know if a lost order had run."""
        name, now_ms = self.purchase.name, refusal.settlement.now_ms if refusal.settlement else None
        is_old = bool(name and now_ms and name.unix_ms + 1000 * KEPT_S <= now_ms)
        return is_old and not self.has_begun and time.monotonic() < since + RETRY_FOR_S

    def _send_order(self, send: Send) -> Flow[Reply]:
        order, self.active_at = self.purchase.sign(), time.monotonic()
        if self._untold and self._untold.total != order.total:
            self._tell_unknown()
        # These are set first, since the caller may give up while we wait.
        was_in_doubt, self.is_in_doubt = self.is_in_doubt, True
        earlier, self._untold = self._untold, self._untold or order
        reply = yield replace(send, payment=self._header(order.payload))
        code, settlement = reply.code, reply.settlement
        may_have_acted = code in ("settlement_pending", "meterline_replay") or _is_lost(send, reply)
        if reply.is_unsent or not may_have_acted:
            self.is_in_doubt = was_in_doubt
            # A store can fail between a payment and its record.
            self._untold = self._untold if code == "meterline_busy" else earlier
        if settlement:
            self.purchase.hear(order, settlement)
            self._time_to_pay_s = max(self._time_to_pay_s, settlement.time_to_pay_s)
            self.has_begun |= code in (None, "meterline_running")
            self.is_in_doubt &= bool(code)
            self.may_be_recorded |= code == "meterline_busy"
            if RECEIPT_FOLLOWS in reply.headers and not self._untold and self.purchase.settled < order.total:
                self._awaited = order.amount
                self.purchase.await_receipts(1)
            else:
                self._tell_outcome(order, settlement, code)
        return reply

    def _wait_for_streams(self, refusal: PaymentError, since: float) -> Flow[None]:
        """Waits until a queued call is worth another order, or raises. The streams ahead may be another wallet's."""
        purchase, poll_at = self.purchase, time.monotonic() + BACKOFF_S + _poll_pause(since)
        self.may_be_recorded = True
        purchase.drop_guess()

        def is_ready() -> bool:
            purchase.may_be_queued = not purchase.waits_for_unread()
            return not purchase.may_be_queued or purchase.may_have_funds() or time.monotonic() >= poll_at

        deadline = since + self._patience_s
        if not (purchase.may_be_queued and (yield from self.wait_until(is_ready, deadline, even_alone=True))):
            raise PaymentError("insufficient_funds", refusal.message)

    def _make_up(self, refusal: PaymentError, report: Report, since: float, shorts: int) -> Flow[None]:
        """Prepares the next order of a call that lacks funds, or raises if none could succeed."""
        assert report.need is not None
        purchase, waited_s = self.purchase, time.monotonic() - since
        self.may_be_recorded = True

        # `available` may be from after a payment that `total` lacks. So a stream stops only at a total that is refused.
        unrefused = purchase.total - 1 if self.has_begun and purchase.reserve else 0
        payable = report.total + (report.available or 0)

        def obstacle_to(total: int) -> PaymentError | None:
            if refusal.code == "insufficient_funds" and total > max(payable, unrefused):
                return PaymentError(refusal.code, refusal.message, total - payable)
            return purchase.obstacle_to(total)

        if obstacle := obstacle_to(report.need - report.ahead):
            # Pledged credit starts only a call that is funded in full.
            rest = purchase.most - report.credit
            can_fund_all = purchase.can_spare(0) and (rest <= 0 or not obstacle_to(report.total + rest))
            if not self.has_begun and purchase.limit < purchase.most and can_fund_all:
                self.approve(purchase.most - purchase.limit)
                purchase.set_limit(purchase.most)
            elif obstacle.excess and purchase.limit - obstacle.excess >= self._least_part:
                raise obstacle
            elif not (yield from self.wait_until(purchase.may_have_funds, since + self._patience_s)):
                raise obstacle
            return
        if shorts >= MAX_TRIES and waited_s > TIME_TO_PAY_S:
            raise obstacle_to(report.need) or refusal

        # The calls ahead are their own wallets' to pay for, unless those are slow and this call has room to spare.
        extra = purchase.extra_for(report.need)
        for_others = max(extra, purchase.beyond_own_parts(report.need))
        pays_for_others = waited_s > PAY_FOR_OTHERS_AFTER_S and purchase.can_spare(for_others)
        may_pay = not for_others or (not extra and purchase.may_guess(for_others)) or pays_for_others
        is_our_turn = not report.ahead or (may_pay and not obstacle_to(report.need))
        if is_our_turn:
            self.approve(extra)
        if not (is_our_turn and purchase.cover(report.need, extra)):
            # The whole queue waits for its first call, so those near the front ask often.
            places = max(1, report.ahead // max(1, purchase.limit))
            yield min(_poll_pause(since), POLL_PER_PLACE_S * places if report.ahead else MAX_POLL_S)

    def _can_repeat(self, send: Send, reply: Reply) -> bool:
        if reply.code == "meterline_expired":
            # The old id may have been served and forgotten, whatever our own clock says.
            return not (self.has_begun or self.is_in_doubt)
        if reply.error and not send.method:
            return self.is_in_doubt and not reply.is_timeout
        return is_undecided(send, reply)

    def _give_up(self, send: Send, reply: Reply) -> Reply:
        if reply.error and send.method:
            raise PaymentError("unreachable", f"a payment could not be delivered to {send.path}: {reply.error!r}")
        if reply.error:
            raise reply.error
        error = reply.settlement.error if reply.settlement else None
        if not error or error.code in ("invalid_payment_requirements", "meterline_closed"):
            return reply
        if self.is_in_doubt and error.code != "settlement_pending":
            raise PaymentError("settlement_pending", f"an order may have been taken before one was refused ({error})")
        raise error

    def _header(self, payload: Json) -> str:
        return encode_header({"x402Version": 2, "accepted": self.purchase.terms.accepted, "payload": payload})

    def _tell_outcome(self, order: Order, settlement: Settlement, code: str | None) -> None:
        """It tells nothing yet of a voucher that the total has reached, since another's receipt may cover that."""
        # A server repeats a receipt to its call's later orders, in case the reply was lost.
        if settlement.receipt and (self._untold or order).amount:
            self._untold = None
            self._tell(settlement.paid, "paid", code, settlement.receipt)
        elif not self._untold and self.purchase.settled < order.total:
            # These two speak only of the call. Its voucher may still be waiting at the hub.
            is_refused = code not in (None, "meterline_closed", "meterline_running")
            self._tell(order.amount, "refused" if is_refused else "unknown", code)

    def _tell_unknown(self) -> None:
        order, self._untold = self._untold, None
        self._tell(order.amount if order else 0, "unknown")

    def _tell(self, amount: int, status: str, reason: str | None = None, receipt: str | None = None) -> None:
        if amount:
            self.purchase.note_told(0 if status == "refused" else amount)
            self._wallet.tell(Payment(self._url, self.purchase.terms.provider, amount, status, reason, receipt))


def _poll_pause(since: float) -> float:
    return min(MAX_POLL_S, POLL_S + (time.monotonic() - since) / 10)


def _time_to_run_s(reply: Reply) -> int:
    return RETRY_FOR_S + (reply.settlement.time_to_run_s if reply.settlement else 0)


def _stands_charged(reply: Reply) -> bool:
    is_free = reply.settlement and reply.settlement.bill.get("charged") == "0"
    return reply.code == "meterline_closed" and not is_free


def is_undecided(send: Send, reply: Reply) -> bool:
    return _is_lost(send, reply) or reply.code in SEND_AGAIN


def _is_lost(send: Send, reply: Reply) -> bool:
    """A proxy in front of the gateway gives an error of its own for what it has lost or turned away."""
    is_proxy_error = reply.status >= 400 if send.method else reply.status in PROXY_ERRORS
    return bool(reply.error) or (is_proxy_error and not reply.settlement)
