//! Reads what a model server says of its usage, in a whole answer or in one event of a stream.

use std::ops::Range;

use meterline_protocol::Amount;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::value::RawValue;

use super::{BYTES_PER_TOKEN, Call, Format, Model, Quote, Usage, json::TextBytes};

/// Where the usage on a bill comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Basis {
    /// The server reported it.
    Reported,
    /// The server stopped with no report, so the gateway estimated it.
    Estimated,
    /// The server failed and nothing was released, so the call is free.
    #[default]
    None,
}

/// What a call is charged for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub basis: Basis,
    pub usage: Usage,
}

impl Outcome {
    pub(crate) fn reported(usage: Usage) -> Self {
        Self { basis: Basis::Reported, usage }
    }

    pub(crate) fn cost(&self, model: &Model) -> Amount {
        if self.basis == Basis::None { Amount::ZERO } else { model.price(self.usage) }
    }
}

impl Call {
    /// The part of a usage that can be charged. The payer was promised the quote's bounds, whatever
    /// the server reports.
    pub(crate) fn bounded(&self, usage: Usage) -> Usage {
        let Quote { input_bound, output_bound, .. } = self.quote;
        let cached = usage.cached.min(input_bound);
        let written = usage.written.min(input_bound - cached);
        let input = usage.input.min(input_bound - cached - written);
        Usage { input, cached, written, output: usage.output.min(output_bound) }
    }

    /// What the payer owes for a usage. It is never above the quote's `most`.
    pub(crate) fn price(&self, usage: Usage) -> Amount {
        self.model.price(self.bounded(usage))
    }

    /// An estimate for work whose report cannot be read: about what the first payment was for.
    pub(crate) fn prepaid_outcome(&self) -> Outcome {
        let share = |tokens: u64| tokens.saturating_mul(self.model.prepay_percent) / 100;
        let bound = self.quote.input_bound;
        let input = (self.text_bytes / BYTES_PER_TOKEN).max(share(bound)).min(bound);
        let usage = Usage { input, output: share(self.quote.output_bound), ..Usage::default() };
        Outcome { basis: Basis::Estimated, usage }
    }
}

/// The counts that a server has given so far, in its own terms.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    input: Option<u64>,
    cached: Option<u64>,
    written: Option<u64>,
    output: Option<u64>,
}

impl Counts {
    /// A later report replaces an earlier one, field by field.
    pub fn update(&mut self, later: Self) {
        self.input = later.input.or(self.input);
        self.cached = later.cached.or(self.cached);
        self.written = later.written.or(self.written);
        self.output = later.output.or(self.output);
    }

    /// The usage, if the server has given both its input and its output.
    pub fn usage(&self, format: Format) -> Option<Usage> {
        let output = if format == Format::Embeddings { 0 } else { self.output? };
        let cached = self.cached.unwrap_or(0);
        let written = self.written.unwrap_or(0);
        // OpenAI's input count includes the cached and written tokens. Anthropic's leaves them out.
        let input = match format {
            Format::Messages => self.input?,
            _ => self.input?.saturating_sub(cached).saturating_sub(written),
        };
        Some(Usage { input, cached, written, output })
    }
}

/// A `usage` object in any of the formats.
#[derive(Deserialize)]
struct WireUsage {
    prompt_tokens: Option<u64>,
    completion_tokens: Option<u64>,
    prompt_tokens_details: Option<InputDetails>,
    input_tokens: Option<u64>,
    output_tokens: Option<u64>,
    input_tokens_details: Option<InputDetails>,
    cache_read_input_tokens: Option<u64>,
    cache_creation_input_tokens: Option<u64>,
}

#[derive(Default, Deserialize)]
struct InputDetails {
    cached_tokens: Option<u64>,
    /// OpenAI's name for the tokens written to the cache.
    cache_write_tokens: Option<u64>,
    /// vLLM's name for them.
    created_cache_tokens: Option<u64>,
}

/// llama.cpp's running counts. A count that it does not have yet is -1.
#[derive(Deserialize)]
struct Timings {
    prompt_n: i64,
    #[serde(default)]
    cache_n: i64,
    predicted_n: i64,
}

#[derive(Deserialize)]
struct WithUsage {
    usage: Option<WireUsage>,
}

impl WireUsage {
    fn counts(self, format: Format) -> Counts {
        let (input, output, details) = match format {
            Format::Chat | Format::Embeddings => {
                (self.prompt_tokens, self.completion_tokens, self.prompt_tokens_details)
            }
            Format::Responses => (self.input_tokens, self.output_tokens, self.input_tokens_details),
            Format::Messages => {
                return Counts {
                    input: self.input_tokens,
                    cached: self.cache_read_input_tokens,
                    written: self.cache_creation_input_tokens,
                    output: self.output_tokens,
                };
            }
        };
        let details = details.unwrap_or_default();
        let written = details.cache_write_tokens.or(details.created_cache_tokens);
        Counts { input, cached: details.cached_tokens, written, output }
    }
}

/// The usage in an answer that was not streamed.
pub fn usage_of_answer(format: Format, body: &[u8]) -> Option<Usage> {
    let WithUsage { usage } = serde_json::from_slice(body).ok()?;
    usage?.counts(format).usage(format)
}

/// The counts in a `usage` object by itself.
pub fn counts_of_usage(format: Format, usage: &[u8]) -> Option<Counts> {
    Some(serde_json::from_slice::<WireUsage>(usage).ok()?.counts(format))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// Anthropic's `message_start`, whose usage counts the input alone.
    Start,
    /// The chat event that has no choices, and only reports usage.
    OnlyUsage,
    /// The event with which a whole answer ends.
    Last,
    Error,
    Other,
}

/// The fields of a stream's event that matter to billing, in any of the formats.
#[derive(Deserialize)]
pub struct Event<'a> {
    #[serde(rename = "type")]
    kind: Option<&'a str>,
    error: Option<IgnoredAny>,
    choices: Option<Vec<Choice>>,
    #[serde(default)]
    delta: TextBytes,
    #[serde(borrow)]
    pub usage: Option<&'a RawValue>,
    #[serde(borrow)]
    pub timings: Option<&'a RawValue>,
    #[serde(borrow)]
    response: Option<&'a RawValue>,
    #[serde(borrow)]
    message: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Choice {
    #[serde(default)]
    delta: TextBytes,
}

impl<'a> Event<'a> {
    pub fn parse(data: &'a [u8]) -> Option<Self> {
        // Checking all of the text at once is faster than checking each string.
        let text = str::from_utf8(data).ok()?;
        // Serde would take a list for the fields in their order, and those have no keys.
        if !text.starts_with('{') {
            return None;
        }
        serde_json::from_str(text).ok()
    }

    pub fn kind(&self) -> EventKind {
        let has_no_choices = self.choices.as_ref().is_some_and(Vec::is_empty);
        match self.kind {
            _ if self.error.is_some() => EventKind::Error,
            Some("error" | "response.failed") => EventKind::Error,
            Some("message_start") => EventKind::Start,
            Some("message_stop" | "response.completed" | "response.incomplete") => EventKind::Last,
            _ if has_no_choices && self.usage.is_some() => EventKind::OnlyUsage,
            _ => EventKind::Other,
        }
    }

    pub fn text_bytes(&self) -> u64 {
        self.delta.0 + self.choices.iter().flatten().map(|choice| choice.delta.0).sum::<u64>()
    }

    /// The counts in the event's `usage`, or in that of the response or message that it holds.
    pub fn usage_counts(&self, format: Format) -> Option<Counts> {
        let usage = match self.usage {
            Some(usage) => serde_json::from_str::<WireUsage>(usage.get()).ok()?,
            None => {
                let holder = self.response.or(self.message)?;
                serde_json::from_str::<WithUsage>(holder.get()).ok()?.usage?
            }
        };
        Some(usage.counts(format))
    }

    pub fn timings_counts(&self) -> Option<Counts> {
        let timings: Timings = serde_json::from_str(self.timings?.get()).ok()?;
        let count = |number: i64| u64::try_from(number).unwrap_or(0);
        Some(Counts {
            input: Some(count(timings.prompt_n) + count(timings.cache_n)),
            cached: Some(count(timings.cache_n)),
            written: None,
            output: Some(count(timings.predicted_n)),
        })
    }
}

/// Where a member of the object `data` lies, together with one comma beside it. `value` must be
/// borrowed from `data`, and its key must have no quotation mark in it.
pub fn member_span(data: &[u8], value: &RawValue) -> Range<usize> {
    let value_start = value.get().as_ptr().addr() - data.as_ptr().addr();
    let value_end = value_start + value.get().len();
    let key_start =
        memchr::memrchr_iter(b'"', &data[..value_start]).nth(1).expect("a member has a key");
    let before = data[..key_start].trim_ascii_end();
    if before.ends_with(b",") {
        return before.len() - 1..value_end;
    }
    let after = data[value_end..].trim_ascii_start();
    key_start..data.len() - after.strip_prefix(b",").unwrap_or(after).len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_format_gives_four_counts_that_do_not_overlap() {
        use Format::*;
        let cases = [
            (
                Chat,
                r#"{"prompt_tokens":20,"completion_tokens":5,"prompt_tokens_details":null}"#,
                Some([20, 0, 0, 5]),
            ),
            (
                Chat,
                r#"{"prompt_tokens":622,"completion_tokens":5,"prompt_tokens_details":{"cached_tokens":10,"created_cache_tokens":512}}"#,
                Some([100, 10, 512, 5]),
            ),
            (
                Responses,
                r#"{"input_tokens":30,"output_tokens":9,"input_tokens_details":{"cached_tokens":8,"cache_write_tokens":2}}"#,
                Some([20, 8, 2, 9]),
            ),
            (
                Messages,
                r#"{"input_tokens":110,"output_tokens":9,"cache_read_input_tokens":3,"cache_creation_input_tokens":512}"#,
                Some([110, 3, 512, 9]),
            ),
            (Embeddings, r#"{"prompt_tokens":7,"total_tokens":7}"#, Some([7, 0, 0, 0])),
            (Chat, r#"{"prompt_tokens":7}"#, None),
            (Chat, r#"{"prompt_tokens":7,"completion_tokens":-1}"#, None),
            (Responses, "null", None),
        ];
        for (format, usage, expected) in cases {
            let usage =
                usage_of_answer(format, format!(r#"{{"id":1,"usage":{usage}}}"#).as_bytes());
            assert_eq!(usage.map(|it| [it.input, it.cached, it.written, it.output]), expected);
        }
    }

    #[test]
    fn a_member_is_removed_wherever_it_stands() {
        let cases = [
            (r#"{"a":1,"usage":{"b":2}}"#, r#"{"a":1}"#),
            (r#"{"a": 1 , "usage" : {} , "b": 2}"#, r#"{"a": 1  , "b": 2}"#),
            (r#"{"usage":{}, "a":"\"usage\":{}"}"#, r#"{ "a":"\"usage\":{}"}"#),
            (r#"{"usage":{}}"#, "{}"),
        ];
        for (data, expected) in cases {
            let usage = Event::parse(data.as_bytes()).unwrap().usage.unwrap();
            let span = member_span(data.as_bytes(), usage);
            assert_eq!([&data[..span.start], &data[span.end..]].concat(), expected);
        }
    }
}
