//! What a hub leaves on disk. If this changes, so must the version in the replica's `format.rs`.

use meterline_protocol::{Epoch, Hash, HubId, LedgerId, encode};

use super::*;

#[test]
fn the_bytes_of_commands_and_checkpoints_never_change() {
    let mut hub = Hub::with_deposits(&[100, 200]);
    let payments = [payment(0, 1, 5, 1), payment(0, 1, 9, 2), payment(1, 2, 7, 3)];
    hub.submit(payments.map(Checked::Signed).into());
    let root = hub.seal(4).unwrap();
    hub.pay(payment(1, 0, 8, 4));
    let priced = Payment { price: Some(Amount(6)), ..payments[0] };
    let commands = [
        Command::Vouchers(vec![Checked::Signed(priced), Checked::KeyUnknown(AccountIndex(7))]),
        hub.next_block(vec![opened(2, 300)]),
        Command::Seal { epoch: Epoch(2), at_ms: 8 },
        Command::Computed { replica: 1, root },
        Command::Terms(meterline_escrow::Terms {
            limits: meterline_escrow::Limits { pairs: 9, pairs_per_account: 10, retry_horizon: 11 },
            lease_ms: 12,
            name: Some((LedgerId([13; 8]), HubId(14))),
        }),
    ];
    hub.escrow.begin_checkpoint();
    let chunks: Vec<_> = std::iter::from_fn(|| hub.escrow.next_chunk()).collect();
    let digests = [encode(&commands), encode(&chunks)].map(|it| Hash::of(&[&it]).to_string());
    assert_eq!(
        digests,
        [
            "feb0cb2dbad8b51ee3f25a9ce953454c250e77b1967d2d4b7fefe7ec6d8dad2b",
            "6196cab08da17025b1617f49b30d3faf5554b5b7278f072ae8944c7d0e722262"
        ]
    );
}
