//! What a hub leaves on disk. If this changes, so must the version in the replica's `format.rs`.

use meterline_protocol::{
    Attestation, Epoch, Hash, HubId, LedgerId, encode,
    hub::Stamp,
    ledger::ValidatorInfo,
    rules::{ProviderRule, RatesPage, Rule, RuleChange},
};

use super::*;

#[test]
fn the_bytes_of_commands_and_checkpoints_never_change() {
    let mut hub = Hub::with_deposits(&[100, 200]);
    let payments = [payment(0, 1, 5, 1), payment(0, 1, 9, 2), payment(1, 2, 7, 3)];
    hub.submit(payments.map(Checked::Signed).into());
    let root = hub.seal(4).unwrap();
    hub.pay(payment(1, 0, 8, 4));
    let stamp = Stamp { voids: 28, is_repeat: true };
    hub.pay(Payment { stamp, ..payment(1, 1, 999, 5) });
    let priced = Payment { price: Some(Amount(6)), stamp, ..payments[0] };
    let commands = [
        Command::Format14Vouchers(vec![
            Checked::Signed(priced),
            Checked::KeyUnknown(AccountIndex(7)),
        ]),
        Command::Format14Vouchers(vec![Checked::KeyUnknownRepeat((&priced).into())]),
        hub.next_block(vec![opened(2, 300)]),
        Command::Seal { epoch: Epoch(2), at_ms: 8 },
        Command::Computed { replica: 1, root },
        Command::Terms(meterline_escrow::Terms {
            limits: meterline_escrow::Limits { retry_horizon: 11 },
            lease_ms: 12,
            name: Some((LedgerId([13; 8]), HubId(14))),
            owner: Some(PublicKey([15; 32])),
            relays: vec![meterline_protocol::PublicKey([8; 32])],
            max_pairs: 16,
            validators: vec![ValidatorInfo {
                key: PublicKey([17; 32]),
                address: "a:1".into(),
                proof_address: "b:2".into(),
            }],
            quorum: 18,
            replacement: None,
        }),
        Command::Certified {
            root,
            attestation: Attestation { key: PublicKey([19; 32]), signature: Signature([20; 64]) },
        },
        Command::Drain,
        Command::Rule(RuleChange {
            version: 21,
            rule: Rule::Provider { provider: ProviderId(22), rule: Some(ProviderRule::Weight(23)) },
        }),
        Command::Overloaded,
        Command::Rates(RatesPage {
            from: ProviderId(24),
            next: Some(ProviderId(27)),
            rates: vec![(ProviderId(25), 26)],
        }),
    ];
    hub.escrow.begin_checkpoint(true);
    let chunks: Vec<_> = std::iter::from_fn(|| hub.escrow.next_chunk()).collect();
    let digests = [encode(&commands), encode(&chunks)].map(|it| Hash::of(&[&it]).to_string());
    assert_eq!(
        digests,
        [
            "59faaefd71644aaa440d73ebdc6d6ba1b85d7a07821abeb52a97b56e9183701b",
            "26828e46d5b0888792d9f76af32d1f5ddc857c8a7e566964ac53bba1d756681a"
        ]
    );
    let [old, new] = [Command::Format14Vouchers, Command::Vouchers]
        .map(|command| encode(&command(vec![Checked::Signed(priced)])));
    assert_eq!(new, [&[10], &old[1..]].concat());
    let packed = Command::pack(&[Checked::Signed(priced), Checked::KeyUnknown(AccountIndex(7))]);
    let front = [0x80, 0x80, 0x18, 0, 1, 5, 6, 28, 0, 0, 0, 0, 0, 0, 0];
    let unsigned = [0xff, 0xff, 1, 7, 0, 0, 0];
    assert_eq!(packed, [&front[..], &priced.attempt.0, &priced.signature.0, &unsigned].concat());
}
