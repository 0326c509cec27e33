//! Whether a run's rate *holds*: the one standard by which rates are quoted and searched for.

use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

use super::SealReport;

const MEDIAN_P99_MS: f64 = 25.0;
const P99_MS: f64 = 50.0;
const ROOT_S: f64 = 10.0;
const DURATION_S: f64 = 60.0;

/// A reason why a rate does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Shortfall {
    Violations,
    Unserved,
    MedianP99,
    P99,
    LateRoot,
    TooShort,
}

/// The figures of a run that decide it. A wait of `None` is endless.
pub(super) struct Figures<'a> {
    pub has_violations: bool,
    pub unserved: u64,
    pub median_p99_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub seals: &'a [SealReport],
    pub hubs: usize,
    pub epoch_s: f64,
    /// Whether the run waited for its last roots.
    pub is_settled: bool,
    pub duration_s: f64,
}

impl Figures<'_> {
    pub fn shortfalls(&self) -> Vec<Shortfall> {
        let exceeds = |wait: Option<f64>, limit| wait.is_none_or(|ms| ms > limit);
        let is_late = |seal: &SealReport| match seal.to_ledger_s {
            Some(took) => took > ROOT_S,
            // A hub goes on sealing while its run is settled, and the last of that is not awaited.
            None if self.is_settled => seal.sealed_s < self.duration_s,
            None => seal.sealed_s + ROOT_S < self.duration_s,
        };
        // The next seal waits for the last root, which may be from before the run.
        let has_stopped_sealing = |hub: usize| {
            let seals = self.seals.iter().filter(|seal| usize::from(seal.hub.0) == hub);
            let last_s = seals.map(|seal| seal.sealed_s).fold(0.0, f64::max);
            last_s + self.epoch_s + ROOT_S < self.duration_s
        };
        let has_late_root =
            self.seals.iter().any(is_late) || (0..self.hubs).any(has_stopped_sealing);
        let all = [
            (Shortfall::Violations, self.has_violations),
            (Shortfall::Unserved, self.unserved > 0),
            (Shortfall::MedianP99, exceeds(self.median_p99_ms, MEDIAN_P99_MS)),
            (Shortfall::P99, exceeds(self.p99_ms, P99_MS)),
            (Shortfall::LateRoot, has_late_root),
            (Shortfall::TooShort, self.duration_s < DURATION_S),
        ];
        all.into_iter().filter_map(|(shortfall, applies)| applies.then_some(shortfall)).collect()
    }
}

impl Display for Shortfall {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        match self {
            Self::Violations => write!(f, "a promise was broken"),
            Self::Unserved => write!(f, "vouchers were unserved"),
            Self::MedianP99 => write!(f, "the median second's p99 is over {MEDIAN_P99_MS} ms"),
            Self::P99 => write!(f, "p99 is over {P99_MS} ms"),
            Self::LateRoot => write!(f, "a root was over {ROOT_S} s late"),
            Self::TooShort => write!(f, "the run is under {DURATION_S} s"),
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Epoch, HubId};

    use super::{Shortfall::*, *};

    fn seal(sealed_s: f64, to_ledger_s: Option<f64>) -> [SealReport; 1] {
        let (hub, epoch) = (HubId(0), Epoch(1));
        [SealReport { hub, epoch, sealed_s, to_root_s: None, to_ledger_s, blocks: None }]
    }

    #[test]
    fn a_rate_holds_up_to_each_limit_and_no_further() {
        let (timely, slow) = (seal(5.0, Some(10.0)), seal(5.0, Some(10.1)));
        let (lost, recent, after) = (seal(5.0, None), seal(55.0, None), seal(61.0, None));
        let edge = Figures {
            has_violations: false,
            unserved: 0,
            median_p99_ms: Some(25.0),
            p99_ms: Some(50.0),
            seals: &timely,
            hubs: 1,
            epoch_s: 45.0,
            is_settled: true,
            duration_s: 60.0,
        };
        let cases = [
            (Figures { ..edge }, None),
            (Figures { has_violations: true, ..edge }, Some(Violations)),
            (Figures { unserved: 1, ..edge }, Some(Unserved)),
            (Figures { median_p99_ms: Some(25.1), ..edge }, Some(MedianP99)),
            (Figures { p99_ms: Some(50.1), ..edge }, Some(P99)),
            (Figures { p99_ms: None, ..edge }, Some(P99)),
            (Figures { seals: &slow, ..edge }, Some(LateRoot)),
            (Figures { seals: &recent, ..edge }, Some(LateRoot)),
            (Figures { seals: &after, ..edge }, None),
            (Figures { seals: &lost, is_settled: false, ..edge }, Some(LateRoot)),
            (Figures { seals: &recent, is_settled: false, ..edge }, None),
            (Figures { seals: &[], ..edge }, Some(LateRoot)),
            (Figures { hubs: 2, ..edge }, Some(LateRoot)),
            (Figures { epoch_s: 44.0, ..edge }, Some(LateRoot)),
            (Figures { duration_s: 59.0, ..edge }, Some(TooShort)),
        ];
        for (case, (figures, expected)) in cases.iter().enumerate() {
            assert_eq!(figures.shortfalls(), Vec::from_iter(*expected), "case {case}");
        }
    }
}
