//! Secret keys at rest: 64 hex digits in a file that only its owner can read. Solana's key files
//! are read too.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use meterline_protocol::SecretKey;

pub fn generate() -> SecretKey {
    SecretKey::from_seed(crate::system::random_bytes())
}

/// Writes a new file. A key is never overwritten, since it may be all that guards a deposit.
pub fn write(path: &Path, key: &SecretKey) -> io::Result<()> {
    let write = || {
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(key.expose_seed()))?;
        file.sync_all()?;
        // A power cut can still lose the file until its folder has been synced too.
        let path = std::path::absolute(path)?;
        fs::File::open(path.parent().expect("a file is in a folder"))?.sync_all()
    };
    write().map_err(|error| about(path, error))
}

pub fn read(path: &Path) -> io::Result<SecretKey> {
    let read = || {
        // A parser's own message would quote part of the secret.
        parse(read_private(path)?.trim())
            .ok_or_else(|| io::Error::other("it must hold 64 hex digits, or a Solana key pair"))
    };
    read().map_err(|error| about(path, error))
}

/// Reads a file of secrets, unless others could read it too.
pub fn read_private(path: &Path) -> io::Result<String> {
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
        return Err(io::Error::other("others can read it: run chmod 600 on it"));
    }
    Ok(crate::text::decode(&fs::read(path)?).into())
}

/// Solana writes a JSON array of 64 bytes: the seed, and then the public key.
fn parse(text: &str) -> Option<SecretKey> {
    let Some(list) = text.strip_prefix('[') else {
        return hex::FromHex::from_hex(text).ok().map(SecretKey::from_seed);
    };
    let bytes = list.strip_suffix(']')?.split(',').map(|byte| byte.trim().parse().ok());
    let bytes: Vec<u8> = bytes.collect::<Option<_>>()?;
    let (seed, public) = bytes.split_first_chunk()?;
    Some(SecretKey::from_seed(*seed)).filter(|key| key.public().0 == public)
}

fn about(path: &Path, error: io::Error) -> io::Error {
    let advice = match error.kind() {
        io::ErrorKind::NotFound => ": check the path",
        io::ErrorKind::AlreadyExists => ": a key is never overwritten, so choose another name",
        _ => "",
    };
    io::Error::new(error.kind(), format!("key file {}: {error}{advice}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_solana_key_pair_is_read_only_if_its_halves_match() {
        let public = SecretKey::from_seed([7; 32]).public();
        let read = |half: &[u8]| parse(&format!("{:?}", [&[7; 32], half].concat()));
        assert_eq!(read(&public.0).unwrap().public(), public);
        assert!(read(&[7; 32]).is_none() && read(&[]).is_none());
    }
}
