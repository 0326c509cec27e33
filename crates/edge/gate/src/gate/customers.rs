//! The API keys of customers whom the provider bills in some other way.

use std::{collections::HashMap, fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use hyper::{HeaderMap, header::HeaderValue};
use meterline_host::text;
use sha2::{Digest, Sha256};

const MIN_KEY_BYTES: usize = 16;
const QUOTES: [char; 2] = ['"', '\''];
/// Where the clients of OpenAI, Anthropic, Azure and Google put a key.
pub const KEY_HEADERS: [&str; 4] = ["authorization", "x-api-key", "api-key", "x-goog-api-key"];

/// By the hashes of their keys, so that the time of a lookup tells nothing of a key.
#[derive(Default)]
pub struct Customers(HashMap<[u8; 32], Customer>);

/// A customer's name, as the API is told it.
#[derive(Clone)]
pub struct Customer(pub HeaderValue);

/// The lines of a file of API keys, less its comments: each one's number, key and further words.
pub fn key_lines(text: &str) -> impl Iterator<Item = (usize, &str, Vec<&str>)> {
    (1..).zip(text.lines().flat_map(|line| line.split('\r'))).filter_map(|(number, line)| {
        // Files that were joined have a byte order mark in the middle.
        let words = line.split(|it: char| it.is_whitespace() || it == '\u{feff}');
        let mut words = words.filter(|it| !it.is_empty()).take_while(|it| !it.starts_with('#'));
        Some((number, words.next()?.trim_matches(QUOTES), words.collect()))
    })
}

impl Customers {
    /// No message quotes a line, which holds a key.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&fs::read(path)?);
        read().with_context(|| format!("`api_key_file` {}", path.display()))
    }

    fn parse(file: &[u8]) -> Result<Self> {
        let mut customers = Self::default();
        for (number, key, options) in key_lines(&text::decode(file)) {
            customers.add(key, &options).with_context(|| format!("line {number}"))?;
        }
        Ok(customers)
    }

    fn add(&mut self, key: &str, options: &[&str]) -> Result<()> {
        let [name] = options else { bail!("write a key, and then `name=NAME`") };
        let name = name
            .strip_prefix("name=")
            .map(|it| it.trim_matches(QUOTES))
            .filter(|it| !it.is_empty());
        ensure!(
            key.bytes().all(|it| it.is_ascii_graphic()),
            "the key has a character that is not ASCII, such as a curly quote or an invisible one"
        );
        ensure!(!key.ends_with([',', ';', ':']), "only a space may follow the key");
        ensure!(key.len() >= MIN_KEY_BYTES, "a key needs at least {MIN_KEY_BYTES} characters");
        let customer = Customer(name.context("write `name=NAME` after the key")?.parse()?);
        let before = self.0.insert(Sha256::digest(key).into(), customer);
        ensure!(before.is_none(), "the key is listed twice");
        Ok(())
    }

    pub fn find(&self, headers: &HeaderMap) -> Option<&Customer> {
        if self.0.is_empty() {
            return None;
        }
        KEY_HEADERS.iter().filter_map(|name| headers.get(*name)).find_map(|value| {
            let key = value.as_bytes().rsplit(|byte| *byte == b' ').next()?;
            self.0.get(&<[u8; 32]>::from(Sha256::digest(key)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "sk-0123456789abcdef";

    fn name_in(file: &[u8]) -> Result<Option<HeaderValue>> {
        let headers = HeaderMap::from_iter([("x-api-key".parse()?, KEY.parse()?)]);
        Ok(Customers::parse(file)?.find(&headers).map(|it| it.0.clone()))
    }

    #[test]
    fn a_listed_key_is_found_however_its_file_was_saved_or_else_the_file_is_refused() {
        for text in [
            format!("\u{feff}{KEY} name=acme\r\n"),
            format!("# ours\r{KEY}\tname=acme\r"),
            format!("other-{KEY} name=b\n\u{feff}{KEY}\u{a0}name=acme # monthly"),
            format!("\"{KEY}\" name='acme'"),
        ] {
            let utf16 = [0xfeff].into_iter().chain(text.encode_utf16()).flat_map(u16::to_le_bytes);
            for file in [text.clone().into_bytes(), utf16.collect()] {
                assert_eq!(name_in(&file).unwrap().expect(&text), "acme");
            }
        }
        for key in [format!("\u{201c}{KEY}\u{201d}"), format!("{KEY}\u{200b}"), format!("{KEY},")] {
            let error = format!("{:#}", name_in(format!("{key} name=a").as_bytes()).unwrap_err());
            assert!(error.contains("line 1") && !error.contains(KEY), "{error}");
        }
    }
}
