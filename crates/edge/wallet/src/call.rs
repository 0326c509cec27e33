//! One call to a paid route: its terms, its first payment, any later ones, and the check of its bill.

use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

use bytes::Bytes;
use http::{
    Method,
    header::{CONTENT_TYPE, HeaderValue},
};
use meterline_billing::{
    Origin, PriceTable, Priced, RpcRequest,
    x402::{self, Bill},
};
use meterline_protocol::Amount;
use parking_lot::Mutex;
use serde_json::Value;

use crate::{
    Content, Entry, Fingerprint, Lost, Need, PaymentError, Response, Spender, Target, Transport,
    Wallet,
    messages::{Offer, Terms},
    names_terms,
    payment::{BACKOFF, MAX_TRIES, POLL, Payer, RETRY_FOR},
    transport::Reply,
    units,
};

/// What a wallet needs to know of the caller's request.
pub struct Request {
    pub method: Method,
    pub origin: Origin,
    /// Without the query.
    pub path: String,
    pub body: Bytes,
    pub spender: Arc<Spender>,
    /// Without one, no retry can take the call over.
    pub fingerprint: Option<Fingerprint>,
}

impl Request {
    pub(crate) fn route(&self) -> String {
        format!("{} {}{}", self.method, self.origin, self.path)
    }

    /// What its offer is remembered by.
    fn offer_key(&self) -> String {
        match RpcRequest::of(&self.body) {
            Some(request) => format!("{} {}", self.route(), request.item()),
            None => self.route(),
        }
    }
}

/// How a call's response is to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Unpaid,
    /// If it breaks off, it can be [fetched again](Call::fetch_again).
    Paid,
    /// It is a model's event stream, which must go through a [`crate::StreamReader`].
    Metered,
}

/// What a request starts with, and its quote if it is for a model.
type Price = (Terms, Option<Priced>);

#[derive(Default)]
struct Declined {
    /// Why the wallet stopped paying. A stream reports it in place of a bare `payment_declined`.
    reason: Option<PaymentError>,
    first_limit: Option<Amount>,
    times: u32,
}

/// Dropping it ends the call.
pub struct Call<T> {
    wallet: Arc<Wallet>,
    request: Request,
    route: String,
    transport: T,
    priced: Option<Priced>,
    /// It is `None` until the route has named a price for this request.
    payer: Option<Payer>,
    declined: Mutex<Declined>,
}

impl<T: Transport> Call<T> {
    pub fn new(wallet: Arc<Wallet>, request: Request, transport: T) -> Self {
        let (route, declined) = (request.offer_key(), Mutex::default());
        Self { wallet, request, route, transport, priced: None, payer: None, declined }
    }

    /// Makes the caller's request, and pays for it.
    pub async fn start(&mut self) -> Result<(Response<T::Body>, Delivery), PaymentError> {
        let mut result = self.fetch().await;
        // After a retry that has been asked to pay, a new call would have the ceiling a second time.
        let is_stale = |payer: &Payer| {
            let mut purchase = payer.purchase();
            Ok::<_, PaymentError>(purchase.highest_need == 0 && purchase.end_if_stale()?)
        };
        while result.is_err() && self.payer.as_ref().map_or(Ok(false), is_stale)? {
            self.payer = None;
            result = self.fetch().await;
        }
        if !matches!(result, Ok((_, Delivery::Metered))) {
            self.close();
        }
        result
    }

    /// Pays what a stream asks for. If that fails it tells the gateway, and the stream's reader reports
    /// the error after the output that was paid for.
    pub async fn top_up(&self, need: Need) -> Result<(), PaymentError> {
        self.pay_more(need).await.map(drop)
    }

    /// Waits for the stream's next bytes. Meanwhile it pays ahead, if a hop turns out to hold them back.
    pub async fn wait_for_bytes<B>(&self, read: impl Future<Output = B>) -> B {
        self.watching(true, read).await
    }

    async fn watching<B>(&self, has_head: bool, read: impl Future<Output = B>) -> B {
        let is_stream = self.priced.as_ref().is_some_and(|it| it.streams);
        let origin = &self.request.origin;
        let mut watch = pin!(self.payer().watch_for_a_hop(&self.transport, origin, has_head));
        let mut read = pin!(read);
        poll_fn(|context| {
            let polled = read.as_mut().poll(context);
            if is_stream && polled.is_pending() {
                let Poll::Pending = watch.as_mut().poll(context);
            }
            polled
        })
        .await
    }

    /// Ends the call. After a false bill, the wallet pays this origin no more.
    pub fn check_bill(&self, bill: Option<&Bill>) -> Result<(), PaymentError> {
        let mut purchase = self.payer().purchase();
        let (charged, most) = (bill.map(|it| units(it.charged.0)), purchase.most);
        purchase.end(charged, true);
        // A call that a retry has taken over may have run at earlier prices.
        let is_allowed =
            purchase.is_resumed && charged.is_some_and(|it| it <= purchase.highest_limit);
        drop(purchase);
        let fault = match &self.priced {
            _ if is_allowed => None,
            Some(priced) => priced.fault_in(bill),
            None => (charged.filter(|it| *it > most))
                .map(|it| format!("it charges {it} for a request that costs {most} at most")),
        };
        let Some(fault) = fault else { return Ok(()) };
        let message = format!("{} sent a false bill: {fault}", self.request.origin);
        let mut purchase = self.payer().purchase();
        let (call, origin) = (purchase.number, purchase.origin.clone());
        purchase.record(Entry::FalseBill { call, origin, fault });
        Err(PaymentError::new("false_bill", message))
    }

    /// Says whether the program is waiting for more of the stream.
    pub fn note_reading(&self, is_reading: bool) {
        self.payer().purchase().unread_since = (!is_reading).then(|| self.wallet.environment.now());
    }

    /// Asks for a paid answer that has broken off, if the provider has kept it.
    pub async fn fetch_again(&self) -> Option<Response<T::Body>> {
        self.payer().fetch_again(&self.transport).await?.response.ok()
    }

    /// The answer broke off. If its gateway died before it had left, the charge will be credit.
    pub fn note_unanswered(&self) {
        self.payer().purchase().give_up();
    }

    /// The caller has left the call. Returns the payment of [an inquiry](Target::Inquire) that says so,
    /// unless nothing was paid for, or a retry with its key may still come for the answer.
    pub fn leave(&self) -> Option<HeaderValue> {
        self.payer.as_ref()?.leave()
    }

    /// The last bytes of a paid answer are about to be passed on.
    pub fn note_answered(&self) {
        self.payer().purchase().charge_spender();
    }

    pub fn transport(&self) -> &T {
        &self.transport
    }

    /// Ends a call that has had no bill. It does nothing to one that has.
    pub fn close(&self) {
        if let Some(payer) = &self.payer {
            payer.purchase().close();
        }
    }

    pub(crate) fn note_need(&self) {
        self.payer().purchase().has_next_need = true;
    }

    pub(crate) fn declined(&self) -> Option<PaymentError> {
        self.declined.lock().reason.clone()
    }

    fn payer(&self) -> &Payer {
        self.payer.as_ref().expect("only a call that was paid for gets here")
    }

    async fn fetch(&mut self) -> Result<(Response<T::Body>, Delivery), PaymentError> {
        let first = self.pay_first().await;
        let mut reply = first.inspect_err(|_| self.wallet.forget(&self.route))?;
        for _ in 0..MAX_TRIES {
            let due = reply.settlement.as_ref().and_then(|it| it.due.as_ref());
            let (Some(payer), Some(_), 402) = (&self.payer, due, reply.status()) else { break };
            payer.purchase().note_due();
            reply = self.pay_more(Need::parse(due)?).await?;
        }
        let response = reply.response?;
        let (Some(payer), Some(settlement)) = (&self.payer, reply.settlement) else {
            // The route may be free. But an error page can also have replaced a charged answer.
            if let Some(payer) = self.payer.as_ref().filter(|_| !is_gateways_refusal(&response)) {
                payer.purchase().is_in_doubt = true;
            }
            self.wallet.forget(&self.route);
            return Ok((response, Delivery::Unpaid));
        };
        if let Some(error) = settlement.error {
            return Err(error);
        }
        payer.purchase().has_succeeded = response.status().as_u16() < 400;
        let kind = response.headers().get(CONTENT_TYPE);
        let has_events = kind.is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream"));
        let is_arriving = matches!(response.body(), Content::Arriving(_));
        match (&self.priced, &settlement.bill) {
            (Some(_), None) if has_events => {
                payer.purchase().is_metered = true;
                self.note_reading(false);
                return Ok((response, Delivery::Metered));
            }
            (Some(_), None) if response.status().as_u16() >= 400 => {
                return Ok((response, Delivery::Unpaid));
            }
            (None, None) => {
                let mut purchase = payer.purchase();
                let charge = settlement.amount.unwrap_or(purchase.limit);
                purchase.is_arriving = is_arriving;
                purchase.end(Some(charge), true);
            }
            (_, bill) => {
                payer.purchase().is_arriving = is_arriving;
                self.check_bill(bill.as_ref())?;
            }
        }
        Ok((response, Delivery::Paid))
    }

    /// Sends the request until its terms are the route's. Instances differ while a price is changed.
    async fn pay_first(&mut self) -> Result<Reply<T::Body>, PaymentError> {
        let known =
            self.wallet.offer(&self.route).filter(|offer| self.is_on_our_ledger(&offer.terms));
        let known = known.and_then(|offer| self.price_by(&offer));
        let mut price = match known {
            Some(price) => price,
            None => {
                let response = self.send_unpaid().await.response?;
                if !names_terms(&response) {
                    return Ok(Reply::new(Ok(response)));
                }
                self.read_offer(&response)?
            }
        };
        let (mut refused, mut is_repeat) = (Vec::new(), false);
        while refused.len() <= MAX_TRIES as usize {
            self.adopt(price.clone()).await?;
            let reply =
                self.watching(false, self.payer().pay(&self.transport, Target::Call)).await?;
            // A stock middleware says so with no settlement.
            let is_stale =
                reply.settlement.is_none() || reply.code() == Some("invalid_payment_requirements");
            let offered = match &reply.response {
                Ok(response) if is_stale && names_terms(response) => self.read_offer(response)?,
                _ => return Ok(reply),
            };
            // A load balancer that takes turns would give each instance's terms to the other for ever.
            is_repeat = !is_repeat && refused.contains(&offered.0);
            if !is_repeat {
                refused.push(std::mem::replace(&mut price, offered).0);
            }
        }
        let message = "the provider refuses the terms that it offered";
        Err(PaymentError::new("invalid_payment_requirements", message))
    }

    /// Sets the call's first limit. Under new terms of one provider it keeps its id, so it runs once.
    async fn adopt(&mut self, (terms, priced): Price) -> Result<(), PaymentError> {
        let is_same_pair = self.payer.as_ref().is_some_and(|payer| {
            let Terms { ledger, provider, .. } = payer.purchase().terms;
            (ledger, provider) == (terms.ledger, terms.provider)
        });
        if !is_same_pair {
            let used = self.payer.take().map_or(0, |payer| payer.purchase().used());
            self.payer = Some(self.open(&terms, used).await?);
        }
        let mut price = units(terms.price);
        let most = priced.as_ref().map_or(price, |it| units(it.quote.most.0));
        let pays_as_it_goes = price != most && priced.as_ref().is_some_and(|it| it.streams);
        self.priced = priced;
        let has_limit = {
            let mut purchase = self.payer().purchase();
            purchase.terms = terms;
            purchase.most = most;
            // A gateway gives a call that has begun its answer, whatever the order's limit.
            if let Some(held) = purchase
                .earlier_hold
                .filter(|_| self.priced.is_some() && !purchase.spender_allows(price))
            {
                price = held.max(1);
            }
            purchase.limit > 0
        };
        if pays_as_it_goes && !has_limit {
            self.payer().start_stream(&self.transport).await
        } else {
            self.payer().set_limit(&self.transport, price).await
        }
    }

    /// The route may be free, so only a request that changes nothing is repeated.
    ///
    /// An MCP client drops a paid result if the listing that follows it fails.
    async fn send_unpaid(&self) -> Reply<T::Body> {
        let is_read = matches!(self.request.method, Method::GET | Method::HEAD)
            && self.wallet.check_origin(&self.request.origin).is_ok();
        let is_listing =
            RpcRequest::of(&self.request.body).is_some_and(|it| it.item().ends_with("/list "));
        let mut tries = 0;
        loop {
            let reply = Reply::new(self.transport.send(Target::Call, None).await);
            tries += 1;
            let was_dropped = !matches!(reply.response, Err(Lost::Unsent(_) | Lost::TimedOut));
            let may_repeat = is_listing || (is_read && was_dropped);
            if !(may_repeat && reply.is_lost(Target::Call) && tries < MAX_TRIES) {
                return reply;
            }
            self.transport.pause(BACKOFF * tries).await;
        }
    }

    /// A retry can overtake its client's hang-up, and then waits for the earlier try to end.
    async fn open(&self, terms: &Terms, used: crate::Units) -> Result<Payer, PaymentError> {
        let deadline = self.wallet.environment.now() + RETRY_FOR;
        while self.wallet.environment.now() < deadline {
            match Payer::open(self.wallet.clone(), &self.request, terms.clone(), used)? {
                Some(payer) => return Ok(payer),
                None => self.transport.pause(POLL).await,
            }
        }
        Err(PaymentError::new(
            "meterline_running",
            "a request with the same key is still under way",
        ))
    }

    fn read_offer(&self, response: &Response<T::Body>) -> Result<Price, PaymentError> {
        let unsupported = |why| PaymentError::new("unsupported_terms", why);
        let required: Value =
            x402::from_header(&response.headers()[x402::REQUIRED]).unwrap_or_default();
        let offered = required["accepts"].as_array().into_iter().flatten();
        let terms = (offered.filter_map(Terms::parse).find(|it| self.is_on_our_ledger(it)))
            .ok_or_else(|| unsupported("the provider does not take Meterline on this ledger"))?;
        let prices = match response.body() {
            Content::Whole(body) if terms.bills_by_usage => PriceTable::of_offer(body),
            _ => None,
        };
        let offer = Offer { terms, prices };
        let price = (self.price_by(&offer))
            .ok_or_else(|| unsupported("the provider's terms give no price for this request"))?;
        self.wallet.remember(&self.route, offer);
        Ok(price)
    }

    fn is_on_our_ledger(&self, terms: &Terms) -> bool {
        self.wallet.ledger().is_none_or(|it| it == terms.ledger)
    }

    fn price_by(&self, offer: &Offer) -> Option<Price> {
        let terms = offer.terms.clone();
        if !terms.bills_by_usage {
            return Some((terms, None));
        }
        let priced = offer.prices.as_ref()?.quote(&self.request.body)?;
        Some((terms.with_price(priced.quote.first.0), Some(priced)))
    }

    async fn pay_more(&self, need: Need) -> Result<Reply<T::Body>, PaymentError> {
        let before = self.payer().purchase().limit;
        let (error, limit) = match self.meet(need).await {
            Ok((reply, None)) => return Ok(reply),
            Ok((_, Some(obstacle))) => (obstacle, self.payer().purchase().limit),
            Err(error) => (error, before),
        };
        {
            let mut declined = self.declined.lock();
            declined.reason = Some(error.clone());
            declined.first_limit.get_or_insert(need.limit);
            declined.times = declined.times.saturating_add(1);
        }
        self.payer().purchase().set_limit(limit)?;
        self.payer().decline(&self.transport, Target::Decline(need.call)).await;
        Err(error)
    }

    /// If it has paid only a part, it also returns why.
    async fn meet(
        &self,
        need: Need,
    ) -> Result<(Reply<T::Body>, Option<PaymentError>), PaymentError> {
        let (payer, asked) = (self.payer(), units(need.limit));
        let most = {
            let mut purchase = payer.purchase();
            purchase.has_next_need = false;
            purchase.most
        };
        {
            // A stream's first need may be far above its true price, which the gateway then asks for once.
            let mut declined = self.declined.lock();
            let is_final = declined.times > 1 || Some(need.limit) >= declined.first_limit;
            match &declined.reason {
                Some(reason) if is_final => return Err(reason.clone()),
                _ => declined.reason = None,
            }
        }
        if asked > most {
            let message = format!("the provider asks for {asked}, for a call worth {most} at most");
            return Err(PaymentError::new("overcharged", message));
        }
        self.wallet.check_origin(&self.request.origin)?;
        let (reply, obstacle) = payer.pay_need(&self.transport, need).await?;
        let purchase = payer.purchase();
        match reply.settlement.as_ref().map(|it| &it.error) {
            _ if purchase.has_ended || purchase.has_next_need => Ok((reply, None)),
            None => {
                let message = format!("a payment got status {}, and no settlement", reply.status());
                Err(PaymentError::new("bad_response", message))
            }
            Some(Some(error)) if error.code != "meterline_closed" => Err(error.clone()),
            Some(_) => Ok((reply, obstacle)),
        }
    }
}

/// Whether a response with no settlement is from a gateway that has not looked at the payment.
fn is_gateways_refusal<B>(response: &Response<B>) -> bool {
    let Content::Whole(body) = response.body() else { return false };
    serde_json::from_slice::<Value>(body).is_ok_and(|it| it["error"]["type"] == "payment_error")
}
