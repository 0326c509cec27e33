//! Keeps secrets out of messages and file names, wherever someone has typed them by mistake.

use std::{borrow::Cow, sync::LazyLock};

use regex_lite::Regex;

const HIDDEN: &str = "***";

/// The forms by which a secret shows itself. What the groups match is kept.
static SECRET: LazyLock<Regex> = LazyLock::new(|| {
    let forms = [
        // A URL's password, with and without the scheme.
        r#"(://[^\s:/"]*:)[^\s"]*(@)"#,
        r#"(\w:)[^\s"/][^\s"]*(@(?:localhost|[\w.-]+(?:/|:\d+\b|\.[a-z]{2})))"#,
        // A setting of libpq's, a variable, or a parameter of a query.
        r#"((?:password|secret\w*|[?&][\w-]*(?:key|token)) ?= ?)(?:'[^'"]*'|[^\s"&\\]+)"#,
        r"(\bbearer )[\w.~+/=-]{12,}",
        // A key has a long run with a digit, which a name that happens to begin so lacks.
        r"(\bsk[-_])[\w-]*(?:\d[a-z\d]{15}|[a-z\d]{15}\d)[\w-]*",
    ];
    Regex::new(&format!("(?i){}", forms.join("|"))).expect("it is a constant")
});

/// A key as its file has it: in hex, in base 58, or as Solana's list of bytes.
static KEY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^\s*([[:alnum:]]{64,}|\[[\d,\s]{64,}\]?)\s*$").expect("it is a constant")
});

/// The start of a database's URL that lacks its scheme.
static LOGIN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^[\w-]+:.+@").expect("it is a constant"));

/// A host with at most a scheme and a port.
static ADDRESS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^\s*([a-z]+://)?(localhost|[a-z\d-]+(\.[a-z\d-]+)+)(:\d+)?\s*$")
        .expect("it is a constant")
});

/// Hides whatever has the form of a password or an API key. JSON stays valid.
pub fn mask(text: &str) -> Cow<'_, str> {
    SECRET.replace_all(text, format!("${{1}}${{3}}${{5}}${{6}}${{7}}{HIDDEN}${{2}}${{4}}"))
}

pub fn holds_secret(text: &str) -> bool {
    SECRET.is_match(text)
}

/// Whether a text that was given as a path is more likely the secret that the file should hold.
pub fn is_no_path(text: &str) -> bool {
    holds_secret(text) || text.contains("://") || KEY.is_match(text) || LOGIN.is_match(text)
}

/// Whether a text that was given as a host and a port is more likely a secret.
pub fn is_no_address(text: &str) -> bool {
    let port = text.trim().rsplit_once(':').map(|(_, port)| port.parse::<u64>());
    !(ADDRESS.is_match(text) || port.is_some_and(|it| it.is_ok()) || text.parse::<u16>().is_ok())
        || text.contains('@')
}

/// Whether a word that was not understood looks like a mistyped option or setting, and may be shown.
pub fn is_name(word: &str) -> bool {
    let is_part = |it: &str| {
        it.len() <= 12 && (it.len() <= 4 || it.bytes().all(|byte| byte.is_ascii_alphabetic()))
    };
    word.len() <= 32 && word.split(['-', '_']).all(is_part)
}

/// Hides `value` where a parser's message quotes it, unless it is plainly an address. Any other value
/// that was not understood could be a secret.
pub fn unquote(message: &str, value: &str) -> String {
    if ADDRESS.is_match(value) { message.into() } else { hide(message, value) }
}

/// As [`unquote`], whatever the value looks like.
pub fn hide(message: &str, value: &str) -> String {
    let quoted = [format!("{value:?}"), format!("'{value}'"), format!("`{value}`")];
    quoted.iter().fold(message.into(), |message, it| message.replace(it, HIDDEN))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_are_masked_and_nothing_else_is() {
        for (text, masked) in [
            ("at postgres://u:p@s/s@h/db: no", "at postgres://u:***@h/db: no"),
            ("u:pass@db:5432/x", "u:***@db:5432/x"),
            ("host=h password='a b' user=u", "host=h password=*** user=u"),
            (r#"{"a":"\"http://h/?api-key=1\""}"#, r#"{"a":"\"http://h/?api-key=***\""}"#),
            ("Bearer 0123456789abc, sk-0123456789abcdef", "Bearer ***, sk-***"),
        ] {
            assert_eq!(mask(text), masked);
        }
        for text in [
            "postgres://user@host:5432/db",
            "tokens=5 key=ab12",
            "llama3:8b@sha256:1f",
            "llama3:8b@v1.2",
            "https://sk-gateway-production.example.com/sk_summarize_document_v2",
        ] {
            assert_eq!(mask(text), text);
        }
    }
}
