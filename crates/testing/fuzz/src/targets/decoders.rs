//! Each message of the public protocols, and each command of a log.

use meterline_protocol::{LedgerId, hub, ledger, relay::Envelope, validator};

use crate::decode;

/// Returns how many decoders accepted the input.
pub fn run(input: &[u8]) -> u64 {
    let accepted = [
        decode::<hub::Request>(input).is_some(),
        decode::<hub::Reply>(input).is_some(),
        decode::<Envelope<hub::Request>>(input).is_some(),
        decode::<ledger::wire::Request>(input).is_some(),
        decode::<ledger::wire::Reply>(input).is_some(),
        decode::<validator::Request>(input).is_some(),
        decode::<validator::Reply>(input).is_some(),
        decode::<validator::proofs::Request>(input).is_some(),
        decode::<validator::proofs::Reply>(input).is_some(),
        decode::<meterline_escrow::Command>(input).is_some(),
        meterline_escrow::Command::decode(input).is_some(),
        decode::<Vec<meterline_settlement::Checked>>(input).is_some(),
        meterline_settlement::check(LedgerId::default(), input).is_ok(),
        ledger::Genesis::from_bytes(input).is_ok(),
    ];
    accepted.into_iter().map(u64::from).sum()
}
