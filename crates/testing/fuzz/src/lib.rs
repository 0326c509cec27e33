//! Hostile bytes for decoders, from a seed. Only tests use this.
//!
//! Random bytes rarely get past a first tag, and written examples go out of date. So valid
//! encodings are *improvised*: the decoder itself reads from a source that makes up a likely value
//! for each field it asks for. Those are then mutated. A new message is covered as it is added.
//!
//! `METERLINE_FUZZ=1000` runs a thousand times as many cases, the usual ones first.

pub mod targets;

use std::{any::type_name, collections::VecDeque, convert::Infallible, env, io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng, RngExt, SeedableRng, TryRng};
use rand_chacha::ChaCha8Rng;

/// Borsh sets aside up to 1 MiB for a string of bytes before it has seen them.
pub const ALLOWANCE: usize = (1 << 20) + (64 << 10);
/// A value may be larger than its encoding: an answer of one byte takes 32, in a list that doubles.
const GROWTH: usize = 96;
/// An improvised encoding is given up at this size.
const LONGEST: usize = 32 << 10;

/// The source of one case's choices.
pub struct Dice(Source);

/// A fuzzer's bytes, one for each choice, and then a seeded generator.
struct Source {
    input: VecDeque<u8>,
    rest: ChaCha8Rng,
}

impl TryRng for Source {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self
            .input
            .pop_front()
            .map_or_else(|| self.rest.next_u32(), |it| u32::from_le_bytes([it; 4])))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self
            .input
            .pop_front()
            .map_or_else(|| self.rest.next_u64(), |it| u64::from_le_bytes([it; 8])))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        let (given, rest) = bytes.split_at_mut(bytes.len().min(self.input.len()));
        given.fill_with(|| self.input.pop_front().expect("there are that many"));
        self.rest.try_fill_bytes(rest)
    }
}

/// Runs `count` cases, each with dice of its own.
pub fn cases(count: u64, mut case: impl FnMut(&mut Dice)) {
    let times = env::var("METERLINE_FUZZ")
        .map_or(1, |times| times.parse().expect("METERLINE_FUZZ is a whole number"));
    (0..count * times).for_each(|seed| case(&mut Dice::new(&[], seed)));
}

/// Runs `decode`, which may at no time hold more than `allowance` and a multiple of its input.
/// If it does, or panics, the input is printed.
pub fn bounded<T>(input: &[u8], allowance: usize, decode: impl FnOnce() -> T) -> T {
    let (_witness, mut result) = (Witness(input), None);
    let held = allocation_counter::measure(|| result = Some(decode())).bytes_max as usize;
    assert!(held <= allowance + GROWTH * input.len(), "{} bytes took {held}", input.len());
    result.expect("it has run")
}

struct Witness<'a>(&'a [u8]);

impl Drop for Witness<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("the input was {}", hex::encode(self.0));
        }
    }
}

/// Whatever `T`'s decoder accepts must encode to the same bytes.
pub fn decode<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = bounded(bytes, ALLOWANCE, || borsh::from_slice::<T>(bytes)).ok()?;
    let _witness = Witness(bytes);
    assert!(borsh::to_vec(&value).is_ok_and(|again| again == bytes), "two encodings");
    Some(value)
}

/// Tries to [`decode`] many spoiled encodings of `T`, and gives each value to `then`.
pub fn decoder<T: BorshSerialize + BorshDeserialize>(mut then: impl FnMut(T)) {
    let (mut accepted, mut refused) = (0_u64, 0_u64);
    cases(5000, |dice| {
        let valid = dice.encoding::<T>();
        let bytes = dice.spoil(valid);
        match decode::<T>(&bytes) {
            Some(value) => {
                let _witness = Witness(&bytes);
                then(value);
                accepted += 1;
            }
            None => refused += 1,
        }
    });
    println!("{}: {accepted} accepted, {refused} refused", type_name::<T>());
    assert!(accepted.min(refused) * 10 > accepted.max(refused), "the cases are one-sided");
}

impl Dice {
    /// Dice that follow `input` while it lasts, so that a small change to it changes few choices.
    pub fn new(input: &[u8], seed: u64) -> Self {
        Self(Source { input: input.to_vec().into(), rest: ChaCha8Rng::seed_from_u64(seed) })
    }

    pub fn has_input(&self) -> bool {
        !self.0.input.is_empty()
    }

    /// Dice for a part of the case that must own them.
    pub fn fork(&mut self) -> Self {
        Self::new(&[], self.0.random())
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.0.random_range(0..end)
    }

    /// A valid encoding of some `T`.
    pub fn encoding<T: BorshDeserialize>(&mut self) -> Vec<u8> {
        self.encoding_among::<T>(&[])
    }

    /// The same, with every key and hash taken from `keys`, if there are any.
    pub fn encoding_among<T: BorshDeserialize>(&mut self, keys: &[[u8; 32]]) -> Vec<u8> {
        loop {
            let mut source = Improviser { dice: self, keys, said: Vec::new() };
            if T::deserialize_reader(&mut source).is_ok() {
                return source.said;
            }
        }
    }

    /// Some `T`, mostly of small numbers, so that its ids often name things that exist.
    pub fn value<T: BorshDeserialize>(&mut self) -> T {
        borsh::from_slice(&self.encoding::<T>()).expect("it has decoded once")
    }

    /// Mostly `bytes` with a few changes; sometimes with none, and sometimes noise instead.
    pub fn spoil(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        match self.below(8) {
            0 => {}
            1 => bytes = (0..self.below(200)).map(|_| self.0.random()).collect(),
            _ => (0..=self.below(3)).for_each(|_| self.change(&mut bytes)),
        }
        bytes
    }

    fn change(&mut self, bytes: &mut Vec<u8>) {
        if bytes.is_empty() {
            return bytes.push(self.0.random());
        }
        let at = self.below(bytes.len());
        let end = bytes.len().min(at + (1 << self.below(7)));
        match self.below(8) {
            0 | 1 => bytes[at] ^= 1 << self.below(8),
            2 => bytes[at] = self.0.random(),
            3 => bytes[at..end].fill(0xff),
            4 => bytes[at..end].fill(0),
            5 => bytes.truncate(at),
            6 => drop(bytes.drain(at..end)),
            _ => drop(bytes.splice(at..at, bytes[at..end].to_vec())),
        }
    }
}

struct Improviser<'a> {
    dice: &'a mut Dice,
    keys: &'a [[u8; 32]],
    said: Vec<u8>,
}

impl io::Read for Improviser<'_> {
    /// The size of a read is all that is known of its field.
    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        if field.is_empty() || self.said.len() + field.len() > LONGEST {
            return Ok(0);
        }
        field.fill(0);
        match (field.len(), self.dice.below(16)) {
            (1, 0..8) => field[0] = self.dice.below(2) as u8,
            (1, _) => field[0] = self.dice.below(40) as u8,
            (32, _) if !self.keys.is_empty() => {
                field.copy_from_slice(&self.keys[self.dice.below(self.keys.len())])
            }
            (_, 0) => field.fill(0xff),
            (_, 1) | (9.., _) => self.dice.0.fill(field),
            (_, 2) => field[0] = self.dice.0.random(),
            _ => field[0] = self.dice.below(4) as u8,
        }
        self.said.extend_from_slice(field);
        Ok(field.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has one flaw or another.
    struct Flawed<const FLAW: u8>(u32);

    impl<const FLAW: u8> BorshSerialize for Flawed<FLAW> {
        fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
            self.0.serialize(writer)
        }
    }

    impl<const FLAW: u8> BorshDeserialize for Flawed<FLAW> {
        fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
            let number = u32::deserialize_reader(reader)?;
            Ok(Self(match FLAW {
                0 => std::hint::black_box(Vec::<u8>::with_capacity(number as usize)).capacity()
                    as u32,
                1 => number & !(1 << 30),
                _ => number + 1 - 1,
            }))
        }
    }

    #[test]
    #[should_panic(expected = "bytes took")]
    fn a_length_that_is_believed_is_found() {
        decoder::<Flawed<0>>(drop);
    }

    #[test]
    #[should_panic(expected = "two encodings")]
    fn a_bit_that_is_ignored_is_found() {
        decoder::<Flawed<1>>(drop);
    }

    #[test]
    #[should_panic(expected = "overflow")]
    fn an_overflow_is_found() {
        decoder::<Flawed<2>>(drop);
    }
}
