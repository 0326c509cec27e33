//! Two copies of the chain that share no memory (R8).
//!
//! Replicas compare the outcomes in blocks, which say nothing about a row that was damaged after its
//! last use. So every command is applied to both copies, and whatever is read or saved must be the
//! same in both. A difference stops the process. The disk holds nothing of it, so a restart cures it.

use std::io;

use meterline_protocol::Height;
use meterline_settlement::{Chain, Chunks};

/// A clone takes constant time, and keeps the state as it is now.
#[derive(Clone, Default)]
pub struct Copies([Chain; 2]);

impl Copies {
    pub fn of(chain: Chain) -> Self {
        // A clone would share its rows with the original.
        let mut copy = Chain::default();
        chain.save().for_each(|chunk| copy.load(&chunk).expect("a chain loads what it saves"));
        Self([chain, copy])
    }

    pub fn read<T: PartialEq>(&self, look: impl Fn(&Chain) -> T) -> T {
        agreed(self.0.each_ref().map(look))
    }

    pub fn height(&self) -> Height {
        self.read(|chain| chain.newest().height)
    }

    pub fn change<T: PartialEq>(&mut self, change: impl Fn(&mut Chain) -> T) -> T {
        agreed(self.0.each_mut().map(change))
    }

    pub fn save(&self) -> Chunks {
        let mut copies = self.0.each_ref().map(Chain::save);
        Box::new(std::iter::from_fn(move || agreed(copies.each_mut().map(Iterator::next))))
    }

    pub fn load(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.0.iter_mut().try_for_each(|chain| chain.load(chunk))
    }
}

fn agreed<T: PartialEq>([first, second]: [T; 2]) -> T {
    assert!(first == second, "the two copies of the chain differ: check this replica's memory");
    first
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use meterline_protocol::{
        Amount, SecretKey,
        ledger::{Genesis, wire::Query},
    };

    use super::*;

    #[test]
    fn a_damaged_row_of_the_ledger_is_never_read_or_saved() {
        let key = SecretKey::from_seed([1; 32]).public();
        let chain = |balance| {
            let balances = vec![(key, Amount(balance))];
            Chain::new(&Genesis { balances, ..Genesis::empty(key) }).unwrap()
        };
        let actions: [&dyn Fn(&Copies); 2] =
            [&|it| _ = it.read(|chain| chain.find(Query::Balance(key))), &|it| {
                _ = it.save().count()
            }];
        for action in actions {
            action(&Copies::of(chain(10)));
            for copy in 0..2 {
                let mut copies = Copies::of(chain(10));
                copies.0[copy] = chain(10 ^ 32);
                assert!(catch_unwind(AssertUnwindSafe(|| action(&copies))).is_err());
            }
        }
    }
}
