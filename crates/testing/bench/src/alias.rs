//! Draws from a skewed distribution by the alias method, in two steps. So a batch of draws can fetch
//! its parts of a large table together.

use std::hint::select_unpredictable;

use meterline_host::prefetch;

#[derive(Clone)]
pub struct AliasTable(Box<[Column]>);

#[derive(Clone, Copy)]
struct Column {
    /// A coin below this keeps the column's own number.
    odds: u32,
    alias: u32,
}

impl AliasTable {
    pub fn new(mut weights: Vec<f64>) -> Self {
        let scale = weights.len() as f64 / weights.iter().sum::<f64>();
        weights.iter_mut().for_each(|weight| *weight *= scale);
        let whole = |own| Column { odds: u32::MAX, alias: own };
        let mut columns = Box::from_iter((0..weights.len() as u32).map(whole));
        let (mut light, mut heavy): (Vec<_>, Vec<_>) =
            (0..weights.len()).partition(|it| weights[*it] < 1.0);
        while let (Some(small), Some(&large)) = (light.pop(), heavy.last()) {
            columns[small] =
                Column { odds: (weights[small] * 2f64.powi(32)) as u32, alias: large as u32 };
            weights[large] -= 1.0 - weights[small];
            light.extend(heavy.pop_if(|_| weights[large] < 1.0));
        }
        Self(columns)
    }

    /// Turns 32 random bits into a column, and starts fetching that.
    pub fn column(&self, random: u32) -> u32 {
        let column = (u64::from(random) * self.0.len() as u64) >> 32;
        prefetch(&self.0[column as usize]);
        column as u32
    }

    /// The `coin` is 32 more random bits.
    pub fn resolve(&self, column: u32, coin: u32) -> u32 {
        let Column { odds, alias } = self.0[column as usize];
        select_unpredictable(coin < odds, column, alias)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_has_exactly_its_share_of_the_draws() {
        let weights = [500.0, 0.0, 3.0, 250.0, 47.0, 200.0];
        let (table, mut counts) = (AliasTable::new(weights.into()), [0.0; 6]);
        let evenly = |count: u32| (0..count).map(move |it| (2 * it + 1) * (u32::MAX / 2 / count));
        for column in evenly(6).map(|random| table.column(random)) {
            evenly(1000).for_each(|coin| counts[table.resolve(column, coin) as usize] += 1.0);
        }
        assert_eq!(counts, weights.map(|weight| 6.0 * weight));
    }
}
