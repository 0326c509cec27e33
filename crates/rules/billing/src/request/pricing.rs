//! Quotes a request, for the gateway and for a wallet that has only the price table.

use std::{collections::BTreeMap, sync::Arc};

use serde::Deserialize;
use serde_json::{Map, Value};

use super::{BadRequest, history, parse, positive_number};
use crate::{
    Format, Model, Quote,
    model::TableRow,
    prompt,
    quote::{Extent, Prepay},
    x402::Bill,
};

/// What a route's quotes depend on, besides the model.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Pricing {
    pub format: Format,
    #[serde(default)]
    pub running_counts: bool,
    #[serde(default)]
    pub streams_pay_most: bool,
}

pub struct Measures {
    pub quote: Quote,
    pub streams: bool,
    pub answers: u64,
    /// The client's limit on the tokens of one answer.
    pub asked: Option<u64>,
    /// The limit that holds.
    pub limit: u64,
    /// Whether the server keeps a running count of this call.
    pub is_counted: bool,
}

impl Pricing {
    pub fn measure(
        &self,
        model: &Model,
        fields: &Map<String, Value>,
        body_bytes: u64,
    ) -> Result<Measures, BadRequest> {
        let streams = match fields.get("stream") {
            None => false,
            Some(Value::Bool(streams)) => *streams,
            Some(_) => return Err(BadRequest::Invalid("`stream` must be true or false".into())),
        };
        let answers = positive_number(fields, "n")?.unwrap_or(1);
        if answers > model.max_n.get() {
            return Err(BadRequest::Invalid(format!("`n` may be at most {}", model.max_n)));
        }
        let limits = self.format.limit_fields().iter().map(|name| positive_number(fields, name));
        let asked = limits.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().min();
        let most = if self.format == Format::Embeddings { 0 } else { model.max_output.get() };
        let limit = asked.unwrap_or(most).min(most);

        // Servers keep a running count for each answer apart, so only a single answer can use it.
        let is_counted = self.running_counts && streams && answers == 1;
        let prepay = if streams && self.streams_pay_most {
            Prepay::Everything
        } else if is_counted {
            Prepay::Input
        } else {
            Prepay::WholeCall
        };
        let input_bound =
            prompt::input_bound(model, self.format, self.streams_pay_most, fields, body_bytes);
        let quote = Quote::new(model, &Extent { body_bytes, input_bound, limit, answers }, prepay);
        Ok(Measures { quote, streams, answers, asked, limit, is_counted })
    }
}

/// The price table of a 402, as a wallet reads it.
#[derive(Debug)]
pub struct PriceTable {
    pricing: Pricing,
    models: BTreeMap<String, Arc<Model>>,
}

/// A request that a wallet has quoted.
#[derive(Clone, Debug)]
pub struct Priced {
    model: Arc<Model>,
    pub quote: Quote,
    pub streams: bool,
}

impl PriceTable {
    /// Reads the body of a 402.
    pub fn of_offer(body: &[u8]) -> Option<Self> {
        let prices = &serde_json::from_slice::<Value>(body).ok()?["prices"];
        let models = prices["models"].as_object()?.iter().filter_map(|(name, row)| {
            Some((name.clone(), Arc::new(TableRow::deserialize(row).ok()?.into_model(name))))
        });
        Some(Self { pricing: Pricing::deserialize(prices).ok()?, models: models.collect() })
    }

    /// It is `None` if the table has no price for this request, or the request is malformed.
    pub fn quote(&self, body: &[u8]) -> Option<Priced> {
        let (_, fields) = parse(body).ok()?;
        let model = self.models.get(fields.get("model")?.as_str()?)?.clone();
        let mut items = fields.get("input").and_then(Value::as_array).into_iter().flatten();
        let Pricing { format, streams_pay_most, .. } = self.pricing;
        if format == Format::Responses && !streams_pay_most && items.any(history::is_reference) {
            return None;
        }
        let Measures { quote, streams, .. } =
            self.pricing.measure(&model, &fields, body.len() as u64).ok()?;
        Some(Priced { model, quote, streams })
    }
}

impl Priced {
    /// What is wrong with the call's bill. Within the bounds, a false count cannot be detected.
    pub fn fault_in(&self, bill: Option<&Bill>) -> Option<String> {
        let Some(Bill { call: Some(call), charged, .. }) = bill else {
            return Some("it is missing or malformed".into());
        };
        let Quote { input_bound, output_bound, .. } = self.quote;
        let (input, output) = (call.outcome.usage.all_input(), call.outcome.usage.output);
        let price = call.outcome.cost(&self.model);
        if charged.0 > price {
            Some(format!("it charges {} for usage whose price is {price}", charged.0))
        } else if output > output_bound {
            Some(format!("it counts {output} tokens of output, and the limit was {output_bound}"))
        } else if input > input_bound {
            Some(format!("it counts {input} tokens of input, of {input_bound} at most"))
        } else {
            None
        }
    }
}
