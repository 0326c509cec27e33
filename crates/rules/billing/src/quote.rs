//! What a call can cost at most, and what it must pay before it starts.
//!
//! Wallets work out the same figures from the price table, so this follows the pseudocode in
//! `docs/x402.md` exactly. `tests/quotes.json` holds examples for all implementations.

use meterline_protocol::Amount;
use serde::{Deserialize, Serialize};

use super::{BYTES_PER_TOKEN, Model, STEP_TOKENS, Usage};
use crate::text::Text;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Quote {
    /// The least that the call's funds must be when it starts.
    pub first: Text<Amount>,
    /// The most that the call can cost.
    pub most: Text<Amount>,
    pub input_bound: u64,
    pub output_bound: u64,
}

/// What the model's `prepay_percent` is a share of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prepay {
    /// The whole call, since the server would finish it for a payer who stops paying.
    WholeCall,
    /// The input alone, since a server with running counts can be stopped at any event.
    Input,
    /// No share is enough, since the answer could be fetched later without paying for it.
    Everything,
}

/// The figures of a request that decide its quote.
pub struct Extent {
    pub body_bytes: u64,
    pub input_bound: u64,
    /// The limit on the tokens of one answer.
    pub limit: u64,
    pub answers: u64,
}

impl Quote {
    pub(super) fn new(model: &Model, extent: &Extent, prepay: Prepay) -> Self {
        let Extent { body_bytes, input_bound, limit, answers } = *extent;
        let output_bound = limit.saturating_mul(answers);
        let worst = |output| model.price(model.dearest_usage(input_bound, output));
        // A step is never 0, since it is the proof of who is asking.
        let most = worst(output_bound).max(Amount(1));
        let share = match prepay {
            _ if model.prepay_percent == 100 => most,
            Prepay::Everything => most,
            Prepay::WholeCall => percent(most, model.prepay_percent),
            Prepay::Input => percent(worst(0), model.prepay_percent),
        };
        let estimate = model.price(Usage {
            input: body_bytes / BYTES_PER_TOKEN,
            output: limit.min(STEP_TOKENS),
            ..Usage::default()
        });
        let first = estimate.max(share).clamp(Amount(1), most);
        Self { first: Text(first), most: Text(most), input_bound, output_bound }
    }
}

pub(super) fn percent(amount: Amount, percent: u64) -> Amount {
    Amount(u64::try_from(u128::from(amount.0) * u128::from(percent) / 100).unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::{Endpoint, PriceTable};

    #[derive(Deserialize)]
    struct Example {
        name: String,
        /// The gateway's configuration, from which it must make `prices`.
        server: crate::Server,
        model: Model,
        prices: Value,
        body: String,
        /// It is `None` if the request is refused, and a wallet must send no payment.
        call: Option<Quote>,
    }

    #[test]
    fn quotes_match_the_examples_that_wallets_are_tested_with() {
        let examples: Vec<Example> =
            serde_json::from_str(include_str!("../tests/quotes.json")).unwrap();
        for Example { name, server, model, mut prices, body, call } in examples {
            let format = serde_json::from_value(prices["format"].clone()).unwrap();
            let endpoint = Endpoint::new(server, format, &[model]);
            prices["id"] = endpoint.prices_id().into();
            assert_eq!(endpoint.table(), &prices, "{name}");
            assert_eq!(endpoint.check(body.as_bytes()).ok().map(|it| it.0.quote), call, "{name}");
            let offer = serde_json::json!({"prices": prices}).to_string();
            let table = PriceTable::of_offer(offer.as_bytes()).unwrap();
            assert_eq!(table.quote(body.as_bytes()).map(|it| it.quote), call, "{name}");
        }
    }
}
