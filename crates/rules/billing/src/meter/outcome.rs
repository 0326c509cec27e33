//! What a stream is charged, wherever it ends.

use meterline_protocol::Amount;

use super::{Meter, Report};
use crate::{BYTES_PER_TOKEN, Basis, Call, Format, Outcome, Usage};

impl Meter {
    /// What the call is charged for if it ends now.
    pub fn outcome(&self) -> Outcome {
        let reported_text = self.report.map_or(0, |report| report.text);
        let unreported_text = self.released.text.saturating_sub(reported_text);
        // A payer that has a prompt read and then has the server stopped must not get that for free.
        let was_stopped = self.is_counted && self.is_abandoned;
        match self.report {
            _ if self.may_leave_free => Outcome::default(),
            Some(report) if unreported_text == 0 => Outcome::reported(report.usage),
            None if unreported_text == 0 && !was_stopped => Outcome::default(),
            _ => Outcome { basis: Basis::Estimated, usage: self.estimate(unreported_text) },
        }
    }

    /// The most that the released events are worth.
    fn released_cost(&self) -> Amount {
        self.outcome().cost(&self.call.model).min(self.released.cover)
    }

    /// What a stream is charged if its rest is withheld for want of money.
    pub fn cost_if_withheld(&self) -> Amount {
        match self.has_released_after_report {
            _ if !self.has_released_text() => Amount::ZERO,
            true => self
                .released_cost()
                .saturating_sub(self.withheld_surplus())
                .max(self.released_share()),
            false => self.released_share(),
        }
    }

    /// A cover allows only one token for each later event, and many servers put several in one. This is
    /// the price of the withheld text's share of those others, by its bytes.
    fn withheld_surplus(&self) -> Amount {
        let surplus = self.outcome().usage.output.saturating_sub(self.events_with_text);
        let withheld = self.received_text - self.released.text;
        let tokens = u128::from(surplus) * u128::from(withheld) / u128::from(self.received_text);
        self.call.model.price_of_output(tokens as u64)
    }

    /// What a stream should be charged if the gateway's end stops it here. Without running
    /// counts a cover can be far too high, so the reported output is divided by the bytes of text.
    pub fn released_share(&self) -> Amount {
        if !self.is_counted && !self.has_released_text() {
            let prompt = Usage { output: 0, ..self.outcome().usage };
            return self.call.price(prompt).min(self.released_cost());
        }
        let Some(Report { usage, text, .. }) =
            self.report.filter(|report| !self.is_counted && report.text > self.released.text)
        else {
            return self.released_cost();
        };
        let output = u128::from(usage.output) * u128::from(self.released.text) / u128::from(text);
        self.call.price(Usage { output: output as u64, ..usage }).min(self.released_cost())
    }

    /// What the released events are worth to a payer that has left. The rest of the text holds at most
    /// a token in each byte, so any further ones are hidden reasoning that the first part has used.
    pub fn worth_if_left(&self) -> Amount {
        let (usage, unsent) = (self.outcome().usage, self.received_text - self.released.text);
        // Reported reasoning was hidden if the other tokens can account for all of the text.
        let is_hidden = |tokens: &u64| self.least_output <= usage.output.saturating_sub(*tokens);
        let hidden = self.counts.reasoning.filter(is_hidden).unwrap_or(0);
        let output = usage
            .output
            .saturating_sub(unsent)
            .max(hidden.saturating_add(self.released.least_output))
            .max(self.unreported_reasoning_and_text(usage.output));
        let least = match self.has_released_text() {
            true => self.call.price(Usage { output, ..usage }).min(self.released_cost()),
            false => Amount::ZERO,
        };
        self.released_share().max(least)
    }

    /// The part of `output` that came before the payer left, if the server does not count reasoning.
    /// A payer can pad the rest with any number of bytes, but not with time in which no token is made.
    fn unreported_reasoning_and_text(&self, output: u64) -> u64 {
        if self.counts.reasoning.is_some() || self.is_counted {
            return 0;
        }
        // Only this format's first event is sure to come before the reasoning.
        let start = self.started.filter(|_| self.call.format == Format::Messages);
        let before = self.released.arrived.saturating_sub(start.unwrap_or_default()).as_micros();
        let by_time =
            u128::from(output) * before / (before + self.unsent_time.0.as_micros()).max(1);
        output.saturating_sub(self.most_output - self.released.most_output).min(by_time as u64)
    }

    /// A server's failure costs its payer nothing, so this counts only the tokens that the text proves.
    fn estimate(&self, unreported_text: u64) -> Usage {
        if self.call.model.earned_at_first_byte && unreported_text > 0 {
            return self.worst_usage(self.released.arrived);
        }
        let Call { text_bytes, least_input, quote, .. } = self.call;
        let known = self.report.map(|report| report.usage).or(self.known_input);
        let [fresh, cached, ..] = self.call.model.rates();
        let usage = known.unwrap_or(if self.is_counted && self.is_abandoned {
            // Nothing was released, so this is only the work to write off.
            Usage { input: text_bytes / BYTES_PER_TOKEN, ..Usage::default() }
        } else if cached < fresh {
            Usage { cached: least_input, ..Usage::default() }
        } else {
            Usage { input: least_input, ..Usage::default() }
        });
        let reported = self.report.map_or(0, |report| report.least_output);
        let output =
            usage.output.saturating_add(self.released.least_output.saturating_sub(reported));
        Usage {
            output: output.min(quote.output_bound),
            ..known.unwrap_or(self.call.bounded(usage))
        }
    }
}
