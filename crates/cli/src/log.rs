//! Writes the log to standard error on a thread of its own.
//!
//! A full disk, or a reader that has died or stalled, then costs only lines of the log. A node
//! would otherwise abort or hang at its next event, which is often the election that needs it.

use std::{
    fmt,
    io::{self, IsTerminal, Write},
    sync::{Condvar, Mutex, MutexGuard},
    time::Duration,
};

use meterline_host::secrets;
use tracing_subscriber::{
    EnvFilter,
    field::RecordFields,
    fmt::format::{DefaultFields, FormatFields, Writer},
};

/// Lines are dropped while this many bytes wait.
const MAX_WAITING: usize = 4 << 20;
/// How long a process that is ending waits for its last lines to be written.
const LAST_LINES: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { bytes: Vec::new(), dropped: 0, is_writing: false });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    bytes: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object on each line
    Json,
}

/// Each write is one whole line.
pub struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock();
        if queue.bytes.len() < MAX_WAITING {
            queue.bytes.extend(line);
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Escapes the control characters in an event's fields. They may quote a stranger's text, which could
/// otherwise add lines to the log or command the terminal.
struct EscapedFields;

impl<'w> FormatFields<'w> for EscapedFields {
    fn format_fields<R: RecordFields>(&self, mut writer: Writer<'w>, fields: R) -> fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        text.chars().try_for_each(|it| {
            if it.is_control() {
                write!(writer, "{}", it.escape_debug())
            } else {
                writer.write_char(it)
            }
        })
    }
}

/// Begins to collect the log, filtered by `RUST_LOG`. Nothing is written before [`start_writing`].
pub fn collect(is_node: bool, format: LogFormat) {
    let default = if is_node { "info,openraft=off" } else { "warn,meterline_keeper=info" };
    let log = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_default_env().unwrap_or_else(|_| default.into()))
        .with_writer(|| Lines);
    match format {
        LogFormat::Text => {
            log.fmt_fields(EscapedFields).with_ansi(io::stderr().is_terminal()).init()
        }
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
}

pub fn start_writing() {
    let abort = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        finish();
        abort(panic);
    }));
    std::thread::spawn(|| {
        loop {
            let waited = CHANGED.wait_while(lock(), |queue| queue.bytes.is_empty());
            let empty = Queue { bytes: Vec::new(), dropped: 0, is_writing: true };
            let taken = std::mem::replace(&mut *waited.expect("a panic aborts"), empty);
            let lines = String::from_utf8_lossy(&taken.bytes);
            let _ = io::stderr().write_all(secrets::mask(&lines).as_bytes());
            if taken.dropped > 0 {
                tracing::warn!(
                    lines = taken.dropped,
                    "dropped lines of the log, which is read too slowly"
                );
            }
            lock().is_writing = false;
            CHANGED.notify_all();
        }
    });
}

/// Waits a moment for what has been logged to be written.
pub fn finish() {
    let is_behind = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
    drop(CHANGED.wait_timeout_while(lock(), LAST_LINES, is_behind));
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().expect("a panic aborts")
}
