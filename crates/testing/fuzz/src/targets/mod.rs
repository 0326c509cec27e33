//! What `tests/fuzz/search` gives to a coverage-guided fuzzer.

mod decoders;
pub mod escrow;
pub mod ledger;
mod orders;

/// It panics if the input breaks a rule. It returns zero if the input had no effect.
pub type Target = fn(&[u8]) -> u64;

pub const TARGETS: [(&str, Target); 4] = [
    ("decoders", decoders::run),
    ("escrow", escrow::run),
    ("ledger", ledger::run),
    ("orders", orders::run),
];

#[cfg(test)]
mod tests {
    #[test]
    fn noise_reaches_the_rules_of_each_target_and_breaks_none() {
        for (name, target) in super::TARGETS {
            let mut effective = 0;
            crate::cases(200, |dice| {
                let input = Vec::from_iter((0..1 << dice.below(11)).map(|_| dice.below(256) as u8));
                effective += u32::from(target(&input) > 0);
            });
            assert!(effective > 0, "{name}");
        }
    }
}
