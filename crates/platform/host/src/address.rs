//! Addresses of the form `host:port`, as people write them.

use std::net::{IpAddr, SocketAddr};

#[derive(Debug, thiserror::Error)]
pub enum BadAddress {
    #[error("`{0}` is not of the form host:port")]
    Form(String),
    #[error("`{0}` cannot be dialled: give a host:port with a port above 0")]
    AnyPort(String),
    #[error("`{0}` can only be listened at: give a host:port that others can dial")]
    AnyHost(String),
}

pub fn port(address: &str) -> Result<u16, BadAddress> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    port.ok_or_else(|| BadAddress::Form(address.into()))
}

/// Refuses an address whose form shows that nobody can connect to it. It looks no name up.
pub fn check_dialable(address: &str) -> Result<(), BadAddress> {
    if port(address)? == 0 {
        return Err(BadAddress::AnyPort(address.into()));
    }
    let host = address.rsplit_once(':').map_or("", |(host, _)| host);
    let without_zone = host.split_once('%').map_or(host, |(host, _)| host);
    let ip = address.parse().map(|it: SocketAddr| it.ip());
    match ip.or_else(|_| without_zone.parse().map(IpAddr::V6)) {
        Ok(ip) if ip.is_unspecified() => Err(BadAddress::AnyHost(address.into())),
        Err(_) if !is_host_name(host) => Err(BadAddress::Form(address.into())),
        _ => Ok(()),
    }
}

/// A name's last label is never a number, so a mistyped IPv4 address does not pass for a name.
fn is_host_name(host: &str) -> bool {
    let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
    let is_label = |label: &str| {
        !label.is_empty() && label.chars().all(|it| it.is_ascii_alphanumeric() || "-_".contains(it))
    };
    labels.clone().all(is_label)
        && labels.next_back().is_some_and(|last| !last.chars().all(|it| it.is_ascii_digit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_address_that_can_be_dialled_is_accepted() {
        for address in
            "a:80 1-a_b.example.:80 10.0.0.1:80 [::1]:80 [fe80::1%2]:80 ::1:80 fe80::1%eth0:80"
                .split(' ')
        {
            assert!(check_dialable(address).is_ok(), "{address}");
        }
        for address in [
            ":80",
            "a",
            "a:0",
            "a:65536",
            "::1",
            "2001:db8::1",
            "[::1]",
            "[a]:80",
            "http://a:80",
            "a:80,b:80",
            " a:80",
            "0.0.0.0:80",
            "[::]:80",
            "*:80",
            "10.0.0.256:80",
            "a..b:80",
        ] {
            assert!(check_dialable(address).is_err(), "{address}");
        }
    }
}
