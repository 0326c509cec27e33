//! Reads a `usage` object, however a server spells its counts and whichever of them overlap.

use serde::{Deserialize, Deserializer, de::Error};

use super::{Format, Usage};

/// The counts that a server has given so far. As in each format's own API, `input` leaves out the
/// cached and written tokens in Messages, and includes them in the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub input: Option<u64>,
    pub cached: Option<u64>,
    pub written: Option<u64>,
    pub written_5m: Option<u64>,
    pub output: Option<u64>,
    /// The part of the output that is reasoning, whether or not the text shows it.
    pub reasoning: Option<u64>,
}

impl Counts {
    /// The counts in a `usage` object.
    pub fn parse(format: Format, usage: &str) -> Option<Self> {
        Some(serde_json::from_str::<WireUsage>(usage).ok()?.counts(format))
    }

    /// A later report replaces an earlier one, field by field. But some servers write 0 for a count
    /// that they do not repeat, so a 0 stands only beside a count of the input.
    pub fn update(&mut self, later: Self, format: Format) {
        let counts_input = later.input.is_some_and(|it| it > 0);
        if format == Format::Messages && !counts_input && self.in_cache() == 0 {
            // The server learned of the cache only now, so its first count was of the whole prompt.
            self.input = self.input.map(|it| it.checked_sub(later.in_cache()).unwrap_or(it));
        }
        let newest = |earlier: Option<u64>, later| match later {
            Some(0) if !counts_input => earlier.or(later),
            _ => later.or(earlier),
        };
        self.input = newest(self.input, later.input);
        self.cached = newest(self.cached, later.cached);
        self.written = newest(self.written, later.written);
        self.written_5m = newest(self.written_5m, later.written_5m);
        self.reasoning = newest(self.reasoning, later.reasoning);
        self.output = newest(self.output, later.output);
    }

    /// The usage, if the server has given both its input and its output.
    pub fn usage(&self, format: Format) -> Option<Usage> {
        let output = if format == Format::Embeddings { 0 } else { self.output? };
        let cached = self.cached.unwrap_or(0);
        let written = self.written.unwrap_or(0);
        // A count that is too small to include another must have left it out.
        let without = |input: u64, part| input.checked_sub(part).unwrap_or(input);
        let input = match format {
            Format::Messages => self.input?,
            _ => without(without(self.input?, cached), written),
        };
        Some(Usage { input, cached, written, output, written_5m: self.written_5m.unwrap_or(0) })
    }

    fn in_cache(&self) -> u64 {
        self.cached.unwrap_or(0).saturating_add(self.written.unwrap_or(0))
    }
}

/// A count of tokens, which some servers write as `200.0`.
#[derive(Clone, Copy)]
struct Count(u64);

impl<'de> Deserialize<'de> for Count {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let number = f64::deserialize(from)?;
        if number < 0.0 || number.fract() != 0.0 {
            return Err(D::Error::custom("a count must be a whole number"));
        }
        Ok(Self(number as u64))
    }
}

/// A `usage` object in any of the formats. Proxies mix the names of all of them.
#[derive(Deserialize)]
struct WireUsage {
    prompt_tokens: Option<Count>,
    input_tokens: Option<Count>,
    completion_tokens: Option<Count>,
    output_tokens: Option<Count>,
    total_tokens: Option<Count>,
    prompt_tokens_details: Option<Details>,
    input_tokens_details: Option<Details>,
    completion_tokens_details: Option<Details>,
    output_tokens_details: Option<Details>,
    cache_read_input_tokens: Option<Count>,
    cache_creation_input_tokens: Option<Count>,
    cache_creation: Option<CacheCreation>,
    /// DeepSeek's name for the tokens read from the cache.
    prompt_cache_hit_tokens: Option<Count>,
    /// Moonshot's name for them.
    cached_tokens: Option<Count>,
}

/// How Anthropic divides the tokens that are written to the cache.
#[derive(Clone, Copy, Deserialize)]
struct CacheCreation {
    ephemeral_5m_input_tokens: Option<Count>,
}

#[derive(Clone, Copy, Default, Deserialize)]
struct Details {
    cached_tokens: Option<Count>,
    /// OpenAI's name for the tokens written to the cache.
    cache_write_tokens: Option<Count>,
    /// vLLM's name for them.
    created_cache_tokens: Option<Count>,
    /// LiteLLM's name for them.
    cache_creation_tokens: Option<Count>,
    cache_creation_input_tokens: Option<Count>,
    reasoning_tokens: Option<Count>,
}

/// One count that may stand under several names, of which those that a server does not use may be 0.
fn largest(names: impl IntoIterator<Item = Option<Count>>) -> Option<u64> {
    names.into_iter().flatten().map(|count| count.0).max()
}

impl WireUsage {
    fn counts(&self, format: Format) -> Counts {
        let mut counts = self.as_written();
        if let (Format::Messages, Some(Count(input))) = (format, self.input_tokens) {
            return Counts { input: Some(input), ..counts };
        }
        let total = self.total_tokens.map(|it| it.0).filter(|&total| total > 0);
        if format == Format::Embeddings {
            return Counts { input: counts.input.max(total), ..counts };
        }
        if let (Some(input), Some(output)) = (counts.input, counts.output) {
            let (more_input, more_output) = self.left_out(input, output, counts.in_cache(), total);
            counts.input = Some(input.saturating_add(more_input));
            counts.output = Some(output.saturating_add(more_output));
        }
        if format == Format::Messages {
            counts.input = counts.usage(Format::Chat).map(|it| it.input);
        }
        counts
    }

    fn as_written(&self) -> Counts {
        let details = [self.prompt_tokens_details, self.input_tokens_details];
        let details = details.map(Option::unwrap_or_default);
        let cached =
            [self.cache_read_input_tokens, self.prompt_cache_hit_tokens, self.cached_tokens];
        let written = details.into_iter().flat_map(|it| {
            [
                it.cache_write_tokens,
                it.created_cache_tokens,
                it.cache_creation_tokens,
                it.cache_creation_input_tokens,
            ]
        });
        Counts {
            input: largest([self.prompt_tokens, self.input_tokens]),
            cached: largest(cached.into_iter().chain(details.map(|it| it.cached_tokens))),
            written: largest(written.chain([self.cache_creation_input_tokens])),
            written_5m: largest(self.cache_creation.map(|it| it.ephemeral_5m_input_tokens)),
            reasoning: self.reasoning(),
            output: largest([self.completion_tokens, self.output_tokens]),
        }
    }

    fn reasoning(&self) -> Option<u64> {
        let details = [self.completion_tokens_details, self.output_tokens_details];
        largest(details.map(|it| it?.reasoning_tokens))
    }

    /// The tokens of input and of output that the server left out of those two counts. Some leave out
    /// the cache, and others the hidden reasoning. The total shows that.
    fn left_out(&self, input: u64, output: u64, in_cache: u64, total: Option<u64>) -> (u64, u64) {
        let reasoning = self.reasoning().unwrap_or(0);
        match total.map(|total| total.saturating_sub(input).saturating_sub(output)) {
            Some(rest) if rest == reasoning => (0, rest),
            Some(rest) if input == 0 => (rest, 0),
            Some(rest) if [0, reasoning].map(Some).contains(&rest.checked_sub(in_cache)) => {
                (in_cache, rest - in_cache)
            }
            Some(rest) => (0, rest),
            None if reasoning > output => (0, reasoning),
            None => (0, 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use Format::{Chat, Embeddings, Messages, Responses};

    /// The usage after these reports: input, cached, written and output.
    fn figures(format: Format, reports: &[Value]) -> Option<[u64; 4]> {
        let mut counts = Counts::default();
        for report in reports {
            counts.update(Counts::parse(format, &report.to_string())?, format);
        }
        counts.usage(format).map(|it| [it.input, it.cached, it.written, it.output])
    }

    #[test]
    fn a_chat_report_gives_four_counts_that_do_not_overlap() {
        let reasoning = |tokens| json!({"reasoning_tokens": tokens});
        // What the report has besides 700 tokens of prompt and 30 of completion.
        let cases = [
            (json!({"prompt_tokens_details": null, "total_tokens": 0}), [700, 0, 0, 30]),
            (
                json!({"total_tokens": 730, "completion_tokens_details": reasoning(20)}),
                [700, 0, 0, 30],
            ),
            (
                json!({"total_tokens": 730, "completion_tokens_details": reasoning(33)}),
                [700, 0, 0, 30],
            ),
            (
                json!({"total_tokens": 750, "completion_tokens_details": reasoning(20)}),
                [700, 0, 0, 50],
            ),
            (json!({"total_tokens": 1130}), [700, 0, 0, 430]),
            (json!({"completion_tokens_details": reasoning(400)}), [700, 0, 0, 430]),
            (
                json!({"prompt_cache_hit_tokens": 640, "prompt_cache_miss_tokens": 60}),
                [60, 640, 0, 30],
            ),
            (json!({"cached_tokens": 512}), [188, 512, 0, 30]),
            (
                json!({"prompt_tokens_details": {"cached_tokens": 10, "created_cache_tokens": 512}}),
                [178, 10, 512, 30],
            ),
            (
                json!({"cache_read_input_tokens": 100, "cache_creation_input_tokens": 500,
                       "prompt_tokens_details": {"cached_tokens": 100, "cache_creation_tokens": 500}}),
                [100, 100, 500, 30],
            ),
            (
                json!({"cached_tokens": 64, "prompt_tokens_details": {"cached_tokens": 0},
                       "input_tokens": 0, "output_tokens": 0}),
                [636, 64, 0, 30],
            ),
            // The count of the prompt leaves out the cache, or only what was written to it.
            (json!({"total_tokens": 930, "cache_read_input_tokens": 200}), [700, 200, 0, 30]),
            (json!({"cache_read_input_tokens": 9000}), [700, 9000, 0, 30]),
            (
                json!({"cached_tokens": 600, "cache_creation_input_tokens": 2000}),
                [100, 600, 2000, 30],
            ),
            (
                json!({"total_tokens": 1000, "cached_tokens": 200, "completion_tokens_details": reasoning(70)}),
                [700, 200, 0, 100],
            ),
        ];
        for (mut report, expected) in cases {
            report["prompt_tokens"] = 700.into();
            report["completion_tokens"] = 30.into();
            assert_eq!(figures(Chat, &[report.clone()]), Some(expected), "{report}");
        }
    }

    #[test]
    fn each_format_is_read_under_any_of_the_names_or_not_at_all() {
        let details = json!({"cached_tokens": 8, "cache_write_tokens": 2});
        let cases = [
            (
                Responses,
                json!({"input_tokens": 30, "output_tokens": 9, "input_tokens_details": details}),
                Some([20, 8, 2, 9]),
            ),
            (
                Responses,
                json!({"input_tokens": 3, "output_tokens": 9, "total_tokens": 52}),
                Some([3, 0, 0, 49]),
            ),
            (Responses, json!({"prompt_tokens": 30, "completion_tokens": 9}), Some([30, 0, 0, 9])),
            (
                Messages,
                json!({"input_tokens": 110, "output_tokens": 9, "cache_read_input_tokens": 3,
                       "cache_creation_input_tokens": 512, "prompt_tokens": 625, "total_tokens": 634}),
                Some([110, 3, 512, 9]),
            ),
            (
                Messages,
                json!({"prompt_tokens": 30, "completion_tokens": 9, "cached_tokens": 8}),
                Some([22, 8, 0, 9]),
            ),
            (Embeddings, json!({"prompt_tokens": 7, "total_tokens": 7}), Some([7, 0, 0, 0])),
            (Embeddings, json!({"total_tokens": 7}), Some([7, 0, 0, 0])),
            (Embeddings, json!({"prompt_tokens": 0, "total_tokens": 7}), Some([7, 0, 0, 0])),
            (Chat, json!({"prompt_tokens": 7.0, "completion_tokens": 2e1}), Some([7, 0, 0, 20])),
            (
                Chat,
                json!({"prompt_tokens": 0, "completion_tokens": 2, "total_tokens": 9}),
                Some([7, 0, 0, 2]),
            ),
            (Chat, json!({"prompt_tokens": 7}), None),
            (Chat, json!({"total_tokens": 7}), None),
            (Chat, json!({"prompt_tokens": 7, "completion_tokens": -1}), None),
            (Chat, json!({"prompt_tokens": 7, "completion_tokens": 0.5}), None),
            (Responses, json!(null), None),
        ];
        for (format, report, expected) in cases {
            assert_eq!(figures(format, std::slice::from_ref(&report)), expected, "{report}");
        }
    }

    #[test]
    fn a_message_delta_neither_erases_the_prompt_nor_counts_it_twice() {
        let report = |[input, cached, written]: [Option<u64>; 3], output: u64| {
            json!({"input_tokens": input, "cache_read_input_tokens": cached,
                   "cache_creation_input_tokens": written, "output_tokens": output})
        };
        // The input in `message_start`, that in `message_delta`, and that which is charged.
        let cases = [
            ([90, 800, 7].map(Some), [None; 3], [90, 800, 7]),
            ([90, 800, 7].map(Some), [Some(0); 3], [90, 800, 7]),
            ([90, 800, 7].map(Some), [0, 800, 7].map(Some), [90, 800, 7]),
            ([90, 800, 7].map(Some), [897, 0, 0].map(Some), [897, 0, 0]),
            ([Some(0); 3], [90, 800, 7].map(Some), [90, 800, 7]),
            ([Some(0); 3], [0, 800, 0].map(Some), [0, 800, 0]),
            ([Some(890), None, None], [None, Some(800), None], [90, 800, 0]),
            ([Some(90), None, None], [None, Some(800), None], [90, 800, 0]),
        ];
        for (start, delta, [input, cached, written]) in cases {
            let figures = figures(Messages, &[report(start, 1), report(delta, 40)]);
            assert_eq!(figures, Some([input, cached, written, 40]), "{start:?} {delta:?}");
        }
    }
}
