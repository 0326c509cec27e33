//! Reads what a model server says of its usage, in a whole answer or in one event of a stream.

use std::ops::Range;

use meterline_protocol::Amount;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::value::RawValue;

use super::{BYTES_PER_TOKEN, Call, Format, Model, Quote, Usage, counts::Counts, json::TextSize};

/// Why an answer cannot be sold. A wallet would take its count for a false bill.
pub const BEYOND_BOUND: &str = "it counted more input than the prompt's bound, so its provider \
    must raise `template_tokens`, `image_tokens` or `context`";

/// Where the usage on a bill comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Basis {
    /// The server reported it.
    Reported,
    /// The server stopped with no report, so this is the least that the text can have taken.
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
    pub fn reported(usage: Usage) -> Self {
        Self { basis: Basis::Reported, usage }
    }

    pub fn cost(&self, model: &Model) -> Amount {
        if self.basis == Basis::None { Amount::ZERO } else { model.price(self.usage) }
    }
}

impl Call {
    /// The part of a usage that can be charged. The payer was promised the quote's bounds, whatever
    /// the server reports.
    pub fn bounded(&self, usage: Usage) -> Usage {
        let Quote { input_bound, output_bound, .. } = self.quote;
        let cached = usage.cached.min(input_bound);
        let written = usage.written.min(input_bound - cached);
        let input = usage.input.min(input_bound - cached - written);
        Usage { input, cached, written, output: usage.output.min(output_bound), ..usage }
    }

    /// Whether a usage has input beyond the bound, and that input has a price.
    pub fn is_beyond_bound(&self, usage: Usage) -> bool {
        usage.all_input() > self.quote.input_bound
            && self.model.price(Usage { output: self.bounded(usage).output, ..usage })
                > self.price(usage)
    }

    /// What the payer owes for a usage. It is never above the quote's `most`.
    pub fn price(&self, usage: Usage) -> Amount {
        self.model.price(self.bounded(usage))
    }

    pub fn price_of(&self, outcome: Outcome) -> Amount {
        Outcome { usage: self.bounded(outcome.usage), ..outcome }.cost(&self.model)
    }

    /// An estimate for work whose report cannot be read: about what the first payment was for.
    pub fn prepaid_outcome(&self) -> Outcome {
        let share = |tokens: u64| tokens.saturating_mul(self.model.prepay_percent) / 100;
        let bound = self.quote.input_bound;
        let input = (self.text_bytes / BYTES_PER_TOKEN).max(share(bound)).min(bound);
        let usage = Usage { input, output: share(self.quote.output_bound), ..Usage::default() };
        Outcome { basis: Basis::Estimated, usage }
    }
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
struct WithUsage<'a> {
    #[serde(borrow)]
    usage: Option<&'a RawValue>,
}

/// The usage in an answer that was not streamed. Zeros account for no answer, so they are no report.
pub fn usage_of_answer(format: Format, body: &[u8]) -> Option<Usage> {
    // A model can be made to write half a character, which must not make its work free.
    let text = String::from_utf8_lossy(body.trim_ascii());
    let usage = Event::parse(text.as_bytes())?.usage_counts(format, 1)?.usage(format)?;
    (usage != Usage::default()).then_some(usage)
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

/// The fields of a stream's event, or of a whole answer, that matter to billing, in any of the formats.
#[derive(Deserialize)]
pub struct Event<'a> {
    #[serde(rename = "type")]
    kind: Option<&'a str>,
    error: Option<IgnoredAny>,
    #[serde(borrow)]
    choices: Option<Vec<Choice<'a>>>,
    #[serde(default)]
    delta: TextSize,
    #[serde(borrow)]
    item: Option<&'a RawValue>,
    #[serde(borrow)]
    pub usage: Option<&'a RawValue>,
    #[serde(borrow)]
    pub timings: Option<&'a RawValue>,
    #[serde(borrow)]
    response: Option<&'a RawValue>,
    #[serde(borrow)]
    message: Option<&'a RawValue>,
    #[serde(borrow)]
    x_groq: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Choice<'a> {
    #[serde(default)]
    delta: TextSize,
    #[serde(default)]
    finish_reason: TextSize,
    #[serde(borrow)]
    usage: Option<&'a RawValue>,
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

    pub fn text(&self) -> TextSize {
        self.choices.iter().flatten().map(|choice| choice.delta).fold(self.delta, TextSize::and)
    }

    /// Whether it holds a whole piece of output. That mostly repeats deltas, but some servers send none.
    pub fn has_whole_output(&self) -> bool {
        let item_kind = || Event::parse(self.item?.get().as_bytes())?.kind;
        self.kind.is_some_and(|it| it.ends_with(".done") || it.ends_with(".partial_image"))
            && item_kind() != Some("reasoning")
    }

    /// How many of the call's answers this event says are finished.
    pub fn finished_answers(&self) -> u64 {
        let choices = self.choices.iter().flatten().filter(|it| it.finish_reason.bytes > 0).count();
        choices as u64 + u64::from(self.kind == Some("message_delta"))
    }

    /// The counts in the event's `usage`, or in that of the response, message or choice that it holds.
    /// A choice can speak only for a call that has no other of its `answers`.
    pub fn usage_counts(&self, format: Format, answers: u64) -> Option<Counts> {
        let in_holder = || {
            let holder = self.response.or(self.message).or(self.x_groq)?;
            serde_json::from_str::<WithUsage>(holder.get()).ok()?.usage
        };
        let in_choice = || match self.choices.as_deref()? {
            [choice] if answers == 1 => choice.usage,
            _ => None,
        };
        Counts::parse(format, self.usage.or_else(in_holder).or_else(in_choice)?.get())
    }

    pub fn timings_counts(&self) -> Option<Counts> {
        let timings: Timings = serde_json::from_str(self.timings?.get()).ok()?;
        let count = |number: i64| u64::try_from(number).unwrap_or(0);
        Some(Counts {
            input: Some(count(timings.prompt_n) + count(timings.cache_n)),
            cached: Some(count(timings.cache_n)),
            output: Some(count(timings.predicted_n)),
            ..Counts::default()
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
    fn a_whole_answers_usage_is_found_wherever_it_stands() {
        let cases = [
            (r#" {"id":1,"choices":[{"message":{}}],"usage":USAGE}"#, true),
            (r#"{"choices":[{"usage":USAGE}],"usage":null}"#, true),
            (r#"{"choices":[{}],"x_groq":{"usage":USAGE}}"#, true),
            (r#"{"choices":[{"usage":USAGE},{"usage":USAGE}]}"#, false),
            (r#"{"choices":[{"message":{"usage":USAGE}}]}"#, false),
            (r#"{"usage":{"prompt_tokens":0,"completion_tokens":0}}"#, false),
            (r#"{"usage":USAGE,"choices":["#, false),
        ];
        for (answer, has_usage) in cases {
            let body = answer.replace("USAGE", r#"{"prompt_tokens":20,"completion_tokens":5}"#);
            let expected = has_usage.then_some(Usage { input: 20, output: 5, ..Usage::default() });
            assert_eq!(usage_of_answer(Format::Chat, body.as_bytes()), expected, "{answer}");
        }
        let broken_text = b"{\"data\":\"\xc3\",\"usage\":{\"prompt_tokens\":2}}";
        assert_eq!(usage_of_answer(Format::Embeddings, broken_text).map(|it| it.input), Some(2));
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
