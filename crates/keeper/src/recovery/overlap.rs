//! Which of a pair's overlapping attempts the hub can have accepted. This module does no I/O.
//!
//! A pair's accepted steps form one chain, each beginning at the total of the last. So an attempt was
//! accepted only if a chain of attempts leads from it to the next total that the pair is known to have had.

use meterline_protocol::{Amount, AttemptId, Submission};

use super::pair_record::Group;

/// The totals between which an attempt's step may lie.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    attempt: AttemptId,
    /// With no price, the step begins at whatever total the pair had.
    from: Option<Amount>,
    to: Amount,
}

impl From<&Submission> for Span {
    fn from(&Submission { voucher, attempt, price }: &Submission) -> Self {
        let from = price.map(|price| voucher.total.saturating_sub(price));
        Self { attempt, from, to: voucher.total }
    }
}

impl Span {
    pub fn can_be_above(&self, total: Amount) -> bool {
        self.to > total && self.from.is_none_or(|from| from >= total)
    }

    fn can_begin_below(&self, total: Amount) -> bool {
        self.from.is_none_or(|from| from < total)
    }

    /// Whether both may claim the same money. Two attempts at the very same step do not compete.
    pub fn competes_with(&self, other: &Self) -> bool {
        let is_same = self.to == other.to && self.from == other.from;
        !is_same && self.can_begin_below(other.to) && other.can_begin_below(self.to)
    }

    fn can_follow(&self, other: &Self) -> bool {
        self.to > other.to && self.from.is_none_or(|from| from == other.to)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The hub accepted another attempt in its place.
    Displaced,
    /// The hub has shown that it accepted this attempt, as a step of this size.
    Accepted(Amount),
    /// No other attempt can have any of its money.
    Alone,
    /// The hub may have accepted others, in its place or for a part of its sum. Nothing can tell.
    Shared(Group),
}

/// The pair's total has been `below` and `reached`, and no known step lies between `asked` and either.
/// `others` are the unanswered attempts above `below`.
pub fn judge(asked: Span, others: &[Span], below: Amount, reached: Amount) -> Verdict {
    let mut all = Vec::from_iter(others.iter().chain([&asked]).filter(|it| it.to <= reached));
    all.sort_by_key(|it| std::cmp::Reverse(it.to));
    let mut possible: Vec<&Span> = Vec::new();
    for &span in &all {
        if span.to == reached || possible.iter().any(|next| next.can_follow(span)) {
            possible.push(span);
        }
    }
    if possible.iter().any(|it| it.attempt == asked.attempt) {
        gather(&asked, possible, below)
    } else if possible.iter().any(|it| it.to > asked.to && it.competes_with(&asked)) {
        Verdict::Displaced
    } else {
        // Steps that the store does not remember lie between, so nothing is ruled out.
        gather(&asked, all, below)
    }
}

/// Groups `asked` with its rivals among `rest`, and with theirs.
fn gather<'a>(asked: &'a Span, mut rest: Vec<&'a Span>, below: Amount) -> Verdict {
    rest.retain(|it| it.attempt != asked.attempt);
    let (mut members, mut done) = (vec![asked], 0);
    while let Some(&member) = members.get(done) {
        members.extend(rest.extract_if(.., |it| it.competes_with(member)));
        done += 1;
    }
    if members.len() == 1 {
        return Verdict::Alone;
    }
    members.sort_by_key(|it| (it.to, it.attempt.0));
    Verdict::Shared(Group {
        from: members.iter().map(|it| it.from.unwrap_or(below)).fold(asked.to, Amount::min),
        to: members.iter().map(|it| it.to).fold(asked.to, Amount::max),
        attempts: members.iter().map(|it| it.attempt).collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attempt_is_displaced_only_if_nothing_can_follow_it_and_another_explains_the_total() {
        let span = |id, from: Option<u64>, to| Span {
            attempt: AttemptId([id; 8]),
            from: from.map(Amount),
            to: Amount(to),
        };
        let (first, second, whole) =
            (span(1, Some(0), 10), span(2, Some(10), 30), span(3, Some(0), 30));
        let (lower, upper) = (span(4, None, 10), span(5, None, 30));
        let shared = |spans: &[Span]| {
            let attempts = spans.iter().map(|it| it.attempt).collect();
            Verdict::Shared(Group { from: Amount(0), to: Amount(30), attempts })
        };
        for (asked, others, reached, verdict) in [
            (first, vec![whole], 30, Verdict::Displaced),
            (whole, vec![first], 30, Verdict::Alone),
            (first, vec![whole], 10, Verdict::Alone),
            (first, vec![whole], 40, shared(&[first, whole])),
            (first, vec![second], 30, Verdict::Alone),
            (first, vec![second, whole], 30, shared(&[first, second, whole])),
            (whole, vec![first, second], 30, shared(&[first, second, whole])),
            (
                whole,
                vec![first, second, span(7, Some(30), 40)],
                40,
                shared(&[first, second, whole]),
            ),
            (whole, vec![span(6, Some(0), 30)], 30, Verdict::Alone),
            (upper, vec![lower], 30, shared(&[lower, upper])),
            (lower, vec![upper], 30, shared(&[lower, upper])),
        ] {
            let found = judge(asked, &others, Amount::ZERO, Amount(reached));
            assert_eq!(found, verdict, "{asked:?} {others:?}");
        }
    }
}
