//! A command's result, in words and as JSON.
//!
//! One rule decides the exit code (R3). Once a command has sent anything, only an answer that can
//! never stop being true is a failure. All else is unknown, and says how to ask again safely. What
//! the ledger has executed is reported as done, whatever fails afterwards.

use std::{
    fmt,
    io::{self, Write},
    process::ExitCode,
};

use anyhow::{Error, Result};
use meterline_client::ledger::Undecided;
use meterline_protocol::{Amount, encode, ledger::Action};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

#[derive(Serialize, Deserialize)]
pub struct Report {
    text: String,
    json: Value,
    code: u8,
}

impl Report {
    pub fn new(text: impl Into<String>, json: Value) -> Self {
        Self { text: text.into(), json, code: 0 }
    }

    pub fn failed(self) -> Self {
        Self { code: 1, ..self }
    }

    /// Neither done nor refused (R3), which a script must be able to tell from both.
    pub fn unknown(self) -> Self {
        Self { code: 3, ..self }
    }

    /// Adds the error that stopped a command to the report of what it had done by then.
    pub fn stopped_by(mut self, error: &Error) -> Self {
        let undecided = undecided_in(error);
        let is_unknown = undecided.is_some()
            || error.is::<Unfinished>()
            || matches!(error.downcast_ref(), Some(meterline_mirror::solana::Error::Undecided(_)))
            || error.downcast_ref().is_some_and(meterline_client::Error::is_unknown);
        let mut message = meterline_host::secrets::mask(&format!("{error:#}")).into_owned();
        if let Some(transaction) = undecided.map(|undecided| &undecided.transaction) {
            let encoded = hex::encode(encode(transaction));
            message += &if is_safe_to_repeat(&transaction.body.action) {
                ".\nRun the command again. That pays nothing twice.".into()
            } else if error.is::<HasMoreSteps>() {
                format!(
                    ".\nOnce you know the outcome, run the command again to finish it. \
                     Find out with: meterline resend {encoded}"
                )
            } else {
                format!(
                    ".\nDo not run the command again. Find out with: meterline resend {encoded}"
                )
            };
            self.json["transaction"] = json!(encoded);
        }
        self.text = format!("{}\n{message}", self.text.trim_end()).trim_start().into();
        self.json["error"] = json!(message);
        if !is_unknown {
            return self.failed();
        }
        self.json["outcome"] = json!("unknown");
        self.unknown()
    }

    pub fn of_error(error: &Error) -> Self {
        Self::new("", json!({})).stopped_by(error)
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn code(&self) -> ExitCode {
        self.code.into()
    }
}

/// The context of an error that came after a command may have changed something. It makes the
/// outcome unknown, and its words say what to do next.
#[derive(Debug)]
pub struct Unfinished(pub &'static str);

impl fmt::Display for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)
    }
}

fn undecided_in(error: &Error) -> Option<&Undecided> {
    error.chain().find_map(|cause| cause.downcast_ref::<Box<Undecided>>()).map(Box::as_ref)
}

#[derive(Debug)]
struct HasMoreSteps;

impl fmt::Display for HasMoreSteps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the command has not finished")
    }
}

/// An error of a command that has more to do after a transaction, and that skips what is done.
pub fn with_steps_left(error: Error) -> Error {
    if undecided_in(&error).is_some() { error.context(HasMoreSteps) } else { error }
}

/// An error that came after the operator asked a hub for a change, which is safe to ask for again.
pub fn after_asking_the_hub(error: meterline_client::Error) -> Error {
    use meterline_client::Error::{Frozen, Hub, TooManyRules};
    match &error {
        Frozen(_) | TooManyRules(_) => error.into(),
        Hub { trouble, .. } if trouble.is_lasting() => error.into(),
        _ => Error::new(error)
            .context(Unfinished("the hub may have made the change, so run the same command again")),
    }
}

/// Whether the action takes all that is due, so that a second one finds nothing left to pay. Such
/// an action is often only one step of its command, which sending it again would not finish.
fn is_safe_to_repeat(action: &Action) -> bool {
    matches!(
        action,
        Action::Claim { .. }
            | Action::Present { .. }
            | Action::Reserve { .. }
            | Action::Settle { .. }
            | Action::AdvanceStore { .. }
            | Action::SetFloat { .. }
            | Action::SetRefundCeiling { .. }
            | Action::LockCounts { .. }
            | Action::RequestWithdrawal { amount: Amount::MAX, .. }
            | Action::BeginMove { .. }
            | Action::OpenAccount { deposit: Amount::ZERO, .. }
            | Action::FinishMove { .. }
            | Action::Withdraw { .. }
            | Action::Refund { .. }
            | Action::Freeze { .. }
            | Action::ProveFraud(_)
    )
}

pub fn print(report: Result<Report>, as_json: bool) -> Result<ExitCode> {
    let report = match report {
        Err(error) if as_json => Report::of_error(&error),
        report => report?,
    };
    let text = if as_json { report.json.to_string() } else { report.text };
    // What is done stays done if nobody reads of it, as when the other end of a pipe has closed.
    if let Err(error) = writeln!(io::stdout(), "{}", text.trim_end()) {
        let _ = writeln!(io::stderr(), "cannot print the result ({error}): {text}");
    }
    Ok(report.code.into())
}

/// `1234567` as `1,234,567`.
pub fn grouped(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

pub fn units(amount: Amount) -> String {
    grouped(amount.0)
}
