//! The run's clock, and when a stream sends.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use crate::workload::{Stream, Workload};

/// Microseconds since the warm-up began. Negative while the run is being prepared.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

pub fn unix_now() -> Micros {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}

impl Workload {
    /// The run's time for one of the file's, which count from the end of the warm-up.
    pub(crate) fn time(&self, after_warmup_s: f64) -> Micros {
        micros(self.warmup_s + after_warmup_s)
    }

    /// The part of the run that the figures cover.
    pub(crate) fn measured(&self) -> Range<Micros> {
        self.time(0.0)..self.time(self.duration_s)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    zero: Instant,
    zero_unix: Micros,
}

impl Clock {
    pub fn start() -> Self {
        Self { zero: Instant::now(), zero_unix: unix_now() }
    }

    /// One that starts at a date, which machines can agree on. It stands at 0 until then.
    pub fn starting_at(zero_unix: Micros) -> Self {
        let Self { zero: now, zero_unix: unix } = Self::start();
        let apart = Duration::from_micros(zero_unix.abs_diff(unix));
        Self { zero: if zero_unix > unix { now + apart } else { now - apart }, zero_unix }
    }

    /// The Unix time at which it starts.
    pub fn zero_unix(&self) -> Micros {
        self.zero_unix
    }

    pub fn now(&self) -> Micros {
        self.zero.elapsed().as_micros() as Micros
    }

    pub fn instant(&self, time: Micros) -> tokio::time::Instant {
        (self.zero + Duration::from_micros(time.max(0) as u64)).into()
    }

    pub fn of_instant(&self, instant: tokio::time::Instant) -> Micros {
        (instant.into_std() - self.zero).as_micros() as Micros
    }

    pub fn of_unix_ms(&self, unix_ms: u64) -> Micros {
        unix_ms as Micros * MILLISECOND - self.zero_unix
    }
}

/// How a stream's rate varies, as a map onto *load time*: a clock that stands still while the
/// stream is off and runs fast during a burst. In load time every stream is a steady one.
#[derive(Clone, Debug)]
pub struct Tempo {
    stretches: Arc<[Stretch]>,
    length: f64,
}

#[derive(Clone, Copy, Debug)]
struct Stretch {
    load_time: f64,
    time: f64,
    factor: f64,
}

impl Tempo {
    pub fn new(workload: &Workload, stream: &Stream) -> Self {
        let start = stream.start_s.unwrap_or(-workload.warmup_s);
        let stop = stream.stop_s.unwrap_or(f64::MAX).min(workload.duration_s);
        let mut changes = vec![(f64::MIN, 1.0)];
        if let Some(burst) = stream.burst {
            let starts = (1..).map(|n| f64::from(n) * burst.every_s).take_while(|at| *at < stop);
            changes.extend(starts.flat_map(|at| [(at, burst.factor), (at + burst.for_s, 1.0)]));
        }
        changes.push((f64::MAX, 0.0));
        let (mut stretches, mut length) = (Vec::new(), 0.0);
        for &[(from, factor), (to, _)] in changes.array_windows() {
            let (from, to) = (from.max(start), to.min(stop));
            if from < to && factor > 0.0 {
                let time = workload.warmup_s + from;
                stretches.push(Stretch { load_time: length, time, factor });
                length += (to - from) * factor;
            }
        }
        Self { stretches: stretches.into(), length }
    }

    /// Seconds of load time in the whole run.
    pub fn length(&self) -> f64 {
        self.length
    }

    /// When `load_time` comes, if the stream lasts that long.
    pub fn time(&self, load_time: f64) -> Option<Micros> {
        if load_time >= self.length {
            return None;
        }
        let after = self.stretches.partition_point(|stretch| stretch.load_time <= load_time);
        let stretch = self.stretches[after - 1];
        Some(((stretch.time + (load_time - stretch.load_time) / stretch.factor) * 1e6) as Micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::plain_with;

    #[test]
    fn load_time_follows_starts_stops_and_bursts() {
        let burst = "burst = { every_s = 4, for_s = 1, factor = 3 }";
        for (stream, load_time, expected_s) in [
            ("", 0.0, Some(0.0)),
            ("", 9.5, Some(9.5)),
            ("", 10.0, None),
            ("start_s = 2\nstop_s = 3", 0.5, Some(3.5)),
            ("start_s = 2\nstop_s = 3", 1.0, None),
            (burst, 5.0, Some(5.0)),
            (burst, 6.5, Some(5.5)),
            (burst, 8.0, Some(6.0)),
            (burst, 12.5, Some(9.5)),
            (burst, 14.0, None),
        ] {
            let workload = plain_with("", stream).unwrap();
            let time = Tempo::new(&workload, &workload.streams[0]).time(load_time);
            assert_eq!(time, expected_s.map(micros), "{stream} at {load_time}");
        }
    }
}
