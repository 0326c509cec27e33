"""One call to a paid route: its first payment, any later ones, their retries, and the check of its bill.

This is the agent's side of docs/x402.md. It does no I/O, so that the blocking and the asyncio transport can share
it. Each flow is a generator that yields a `Send` for every HTTP request, and is resumed with the `Reply`.
"""

import logging
import secrets
import time
from collections.abc import Generator, Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import TypeVar

from .messages import (
    SEND_AGAIN,
    SIGN_AGAIN,
    Json,
    Need,
    PaymentError,
    Settlement,
    Terms,
    decode_header,
    encode_header,
    fields,
    items,
    parse_json,
    whole,
)
from .offers import Offer, OfferCache, Route
from .pricing import Quote, quote
from .wallet import Payment, Step, Wallet

#: The tries for one payment. A dishonest provider could take each voucher and ask for another.
MAX_TRIES = 5
#: How often a request is sent again because a load balancer gave it to the wrong instance. That costs nothing.
MAX_MISROUTES = 32
#: The longest pause before that grows by this much each time. It is random, or two requests could stay in step.
MISROUTE_PAUSE_S = 0.01
#: The backoff before a voucher is sent again grows by this much with each try.
BACKOFF_S = 0.25
#: How long a gateway waits for a call's money by default. Until then, a lost reply, a wrong total
#: or a challenge uses up no try.
TIME_TO_PAY_S = 60


@dataclass(frozen=True)
class Send:
    """A request for the transport to make. By default it is the caller's own."""

    #: Another path and query on the same origin.
    path: str | None = None
    #: If this is set, the request has this method, and neither the caller's headers nor its body.
    method: str | None = None
    #: The value of PAYMENT-SIGNATURE.
    payment: str | None = None
    backoff_s: float = 0


@dataclass(frozen=True)
class Reply:
    status: int = 0
    headers: Mapping[str, str] = field(default_factory=dict)
    #: The transport reads the body only if `names_terms`.
    body: bytes = b""
    #: The network error that came in place of a response.
    error: Exception | None = None

    @property
    def names_terms(self) -> bool:
        return self.status == 402 and "payment-required" in self.headers

    @property
    def is_wrong_instance(self) -> bool:
        """The API's own 409 has been paid for, so it comes with a settlement."""
        return self.status == 409 and "payment-response" not in self.headers


Result = TypeVar("Result")
Flow = Generator[Send, Reply, Result]


class Call:
    """`approved` is the terms that a stock x402 client chose. The call then pays those at once, and no others.

    `earlier` is what was signed for the requests that redirected to this one. They all share one ceiling.
    """

    def __init__(
        self,
        wallet: Wallet,
        offers: OfferCache,
        route: Route,
        url: str,
        body: bytes,
        approved: Terms | None = None,
        earlier: Iterable[Step] = (),
    ) -> None:
        self.origin = route[1]
        #: Whether the response is a model's event stream, which has notes from the gateway and ends with the bill.
        self.is_metered_stream = False
        #: Why the wallet stopped paying. A stream reports it in place of the gateway's bare `payment_declined`.
        self.declined: PaymentError | None = None
        self._declined_amount = 0
        self._declines = 0
        #: All that counts towards the ceiling.
        self.signed = list(earlier)
        #: Whether the response is an answer that was paid for, and that is not a metered stream.
        self.is_paid_answer = False
        #: Whether its stream has been closed, so that a payment is worth only the usual tries.
        self.is_closed = False
        self._id = secrets.token_hex(8)
        self._wallet = wallet
        self._offers = offers
        self._route = route
        self._url = url
        self._body = body
        self._approved = approved
        #: What the call starts with. It is None until the route has named a price for this request.
        self._terms: Terms | None = None
        self._quote: Quote | None = None
        #: The sum of the steps that the provider has accepted for this call.
        self._paid = 0
        #: The credit that its first payment counted on.
        self._credit_used = 0
        #: Whether the last voucher may have been charged, although no answer says so.
        self._is_in_doubt = False
        #: Whether a payment was sent and had no settlement in reply.
        self._has_missed_a_reply = False
        #: How many vouchers were called replays since the last one that was paid.
        self._replays = 0
        #: Where in `signed` the payment for an answer begins. It goes on if the answer is then said to be due again.
        self._first_try: int | None = None

    def start(self) -> Flow[None]:
        """Makes the caller's request, and pays for it. The last response is the caller's."""
        try:
            yield from self._start()
        finally:
            if self._has_missed_a_reply and not (self.is_paid_answer or self.is_metered_stream):
                self.note_unanswered()

    def note_unanswered(self) -> None:
        """The answer did not come, or broke off. If a power cut at the gateway was the cause, it will be credit."""
        self._wallet.unanswered.add(self.origin, self._id)

    def _start(self) -> Flow[None]:
        if self._approved and not self._approved.bills_by_usage:
            self._adopt(Offer(self._approved, {}))
        elif offer := self._offers.get(self._route):
            self._adopt(offer)
        try:
            reply, settlement = yield from self._pay_first()
        except PaymentError:
            self._offers.forget(self._route)
            raise
        if not settlement:
            # The route is free, or the request was refused before its payment was looked at.
            self._offers.forget(self._route)
            return

        # It is due again if a payment that we took for lost had never been made.
        dues, deadline = 0, time.monotonic() + TIME_TO_PAY_S
        while dues < MAX_TRIES and reply.status == 402 and settlement.due:
            reply, settlement = yield from self.top_up(Need.parse(settlement.due), is_for_answer=True)
            if self.signed[-1].amount or time.monotonic() >= deadline:
                dues += 1
        is_event_stream = reply.headers.get("content-type", "").startswith("text/event-stream")
        if self._quote and is_event_stream and not settlement.bill:
            self.is_metered_stream = True
        elif settlement.bill or (self._quote and reply.status < 400):
            self.check_bill(settlement.bill)
        # A model's whole answer has a bill. Without one, this says that the gateway no longer has it.
        self.is_paid_answer = bool(settlement.bill or not self._quote)

    def top_up(self, need: Need, is_for_answer: bool = False) -> Flow[tuple[Reply, Settlement]]:
        """Pays what the gateway asks for during the call. If that fails it tells the gateway, and raises."""
        most = self._most()
        try:
            # A stream's first need may be far above its true price, which the gateway then asks for once.
            if self.declined and (self._declines > 1 or need.amount >= self._declined_amount):
                raise self.declined
            if self._paid + need.amount > most:
                message = f"the provider asks {need.amount} more after {self._paid}, for a call worth {most} at most"
                raise PaymentError("overcharged", message)
            reply, settlement = yield from self._pay(Send(need.path, "POST"), need.amount, is_for_answer=is_for_answer)
            if not settlement:
                raise PaymentError("bad_response", f"a payment got status {reply.status}, and no settlement")
            if settlement.error:
                raise self._failure(settlement.error)
        except PaymentError as error:
            self.declined = error
            self._declined_amount = need.amount
            self._declines += 1
            # If this is lost too, the gateway ends the call at its timeout.
            yield from _deliver(Send(need.path, "DELETE"))
            raise
        self.declined = None
        return reply, settlement

    def check_bill(self, bill: Json) -> None:
        """Raises if the bill is false, and then the wallet pays this origin no more."""
        assert self._terms
        charged = whole(bill.get("charged")) or 0
        if self._quote:
            fault = self._quote.fault_in(bill)
        elif charged > self._terms.price:
            fault = f"it charges {charged} for a request that costs {self._terms.price} at most"
        else:
            fault = None
        if fault:
            self._wallet.block(self.origin, fault)
            raise PaymentError("false_bill", f"{self.origin} sent a false bill: {fault}")
        unused = self._paid + self._credit_used - charged
        self._wallet.note_bill(self._terms, self.origin, unused, whole(bill.get("credit")) or 0)

    def _most(self) -> int:
        assert self._terms
        return self._quote.most if self._quote else self._terms.price

    def _pay_first(self) -> Flow[tuple[Reply, Settlement | None]]:
        """Sends the request until it is accepted. The settlement is None if no payment was taken."""
        if not self._terms:
            reply = yield Send()
            if reply.error:
                raise reply.error
            if not reply.names_terms:
                return reply, None
            self._read_offer(reply)

        reply, settlement = yield from self._pay(Send())
        # The terms that we remembered are out of date. A stock middleware says so with no settlement.
        if reply.names_terms and (not settlement or _code(settlement) == "invalid_payment_requirements"):
            self._read_offer(reply)
            reply, settlement = yield from self._pay(Send())

        # The deposit may cover the price less our credit, on which the wallet now counts.
        if _code(settlement) == "insufficient_funds" and self.signed[-1].has_spared_credit and not self._is_in_doubt:
            reply, settlement = yield from self._pay(Send())

        # The instance had less credit than we counted on. The step is now credit there, so we go back to that one.
        if settlement and _code(settlement) == "meterline_short" and self.signed[-1].credit > 0:
            whole_price = self.signed[-1].terms.price
            reply, settlement = yield from self._pay(Send(settlement.again), whole_price)

        # The deposit has nothing left for a step, but our credit covers the price.
        if settlement and _code(settlement) == "insufficient_funds" and settlement.challenge and not self._is_in_doubt:
            refusal = settlement
            reply, settlement = yield from self._pay(Send(refusal.again), challenge=refusal.challenge)
            if _code(settlement) in ("meterline_short", "meterline_bad_challenge"):
                settlement = refusal

        if settlement and settlement.error:
            raise self._failure(settlement.error)
        if reply.names_terms:
            raise PaymentError("invalid_payment_requirements", "the provider refuses the terms that it offered")
        return reply, settlement

    def _read_offer(self, reply: Reply) -> None:
        accepts = items(decode_header(reply.headers.get("payment-required")).get("accepts"))
        terms = next((it for it in map(Terms.parse, accepts) if it and self._wallet.can_pay(it)), None)
        if not terms:
            raise PaymentError("unsupported_terms", f"the provider does not take {self._wallet.network or 'Meterline'}")
        offer = Offer(terms, fields(parse_json(reply.body).get("prices")) if terms.bills_by_usage else {})
        self._adopt(offer)
        if not self._terms:
            fault = "differ from those that were approved" if self._approved else "give no price for this request"
            raise PaymentError("unsupported_terms", f"the provider's terms {fault}")
        self._offers.put(self._route, offer)

    def _adopt(self, offer: Offer) -> None:
        """Works out what this request starts with. It leaves `_terms` as None if the offer does not apply."""
        terms: Terms | None = offer.terms
        self._quote = quote(offer.prices, self._body) if offer.terms.bills_by_usage else None
        if self._quote:
            terms = offer.terms.with_price(self._quote.most if self._approved else self._quote.first)
        elif offer.terms.bills_by_usage:
            terms = None
        if terms and self._approved and not _is_within(terms, self._approved):
            terms = None
        self._terms = terms

    def _pay(
        self, send: Send, amount: int | None = None, challenge: str | None = None, is_for_answer: bool = False
    ) -> Flow[tuple[Reply, Settlement | None]]:
        """Makes one payment: of `amount`, of credit alone with a `challenge`, or else of the price less our credit.

        A voucher whose outcome is unknown is sent again. One whose total was wrong is replaced. If an earlier copy may
        have paid for a kept answer, or credit can, that is fetched with a challenge.
        """
        assert self._terms
        if not self.signed and self._wallet.should_inquire(self._terms, self._most()):
            challenge = ""
        step: Step | None = None
        backoff_s = 0.0
        has_lost_a_reply = False
        tries, deadline, first = 0, time.monotonic() + TIME_TO_PAY_S, len(self.signed)
        if is_for_answer:
            first = self._first_try = self._first_try or first
        try:
            while tries < MAX_TRIES:
                refused = len(self.signed) - first
                is_overtaken = bool(send.method and refused and self._wallet.is_overtaken(self.signed[first]))
                must_catch_up = is_overtaken and not challenge
                if not step:
                    # Two wallets that sign equal steps make the same voucher, so neither would learn of the other.
                    padded = amount + max(0, self._replays - 1) if amount and send.method else amount
                    self._wallet.check_origin(self.origin)
                    if not (is_for_answer and challenge):
                        self._ask_approval(padded)
                    if must_catch_up:
                        yield from self._catch_up(send, refused)
                    step = self._sign(padded, challenge)
                pause_s = BACKOFF_S if len(self.signed) - first > MAX_TRIES and not must_catch_up else 0
                reply, settlement = yield from self._send_step(replace(send, backoff_s=backoff_s or pause_s), step)
                # The caller decides whether its own request is safe to repeat.
                if reply.error and not send.method:
                    raise reply.error
                code = _code(settlement)
                is_awaited = bool(send.method) and not self.is_closed and time.monotonic() < deadline
                # A proxy in front of the gateway gives an error of its own for what it has lost or turned away.
                is_proxy_error = not settlement and reply.status >= (400 if is_awaited else 500)
                is_lost = bool(reply.error or (send.method and is_proxy_error))
                # A proxy may also repeat a request without telling us, be it a voucher or the answer to a challenge.
                may_be_copy = code in ("meterline_replay", "meterline_bad_challenge")
                may_have_paid = has_lost_a_reply or may_be_copy or _credit_helps(settlement, step)
                challenge = settlement.challenge if settlement and is_for_answer and may_have_paid else None
                has_lost_a_reply |= is_lost
                if not ((is_lost or challenge or code in SIGN_AGAIN) and is_awaited):
                    tries += 1
                if (is_lost or code in SEND_AGAIN) and not challenge:
                    self._is_in_doubt |= code != "meterline_busy"
                    backoff_s = min(backoff_s + BACKOFF_S, BACKOFF_S * MAX_TRIES)
                    continue
                answered, step = step, None
                status = _status(settlement, was_resent=backoff_s > 0)
                # A stream that has ended no longer knows its last payment, so a copy may be superseded too.
                may_be_copy |= code == "meterline_superseded" and not is_for_answer
                self._close(answered, settlement, "unknown" if send.method and may_be_copy else status)
                self._is_in_doubt = status == "unknown"
                backoff_s = 0
                if code not in SIGN_AGAIN and not challenge:
                    break
                # Credit may have lowered what is due since the first voucher.
                limit = MAX_TRIES * max(amount or 0, self.signed[first].amount)
                if amount and self._wallet.at_stake(self._terms, self.signed[first:]) >= limit:
                    break
            return reply, settlement
        finally:
            if step:
                self._close(step, None, "unknown")

    def _catch_up(self, send: Send, refused: int) -> Flow[None]:
        """Gets out of step with another wallet, and then asks where it has left the total. That may fail."""
        assert self._terms
        pause_s = secrets.SystemRandom().uniform(0, BACKOFF_S * min(refused, MAX_TRIES))
        inquiry = self._wallet.sign_no_step(self._terms, self.origin, "")
        _, settlement = yield from self._send_step(replace(send, backoff_s=pause_s), inquiry)
        if _code(settlement) == "meterline_inquiry":
            self._wallet.close(inquiry, settlement)

    def _send_step(self, send: Send, step: Step) -> Flow[tuple[Reply, Settlement | None]]:
        # The gateway reads these only in a call's first payment.
        unanswered = [] if send.method else self._wallet.unanswered.at(self.origin)
        payload = {**step.payload(), "call": self._id, "unanswered": unanswered}
        payment = encode_header({"x402Version": 2, "accepted": step.terms.accepted, "payload": payload})
        # It is set first, since the caller may give up while we wait.
        had_missed_a_reply, self._has_missed_a_reply = self._has_missed_a_reply, True
        reply = yield from _deliver(replace(send, payment=payment))
        settlement = _settlement_of(reply)
        if settlement and not reply.error:
            self._has_missed_a_reply = had_missed_a_reply
            self._wallet.unanswered.note_told(self.origin, unanswered)
        return reply, settlement

    def _failure(self, error: PaymentError) -> PaymentError:
        """What the caller is told of a refusal, which says nothing of an earlier copy of the voucher."""
        if not self._is_in_doubt or error.code in ("settlement_pending", "unreachable"):
            return error
        return PaymentError("settlement_pending", f"a voucher may have been charged before it was refused ({error})")

    def _sign(self, amount: int | None, challenge: str | None) -> Step:
        assert self._terms
        if challenge is None:
            step = self._wallet.sign(self._terms, self.origin, amount, self.signed, self._most())
        else:
            step = self._wallet.sign_no_step(self._terms, self.origin, challenge)
        self.signed.append(step)
        return step

    def _ask_approval(self, amount: int | None) -> None:
        assert self._terms
        proposal = Payment(self._url, self._terms.provider, amount or self._terms.price, "proposed")
        try:
            is_approved = not self._wallet.approve or self._wallet.approve(proposal) is True
        except Exception as error:
            raise PaymentError("not_approved", f"the wallet's approve callback failed: {error!r}") from error
        if not is_approved:
            raise PaymentError("not_approved", f"a payment of {proposal.amount} to {self.origin} was not approved")

    def _close(self, step: Step, settlement: Settlement | None, status: str) -> None:
        self._wallet.close(step, settlement, is_in_doubt=status == "unknown")
        if settlement and not settlement.error:
            self._paid += step.amount
            self._credit_used += step.credit
        if _code(settlement) == "meterline_replay":
            self._replays += 1
        elif settlement and not settlement.error and step.amount:
            self._replays, self._first_try = 0, None
        if not self._wallet.on_payment or step.amount == 0:
            return
        receipt = settlement.receipt if settlement and status == "paid" else None
        payment = Payment(self._url, step.terms.provider, step.amount, status, _code(settlement), receipt)
        try:
            self._wallet.on_payment(payment)
        except Exception:
            # The money has moved, so the caller must still get what it paid for.
            logging.getLogger("meterline").exception("the wallet's on_payment callback failed")


def _deliver(send: Send) -> Flow[Reply]:
    """Repeats a request for one instance until it gets there, in case the load balancer only takes turns."""
    reply = yield send
    for misroutes in range(MAX_MISROUTES):
        if not (send.path and reply.is_wrong_instance):
            break
        reply = yield replace(send, backoff_s=secrets.SystemRandom().uniform(0, misroutes * MISROUTE_PAUSE_S))
    return reply


def _settlement_of(reply: Reply) -> Settlement | None:
    if reply.error:
        return Settlement(PaymentError("unreachable", f"a payment could not be delivered: {reply.error!r}"))
    return Settlement.parse(decode_header(reply.headers.get("payment-response")))


def _code(settlement: Settlement | None) -> str | None:
    return settlement.error.code if settlement and settlement.error else None


def _credit_helps(settlement: Settlement | None, step: Step) -> bool:
    """Whether the deposit alone falls short of a step, and does not together with our credit."""
    if not settlement or _code(settlement) != "insufficient_funds" or not settlement.credit:
        return False
    return settlement.credit + (settlement.available or 0) >= step.amount


def _status(settlement: Settlement | None, was_resent: bool) -> str:
    if not settlement or settlement.is_inconclusive:
        return "unknown"
    if _code(settlement) in (None, "meterline_short"):
        return "paid"
    # An earlier copy of the voucher may have been accepted, and a refusal speaks only of this one.
    return "unknown" if was_resent else "refused"


def _is_within(terms: Terms, approved: Terms) -> bool:
    return (terms.network, terms.provider) == (approved.network, approved.provider) and terms.price <= approved.price
