//! Which keys are refused, and that each signature gets its own verdict.

use curve25519_dalek::{constants::ED25519_BASEPOINT_POINT as B, constants::EIGHT_TORSION};
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use meterline_verify::{Check, Key, Verifier};

#[test]
fn weak_keys_are_refused() {
    assert!(Key::prepare(&B.compress().0).is_some());
    for torsion in EIGHT_TORSION {
        assert!(Key::prepare(&torsion.compress().0).is_none(), "small order");
    }
    for torsion in &EIGHT_TORSION[1..] {
        assert!(Key::prepare(&(B + torsion).compress().0).is_none(), "mixed order");
    }
    for excess in 0..19 {
        let mut above_the_modulus = [0xff; 32];
        above_the_modulus[0] = 0xed + excess;
        assert!(Key::prepare(&above_the_modulus).is_none(), "not canonical");
    }
}

#[test]
fn a_forgery_anywhere_fails_alone() {
    let signers = Vec::from_iter((0..20).map(|seed| SigningKey::from([seed; 32])));
    let keys = Vec::from_iter(
        signers
            .iter()
            .map(|signer| Key::prepare(&VerificationKeyBytes::from(signer).into()).unwrap()),
    );
    let (mut verifier, mut verdicts) = (Verifier::new(), vec![true]);
    for message in [&b"\x04MLv1 a voucher"[..], b"", b"\x09short", &[0x80; 300]] {
        let good = Vec::from_iter(signers.iter().map(|signer| signer.sign(message).to_bytes()));
        for (len, forged) in [0, 1, 3, 8, 20].into_iter().flat_map(|n| (0..=n).map(move |i| (n, i)))
        {
            let mut signatures = good.clone();
            if forged < len {
                signatures[forged][forged * 3] ^= 1;
            }
            let checks = keys.iter().zip(&signatures).take(len);
            let checks =
                Vec::from_iter(checks.map(|(key, signature)| Check { key, message, signature }));
            verifier.verify(&checks, &mut verdicts);
            assert_eq!(verdicts, Vec::from_iter((0..len).map(|i| i != forged)));
        }
    }
}
