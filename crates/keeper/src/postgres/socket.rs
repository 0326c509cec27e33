//! The TCP connection to one server, opened [as every node does](meterline_host::connect).

use std::{io, net::SocketAddr};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio_postgres::{Config, config::Host};

/// The server's host name, for its certificate, and its `host:port`. A Unix socket has neither.
pub fn address(config: &Config) -> Option<(&str, String)> {
    let [Host::Tcp(host)] = config.get_hosts() else { return None };
    let port = *config.get_ports().first().unwrap_or(&5432);
    Some(match config.get_hostaddrs().first().copied().or(host.parse().ok()) {
        Some(ip) => (host, SocketAddr::new(ip, port).to_string()),
        None => (host, format!("{host}:{port}")),
    })
}

/// What the URL says of keepalives replaces our own settings.
pub async fn open(address: &str, config: &Config) -> io::Result<TcpStream> {
    let tcp = meterline_host::connect(address).await?;
    tcp.set_nodelay(true)?;
    let (socket, mut probes) = (SockRef::from(&tcp), TcpKeepalive::new());
    if config.get_keepalives_idle() != Config::new().get_keepalives_idle() {
        probes = probes.with_time(config.get_keepalives_idle());
    }
    if let Some(interval) = config.get_keepalives_interval() {
        probes = probes.with_interval(interval);
    }
    if let Some(retries) = config.get_keepalives_retries() {
        probes = probes.with_retries(retries);
    }
    match config.get_keepalives() {
        true => socket.set_tcp_keepalive(&probes)?,
        false => socket.set_keepalive(false)?,
    }
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(config.get_tcp_user_timeout().copied())?;
    Ok(tcp)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_is_kept_alive_as_its_url_says_or_else_as_all_others_are() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        for (option, idle_s) in
            [("sslmode=disable", Some(30)), ("keepalives_idle=7", Some(7)), ("keepalives=0", None)]
        {
            let url = format!("postgres://db.invalid:{port}/shop?hostaddr=127.0.0.1&{option}");
            let config: Config = url.parse().unwrap();
            let tcp = open(&address(&config).unwrap().1, &config).await.unwrap();
            let socket = SockRef::from(&tcp);
            let idle = socket.tcp_keepalive_time().unwrap().as_secs();
            assert_eq!(socket.keepalive().unwrap().then_some(idle), idle_s, "{option}");
        }
    }
}
