//! A model's prices and limits, and the price of a usage.

use std::{collections::BTreeMap, num::NonZeroU64};

use meterline_protocol::Amount;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::money::{Money, Rate};
use crate::text::Text;

const TOKENS_PER_RATE: u64 = 1_000_000;

/// Four counts of tokens that do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Input that was neither read from the cache nor written to it.
    pub input: u64,
    pub cached: u64,
    pub written: u64,
    /// Output, including hidden reasoning.
    pub output: u64,
    /// How many of the written tokens are kept for only five minutes. A bill has it beside the usage.
    #[serde(skip)]
    pub written_5m: u64,
}

impl Usage {
    pub fn all_input(&self) -> u64 {
        self.input.saturating_add(self.cached).saturating_add(self.written)
    }
}

/// One `[[model]]` of the gateway's configuration. `docs/providers.md` describes each setting.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    pub name: String,
    /// Its own server, which gets only its own headers.
    pub upstream: Option<String>,
    #[serde(default)]
    pub upstream_headers: BTreeMap<String, String>,
    input: Rate,
    cached: Option<Rate>,
    written: Option<Rate>,
    /// It is at most `written`, so wallets need not know it to bound a call.
    pub written_5m: Option<Rate>,
    /// A model without this price is sold only for embeddings.
    output: Option<Rate>,
    #[serde(default)]
    pub fee: Money,
    #[serde(default = "nonzero::<{ 1 << 20 }>")]
    pub context: NonZeroU64,
    #[serde(default = "nonzero::<4096>")]
    pub max_output: NonZeroU64,
    #[serde(default = "nonzero::<1>")]
    pub max_n: NonZeroU64,
    #[serde(default = "number::<10>")]
    pub prepay_percent: u64,
    /// The server never writes one answer faster than this.
    pub tokens_per_s: Option<NonZeroU64>,
    /// The most tokens that the chat template adds to a prompt.
    #[serde(default = "number::<512>")]
    pub template_tokens: u64,
    /// The most tokens that one image can become.
    pub image_tokens: Option<u64>,
    /// Whether a stream that fails with no report is charged its cover instead of an estimate.
    ///
    /// The provider then gains what the estimate misses, such as hidden reasoning, which was not measured.
    /// It is off because an honest payer would pay the cover for a server's crash. Turn it on if payers can
    /// make the server fail before its report. See `journal/decisions/paying-over-http.md`.
    #[serde(default)]
    pub earned_at_first_byte: bool,
    #[serde(default)]
    pub allow_fields: Vec<String>,
    #[serde(default)]
    pub allow_headers: Vec<String>,
    /// The beginnings of the names of further `anthropic-beta` features to accept.
    #[serde(default)]
    pub allow_betas: Vec<String>,
    /// The types of tool that the server would run which are left out of a request, and not refused.
    #[serde(default)]
    pub drop_tools: Vec<String>,
}

fn nonzero<const N: u64>() -> NonZeroU64 {
    const { NonZeroU64::new(N).unwrap() }
}

fn number<const N: u64>() -> u64 {
    N
}

impl Model {
    /// The prices of a million tokens of input, cached input, written input and output.
    pub fn rates(&self) -> [u64; 4] {
        let or_input = |rate: Option<Rate>| rate.unwrap_or(self.input).0;
        let output = self.output.map_or(0, |rate| rate.0);
        [self.input.0, or_input(self.cached), or_input(self.written), output]
    }

    pub fn generates_text(&self) -> bool {
        self.output.is_some()
    }

    pub fn allows(&self, field: &str) -> bool {
        self.allow_fields.iter().any(|allowed| allowed == field)
    }

    /// The fee plus the four products, rounded up once. It saturates, since a server can report
    /// any counts.
    pub fn price(&self, usage: Usage) -> Amount {
        let (rate, brief) =
            self.written_5m.map_or((0, 0), |rate| (rate.0, usage.written_5m.min(usage.written)));
        let counts = [usage.input, usage.cached, usage.written - brief, usage.output];
        let mut sum = u128::from(rate) * u128::from(brief);
        for (rate, count) in self.rates().into_iter().zip(counts) {
            sum = sum.saturating_add(u128::from(rate) * u128::from(count));
        }
        // This runs for every token, and dividing 128 bits is slow.
        let units = match u64::try_from(sum) {
            Ok(sum) => sum.div_ceil(TOKENS_PER_RATE),
            Err(_) => sum.div_ceil(TOKENS_PER_RATE.into()).try_into().unwrap_or(u64::MAX),
        };
        Amount(units.saturating_add(self.fee.0.0))
    }

    /// What `tokens` more of output add to a call's price, rounded up.
    pub fn price_of_output(&self, tokens: u64) -> Amount {
        self.price(Usage { output: tokens, ..Usage::default() }) - self.fee.0
    }

    /// The usage that costs the most for this many tokens in and out.
    pub fn dearest_usage(&self, input: u64, output: u64) -> Usage {
        let [fresh, cached, written, _] = self.rates();
        let usage = Usage { output, ..Usage::default() };
        if fresh >= cached.max(written) {
            Usage { input, ..usage }
        } else if written >= cached {
            Usage { written: input, ..usage }
        } else {
            Usage { cached: input, ..usage }
        }
    }

    /// This model's row of the price table that a 402 gives to wallets.
    pub fn table_row(&self) -> Value {
        let [input, cached, written, output] = self.rates().map(Text);
        let mut row = json!({
            "input": input,
            "cached": cached,
            "written": written,
            "output": output,
            "fee": Text(self.fee.0),
            "context": self.context,
            "maxOutput": self.max_output,
            "templateTokens": self.template_tokens,
            "imageTokens": self.image_tokens,
            "prepayPercent": self.prepay_percent,
        });
        if let Some(Rate(rate)) = self.written_5m {
            row["written5m"] = json!(Text(rate));
        }
        row
    }
}

/// What [`Model::table_row`] writes.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TableRow {
    input: Text<u64>,
    cached: Text<u64>,
    written: Text<u64>,
    output: Text<u64>,
    fee: Text<Amount>,
    context: NonZeroU64,
    max_output: NonZeroU64,
    template_tokens: u64,
    image_tokens: Option<u64>,
    prepay_percent: u64,
}

impl TableRow {
    /// The settings that a row lacks have no part in a quote or a price.
    pub fn into_model(self, name: &str) -> Model {
        Model {
            name: name.into(),
            upstream: None,
            upstream_headers: BTreeMap::new(),
            input: Rate(self.input.0),
            cached: Some(Rate(self.cached.0)),
            written: Some(Rate(self.written.0)),
            written_5m: None,
            output: Some(Rate(self.output.0)),
            fee: Money(self.fee.0),
            context: self.context,
            max_output: self.max_output,
            max_n: NonZeroU64::MAX,
            prepay_percent: self.prepay_percent,
            tokens_per_s: None,
            template_tokens: self.template_tokens,
            image_tokens: self.image_tokens,
            earned_at_first_byte: false,
            allow_fields: Vec::new(),
            allow_headers: Vec::new(),
            allow_betas: Vec::new(),
            drop_tools: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_is_the_fee_plus_four_products_rounded_up_once() {
        let text = "name='m'\ninput='$0.60 / 1M'\ncached='$0.07 / 1M'\noutput='$2.40 / 1M'\nfee=3";
        let model: Model = toml::from_str(text).unwrap();
        let cases = [
            ([0, 0, 0, 0], 3),
            ([1, 1, 0, 0], 4),
            ([0, 0, 10, 0], 9),
            ([1000, 1000, 1000, 1000], 3 + 600 + 70 + 600 + 2400),
            ([u64::MAX; 4], u64::MAX),
        ];
        for ([input, cached, written, output], price) in cases {
            assert_eq!(
                model.price(Usage { input, cached, written, output, written_5m: 5 }),
                Amount(price)
            );
        }
    }
}
