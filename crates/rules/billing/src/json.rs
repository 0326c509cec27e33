//! Two ways of reading JSON that `serde_json::Value` does not offer.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

/// A value in which no object has a key twice. Parsers disagree on which of two such keys counts,
/// so the model server might read the value otherwise than the gateway did.
pub struct Unambiguous(pub Value);

struct UnambiguousVisitor;

impl<'de> Deserialize<'de> for Unambiguous {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(UnambiguousVisitor).map(Self)
    }
}

impl<'de> Visitor<'de> for UnambiguousVisitor {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let mut array = Vec::new();
        while let Some(Unambiguous(item)) = items.next_element()? {
            array.push(item);
        }
        Ok(array.into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value, A::Error> {
        let mut object = Map::new();
        while let Some((key, Unambiguous(value))) = entries.next_entry::<String, _>()? {
            // `serde_json` gives these a meaning of its own, also where a server repeats them.
            if key.starts_with("$serde_json::") {
                return Err(A::Error::custom(format!("the key `{key:.64}` is reserved")));
            }
            if object.contains_key(&key) {
                return Err(A::Error::custom(format!("the key `{key:.64}` appears twice")));
            }
            object.insert(key, value);
        }
        Ok(object.into())
    }
}

/// The text in an event's `delta`: that of all its strings, except labels such as `role`.
/// This runs for every token, so it allocates nothing.
#[derive(Clone, Copy, Default)]
pub struct TextSize {
    pub bytes: u64,
    pub words: u64,
}

impl TextSize {
    pub fn of(text: &str) -> Self {
        // Tokenizers first split at blanks, and where digits or punctuation stand between letters.
        let splits = |it: char| it.is_ascii() && !it.is_ascii_alphabetic() && it != '\'';
        let runs =
            |word: &str| word.split(splits).filter(|it| it.contains(char::is_alphabetic)).count();
        let words = text.split_ascii_whitespace().filter(|it| it.contains(char::is_alphanumeric));
        Self { bytes: text.len() as u64, words: words.map(|it| runs(it).max(1) as u64).sum() }
    }

    pub fn and(self, more: Self) -> Self {
        Self { bytes: self.bytes + more.bytes, words: self.words + more.words }
    }
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum DeltaKey {
    Role,
    Type,
    StopReason,
    StopSequence,
    Signature,
    #[serde(alias = "content", alias = "thinking", alias = "refusal", alias = "partial_json")]
    #[serde(alias = "tool_calls", alias = "function", alias = "function_call")]
    #[serde(alias = "name", alias = "arguments", alias = "custom", alias = "input")]
    Text,
    /// Some servers send the same text under both names.
    #[serde(alias = "reasoning_content")]
    Reasoning,
    /// It is not free, but the model may not have written it, so its words prove no tokens.
    #[serde(other)]
    Unknown,
}

impl<'de> Deserialize<'de> for TextSize {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Self::default())
    }
}

impl<'de> Visitor<'de> for TextSize {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_str<E>(self, text: &str) -> Result<Self, E> {
        Ok(Self::of(text))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(more) = items.next_element()? {
            self = self.and(more);
        }
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        let mut reasoning_words = 0;
        while let Some(key) = entries.next_key()? {
            match key {
                DeltaKey::Text => self = self.and(entries.next_value()?),
                DeltaKey::Reasoning => {
                    let Self { bytes, words } = entries.next_value()?;
                    self.bytes += bytes;
                    reasoning_words = words.max(reasoning_words);
                }
                DeltaKey::Unknown => self.bytes += entries.next_value::<Self>()?.bytes,
                _ => _ = entries.next_value::<IgnoredAny>()?,
            }
        }
        Ok(Self { words: self.words + reasoning_words, ..self })
    }
}
