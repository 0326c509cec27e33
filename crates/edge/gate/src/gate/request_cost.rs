//! What the API's answer to a priced request costs, as far as its head tells.

use hyper::{
    Method, StatusCode, Uri,
    header::{self, HeaderValue},
};
use meterline_protocol::Amount;
use tokio::time::timeout;

use super::{
    Gate,
    lines::Answer,
    routes::{Price, RequestPrice},
    upstream::Silence,
};
use crate::billing::{BadCost, Cause, Ending, Money};

impl Gate {
    /// What an answer costs if it does not break off. It removes the header that names the cost,
    /// points a free redirect at the gateway, and turns an answer that may not be sold into a failure.
    pub(super) async fn take_cost(
        &self,
        method: &Method,
        target: &Uri,
        outcome: &mut Result<hyper::Response<Answer>, Silence>,
        price: &RequestPrice,
    ) -> Amount {
        let Ok(answer) = outcome else { return Amount::ZERO };
        let named = price.cost_header.as_ref().and_then(|name| answer.headers_mut().remove(name));
        let is_redirect = self.redirects_to_priced_route(method, target, answer);
        if is_redirect {
            self.upstream.hide_own_address(answer.headers_mut());
        }
        let did_no_work = is_redirect || answer.status().as_u16() >= 400;
        let ending = match named.map(|value| read_cost(&value, price)) {
            Some(Some(cost)) => Ending::new(Cause::Answered, cost.min(price.amount)),
            Some(None) => {
                *outcome = Err(Silence::UnknownUnit);
                return Amount::ZERO;
            }
            None if did_no_work => Ending::new(Cause::Refused, price.amount),
            None => Ending::new(Cause::Answered, price.amount),
        };
        let cost = ending.charge().amount();
        // All that a redirect says is in its head.
        let may_be_cut = answer.body().is_unframed() && !answer.status().is_redirection();
        if may_be_cut
            && cost > Amount::ZERO
            && !price.allow_unframed
            && !self.proves_whole(answer).await
        {
            tracing::warn!(
                path = target.path(),
                "an answer had neither a length nor chunks, so it was not sold: have the API send \
                 `Content-Length`, or give the route `allow_unframed = true`"
            );
            *outcome = Err(Silence::Unframed);
            return Amount::ZERO;
        }
        cost
    }

    /// Whether an answer with no framing is JSON that shows its own end. None of it is released meanwhile.
    async fn proves_whole(&self, answer: &mut hyper::Response<Answer>) -> bool {
        let kind = answer.headers().get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
        kind.and_then(|it| it.split(';').next()) == Some("application/json")
            && timeout(self.upstream.patience, answer.body_mut().read_whole_json()).await
                == Ok(true)
    }

    /// Whether an answer only sends the payer to another priced route here, as FastAPI does for a
    /// trailing slash. A redirect to anywhere else, such as a signed download, may be the work itself.
    fn redirects_to_priced_route(
        &self,
        method: &Method,
        from: &Uri,
        answer: &hyper::Response<Answer>,
    ) -> bool {
        if !matches!(answer.status().as_u16(), 301 | 307 | 308) {
            return false;
        }
        let location = answer.headers().get(header::LOCATION).and_then(|it| it.to_str().ok());
        let Some(path) = location.and_then(|location| self.path_of(from, location)) else {
            return false;
        };
        // Most clients follow a 301 to a POST with a GET, and some do not.
        let may_change = answer.status() == StatusCode::MOVED_PERMANENTLY && method == Method::POST;
        let catalogs = self.catalogs.read();
        let routes = [method, if may_change { &Method::GET } else { method }]
            .map(|method| catalogs.current.routes.find(method, &path).ok().flatten());
        let is_free = routes.iter().flatten().any(|route| matches!(route.price, Price::Free(_)));
        routes.iter().any(Option::is_some) && !is_free
    }

    /// The path at this gateway that `location` names in an answer to `from`, if it names one.
    fn path_of(&self, from: &Uri, location: &str) -> Option<String> {
        let location = location.split(['?', '#']).next()?;
        let has_scheme = location.split('/').next()?.contains(':');
        if !has_scheme && !location.starts_with('/') {
            return Some(resolve(from.path(), location));
        }
        let schemes: &[_] = if location.starts_with("//") { &["http:", "https:"] } else { &[""] };
        schemes.iter().find_map(|scheme| {
            let url: Uri = format!("{scheme}{location}").parse().ok()?;
            let is_ours = self.config.origins.iter().any(|origin| origin.contains(&url));
            (if is_ours { Some(url.path()) } else { self.upstream.own_path(&url) }).map(Into::into)
        })
    }
}

/// Resolves a relative path against a request's, as RFC 3986 does but for a last slash.
fn resolve(base: &str, relative: &str) -> String {
    if relative.is_empty() {
        return base.into();
    }
    let mut segments = Vec::from_iter(base.split('/').skip(1));
    segments.pop();
    for segment in relative.split('/') {
        match segment {
            "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    format!("/{}", segments.join("/"))
}

/// A cost that cannot be read is the provider's mistake, so the payer is charged nothing.
/// One whose unit is unknown gives `None`.
fn read_cost(value: &HeaderValue, price: &RequestPrice) -> Option<Amount> {
    match Money::of_cost(value.to_str().unwrap_or_default(), price.cost_unit, price.amount) {
        Ok(Money(cost)) => Some(cost),
        Err(BadCost::Unreadable) => {
            tracing::warn!(?value, "the API's `cost_header` is not a cost, so the request is free");
            Some(Amount::ZERO)
        }
        Err(BadCost::UnknownUnit) => {
            tracing::warn!(
                ?value,
                "the API's `cost_header` could mean dollars or units, so its answer was not sold: \
                 give the route `cost_unit = \"dollars\"` or `cost_unit = \"units\"`"
            );
            None
        }
    }
}
