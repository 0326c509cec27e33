//! A list of public keys, as people and spreadsheets save it.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use meterline_protocol::PublicKey;

/// A word this long is taken to be meant as a key. Ids and names in other columns are shorter.
const KEY_LIKE: usize = 48;

/// Each line has one key, in any column. Titles and a header may come first. A repeated key counts once.
pub fn parse(bytes: &[u8]) -> Result<Vec<PublicKey>> {
    let text = meterline_host::text::decode(bytes).replace("\r\n", "\n");
    let (mut keys, mut seen) = (Vec::new(), BTreeSet::new());
    for (number, line) in (1..).zip(text.split(['\n', '\r'])) {
        let words = Vec::from_iter(
            line.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()),
        );
        if words.is_empty() || line.trim_start().starts_with('#') {
            continue;
        }
        let is_title = keys.is_empty() && !words.iter().copied().any(may_be_part_of_a_key);
        // A line is never quoted, since it may hold a secret key.
        let key = match Vec::from_iter(words.into_iter().filter(|it| it.len() >= KEY_LIKE))[..] {
            [] if is_title => {
                eprintln!("Line {number} has no key, and is taken for a title or a header.");
                continue;
            }
            [] => {
                bail!("line {number} has no whole key: correct it, remove it, or begin it with #")
            }
            [word] => word.to_lowercase().trim_start_matches("0x").parse::<PublicKey>().ok(),
            _ => bail!("line {number} has several keys: keep only the signer's public key"),
        };
        let Some(key) = key.filter(|key| meterline_verify::Key::prepare(&key.0).is_some()) else {
            bail!(
                "line {number} has no valid public key: give the 64 hex digits that `meterline keys show` prints"
            );
        };
        keys.extend(seen.insert(key).then_some(key));
    }
    ensure!(!keys.is_empty(), "it has no public key: put one on each line");
    Ok(keys)
}

/// Eight hex digits are no word. Without a letter they can be a date, and with its time fourteen.
fn may_be_part_of_a_key(word: &str) -> bool {
    let digits = word.trim_start_matches("0x");
    let least = if digits.bytes().all(|it| it.is_ascii_digit()) { 15 } else { 8 };
    digits.len() >= least && digits.bytes().all(|it| it.is_ascii_hexdigit())
}

#[cfg(test)]
mod tests {
    use meterline_protocol::SecretKey;

    use super::*;

    #[test]
    fn a_list_is_read_whole_or_refused() {
        let [a, b] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]).public());
        let (upper, cut) = (b.to_string().to_uppercase(), &a.to_string()[1..]);
        for text in [
            format!("{a}\n{b}\n{a}"),
            format!("Added on 20270109\n{a}\n{b}"),
            format!("{a}\r# the next\r0x{b}\r"),
            format!("\u{feff}Agents;\r\nname;key\r\n\"x, y\";\"{a}\"\r\n;\r\nz;{upper}\r\n"),
        ] {
            assert_eq!(parse(text.as_bytes()).unwrap(), [a, b], "{text}");
        }
        for text in [
            format!("{cut}\n{b}"),
            format!("name,key\nann,{}\nbob,{b}", &cut[..44]),
            format!("{} {}\n{b}", &cut[..32], &cut[32..]),
            format!("{a},{b}"),
            format!("{a}\nz;"),
            "0".repeat(64),
            "key".into(),
        ] {
            assert!(parse(text.as_bytes()).is_err(), "{text}");
        }
    }
}
