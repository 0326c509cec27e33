//! What libpq reads and tokio-postgres does not: some options, and the password file.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use tokio_postgres::{Config, config::Host};

/// An option as tokio-postgres spells it, or `None` if it asks for nothing that we do not do anyway.
pub fn translate(option: &str) -> Result<Option<String>, String> {
    let (name, value) = option.split_once('=').unwrap_or((option, ""));
    let refuse = |why| Err(format!("its `{name}` cannot be followed, since {why}"));
    match (name, value) {
        ("target_session_attrs", "any" | "primary" | "read-write" | "prefer-standby")
        | ("gssencmode", "disable" | "prefer")
        | ("ssl_min_protocol_version", "TLSv1" | "TLSv1.1" | "TLSv1.2")
        | ("ssl_max_protocol_version", "TLSv1.3")
        | ("sslcertmode", "allow")
        | ("client_encoding" | "fallback_application_name" | "sslcompression" | "sslsni", _)
        | ("krbsrvname" | "gsslib" | "gssdelegation", _) => Ok(None),
        ("keepalives_count", "0") => Ok(None),
        ("keepalives_count", _) => Ok(Some(format!("keepalives_retries={value}"))),
        ("target_session_attrs", _) => refuse("a store needs the primary"),
        ("gssencmode", _) => refuse("only TLS is used to encrypt"),
        ("ssl_min_protocol_version" | "ssl_max_protocol_version", _) => {
            refuse("the server chooses between TLS 1.2 and 1.3")
        }
        ("service", _) => refuse("no service file is read: put its settings in the URL"),
        ("sslpassword", _) => refuse("the key in `sslkey` must not be encrypted"),
        ("sslcrl" | "sslcrldir" | "requirepeer" | "require_auth" | "sslcertmode", _) => {
            refuse("that check is not made")
        }
        _ => Ok(Some(option.into())),
    }
}

/// The password on the first line of the file that fits this server.
pub fn password_in(file: &Path, config: &Config) -> Result<Option<String>, String> {
    let read = || Ok((fs::metadata(file)?.permissions().mode(), fs::read_to_string(file)?));
    let shown = file.display();
    let (mode, text) =
        read().map_err(|why: std::io::Error| format!("cannot read {shown}: {why}"))?;
    if mode & 0o077 != 0 {
        return Err(format!("others have access to the password file {shown}: give it mode 0600"));
    }
    let host = match config.get_hosts() {
        [Host::Tcp(host)] => host,
        _ => "localhost",
    };
    let port = config.get_ports().first().unwrap_or(&5432).to_string();
    let user = config.get_user().unwrap_or_default();
    let wanted = [host, &port, config.get_dbname().unwrap_or(user), user];
    let fits =
        |line: &Vec<String>| line.iter().zip(wanted).all(|(it, ours)| it == "*" || it == ours);
    let lines = text.trim_start_matches('\u{feff}').lines().map(fields);
    Ok(lines.filter(fits).find_map(|line| line.into_iter().nth(wanted.len())))
}

/// They are parted by `:`, and a backslash quotes the next character.
fn fields(line: &str) -> Vec<String> {
    let (mut fields, mut field, mut rest) = (Vec::new(), String::new(), line.chars());
    while let Some(character) = rest.next() {
        match character {
            ':' => fields.push(std::mem::take(&mut field)),
            '\\' => field.push(rest.next().unwrap_or(character)),
            _ => field.push(character),
        }
    }
    fields.push(field);
    fields
}
