//! Shows what a run is doing, on standard error: a live line on a terminal, and otherwise a
//! line for each stage and every ten seconds.

use std::{
    convert::Infallible,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::load::Progress;

pub struct Display {
    bar: ProgressBar,
    began: Instant,
    /// Whether it writes lines when there is no terminal.
    logs: bool,
}

impl Display {
    pub fn new(logs: bool) -> Self {
        let style =
            ProgressStyle::with_template("{spinner} {elapsed:>3} {prefix}  {wide_msg:.dim}");
        let bar = ProgressBar::new_spinner().with_style(style.expect("the template is sound"));
        bar.enable_steady_tick(Duration::from_millis(200));
        Self { bar, began: Instant::now(), logs }
    }

    pub fn stage(&self, stage: &str) {
        self.bar.set_prefix(stage.to_owned());
        self.log(stage);
    }

    pub async fn follow(&self, progress: &Progress) -> Infallible {
        let (mut seconds, mut before) = (tokio::time::interval(Duration::from_secs(1)), 0);
        let mut ticks = 0;
        loop {
            seconds.tick().await;
            let answered = progress.answered.load(Relaxed);
            let line = format!(
                "{} senders, {} answers, {} a second, {} waiting",
                HumanCount(progress.connected.load(Relaxed)),
                HumanCount(answered),
                HumanCount(answered - before),
                HumanCount(progress.waiting()),
            );
            ticks += 1;
            if ticks % 10 == 0 && (answered > before || progress.waiting() > 0) {
                self.log(&format!("  {line}"));
            }
            self.bar.set_message(line);
            before = answered;
        }
    }

    fn log(&self, line: &str) {
        if self.logs && self.bar.is_hidden() {
            eprintln!("{:6.1} s  {line}", self.began.elapsed().as_secs_f64());
        }
    }
}

impl Drop for Display {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
