//! Numbers in JSON.

use serde::{Deserialize, Serialize};

/// A number written as a string, since JavaScript rounds large ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Text<T>(pub T);

impl<T: std::fmt::Display> Serialize for Text<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: std::str::FromStr> Deserialize<'de> for Text<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let number = text.parse().ok().filter(|_| !text.starts_with('+'));
        let wrong = || serde::de::Error::custom("expected a whole number in a string");
        number.map(Self).ok_or_else(wrong)
    }
}
