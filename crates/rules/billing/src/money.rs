//! Prices as providers write them: `"$0.60"`, `"$0.60 / 1M"`, or a whole number of units.

use std::str::FromStr;

use meterline_protocol::Amount;
use serde::{Deserialize, Deserializer, de::Error};

const UNITS_PER_DOLLAR: u64 = 1_000_000;
const DECIMALS: usize = 6;

/// An amount that is written as `"$0.00025"` or as `250`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Money(pub Amount);

/// The price of a million tokens, written as `"$0.60 / 1M"` or as `600000`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate(pub u64);

/// What a number with no `$` counts in an API's `cost_header`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CostUnit {
    Dollars,
    Units,
}

#[derive(Debug, PartialEq, Eq)]
pub enum BadCost {
    Unreadable,
    UnknownUnit,
}

impl FromStr for Money {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let units = match text.trim().strip_prefix('$') {
            Some(dollars) => parse_dollars(dollars),
            None => parse_digits(text.trim()),
        };
        let advice =
            "write \"$0.00025\", with at most six decimals, or a whole number of millionths";
        units.map(|it| Self(Amount(it))).ok_or_else(|| format!("`{text}` is not a price: {advice}"))
    }
}

impl Money {
    /// Reads a cost that an API has worked out, perhaps in floating point: `122.5`, `$0.0001225` or
    /// `$1.225e-04`. A fraction of a unit is rounded up, and a cost that is too large saturates.
    ///
    /// With no `$` and no `unit`, a whole number counts units. A decimal has the one reading that
    /// lies between a unit and `most`. If both or neither do, a guess could be a million times off.
    pub fn of_cost(text: &str, unit: Option<CostUnit>, most: Amount) -> Result<Self, BadCost> {
        let text = text.trim();
        let (number, unit) =
            text.strip_prefix('$').map_or((text, unit), |it| (it, Some(CostUnit::Dollars)));
        let read = |decimals| Self::rounded_up(number, decimals).ok_or(BadCost::Unreadable);
        let (dollars, units) = (read(DECIMALS)?, read(0)?);
        let is_fraction = dollars.0 < Amount(UNITS_PER_DOLLAR);
        match unit {
            Some(CostUnit::Dollars) => Ok(dollars),
            None if number.contains(['.', 'e', 'E']) => match (dollars.0 <= most, is_fraction) {
                (true, true) => Ok(dollars),
                (false, false) => Ok(units),
                _ => Err(BadCost::UnknownUnit),
            },
            _ => Ok(units),
        }
    }

    /// The number with its point moved right by `decimals` places.
    fn rounded_up(number: &str, decimals: usize) -> Option<Self> {
        let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        // How many digits come before the decimal point, once the number is written in units.
        let point = (whole.len() + decimals) as i64 + i64::from(exponent.parse::<i16>().ok()?);
        let point = usize::try_from(point).unwrap_or(0);
        let digits = format!("0{digits}{}", "0".repeat(point.saturating_sub(digits.len())));
        let (units, rest) = digits.split_at(1 + point);
        let has_fraction = rest.bytes().any(|digit| digit != b'0');
        let units: u64 = units.parse().unwrap_or(u64::MAX);
        Some(Self(Amount(units.saturating_add(has_fraction.into()))))
    }
}

impl FromStr for Rate {
    type Err = String;

    /// A price in dollars must say that it is for a million tokens, so that nobody takes it for the
    /// price of a thousand. One that says so must have its `$`, since `3 / 1M` is hardly meant as units.
    fn from_str(text: &str) -> Result<Self, String> {
        let units = match text.split_once('/') {
            Some((price, per)) if per.trim() == "1M" && price.contains('$') => {
                price.parse().ok().map(|Money(it)| it.0)
            }
            Some(_) => None,
            None => parse_digits(text),
        };
        let advice = "write \"$0.60 / 1M\", or a whole number of millionths for a million tokens";
        units.map(Self).ok_or_else(|| format!("`{text}` is not a price for tokens: {advice}"))
    }
}

fn parse_digits(text: &str) -> Option<u64> {
    if !text.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    text.parse().ok()
}

fn parse_dollars(text: &str) -> Option<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    if fraction.len() > DECIMALS {
        return None;
    }
    let fraction = parse_digits(&format!("{fraction:0<DECIMALS$}"))?;
    parse_digits(whole)?.checked_mul(UNITS_PER_DOLLAR)?.checked_add(fraction)
}

/// Formats an amount of units exactly, with at least two decimals.
pub fn dollars(units: u64) -> String {
    let fraction = format!("{:0DECIMALS$}", units % UNITS_PER_DOLLAR);
    format!("${}.{:0<2}", units / UNITS_PER_DOLLAR, fraction.trim_end_matches('0'))
}

/// Reads numbers as text too, so that a fraction or a negative number gets the same advice.
fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err = String>>(
    from: D,
) -> Result<T, D::Error> {
    let text = match toml::Value::deserialize(from)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    text.parse().map_err(D::Error::custom)
}

impl<'de> Deserialize<'de> for Money {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        deserialize(from)
    }
}

impl<'de> Deserialize<'de> for Rate {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        deserialize(from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prices_are_read_exactly_or_not_at_all() {
        // The text, as an amount, and as a price for tokens.
        let cases = [
            ("250", Some(250), Some(250)),
            ("$0.00025", Some(250), None),
            ("$3", Some(3_000_000), None),
            ("$0.60 / 1M", None, Some(600_000)),
            ("$15/1M", None, Some(15_000_000)),
            ("3 / 1M", None, None),
            ("0.60 / 1M", None, None),
            ("$0.60 / 1K", None, None),
            ("$0.0000001", None, None),
            ("0.001", None, None),
            ("$-1", None, None),
            ("$+1", None, None),
            ("$", None, None),
            ("$18446744073710", None, None),
        ];
        for (text, amount, rate) in cases {
            assert_eq!(text.parse().ok().map(|Money(it)| it.0), amount, "{text}");
            assert_eq!(text.parse().ok().map(|Rate(it)| it), rate, "{text}");
        }
    }

    #[test]
    fn an_apis_cost_is_rounded_up_to_a_unit() {
        let cases = [
            ("123", Some(123)),
            ("123.0", Some(123)),
            ("122.5", Some(123)),
            ("$0.000123", Some(123)),
            ("$0.0001225", Some(123)),
            ("$.5", Some(500_000)),
            ("$1e-05", Some(10)),
            ("$1.225E-4", Some(123)),
            ("1e+3", Some(1000)),
            ("1e-300", Some(1)),
            ("0e300", Some(0)),
            ("1e300", Some(u64::MAX)),
        ];
        let unreadable = ["", "$", ".", "-1", "NaN", "1e", "1.2.3", "1,000", "3 USD"];
        for (text, cost) in cases.into_iter().chain(unreadable.map(|text| (text, None))) {
            assert_eq!(
                Money::of_cost(text, None, Amount(50_000)).ok().map(|Money(it)| it.0),
                cost,
                "{text}"
            );
        }
    }

    #[test]
    fn no_cost_is_read_a_million_times_too_low_or_too_high() {
        use CostUnit::{Dollars, Units};
        // The header, the route's `cost_unit` and `most`, and the cost.
        let cases = [
            ("0.00215", None, 500_000, 2150),
            ("7.4e-06", None, 500_000, 8),
            ("0.0", None, 500_000, 0),
            ("2", None, 2_000_000, 2),
            ("3.5", None, 2_000_000, 4),
            ("2", Some(Dollars), 500_000, 2_000_000),
            ("0.5", Some(Units), 500_000, 1),
            ("$0.5", Some(Units), 500_000, 500_000),
        ];
        for (text, unit, most, cost) in cases {
            assert_eq!(Money::of_cost(text, unit, Amount(most)), Ok(Money(Amount(cost))), "{text}");
        }
        for (text, most) in [("0.75", 500_000), ("1.25", 2_000_000), ("2.0", 2_000_000)] {
            assert_eq!(Money::of_cost(text, None, Amount(most)), Err(BadCost::UnknownUnit));
        }
    }

    #[test]
    fn amounts_are_shown_without_rounding() {
        for (units, text) in
            [(0, "$0.00"), (1, "$0.000001"), (600_000, "$0.60"), (15_250_000, "$15.25")]
        {
            assert_eq!(dollars(units), text);
        }
    }
}
