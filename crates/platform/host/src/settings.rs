//! Reads files of settings. No error quotes a line or a value, since any of them may be a secret.

use std::{io, ops::Range};

use serde::de::DeserializeOwned;
use toml::{
    Spanned,
    de::{DeTable, DeValue},
};

use crate::{secrets, text};

/// Only the settings named in `for_secrets` may hold a password or an API key. Any other could
/// become a file's name, or be shown to others.
pub fn parse<T: DeserializeOwned>(file: &[u8], for_secrets: &[&str]) -> io::Result<T> {
    let text = &*text::decode(file);
    let table = DeTable::parse(text).map_err(|error| at(text, error.span(), error.message()))?;
    let root = Spanned::new(table.span(), DeValue::Table(table.into_inner()));
    if let Some(span) = undecoded(&root) {
        return Err(at(text, Some(span), "this is not UTF-8: save the file in that encoding"));
    }
    let is_misplaced = |Leaf { name, value, .. }: &Leaf| {
        let is_path = name.ends_with("file") || matches!(*name, "folder" | "data");
        value.is_some_and(if is_path { secrets::is_no_path } else { secrets::holds_secret })
    };
    if let Some(leaf) = leaves("", &root, for_secrets).into_iter().find(is_misplaced) {
        let why = "this looks like a secret or its URL, which does not belong in this setting";
        return Err(at(text, Some(leaf.span), why));
    }
    toml::from_str(text).map_err(|error| {
        let wrong = error.span().unwrap_or(0..text.len());
        let values = leaves("", &root, &[]).into_iter().filter(|it| wrong.contains(&it.span.start));
        let mut message = values.fold(error.message().to_owned(), |message, leaf| {
            let hide =
                if for_secrets.contains(&leaf.name) { secrets::hide } else { secrets::unquote };
            hide(&message, leaf.value.unwrap_or(&text[leaf.span]))
        });
        let name = text.get(wrong).unwrap_or_default().trim_matches(['"', '\'']);
        if message.starts_with("unknown field") && !secrets::is_name(name) {
            message = secrets::hide(&message, name);
        }
        at(text, error.span(), &message)
    })
}

/// The first name or string with bytes that could not be decoded. Those in a comment do no harm.
fn undecoded(value: &Spanned<DeValue>) -> Option<Range<usize>> {
    let check = |text: &str, span| text.contains(char::REPLACEMENT_CHARACTER).then_some(span);
    match value.get_ref() {
        DeValue::Table(table) => table
            .iter()
            .find_map(|(name, it)| check(name.get_ref(), name.span()).or_else(|| undecoded(it))),
        DeValue::Array(list) => list.iter().find_map(undecoded),
        other => check(other.as_str()?, value.span()),
    }
}

/// A value that is neither a table nor a list.
struct Leaf<'a> {
    name: &'a str,
    /// It is `None` unless the value is a string.
    value: Option<&'a str>,
    span: Range<usize>,
}

fn leaves<'a>(name: &'a str, value: &'a Spanned<DeValue>, except: &[&str]) -> Vec<Leaf<'a>> {
    match value.get_ref() {
        _ if except.contains(&name) => Vec::new(),
        DeValue::Table(table) => {
            table.iter().flat_map(|(name, it)| leaves(name.get_ref(), it, except)).collect()
        }
        DeValue::Array(list) => list.iter().flat_map(|it| leaves(name, it, except)).collect(),
        other => vec![Leaf { name, value: other.as_str(), span: value.span() }],
    }
}

/// An error that gives its line and column, and the setting with which that line begins.
fn at(text: &str, span: Option<Range<usize>>, why: &str) -> io::Error {
    let why = secrets::mask(why);
    let Some(before) = span.filter(|it| it.end > 0).and_then(|it| text.get(..it.start)) else {
        return io::Error::other(why);
    };
    let start = before.rsplit('\n').next().unwrap_or_default();
    let (line, column) = (before.split('\n').count(), start.chars().count() + 1);
    let name = start.split_once('=').map(|(name, _)| name.trim());
    let name = name.filter(|it| it.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_'));
    let setting = name.map(|name| format!(", in `{name}`")).unwrap_or_default();
    io::Error::other(format!("TOML parse error at line {line}, column {column}{setting}: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_encoding_is_refused_unless_only_a_comment_shows_it() {
        let read = |file: &[u8]| parse::<toml::Table>(file, &[]).map_err(|it| it.to_string());
        assert_eq!(read(b"# m\xe9t\xe9o\na = 1"), read(b"a = 1"));
        for file in [&b"[[route]]\npath = \"/m\xe9t\xe9o\""[..], b"\n[\"m\xe9t\xe9o\"]\na = 1"] {
            let why = read(file).unwrap_err();
            assert!(why.contains("line 2") && why.contains("not UTF-8"), "{why}");
        }
    }
}
