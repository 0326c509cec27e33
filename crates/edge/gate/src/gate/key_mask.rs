//! Hides the key in `upstream`'s query where an API repeats it, as many do in error pages and links.

use std::sync::Arc;

use bytes::Bytes;
use memchr::memmem;

/// A parameter with its value, as an answer may spell it, and the length of that value.
pub type Spelling = (Vec<u8>, usize);

/// It writes stars over the value, so that a body's length stays.
pub struct KeyMask {
    keys: Arc<[Spelling]>,
    /// The last bytes, which may be the start of one.
    held: Vec<u8>,
}

impl KeyMask {
    pub fn new(keys: &Arc<[Spelling]>) -> Option<Self> {
        (!keys.is_empty()).then(|| Self { keys: keys.clone(), held: Vec::new() })
    }

    pub fn held_bytes(&self) -> u64 {
        self.held.len() as u64
    }

    pub fn apply(&mut self, bytes: &[u8], is_last: bool) -> Bytes {
        let mut text = [&self.held, bytes].concat();
        for (key, value_bytes) in self.keys.iter() {
            for start in Vec::from_iter(memmem::find_iter(&text, key)) {
                text[start + key.len() - value_bytes..start + key.len()].fill(b'*');
            }
        }
        let starts = self.keys.iter().flat_map(|(key, _)| (1..key.len()).map(|end| &key[..end]));
        let held = starts.filter(|it| !is_last && text.ends_with(it)).map(<[u8]>::len).max();
        self.held = text.split_off(text.len() - held.unwrap_or(0));
        text.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gate::base_url::BaseUrl;

    #[test]
    fn only_the_key_is_hidden_wherever_the_answer_is_cut() {
        let base: BaseUrl =
            "http://a?author=Shakespeare&sort_key=created_at&api-version=2024-02-15-preview&key=01234%2B67".parse().unwrap();
        let rest = " author=Shakespeare&sort_key=created_at&api-version=2024-02-15-preview key=01";
        let sent = format!("?key=01234%2B67 key=01234+67 %3Fkey%3D01234%252B67{rest}");
        for cut in 0..sent.len() {
            let (mut mask, (start, end)) = (KeyMask::new(&base.keys).unwrap(), sent.split_at(cut));
            let got =
                [mask.apply(start.as_bytes(), false), mask.apply(end.as_bytes(), true)].concat();
            assert_eq!(
                got,
                format!("?key=********** key=******** %3Fkey%3D************{rest}").as_bytes()
            );
        }
    }
}
