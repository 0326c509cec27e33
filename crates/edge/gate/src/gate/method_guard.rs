//! Keeps a `_method` in a request's body from buying a dearer route's work.
//!
//! Frameworks that obey it read the whole body before they choose a handler. So a body is passed on
//! as it comes, and is broken off before the piece that names such a method.
//!
//! Each framework reads forms, multipart bodies and JSON in its own way. This undoes all of their
//! escapes and ignores their structure, so that it finds whatever any of them would.

use std::{
    io::{self, Write},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use flate2::write::{MultiGzDecoder, ZlibDecoder};
use http_body_util::BodyExt;
use hyper::{
    body::{Frame, SizeHint},
    header::{CONTENT_ENCODING, CONTENT_TYPE},
};

use crate::http::{Body, BodyError, NextFrame};

/// No method's name is longer.
const MAX_WORD_BYTES: usize = 20;
/// Anyone can have a free route's body decompressed, so beyond that size it may grow only by this factor.
const ALWAYS_DECODED: usize = 256 << 10;
const MAX_GROWTH: usize = 64;

/// The methods that cost more at a request's path than its own does. It goes with the request.
#[derive(Clone)]
pub struct DearerMethods(pub Vec<&'static str>);

/// It is set once a body has named one of those, or cannot be checked.
pub type Alarm = Arc<OnceLock<()>>;

/// Has the request's body checked, if it could hold parameters and any method is dearer.
pub fn guard(request: &mut hyper::Request<Body>) -> Option<Alarm> {
    let DearerMethods(methods) =
        request.extensions_mut().remove().filter(|it: &DearerMethods| !it.0.is_empty())?;
    let values = |name| {
        request
            .headers()
            .get_all(name)
            .iter()
            .map(|it| String::from_utf8_lossy(it.as_bytes()).to_lowercase())
    };
    let kinds = String::from_iter(values(CONTENT_TYPE));
    if !(kinds.is_empty() || ["form", "multipart", "json"].iter().any(|it| kinds.contains(it))) {
        return None;
    }
    let codings = Vec::from_iter(values(CONTENT_ENCODING).filter(|it| it != "identity"));
    let is_form = kinds.is_empty() || kinds.contains("form") || kinds.contains("multipart");
    let raw = Finder { methods, is_form, ..Finder::default() };
    let decoded = match codings.join(",").trim() {
        "" => None,
        "gzip" | "x-gzip" => Some(Decoded::Gzip(MultiGzDecoder::new(raw.clone()))),
        "deflate" => Some(Decoded::Deflate(ZlibDecoder::new(raw.clone()))),
        _ => return Some(Alarm::new(().into())),
    };
    let (alarm, body) = (Alarm::default(), std::mem::take(request.body_mut()));
    *request.body_mut() = Guarded { body, raw, decoded, alarm: alarm.clone() }.boxed_unsync();
    Some(alarm)
}

enum Decoded {
    Gzip(MultiGzDecoder<Finder>),
    Deflate(ZlibDecoder<Finder>),
}

impl Decoded {
    /// Fails if the bytes name a dearer method, are damaged, or grow too much.
    fn check(&mut self, bytes: &[u8]) -> io::Result<()> {
        let more = bytes.len() * MAX_GROWTH;
        let decoder: &mut dyn Write = match self {
            Self::Gzip(it) => {
                it.get_mut().may_read += more;
                it
            }
            Self::Deflate(it) => {
                it.get_mut().may_read += more;
                it
            }
        };
        decoder.write_all(bytes).and_then(|()| decoder.flush())
    }
}

impl Write for Finder {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.has_read += bytes.len();
        match self.has_read > self.may_read.max(ALWAYS_DECODED) || self.finds(bytes) {
            true => Err(io::ErrorKind::InvalidData.into()),
            false => Ok(bytes.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Clone, Default)]
struct Finder {
    methods: Vec<&'static str>,
    /// The start of an escape such as `%5F` or `\u005f`.
    escape: Vec<u8>,
    word: Vec<u8>,
    has_parameter: bool,
    is_form: bool,
    /// How many decompressed bytes it has read, and how many the compressed ones allow.
    has_read: usize,
    may_read: usize,
}

impl Finder {
    /// Whether the word `_method` has come, and later on one of the methods.
    fn finds(&mut self, bytes: &[u8]) -> bool {
        // Without its zeros, UTF-16 reads as ASCII does. But PHP ends a name at one.
        bytes.iter().any(|&byte| if byte == 0 { self.check_word() } else { self.unescape(byte) })
            || self.is_at_method()
    }

    fn unescape(&mut self, byte: u8) -> bool {
        self.escape.push(byte);
        let plain = match self.escape[..] {
            [b'%' | b'\\'] | [b'\\', b'u'] => return false,
            [b'%', high, low] | [b'\\', b'u', _, _, high, low] if byte.is_ascii_hexdigit() => {
                hex::decode([high, low]).expect("both are hex digits")[0]
            }
            [b'%', ..] | [b'\\', b'u', ..] if byte.is_ascii_hexdigit() => return false,
            _ => byte,
        };
        self.escape.clear();
        self.read(plain)
    }

    fn read(&mut self, byte: u8) -> bool {
        if byte.is_ascii_alphanumeric() || b"_.-".contains(&byte) {
            self.word.extend((self.word.len() < MAX_WORD_BYTES).then_some(byte));
            return false;
        }
        // PHP joins the lines of a part's header.
        let is_in_name =
            matches!(&self.word[..], [b'_' | b'.', rest @ ..] if b"metho".starts_with(rest));
        if is_in_name && !self.has_parameter && b"\r\n".contains(&byte) {
            return false;
        }
        let is_found = self.check_word();
        self.word.clear();
        is_found
    }

    fn check_word(&mut self) -> bool {
        // In a form, PHP takes a dot in a name for an underscore.
        self.has_parameter |= self.word == b"_method" || (self.is_form && self.word == b".method");
        self.is_at_method()
    }

    fn is_at_method(&self) -> bool {
        self.has_parameter
            && self.methods.iter().any(|it| self.word.eq_ignore_ascii_case(it.as_bytes()))
    }
}

struct Guarded {
    body: Body,
    /// A framework that ignores `Content-Encoding` reads the bytes as they are.
    raw: Finder,
    decoded: Option<Decoded>,
    alarm: Alarm,
}

impl hyper::body::Body for Guarded {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> NextFrame<BodyError> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)?);
        if let Some(bytes) = frame.as_ref().and_then(Frame::data_ref)
            && (self.raw.finds(bytes)
                || self.decoded.as_mut().is_some_and(|it| it.check(bytes).is_err()))
        {
            let _ = self.alarm.set(());
            return Poll::Ready(Some(Err("the request's body names a dearer method".into())));
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dearer_method_is_found_in_any_spelling_wherever_the_body_is_cut() {
        let utf16 =
            String::from_iter(r#"{"\u005fmethod":"PUT"}"#.chars().flat_map(|it| [it, '\0']));
        let cases = [
            ("a=1&_method=PUT", true),
            ("a=%&+%5fm%65thod[]=p%55t&b", true),
            (".method=put", true),
            ("_method\0x=PUT", true),
            ("name=\"_me\r\nthod\"\r\nA: .\r\n\r\nPUT", true),
            (r#"{"a":"\\","\u005fmethod" : "P\u0055T"}"#, true),
            ("Content-Disposition: form-data; name=\"_me\\thod\"\r\nA: b\r\n\r\nPUT\r\n", true),
            (&utf16, true),
            ("_method=POST", false),
            (r#"{"payment_method":"put","method":"PUT"}"#, false),
        ];
        for (body, expected) in cases {
            for cut in 0..body.len() {
                let mut finder =
                    Finder { methods: vec!["PUT"], is_form: true, ..Finder::default() };
                let (start, end) = body.as_bytes().split_at(cut);
                assert_eq!(finder.finds(start) || finder.finds(end), expected, "{body} at {cut}");
            }
        }
    }
}
