//! Follows the structure of JSON as its bytes pass, for texts that are too long to keep.

use std::mem::take;

/// No key or value that matters is longer.
const MAX_WORD_BYTES: usize = 16;

#[derive(Default)]
pub struct Scanner {
    depth: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// The key or the plain value that is being read, with any quotes.
    word: Vec<u8>,
    /// The keys of the two outermost members that are open.
    keys: [Vec<u8>; 2],
}

/// `depth` is the number of containers around the value.
pub enum Step {
    /// A value that is a container begins.
    Opened { depth: usize },
    /// A value has ended, and so has its container if it `is_last`. `word` is the start of a plain one.
    Ended { depth: usize, word: Vec<u8>, is_last: bool },
}

impl Scanner {
    pub fn read(&mut self, byte: u8) -> Option<Step> {
        if self.is_in_string {
            // JSON has no line end in a string, so that was a quotation mark in a comment.
            self.is_in_string = !matches!(byte, b'\n' | b'\r') && (self.is_escaped || byte != b'"');
            self.is_escaped = !self.is_escaped && byte == b'\\';
            keep(&mut self.word, byte);
            return None;
        }
        let depth = self.depth;
        match byte {
            b':' if matches!(depth, 1 | 2) => self.keys[depth - 1] = take(&mut self.word),
            b'{' | b'[' => {
                self.word.clear();
                self.keys.iter_mut().skip(depth).for_each(Vec::clear);
                self.depth += 1;
                return Some(Step::Opened { depth });
            }
            b',' | b'}' | b']' if depth > 0 => {
                let is_last = byte != b',';
                self.depth -= usize::from(is_last);
                return Some(Step::Ended { depth, word: take(&mut self.word), is_last });
            }
            _ if byte.is_ascii_whitespace() => {}
            _ => {
                self.is_in_string = byte == b'"';
                keep(&mut self.word, byte);
            }
        }
        None
    }

    /// The keys, with their quotes, that lead to the last step's value at a depth of 1 or 2.
    pub fn keys(&self) -> [&[u8]; 2] {
        self.keys.each_ref().map(Vec::as_slice)
    }
}

pub fn keep(word: &mut Vec<u8>, byte: u8) {
    if word.len() < MAX_WORD_BYTES {
        word.push(byte);
    }
}
