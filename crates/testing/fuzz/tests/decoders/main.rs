//! No bytes from a socket or a disk make a decoder panic or take much memory, and no value has two
//! encodings. The replicas' own formats are private, and are tried in `meterline-replica`.

mod hub;
mod ledger;
mod validator;

use futures_util::FutureExt;
use meterline_fuzz::{ALLOWANCE, bounded, cases};
use meterline_host::frame;
use meterline_protocol::hub::{MAX_REQUEST, Request};

#[test]
fn a_stream_of_frames() {
    cases(2000, |dice| {
        let mut valid = Vec::new();
        (0..4).for_each(|_| frame::put(&mut valid, &dice.value::<Request>()));
        let (bytes, mut understood) = (dice.spoil(valid), Vec::new());
        bounded(&bytes, ALLOWANCE, || {
            let (mut reader, mut stream) = (frame::Reader::new(MAX_REQUEST), &bytes[..]);
            while let Some(Ok(request)) = reader.next::<Request>(&mut stream).now_or_never() {
                frame::put(&mut understood, &request);
            }
        });
        assert!(bytes.starts_with(&understood));
    });
}
