//! The API keys of customers whom the provider bills in some other way.

use std::{collections::HashMap, fs, path::Path};

use anyhow::{Context, Result, bail, ensure};
use hyper::{HeaderMap, header::HeaderValue};
use sha2::{Digest, Sha256};

const MIN_KEY_BYTES: usize = 16;
/// Where the clients of OpenAI, Anthropic, Azure and Google put a key.
pub const KEY_HEADERS: [&str; 4] = ["authorization", "x-api-key", "api-key", "x-goog-api-key"];

/// By the hashes of their keys, so that the time of a lookup tells nothing of a key.
#[derive(Default)]
pub struct Customers(HashMap<[u8; 32], Customer>);

/// A customer's name, as the API is told it.
#[derive(Clone)]
pub struct Customer(pub HeaderValue);

impl Customers {
    /// No message quotes a line, which holds a key.
    pub fn read(path: &Path) -> Result<Self> {
        let about = format!("`api_key_file` {}", path.display());
        let mut customers = Self::default();
        for (line, number) in fs::read_to_string(path).context(about.clone())?.lines().zip(1..) {
            customers.add(line).with_context(|| format!("{about}, line {number}"))?;
        }
        Ok(customers)
    }

    fn add(&mut self, line: &str) -> Result<()> {
        let (key, name) = match Vec::from_iter(line.split_whitespace())[..] {
            [] => return Ok(()),
            [comment, ..] if comment.starts_with('#') => return Ok(()),
            [key, name] => (key, name.strip_prefix("name=").filter(|it| !it.is_empty())),
            _ => bail!("write a key, and then `name=NAME`"),
        };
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
