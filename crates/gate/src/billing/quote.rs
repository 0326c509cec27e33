//! What a call can cost at most, and what it must pay before it starts.
//!
//! Wallets work out the same figures from the price table, so this follows the pseudocode in
//! `docs/x402.md` exactly. `tests/quotes.json` holds examples for all implementations.

use meterline_protocol::Amount;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::{BYTES_PER_TOKEN, Format, Model, STEP_TOKENS, Usage};
use crate::x402::Text;

/// The kinds of part that become no more tokens than they have bytes.
const TEXT_PARTS: [&str; 9] = [
    "text",
    "input_text",
    "output_text",
    "refusal",
    "message",
    "function_call",
    "function_call_output",
    "tool_use",
    "tool_result",
];
const IMAGE_PARTS: [&str; 3] = ["image_url", "input_image", "image"];
/// Fields that make the server add stored text to the prompt.
const REFERENCE_FIELDS: [&str; 3] = ["previous_response_id", "conversation", "prompt"];
/// The most bytes that a number, `true`, `false` or `null` takes when it is written out.
const SCALAR_BYTES: u64 = 24;
/// The most bytes that a server and its template add to one tool, by filling in what it leaves out.
const TOOL_BYTES: u64 = 256;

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

/// The most tokens that a request's prompt can become. A token has at least one byte, so text is
/// bounded by its size. Anything else is bounded only by the model's context.
pub fn input_bound(model: &Model, format: Format, body: &Map<String, Value>, bytes: u64) -> u64 {
    let field = |name| body.get(name).unwrap_or(&Value::Null);
    let prompt = field(format.prompt_field());
    let prompts = match prompt {
        Value::Array(prompts) if format == Format::Embeddings => prompts.len().max(1) as u64,
        _ => 1,
    };
    let context = model.context.get().saturating_mul(prompts);
    if REFERENCE_FIELDS.iter().any(|&name| body.contains_key(name)) {
        return context;
    }
    let image_tokens = match (count_images(prompt, true), count_images(field("system"), false)) {
        (Some(0), Some(0)) => Some(0),
        (Some(first), Some(second)) => {
            model.image_tokens.map(|it| it.saturating_mul(first + second))
        }
        _ => None,
    };
    let Some(image_tokens) = image_tokens else { return context };
    let tool_count = field("tools").as_array().map_or(0, |tools| tools.len() as u64);
    let tools = body.get("tools").map_or(0, |it| indented_size(it, 0) + TOOL_BYTES * tool_count);
    (bytes + tools).saturating_add(model.template_tokens).saturating_add(image_tokens).min(context)
}

/// About the size of a request as compact JSON, without its images, files and sounds. Their bytes
/// say nothing of their tokens, so only this size gives an estimate of the input.
pub fn text_size(format: Format, body: &Map<String, Value>) -> u64 {
    size_of_members(body, |name| name == format.prompt_field() || name == "system")
}

/// `has_parts` says which members hold the parts of a prompt.
fn size_of_members(members: &Map<String, Value>, has_parts: impl Fn(&str) -> bool) -> u64 {
    let size = |(name, value): (&String, _)| name.len() as u64 + 4 + size(value, has_parts(name));
    1 + members.iter().map(size).sum::<u64>()
}

fn size(value: &Value, is_part: bool) -> u64 {
    match value {
        Value::Object(part) if is_part && !is_text(part, true) => 0,
        Value::Object(members) => size_of_members(members, |name| {
            is_part && ["content", "output", "audio"].contains(&name)
        }),
        Value::Array(items) => 1 + items.iter().map(|it| 1 + size(it, is_part)).sum::<u64>(),
        Value::String(text) => text.len() as u64 + 2,
        // As many as `true` has.
        _ => 4,
    }
}

fn is_text(part: &Map<String, Value>, is_message: bool) -> bool {
    match part.get("type").unwrap_or(&Value::Null) {
        Value::String(kind) => TEXT_PARTS.contains(&kind.as_str()),
        Value::Null => is_message && part.contains_key("role"),
        _ => false,
    }
}

pub(super) fn is_image(part: &Map<String, Value>) -> bool {
    part.get("type").and_then(Value::as_str).is_some_and(|kind| IMAGE_PARTS.contains(&kind))
}

/// Counts the images in a prompt. `None` means that it has some other part that is not text.
fn count_images(part: &Value, is_message: bool) -> Option<u64> {
    let part = match part {
        Value::Array(items) => return items.iter().map(|it| count_images(it, is_message)).sum(),
        Value::Object(part) => part,
        _ => return Some(0),
    };
    let field = |name| part.get(name).unwrap_or(&Value::Null);
    // vLLM takes a part with a `uuid` for media, whatever its `type` says.
    if !field("audio").is_null() || !field("uuid").is_null() {
        return None;
    }
    if is_image(part) {
        return Some(1);
    }
    if !is_text(part, is_message) {
        return None;
    }
    Some(count_images(field("content"), false)? + count_images(field("output"), false)?)
}

/// At least the bytes of a value when it is written with an indent of four, as chat templates write
/// tools. Indentation grows with the square of the depth, so a small schema can be a long prompt.
fn indented_size(value: &Value, depth: u64) -> u64 {
    let line = 4 * depth + 2;
    let nested = |item| indented_size(item, depth + 1);
    match value {
        Value::Object(entries) => {
            let entries = entries.iter().map(|(key, item)| key.len() as u64 + 4 + nested(item));
            2 * line + entries.sum::<u64>()
        }
        Value::Array(items) => 2 * line + items.iter().map(nested).sum::<u64>(),
        Value::String(text) => line + text.len() as u64 + 2,
        _ => line + SCALAR_BYTES,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::billing::Endpoint;

    #[derive(Deserialize)]
    struct Example {
        name: String,
        /// The gateway's configuration, from which it must make `prices`.
        server: crate::billing::Server,
        model: Model,
        prices: Value,
        body: String,
        call: Quote,
    }

    #[test]
    fn quotes_match_the_examples_that_wallets_are_tested_with() {
        let examples: Vec<Example> =
            serde_json::from_str(include_str!("../../tests/quotes.json")).unwrap();
        for Example { name, server, model, mut prices, body, call } in examples {
            let format = serde_json::from_value(prices["format"].clone()).unwrap();
            let endpoint = Endpoint::new(server, format, &[model]);
            prices["id"] = endpoint.prices_id().into();
            assert_eq!(endpoint.table(), &prices, "{name}");
            assert_eq!(endpoint.check(body.as_bytes()).unwrap().0.quote, call, "{name}");
        }
    }

    #[test]
    fn the_size_of_text_leaves_out_media_wherever_they_stand() {
        let data = "A".repeat(10_000);
        let image = json!({"type": "image", "source": {"type": "base64", "data": data}});
        let result = json!({"type": "tool_result", "content": [image]});
        let file = json!({"type": "file", "file": {"file_data": data}});
        let text = json!({"type": "text", "text": "a".repeat(1000)});
        let message = json!({"role": "user", "content": [text, image, result, file]});
        let body = json!({"messages": [message], "system": [image]});
        assert!((1000..1200).contains(&text_size(Format::Messages, body.as_object().unwrap())));
    }

    #[test]
    fn the_indented_size_is_never_below_the_real_one() {
        let deep = (0..40).fold(json!(0), |inner, _| json!([inner]));
        let wide = json!({"a": [1e300, -1, null, {}, []], "b": {"c": "héllo", "d": true}});
        for value in [deep, wide, json!([])] {
            let mut written = Vec::new();
            let indent = serde_json::ser::PrettyFormatter::with_indent(b"    ");
            value
                .serialize(&mut serde_json::Serializer::with_formatter(&mut written, indent))
                .unwrap();
            assert!(indented_size(&value, 0) >= written.len() as u64, "{value}");
        }
    }
}
