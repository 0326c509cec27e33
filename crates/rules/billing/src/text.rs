//! Numbers in JSON.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize, de::Visitor};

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
        deserializer.deserialize_str(Digits(PhantomData))
    }
}

struct Digits<T>(PhantomData<T>);

impl<T: std::str::FromStr> Visitor<'_> for Digits<T> {
    type Value = Text<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a string")
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<Text<T>, E> {
        let number = text.parse().ok().filter(|_| !text.starts_with('+'));
        number.map(Text).ok_or_else(|| E::custom("expected a whole number in a string"))
    }
}
