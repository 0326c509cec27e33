//! Secret keys at rest: 64 hex digits in a file that only its owner can read.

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
        if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
            return Err(io::Error::other("others can read it: run chmod 600 on it"));
        }
        let seed = hex::FromHex::from_hex(crate::text::decode(&fs::read(path)?).trim());
        // The parser's own message would quote part of the secret.
        seed.map(SecretKey::from_seed).map_err(|_| io::Error::other("it must hold 64 hex digits"))
    };
    read().map_err(|error| about(path, error))
}

fn about(path: &Path, error: io::Error) -> io::Error {
    let advice = match error.kind() {
        io::ErrorKind::NotFound => ": check the path",
        io::ErrorKind::AlreadyExists => ": a key is never overwritten, so choose another name",
        _ => "",
    };
    io::Error::new(error.kind(), format!("key file {}: {error}{advice}", path.display()))
}
