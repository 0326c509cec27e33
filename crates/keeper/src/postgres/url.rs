//! A database's address, as libpq spells it. Nothing here ever shows its password.

use std::{fmt, net::IpAddr, path::PathBuf, str::FromStr, sync::Arc};

use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use tokio_postgres::{Config, config::Host};

use super::{
    describe, libpq,
    tls::{Mode, TlsOptions},
};

const SCHEMES: [&str; 2] = ["postgres://", "postgresql://"];

/// `postgres://user:password@host:port,host:port/database?sslmode=...`. What it leaves out is taken
/// from `PGPASSWORD`, a password file, `PGSSLMODE`, `PGSSLROOTCERT`, `PGSSLCERT` and `PGSSLKEY`.
#[derive(Clone)]
pub struct Url {
    shown: Arc<str>,
    pub(super) servers: Arc<[Server]>,
    /// Of the primaries that have been found there. Clones share it.
    pub(super) latest_timeline: Arc<Mutex<Option<String>>>,
}

impl PartialEq for Url {
    fn eq(&self, other: &Self) -> bool {
        self.servers == other.servers
    }
}

impl Eq for Url {}

/// One of a URL's hosts.
#[derive(PartialEq, Eq)]
pub(super) struct Server {
    pub name: String,
    pub config: Config,
    pub tls: TlsOptions,
    /// If neither the URL nor the environment has the password.
    password_file: Option<PasswordFile>,
}

struct PasswordFile {
    path: PathBuf,
    /// As of the last time that the file had one.
    password: Mutex<Option<String>>,
}

impl PasswordFile {
    fn new(path: PathBuf, is_named: bool, config: &Config) -> Self {
        let read = libpq::password_in(&path, config);
        // As in libpq, a file that cannot be used is left out. The server may need no password.
        if is_named && let Err(why) = &read {
            tracing::warn!("{why}");
        }
        Self { path, password: read.ok().flatten().into() }
    }
}

impl PartialEq for PasswordFile {
    fn eq(&self, other: &Self) -> bool {
        self.path == other.path
    }
}

impl Eq for PasswordFile {}

impl Url {
    fn parse(text: &str, environment: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let rest = SCHEMES.iter().find_map(|scheme| text.trim().strip_prefix(scheme));
        let rest = rest.ok_or("it must begin with postgres://")?;
        let (login, rest) = rest.rsplit_once('@').unwrap_or(("", rest));
        if login.contains('?') {
            return Err("write a `?` in the password as %3F, and an `@` in an option as %40".into());
        }
        let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (hosts, database) = rest.split_once('/').unwrap_or((rest, ""));
        let mut options = Vec::from_iter(query.split('&').filter(|it| !it.is_empty()));
        let mut take = |name: &str| {
            let prefix = format!("{name}=");
            let given = options.extract_if(.., |it| it.starts_with(&prefix)).last();
            let decode = |it: &str| percent_decode_str(it).decode_utf8_lossy().into_owned();
            let given = given.map(|it| decode(&it[prefix.len()..]));
            given.or_else(|| environment(&format!("PG{}", name.to_uppercase())))
        };
        let (password_file, tls) = (take("passfile"), TlsOptions::read(take)?);
        let is_file_named = password_file.is_some();
        let at_home = || Some(PathBuf::from(environment("HOME")?).join(".pgpass"));
        let password_file = password_file.map(PathBuf::from).or_else(at_home);
        let options = options.into_iter().filter_map(|it| libpq::translate(it).transpose());
        let options = options.collect::<Result<Vec<_>, _>>()?;
        let at = if login.is_empty() { "" } else { "@" };
        let (login, query) = (login.replace('@', "%40"), options.join("&"));
        let server = |host| {
            let parsed = format!("postgres://{login}{at}{host}/{database}?{query}").parse();
            let mut config: Config = parsed.map_err(|error| match query.contains("password=") {
                true => "a port or an option is wrong. Write an `&` in the password as %26".into(),
                false => describe(&error),
            })?;
            if config.get_password().is_none()
                && let Some(password) = environment("PGPASSWORD")
            {
                config.password(password);
            }
            let file = password_file.clone().filter(|_| config.get_password().is_none());
            let file = file.map(|path| PasswordFile::new(path, is_file_named, &config));
            Server::new(config, tls.clone(), file)
        };
        let servers = hosts.split(',').map(server).collect::<Result<_, _>>()?;
        let user = login.split(':').next().unwrap_or_default();
        let shown = format!("postgres://{user}{at}{hosts}/{database}").into();
        Ok(Self { shown, servers, latest_timeline: Arc::default() })
    }
}

impl Server {
    fn new(
        mut config: Config,
        mut tls: TlsOptions,
        password_file: Option<PasswordFile>,
    ) -> Result<Self, String> {
        let port = config.get_ports().first().unwrap_or(&5432);
        let (name, is_local) = match config.get_hosts() {
            [Host::Unix(folder)] => (folder.display().to_string(), true),
            [Host::Tcp(host)] => {
                let address = config.get_hostaddrs().first().copied().or(host.parse().ok());
                let is_local = address.map_or(host == "localhost", |it: IpAddr| it.is_loopback());
                (format!("{host}:{port}"), is_local)
            }
            _ => return Err("name its hosts as in postgres://user@one,two:5433/database".into()),
        };
        if is_local && tls.roots.is_none() {
            tls.mode.get_or_insert(Mode::Prefer);
        }
        config.ssl_mode(tls.negotiation());
        if config.get_application_name().is_none() {
            config.application_name("meterline");
        }
        Ok(Self { name, config, tls, password_file })
    }

    /// What to connect with. It reads a password file anew, so a new password needs no restart.
    pub fn login(&self) -> Config {
        let mut config = self.config.clone();
        if let Some(PasswordFile { path, password }) = &self.password_file {
            // A pipe has had its one reader, and would block the next.
            let read = path.is_file().then(|| libpq::password_in(path, &config).ok()?).flatten();
            let mut password = password.lock();
            *password = read.or(password.take());
            if let Some(password) = &*password {
                config.password(password);
            }
        }
        config
    }
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let environment = |name: &str| std::env::var(name).ok().filter(|it| !it.is_empty());
        Self::parse(text, environment).map_err(|why| format!("the store's URL is not valid: {why}"))
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.shown)
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use tokio_postgres::config::SslMode;

    use super::*;

    fn parse(text: &str) -> Result<Url, String> {
        Url::parse(text, |name| (name == "PGPASSWORD").then(|| "from-outside".into()))
    }

    #[test]
    fn a_password_is_read_as_it_was_typed_and_is_never_shown() {
        for (text, password) in [
            ("postgres://shop:se%2Fcret@a,b:5433/db", "se/cret"),
            (" postgresql://shop:se@cr/et:1@a,b:5433/db\n", "se@cr/et:1"),
            ("postgres://shop@a,b:5433/db?password=secret&sslmode=require", "secret"),
            ("postgres://shop@a,b:5433/db", "from-outside"),
        ] {
            let url = parse(text).unwrap();
            assert_eq!(format!("{url:?}"), "postgres://shop@a,b:5433/db");
            assert_eq!([&url.servers[0].name, &url.servers[1].name], ["a:5432", "b:5433"]);
            assert_eq!(url.servers[1].config.get_password(), Some(password.as_bytes()));
        }
        for text in ["a/db?password=se@cret", "a/db?password=se&cret=1", "shop:secret/db"] {
            let why = parse(&format!("postgres://{text}")).unwrap_err();
            assert!(!why.contains("cret"), "{why}");
        }
    }

    #[test]
    fn libpqs_options_are_followed_or_refused_with_the_reason() {
        let url = parse(
            "postgres://a/db?target_session_attrs=primary&gssencmode=disable&client_encoding=UTF8&\
             sslsni=1&keepalives_count=3&tcp_user_timeout=9000",
        );
        let config = &url.unwrap().servers[0].config;
        assert_eq!(config.get_keepalives_retries(), Some(3));
        assert_eq!(config.get_tcp_user_timeout().unwrap().as_secs(), 9);
        let why = parse("postgres://a/db?target_session_attrs=standby").unwrap_err();
        assert!(why.contains("needs the primary"), "{why}");
    }

    #[test]
    fn each_server_has_its_own_line_of_a_password_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let lines =
            "# Ours\r\n\r\na:5432:other:*:wrong\r\nb:5433:db:shop:se\\:cret\r\n*:*:*:shop:any";
        std::fs::write(&file, lines).unwrap();
        let text = format!("postgres://shop@a,b:5433/db?passfile={}", file.path().display());
        let servers = Url::parse(&text, |_| None).unwrap().servers;
        let logins = Vec::from_iter(servers.iter().map(Server::login));
        let passwords = Vec::from_iter(logins.iter().filter_map(Config::get_password));
        assert_eq!(passwords, ["any", "se:cret"].map(str::as_bytes));
        drop(file);
        assert_eq!(Url::parse(&text, |_| None).unwrap().servers[0].login().get_password(), None);
    }

    #[test]
    fn a_password_file_is_read_for_each_connection_and_may_be_away() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("postgres://shop@a/db?passfile={}", file.path().display());
        std::fs::write(&file, "*:*:*:shop:first").unwrap();
        let url = Url::parse(&text, |_| None).unwrap();
        let logs_in_with = |it: &str| url.servers[0].login().get_password() == Some(it.as_bytes());
        std::fs::write(&file, "*:*:*:shop:second").unwrap();
        assert_eq!(Url::parse(&text, |_| None).unwrap(), url, "a reload would see another store");
        assert!(logs_in_with("second"));
        let outside = parse(&text).unwrap().servers[0].login();
        assert_eq!(outside.get_password(), Some(&b"from-outside"[..]));
        let path = file.path().to_owned();
        drop(file);
        assert!(logs_in_with("second"));
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        assert!(logs_in_with("second"));
        std::fs::remove_file(path).unwrap();
    }

    #[test]
    fn only_this_machine_is_reached_without_tls_unless_the_url_says_so() {
        for (place, mode) in [
            ("db.example/shop", SslMode::Require),
            ("localhost/shop?hostaddr=192.0.2.1", SslMode::Require),
            ("db.example/shop?sslmode=disable", SslMode::Disable),
            ("[::1]:5433/shop", SslMode::Prefer),
            ("/shop?host=/run/postgresql", SslMode::Prefer),
        ] {
            let url = parse(&format!("postgres://{place}")).unwrap();
            assert_eq!(url.servers[0].config.get_ssl_mode(), mode, "{place}");
        }
    }
}
