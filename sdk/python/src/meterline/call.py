"""One call to a paid route: its terms, its first payment, any later ones, and the check of its bill.

This is the agent's side of docs/x402.md. It does no I/O: payment.py explains its flows.
"""

import math
import time
import weakref
from functools import cached_property
from urllib.parse import urlsplit

from .call_name import CallName
from .mcp import ResponseFinder, rpc_request
from .messages import Json, Need, PaymentError, Terms, decode_header, fields, items, parse_json, whole
from .offers import Offer, OfferCache, Route
from .payment import BACKOFF_S, MAX_TRIES, TIME_TO_PAY_S, Flow, Payer, Reply, Send, is_undecided
from .pricing import Quote, quote
from .purchase import UNREAD_S
from .wallet import Wallet

#: A gateway writes to a stream at least every 15 s. So one that runs, and is silent for longer, is being held back.
HELD_BACK_S = 18.0
#: How long a gateway that has just woken gets to write.
WAKING_S = 2.0


class Call:
    """`approved` is the terms that a stock x402 client chose. The call then pays those at once, and no others.

    `used` is what the requests that redirected to this one have used of the ceiling, which they all share.
    """

    def __init__(
        self,
        wallet: Wallet,
        offers: OfferCache,
        route: Route,
        url: str,
        body: bytes,
        approved: Terms | None = None,
        used: int = 0,
        patience_s: float = TIME_TO_PAY_S,
        timeout_s: float = math.inf,
        idempotency_key: str = "",
    ) -> None:
        #: Its later payments go to this path too, so they pass any proxy that has passed the call.
        self.path = urlsplit(url).path or "/"
        #: Whether the response is a model's event stream, which has notes from the gateway and ends with the bill.
        self.is_metered_stream = False
        #: Whether the response is an answer that was paid for, and that is not a metered stream.
        self.is_paid_answer = False
        #: Why the wallet stopped paying. A stream reports it in place of the gateway's bare `payment_declined`.
        self.declined: PaymentError | None = None
        self._declined_limits: list[int] = []
        self._is_handed_over = False
        self._is_stored = False
        self._has_paid_ahead = False
        self._wallet = wallet
        self._offers = offers
        self._route = route
        self._origin = route[1]
        self._url = url
        self._body = body
        self._name = CallName.parse(idempotency_key, route[0], url, body)
        #: It is there while an MCP request awaits its response. A named one is kept for its retry, and never left.
        self._finder = ResponseFinder() if not self._name and {"id", "method"} <= rpc_request(body).keys() else None
        self._approved = approved
        self._used_before = used
        self._patience_s = patience_s
        self._timeout_s = timeout_s
        self._quote: Quote | None = None
        #: It is None until the route has named a price for this request.
        self._payer: Payer | None = None

    @property
    def used(self) -> int:
        return self._payer.purchase.used if self._payer else self._used_before

    @property
    def is_closed(self) -> bool:
        return not self._payer or self._payer.is_closed

    @cached_property
    def _asks_for_stream(self) -> bool:
        return b'"stream"' in self._body and parse_json(self._body).get("stream") is True

    def start(self) -> Flow[None]:
        """Makes the caller's request, and pays for it. The last response is the caller's."""
        try:
            yield from self._start()
        finally:
            if not self.is_metered_stream:
                self.close()

    def top_up(self, need: Need) -> Flow[Reply]:
        """Pays what the gateway asks for during the call. If that fails it tells the gateway, and raises."""
        assert self._payer
        purchase = self._payer.purchase
        limit, self._payer.has_next_need = purchase.limit, False
        try:
            # A stream's first need may be far above its true price, which the gateway then asks for once.
            if self.declined and (len(self._declined_limits) > 1 or need.limit >= self._declined_limits[0]):
                raise self.declined
            if need.limit > purchase.most:
                message = f"the provider asks for {need.limit} in all, for a call worth {purchase.most} at most"
                raise PaymentError("overcharged", message)
            self.declined = None
            self._wallet.check_origin(self._origin)
            self._payer.approve(need.limit - limit)
            reply, obstacle = yield from self._payer.pay_need(need)
            if self.is_metered_stream and (self._payer.is_closed or self._payer.has_next_need):
                return reply
            if not reply.settlement:
                message = f"a payment to {need.path} got status {reply.status}, and no settlement"
                raise PaymentError("bad_response", message)
            if reply.settlement.error and reply.code != "meterline_closed":
                raise reply.settlement.error
            if obstacle:
                limit = purchase.limit
                raise obstacle
        except PaymentError as error:
            self.declined = error
            self._declined_limits = [*self._declined_limits[:1], need.limit]
            purchase.set_limit(limit)
            yield from self._payer.decline(need.path)
            raise
        return reply

    def time_to_silence(self) -> float | None:
        """How long until `pay_ahead` is worth running. It is None if that can never be."""
        payer = self._payer
        if self._approved or self._has_paid_ahead or not self._asks_for_stream or (payer and payer.is_closed):
            return None
        if not payer or payer.purchase.limit >= payer.purchase.reserve or payer.purchase.unread_since < math.inf:
            return HELD_BACK_S
        is_awaited = self.is_metered_stream or (payer.is_in_doubt and not payer.has_begun)
        return max(0, payer.active_at + HELD_BACK_S - time.monotonic()) if is_awaited else HELD_BACK_S

    def pay_ahead(self) -> Flow[None]:
        """If a hop holds the stream back, with its needs, this pays all that it may cost, beside other flows."""
        if self.time_to_silence() != 0:
            return
        assert self._payer
        purchase, active_at = self._payer.purchase, self._payer.active_at
        aside = Payer(self._wallet, purchase, self._url, self._patience_s, self._timeout_s)
        aside.has_begun, path = True, f"{self.path}?meterline-call={purchase.id}"
        is_running = yield from aside.is_running(path)
        # With no head yet, the call may only just have begun.
        yield WAKING_S if self.is_metered_stream else HELD_BACK_S
        if is_running and self._payer.active_at == active_at and self.time_to_silence() == 0:
            self._has_paid_ahead, limit = True, purchase.limit
            try:
                self._wallet.check_origin(self._origin)
                aside.approve(purchase.reserve - limit)
                yield from aside.pay_need(Need(path, purchase.reserve, limit + 1))
            except PaymentError:
                purchase.set_limit(limit)

    def check_bill(self, bill: Json) -> None:
        """Ends the call. It raises if the bill is false, and then the wallet pays this origin no more."""
        assert self._payer
        charged, most = whole(bill.get("charged")), self._payer.purchase.most
        if self._quote:
            fault = self._quote.fault_in(bill)
        else:
            fault = f"it charges {charged} for a request that costs {most} at most" if (charged or 0) > most else None
        self._payer.end(charged)
        if fault and not (charged is not None and charged <= self._wallet.per_call and self._may_have_run_before()):
            self._wallet.block(self._origin, fault)
            raise PaymentError("false_bill", f"{self._origin} sent a false bill: {fault}")

    def _may_have_run_before(self) -> bool:
        """Whether the call may be from before the wallet knew the present prices."""
        assert self._payer
        name, offer = self._payer.purchase.name, self._offers.get(self._route)
        is_older = name and not self._payer.may_be_recorded and (not offer or name.unix_ms <= offer.read_at_ms)
        return bool(is_older or (name and self._is_stored))

    def note_bytes(self) -> None:
        assert self._payer
        self._payer.active_at = time.monotonic()

    def note_need(self) -> None:
        assert self._payer
        self._payer.has_next_need = True

    def note_reading(self, is_reading: bool) -> None:
        """Says whether the program is waiting for more of the stream."""
        assert self._payer
        self._payer.active_at = now = time.monotonic()
        self._payer.purchase.unread_since = math.inf if is_reading else now
        if self._is_handed_over:
            self._payer.purchase.may_be_left_at = self._payer.purchase.unread_since + UNREAD_S

    def hand_over(self, stream: object) -> None:
        """From now on the stream is read only as far as the program reads it. The call ends if it lets go of it."""
        assert self._payer
        self._is_handed_over, self._payer.purchase.may_be_left_at = True, -math.inf
        weakref.finalize(stream, self._wallet.dropped.append, self.close)

    def note_body(self, chunk: bytes | None) -> None:
        assert self._payer
        self._payer.note_body(chunk)
        if chunk and self._finder and self._finder.feed(chunk):
            self.note_end()

    def note_end(self) -> None:
        """The answer has ended, and not by its caller's doing."""
        self._finder = None

    def leave(self) -> Flow[None] | None:
        """The caller has closed the call. If that leaves a tool running, this says so at once, which stops it."""
        payer, finder, self._finder = self._payer, self._finder, None
        if not (finder and payer and (payer.has_begun or payer.is_in_doubt)):
            return None
        payer.purchase.give_up()
        return payer.leave(self.path)

    def fetch_again(self) -> Flow[None]:
        assert self._payer
        return self._payer.fetch_again()

    def note_unanswered(self) -> None:
        """The answer broke off. If its gateway died before it had left, the charge will be credit."""
        assert self._payer
        self._payer.purchase.give_up(self.is_metered_stream)

    def close(self) -> None:
        """Ends a call that has had no bill. It does nothing to one that has."""
        if not (payer := self._payer) or payer.is_closed:
            return
        may_be_charged = payer.has_begun or payer.is_in_doubt
        if may_be_charged or payer.may_be_recorded:
            payer.purchase.give_up(self.is_metered_stream)
        payer.end(None if may_be_charged else 0, had_funds=may_be_charged)

    def _start(self) -> Flow[None]:
        reply = yield from self._pay_first()
        for _ in range(MAX_TRIES):
            if self._payer and reply.status == 402 and reply.settlement and reply.settlement.due:
                self._payer.purchase.note_due()
                reply = yield from self.top_up(Need.parse(reply.settlement.due, self.path))
        if not (self._payer and (settlement := reply.settlement)):
            # The route may be free. But an error page can also have replaced a charged answer.
            if self._payer:
                self._payer.is_in_doubt = True
            self._offers.forget(self._route)
            return
        if settlement.error:
            raise settlement.error

        self._is_stored = reply.is_stored
        if "content-length" in reply.headers:
            self.note_end()
        is_event_stream = reply.headers.get("content-type", "").startswith("text/event-stream")
        if self._quote and is_event_stream and not settlement.bill:
            self.is_metered_stream = True
            self.note_reading(False)
        elif settlement.bill or (self._quote and reply.status < 400):
            self.check_bill(settlement.bill)
        elif not self._quote:
            self._payer.end(self._payer.purchase.limit if settlement.amount is None else settlement.amount)
        self.is_paid_answer = self._payer.is_closed

    def _pay_first(self) -> Flow[Reply]:
        """Sends the request until its terms are the route's. Instances differ while a price is being changed."""
        approved = self._approved
        offer = Offer(approved, {}) if approved and not approved.bills_by_usage else self._offers.get(self._route)
        if not (terms := self._terms_of(offer) if offer else None):
            reply = yield from self._send_unpaid()
            if reply.error:
                raise reply.error
            if not reply.names_terms:
                return reply
            terms = self._read_offer(reply)
        refused: list[Terms] = []
        is_repeat = False
        try:
            while len(refused) <= MAX_TRIES:
                payer = yield from self._adopt(terms)
                reply = yield from payer.pay(Send(is_stream=self._asks_for_stream))
                # A stock middleware says so with no settlement.
                if not reply.names_terms or (reply.settlement and reply.code != "invalid_payment_requirements"):
                    return reply
                present_quote, offered = self._quote, self._read_offer(reply)
                # A load balancer that takes turns would give each instance's terms to the other for ever.
                if is_repeat := offered in refused and not is_repeat:
                    self._quote = present_quote
                else:
                    refused.append(terms)
                    terms = offered
            raise PaymentError("invalid_payment_requirements", "the provider refuses the terms that it offered")
        except PaymentError:
            self._offers.forget(self._route)
            raise

    def _send_unpaid(self) -> Flow[Reply]:
        """The route may be free, so only a request that changes nothing is repeated.

        An MCP client drops a paid result if the listing that follows it fails.
        """
        is_read = self._route[0] in ("GET", "HEAD") and self._wallet.allows_origin(self._origin)
        reply = yield Send()
        for tries in range(1, MAX_TRIES):
            if reply.is_timeout or not is_undecided(Send(), reply):
                break
            if not ((is_read and not reply.is_unsent) or str(rpc_request(self._body).get("method")).endswith("/list")):
                break
            yield BACKOFF_S * tries
            reply = yield Send()
        return reply

    def _adopt(self, terms: Terms) -> Flow[Payer]:
        """Sets the call's first limit. Under new terms of the same provider it keeps its id, so it runs once."""
        if not self._payer or self._payer.purchase.terms.pair != terms.pair:
            self.close()
            purchase = self._wallet.open(terms, self._origin, self.used)
            if self._name:
                purchase.renew_id(self._name)
            purchase.note_route(self._route[0], self.path)
            self._payer = Payer(self._wallet, purchase, self._url, self._patience_s, self._timeout_s)
        payer, purchase = self._payer, self._payer.purchase
        purchase.terms, purchase.most = terms, self._quote.most if self._quote else terms.price
        payer.approve(terms.price if terms.price > purchase.limit else 0)
        if purchase.limit or terms.price == purchase.most or not self._asks_for_stream:
            purchase.set_limit(terms.price)
        else:
            yield from payer.start_stream(self.path)
        return payer

    def _read_offer(self, reply: Reply) -> Terms:
        accepts = items(decode_header(reply.headers.get("payment-required")).get("accepts"))
        offered = next((it for it in map(Terms.parse, accepts) if it and self._wallet.can_pay(it)), None)
        if not offered:
            ours = self._wallet.network or self._wallet.paid_on or "Meterline"
            raise PaymentError("unsupported_terms", f"the provider does not take {ours}")
        offer = Offer(offered, fields(parse_json(reply.body).get("prices")) if offered.bills_by_usage else {})
        if not (terms := self._terms_of(offer)):
            fault = "differ from those that were approved" if self._approved else "give no price for this request"
            raise PaymentError("unsupported_terms", f"the provider's terms {fault}")
        self._offers.put(self._route, offer)
        return terms

    def _terms_of(self, offer: Offer) -> Terms | None:
        """What this request starts with, or None if the offer does not apply to it."""
        terms, approved = offer.terms, self._approved
        self._quote = quote(offer.prices, self._body) if terms.bills_by_usage else None
        if self._quote:
            terms = terms.with_price(self._quote.most if approved else self._quote.first)
        elif terms.bills_by_usage:
            return None
        return None if approved and (terms.pair != approved.pair or terms.price > approved.price) else terms
