//! A command's result, in words and as JSON.

use std::{
    io::{self, Write},
    process::ExitCode,
};

use anyhow::Result;
use meterline_protocol::Amount;
use serde_json::{Value, json};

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
}

pub fn print(report: Result<Report>, as_json: bool) -> Result<ExitCode> {
    let report = match report {
        Err(error) if as_json => Report::new("", json!({ "error": format!("{error:#}") })).failed(),
        report => report?,
    };
    let text = if as_json { report.json.to_string() } else { report.text };
    writeln!(io::stdout(), "{}", text.trim_end())?;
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
