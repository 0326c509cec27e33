//! Text as editors and shells save it.

use std::borrow::Cow;

/// Decodes UTF-8, or whatever encoding a byte order mark names. Bad bytes become U+FFFD.
pub fn decode(bytes: &[u8]) -> Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}
