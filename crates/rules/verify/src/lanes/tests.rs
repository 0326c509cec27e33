//! Tests below the public interface, where a challenge can be chosen and a table can be damaged.

use std::{cell::Cell, thread};

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{batch::*, field::Loose, point::Addend, tables::*, *};
use crate::{Key, Verifier};

fn key(seed: u8) -> Key {
    Key::registered(&VerificationKeyBytes::from(&SigningKey::from([seed; 32])).into())
}

fn sign(seed: u8, message: &[u8]) -> [u8; 64] {
    SigningKey::from([seed; 32]).sign(message).to_bytes()
}

type Damage = fn(&mut [Addend]);

fn damaged_key(seed: u8, damage: Damage) -> Key {
    let mut key = key(seed);
    build_missing::<Serial>([&key].into_iter());
    damage(key.tables.small.get_mut().unwrap().as_mut().unwrap().as_mut_slice());
    key
}

fn damaged_large_key(seed: u8, damage: Damage) -> Key {
    let key = key(seed);
    let mut table = LargeKey::of_keys::<Serial>(&[&key]).next().unwrap().unwrap();
    damage(&mut table);
    key.tables.set_large(Some(table));
    key
}

/// Batches of every size, in which tables of both sizes, forgeries and long messages are mixed.
#[test]
fn the_sizes_of_tables_and_of_messages_change_no_verdict() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let keys = Vec::from_iter((0..6).map(key));
    let text: [u8; 49] = rng.random();
    for mut verifier in Verifier::all() {
        for size in (0..40).chain(0..4).chain(0..4) {
            let signed = Vec::from_iter((0..size).map(|_| {
                let (seed, is_honest) = (rng.random_range(0..6), rng.random_ratio(3, 4));
                let message = &text[..rng.random_range(0..=text.len())];
                (seed, message, sign(seed + u8::from(!is_honest), message), is_honest)
            }));
            let checks = Vec::from_iter(signed.iter().map(|(seed, message, signature, _)| Check {
                key: &keys[usize::from(*seed)],
                message,
                signature,
            }));
            let mut verdicts = Vec::new();
            verifier.verify(&checks, &mut verdicts);
            assert!(verdicts.into_iter().eq(signed.iter().map(|it| it.3)), "{size}, {verifier:?}");
            keys.iter().for_each(Key::shrink);
            verifier.enlarge(&Vec::from_iter(keys.iter().filter(|_| rng.random())));
        }
    }
}

/// A table that was freed too soon would be the other key's by now, or the allocator's.
#[test]
fn a_large_table_outlasts_the_checks_that_read_it() {
    let (first, second) = (&key(1), &key(2));
    let replace = |key: &Key| {
        key.shrink();
        enlarge::<Serial>(&[key]);
    };
    replace(first);
    let pinned = &crossbeam_epoch::pin();
    let table = first.tables.large(pinned).unwrap();
    let before = table.to_vec();
    thread::scope(|scope| {
        scope.spawn(|| {
            first.shrink();
            (0..20).for_each(|_| replace(second));
        });
    });
    assert!(first.tables.large(pinned).is_none());
    assert!(table == before);
}

#[test]
fn forgeries_do_not_make_a_key_count_as_busy() {
    let (key, signature) = (&key(1), &sign(1, b"paid"));
    let checks = [b"paid", b"owed", b"lent"].map(|message| Check { key, message, signature });
    Verifier::new().verify(&checks, &mut Vec::new());
    assert_eq!(key.take_uses(), 1);
}

#[test]
fn a_damaged_table_changes_no_verdict() {
    let damages: [(&str, Damage); 6] = [
        ("one flipped bit", |table| table[5][0][0] ^= 1),
        ("one flipped bit in a product", |table| table[63][2][1] ^= 1),
        ("32 bytes of zeros", |table| table[5][2] = ZERO),
        ("64 bytes of zeros", |table| table[5][..2].fill(ZERO)),
        ("all zeros", |table| table.fill([ZERO; 3])),
        ("all ones", |table| table.fill([[u64::MAX; 4]; 3])),
    ];
    let messages = Vec::from_iter((0..100u32).map(u32::to_le_bytes));
    let honest = Vec::from_iter(messages.iter().map(|message| sign(1, message)));
    let forged = sign(2, b"another message");
    let both =
        |(name, damage)| [(name, damaged_key(1, damage)), (name, damaged_large_key(1, damage))];
    for (name, key) in &Vec::from_iter(damages.into_iter().flat_map(both)) {
        let mut checks = Vec::new();
        for (message, honest) in messages.iter().zip(&honest) {
            let signatures = [honest, &forged, &[0; 64]];
            checks.extend(signatures.map(|signature| Check { key, message, signature }));
        }
        for mut verifier in Verifier::all() {
            for batch_size in [1, checks.len()] {
                let mut all = Vec::new();
                for batch in checks.chunks(batch_size) {
                    let mut verdicts = Vec::new();
                    verifier.verify(batch, &mut verdicts);
                    all.extend(verdicts);
                }
                assert!(all == [true, false, false].repeat(messages.len()), "{name}, {verifier:?}");
            }
        }
    }
}

/// A batch shares one inversion, so one sum with a Z of zero spoils the sums of healthy keys too.
#[test]
fn a_damaged_table_changes_no_verdict_under_other_keys() {
    let damaged = damaged_key(1, |table| table.fill([ZERO; 3]));
    let healthy = key(2);
    let signatures = [sign(1, b"paid"), [0; 64], sign(2, b"paid")];
    let mut checks = Vec::new();
    for (key, signature) in [&damaged, &healthy, &healthy].into_iter().zip(&signatures) {
        checks.extend([Check { key, message: b"paid", signature }; MAX_LANES]);
    }
    for mut verifier in Verifier::all() {
        let mut verdicts = Vec::new();
        verifier.verify(&checks, &mut verdicts);
        let expected = [true, false, true].map(|verdict| [verdict; MAX_LANES]);
        assert_eq!(verdicts, expected.as_flattened(), "{verifier:?}");
    }
}

// An attacker can try hashes until 64 bits of a point match, so no comparison may skip a bit.

#[test]
fn is_zero_looks_at_every_bit() {
    for bit in 0..255 {
        let mut words = ZERO;
        words[bit / 64] = 1 << (bit % 64);
        assert_eq!(Serial::splat(&words).is_zero(), 0, "bit {bit}");
    }
}

#[test]
fn every_bit_of_r_is_compared() {
    let signature = sign(1, b"paid");
    let good = Check { key: &key(1), message: b"paid", signature: &signature };
    build_missing::<Serial>([good.key].into_iter());
    let group = &[(0, good.key.tables.small().unwrap())];
    let terms = &mut Terms::default();
    multiply::<Serial>(&[good], group, terms);
    let sum = [comb::sum_alone::<Serial>(terms, 0)];
    for bit in 0..256 {
        let mut altered = signature;
        altered[bit / 8] ^= 1 << (bit % 8);
        let mut verdicts = [true];
        judge(&[Check { signature: &altered, ..good }], group.chunks(1), &sum, &mut verdicts);
        assert_eq!(verdicts, [false], "bit {bit}");
    }
}

/// Mostly runs of zeros and of ones, which end at the edges of limbs, words or a comb's rows.
fn extreme_bytes(rng: &mut ChaCha8Rng) -> [u8; 32] {
    let run_length = *[1, 8, 13, 51, 52, 64].choose(rng).unwrap();
    let mut bytes = [0; 32];
    let mut run_is_ones = false;
    for bit in 0..256 {
        if bit % run_length == 0 {
            run_is_ones = rng.random();
        }
        bytes[bit / 8] |= u8::from(run_is_ones ^ rng.random_ratio(1, 200)) << (bit % 8);
    }
    bytes
}

fn extreme_point(rng: &mut ChaCha8Rng) -> (Key, EdwardsPoint) {
    loop {
        let bytes = extreme_bytes(rng);
        if let Some(point) = CompressedEdwardsY(bytes).decompress() {
            return (Key::registered(&bytes), point);
        }
    }
}

/// Compares s B - k A with the library's, for scalars that no hash would give and points with
/// extreme limbs. Each backend's own test calls this.
pub fn check_chosen_scalars_and_points<F: Field>() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let times_eight =
        |words: Words| CompressedEdwardsY(cast(words)).decompress().unwrap().mul_by_cofactor();
    enlarge::<F>(&[]);
    for round in 0..900 {
        let keys = Vec::from_iter((0..rng.random_range(1..=F::LANES)).map(|_| extreme_point(rng)));
        let (has_large_base, has_large_keys) = (round >= 300, round >= 800);
        build_missing::<F>(keys.iter().map(|(key, _)| key));
        enlarge::<F>(&Vec::from_iter(keys.iter().filter(|_| has_large_keys).map(|(key, _)| key)));
        let (mut scalars, mut expected) = (Vec::new(), Vec::new());
        for (_, point) in &keys {
            let s = Scalar::from_bytes_mod_order(extreme_bytes(rng));
            let hash =
                [extreme_bytes(rng), if rng.random() { extreme_bytes(rng) } else { [0; 32] }];
            let k = Scalar::from_bytes_mod_order_wide(&cast(hash));
            scalars.push([made_odd(cast(s.to_bytes())), made_odd(reduced(cast(hash)))]);
            expected.push((EdwardsPoint::mul_base(&s) - point * k).mul_by_cofactor());
        }
        let [s, k] = &[0, 1].map(|i| fill::<F, _, _>(&scalars, |it| it[i]));
        let pinned = &crossbeam_epoch::pin();
        let tables = Vec::from_iter(
            keys.iter().filter_map(|(key, _)| key.tables.large(pinned).or(key.tables.small())),
        );
        let tables = fill::<F, _, _>(&tables, |table| *table);
        let mut terms = Terms::default();
        match has_large_base {
            true => LargeBase::multiply::<F>([LARGE_BASE.get().unwrap(); _], s, &mut terms[0]),
            false => SmallBase::multiply::<F>([&SMALL_BASE; _], s, &mut terms[0]),
        }
        match has_large_keys {
            true => LargeKey::multiply::<F>(tables, k, &mut terms[1]),
            false => SmallKey::multiply::<F>(tables, k, &mut terms[1]),
        }
        let alone = Vec::from_iter((0..keys.len()).map(|lane| comb::sum_alone::<F>(&terms, lane)));
        let mut sums = Sums::<F>::new(1);
        sums.push(&terms);
        let together = Affine::all(&sums.finish()).next().unwrap();
        for (lane, expected) in expected.into_iter().enumerate() {
            let alone = Affine::all(&[alone[lane]]).next().unwrap();
            assert_eq!(times_eight(together.encode(lane)), expected);
            assert_eq!(times_eight(alone.encode(0)), expected);
            assert!(has(together.is_on_curve(), lane));
        }
    }
    check_sums_of_multiples::<F>(rng);
}

/// Compares the bucket method with the library's sum. Extreme scalars leave most buckets empty, and
/// fill the others unevenly.
fn check_sums_of_multiples<F: Field>(rng: &mut ChaCha8Rng) {
    for count in [0, 1, 2, 9, 100, 1000] {
        let mut encodings = Vec::new();
        let mut digits = Vec::new();
        let mut expected = EdwardsPoint::default();
        for _ in 0..count {
            let (key, point) = extreme_point(rng);
            let bytes = if rng.random() { extreme_bytes(rng) } else { rng.random() };
            let scalar = Scalar::from_bytes_mod_order(bytes);
            encodings.push(cast(key.bytes));
            digits.push(Digits::of(cast(scalar.to_bytes())));
            expected += point * scalar;
        }
        let sum = sum_of_multiples::<F>(&decode_all::<F>(&encodings).unwrap(), &digits);
        let sum: [u8; 32] = cast(Affine::all(&[sum]).next().unwrap().encode(0));
        assert_eq!(sum, expected.compress().0, "{count} points");
    }
}

#[test]
fn weighted_sums_are_right_for_extreme_words() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let mut sum = WeightedSum::default();
    let mut expected = Scalar::ZERO;
    for _ in 0..10_000 {
        let [weight, _]: [[u64; 2]; 2] = cast(extreme_bytes(rng));
        let scalar = extreme_bytes(rng);
        sum.add(weight, &cast(scalar));
        expected += Scalar::from(cast::<_, u128>(weight)) * Scalar::from_bytes_mod_order(scalar);
        assert_eq!(sum.reduced(), expected);
    }
}

#[test]
fn a_batch_whose_sum_has_collapsed_does_not_hold() {
    let sum = sum_of_multiples::<Serial>(&[[ZERO; 3]], &[Digits::of([1, 0, 0, 0])]);
    assert!(has(sum.has_small_order(), 0));
    assert!(!is_zero_times_eight(sum));
}

/// A number, together with how many products have been summed to make it.
#[derive(Clone, Copy)]
struct Counted(Serial, u32);

thread_local!(static MOST_PRODUCTS: Cell<u32> = const { Cell::new(0) });

impl Counted {
    fn sum(number: Serial, products: u32) -> Self {
        MOST_PRODUCTS.set(MOST_PRODUCTS.get().max(products));
        Counted(number, products)
    }
}

impl Field for Counted {
    const LANES: usize = 1;
    type Loose = Counted;
    type Word = u64;

    fn with_features<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    fn load<'a>(lane: impl Fn(usize) -> &'a Words) -> Self {
        Counted(Serial::load(lane), 1)
    }
    fn lane(&self, _: usize) -> Serial {
        self.0
    }
    fn loose(&self) -> Self {
        *self
    }
    fn mul(&self, other: &Self) -> Self {
        Counted(self.0.mul(&other.0), 1)
    }
    fn square(&self) -> Self {
        Counted(self.0.square(), 1)
    }
}

impl Loose for Counted {
    type Tight = Counted;

    fn add(&self, other: &Self) -> Self {
        Counted::sum(self.0.add(&other.0), self.1 + other.1)
    }
    fn sub(&self, other: &Self) -> Self {
        Counted::sum(self.0.sub(&other.0), self.1 + other.1)
    }
    fn negate(&self, mask: Mask) -> Self {
        Counted(self.0.negate(mask), self.1)
    }
    fn set_lane(&mut self, _: usize, other: &Self) {
        *self = *other;
    }
    /// Tightening does nothing in `Serial`, which makes that backend the worst case.
    fn tighten(&self) -> Self {
        *self
    }
}

/// The proof of the arithmetic assumes this bound. The count does not depend on the data, so one
/// pass through each formula shows that it holds for every input.
#[test]
fn no_formula_sums_more_than_four_products() {
    let key = key(1);
    let signature = sign(1, b"paid");
    SmallKey::build(Point::<Counted>::decode(&[cast(key.bytes)]).0, 1);
    let checks =
        [b"paid", b"owed"].map(|message| Check { key: &key, message, signature: &signature });
    let mut verdicts = [false; 2];
    verify::<Counted>(&checks, &mut verdicts);
    verify::<Counted>(&checks[..1], &mut verdicts);
    assert_eq!(verdicts, [true, false]);
    assert!(all_hold::<Counted>(&checks[..1]));
    assert_eq!(MOST_PRODUCTS.get(), 4);
}
