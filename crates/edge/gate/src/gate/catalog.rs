//! What is on sale, which a reload replaces.
//!
//! Instances behind a load balancer are not reloaded at one moment, and a payment may reach another
//! than the one that named its terms. So replaced prices stay good for a while: all instances know those.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use hyper::http::request::Parts;
use meterline_protocol::Amount;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{
    config::Config,
    customers::Customers,
    offer::Offer,
    routes::{Price, Route, Routes},
    upstream::Upstream,
};
use crate::billing::{Endpoint, Model};

/// The most catalogs that are still good after they were replaced.
const MAX_EARLIER: usize = 16;

pub struct Catalog {
    pub routes: Routes,
    pub customers: Customers,
    /// The answer at `/v1/models`.
    pub model_list: Value,
    pub price_table: String,
    /// As [`Config::prices`] gives them.
    pub prices: String,
    upstreams: BTreeMap<String, Arc<Upstream>>,
}

pub struct Catalogs {
    pub current: Arc<Catalog>,
    /// Newest first, each with the time until which it is good.
    earlier: Vec<(Arc<Catalog>, Instant)>,
}

impl Catalog {
    pub fn new(config: &Config, main: &Arc<Upstream>) -> Result<Self> {
        let upstream = |model: &Model| {
            let upstream = main.for_model(config, model);
            Ok((
                model.name.clone(),
                upstream.with_context(|| format!("the model `{}`", model.name))?,
            ))
        };
        let routes = config.routes()?;
        let customers = config.api_key_file.as_deref().map(Customers::read).transpose()?;
        Ok(Self {
            customers: customers.unwrap_or_default(),
            model_list: model_list(&config.models),
            price_table: config.price_table(&routes),
            prices: config.prices(),
            upstreams: config.models.iter().map(upstream).collect::<Result<_>>()?,
            routes,
        })
    }

    /// The model must be one of this catalog's.
    pub fn upstream(&self, model: &Model) -> &Arc<Upstream> {
        &self.upstreams[&model.name]
    }
}

impl Catalogs {
    pub fn new(current: Catalog) -> Self {
        Self { current: current.into(), earlier: Vec::new() }
    }

    pub fn replaced_by(&self, new: Catalog, good_until: Instant) -> Self {
        Self { current: new.into(), ..self.with_earlier(self.current.clone(), good_until) }
    }

    pub fn with_earlier(&self, newest: Arc<Catalog>, good_until: Instant) -> Self {
        let all = [(newest, good_until)].into_iter().chain(self.earlier.clone());
        let earlier = all.filter(|(_, until)| *until > Instant::now()).take(MAX_EARLIER);
        Self { current: self.current.clone(), earlier: earlier.collect() }
    }

    /// The offer of a request that now costs `price`. `read` finds what it cost on an earlier route.
    pub fn fixed_offer(
        &self,
        head: &Parts,
        price: Amount,
        read: impl Fn(&Price) -> Option<Amount>,
    ) -> Offer<'static> {
        let earlier = self.earlier_routes(head).filter_map(|(_, route)| read(&route.price));
        Offer::Fixed { price, earlier: earlier.filter(|it| *it > Amount::ZERO).collect() }
    }

    /// The request's route under the earlier price table with this id, if that is still good.
    pub fn earlier_endpoint(&self, head: &Parts, id: &str) -> Option<(&Catalog, &Arc<Endpoint>)> {
        self.earlier_routes(head).find_map(|(catalog, route)| match &route.price {
            Price::PerToken(endpoint) if endpoint.prices_id() == id => Some((catalog, endpoint)),
            _ => None,
        })
    }

    /// The request's route under the price table that was replaced last, if that is still good.
    pub fn replaced_endpoint(&self, head: &Parts, by: &Endpoint) -> Option<&Arc<Endpoint>> {
        self.earlier_routes(head).find_map(|(_, route)| match &route.price {
            Price::PerToken(endpoint) if endpoint.prices_id() != by.prices_id() => Some(endpoint),
            _ => None,
        })
    }

    /// The priced route that the request had before a reload, if its prices are still good.
    pub fn removed_route(&self, head: &Parts) -> Option<(&Catalog, &Route)> {
        self.earlier_routes(head).find(|(_, route)| !matches!(route.price, Price::Free(_)))
    }

    fn earlier_routes<'a>(
        &'a self,
        head: &Parts,
    ) -> impl Iterator<Item = (&'a Catalog, &'a Route)> {
        let good = self.earlier.iter().filter(|(_, until)| *until > Instant::now());
        good.filter_map(|(catalog, _)| {
            Some((&**catalog, catalog.routes.find(&head.method, head.uri.path()).ok()??))
        })
    }
}

/// It has the fields of both OpenAI's list and Anthropic's.
fn model_list(models: &[Model]) -> Value {
    let row = |model: &Model| {
        json!({
            "id": model.name,
            "display_name": model.name,
            "object": "model",
            "type": "model",
            "created": 0,
            "created_at": "1970-01-01T00:00:00Z",
            "owned_by": "provider",
            "prices": model.table_row(),
        })
    };
    json!({
        "object": "list",
        "data": Vec::from_iter(models.iter().map(row)),
        "has_more": false,
        "first_id": models.first().map(|it| &it.name),
        "last_id": models.last().map(|it| &it.name),
    })
}
