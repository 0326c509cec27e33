//! libpq's options for TLS, on rustls.

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{self, WebPkiSupportedAlgorithms},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;
use x509_cert::{
    Certificate, Version,
    der::{Decode, Encode, oid::db::rfc4519::COMMON_NAME},
    ext::pkix::{SubjectAltName, name::GeneralName},
};

const VERSION_1: &str = "is of X.509 version 1: have it signed again with a `subjectAltName`";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

#[derive(Clone, PartialEq, Eq)]
pub struct TlsOptions {
    /// If none is given it is `verify-full`, since whoever can pose as the database can make credit.
    pub mode: Option<Mode>,
    /// A file, or `system`.
    pub roots: Option<String>,
    /// The files of the client's own certificate and key.
    identity: Option<(String, String)>,
}

impl TlsOptions {
    pub fn read(mut option: impl FnMut(&str) -> Option<String>) -> Result<Self, String> {
        let mode = option("sslmode").map(|mode| match &*mode {
            "disable" => Ok(Mode::Disable),
            "allow" | "prefer" => Ok(Mode::Prefer),
            "require" => Ok(Mode::Require),
            "verify-ca" => Ok(Mode::VerifyCa),
            "verify-full" => Ok(Mode::VerifyFull),
            _ => Err("`sslmode` must be disable, allow, prefer, require, verify-ca or verify-full"),
        });
        let (certificate, key) = (option("sslcert"), option("sslkey"));
        if certificate.is_some() != key.is_some() {
            return Err("`sslcert` and `sslkey` go together".into());
        }
        let (mode, identity) = (mode.transpose()?, certificate.zip(key));
        Ok(Self { mode, roots: option("sslrootcert"), identity })
    }

    pub fn negotiation(&self) -> SslMode {
        match self.mode {
            Some(Mode::Disable) => SslMode::Disable,
            Some(Mode::Prefer) => SslMode::Prefer,
            _ => SslMode::Require,
        }
    }

    /// It reads the files anew, so a renewed certificate needs no restart.
    pub fn connector(&self) -> Result<MakeRustlsConnect, String> {
        let mode = self.mode.unwrap_or(Mode::VerifyFull);
        let file = self.roots.as_deref().filter(|it| *it != "system");
        let trusted = match (mode, file) {
            (Mode::Disable, _) => None,
            (Mode::Prefer | Mode::Require, _) if self.roots.is_none() => None,
            (_, Some(file)) => Some(certificates(file)?),
            (_, None) => Some(rustls_native_certs::load_native_certs().certs),
        };
        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let verifier = Verifier {
            trusted,
            // Anybody can have a public authority sign for some name.
            checks_name: mode == Mode::VerifyFull || file.is_none(),
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(|why| why.to_string())?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = match &self.identity {
            Some((certificate, file)) => {
                let key =
                    PrivateKeyDer::from_pem_file(file).map_err(|why| unreadable(file, why))?;
                let chain = certificates(certificate)?;
                if version_1(&chain[0]).is_some() {
                    return Err(unreadable(certificate, format!("it {VERSION_1}")));
                }
                builder.with_client_auth_cert(chain, key).map_err(|why| unreadable(file, why))?
            }
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = vec![b"postgresql".into()];
        Ok(MakeRustlsConnect::new(config))
    }
}

fn certificates(file: &str) -> Result<Vec<CertificateDer<'static>>, String> {
    match CertificateDer::pem_file_iter(file).and_then(Result::<Vec<_>, _>::from_iter) {
        Ok(all) if all.is_empty() => Err(unreadable(file, "it holds no certificate in PEM")),
        all => all.map_err(|why| unreadable(file, why)),
    }
}

fn unreadable(file: &str, why: impl std::fmt::Display) -> String {
    format!("cannot use {file}: {why}")
}

/// PostgreSQL's manual makes such certificates, and rustls cannot read them.
fn version_1(certificate: &CertificateDer<'_>) -> Option<Certificate> {
    Certificate::from_der(certificate).ok().filter(|it| it.tbs_certificate.version == Version::V1)
}

fn check_dates(certificate: &Certificate, now: UnixTime) -> Result<(), CertificateError> {
    let dates = certificate.tbs_certificate.validity;
    let [first, last] = [dates.not_before, dates.not_after].map(|it| it.to_unix_duration());
    match now.as_secs() {
        now if now < first.as_secs() => Err(CertificateError::NotValidYet),
        now if now > last.as_secs() => Err(CertificateError::Expired),
        _ => Ok(()),
    }
}

/// As in libpq, the common name counts only if no alternative name is of the host's kind.
fn has_common_name(certificate: &Certificate, host: &ServerName<'_>) -> bool {
    let Ok(others) = certificate.tbs_certificate.get::<SubjectAltName>() else { return false };
    let is_of_its_kind = |other: &GeneralName| match host {
        ServerName::IpAddress(_) => matches!(other, GeneralName::IpAddress(_)),
        _ => matches!(other, GeneralName::DnsName(_)),
    };
    let mut parts = certificate.tbs_certificate.subject.0.iter().flat_map(|it| it.0.iter());
    let Some(name) = parts.find(|it| it.oid == COMMON_NAME) else { return false };
    let is = |text: &str| name.value.value().eq_ignore_ascii_case(text.as_bytes());
    let text = host.to_str();
    !others.is_some_and(|(_, all)| all.0.iter().any(is_of_its_kind))
        && (is(&text) || text.split_once('.').is_some_and(|(_, rest)| is(&format!("*.{rest}"))))
}

#[derive(Debug)]
struct Verifier {
    /// `None` accepts any certificate.
    trusted: Option<Vec<CertificateDer<'static>>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let Some(trusted) = &self.trusted else { return Ok(ServerCertVerified::assertion()) };
        let (parse, all) = (|| ParsedCertificate::try_from(certificate), self.algorithms.all);
        let mut needs_name = self.checks_name;
        // PostgreSQL's manual makes a certificate that is its own root, and has only a common name.
        // rustls would refuse both.
        if trusted.contains(certificate) {
            let own = Certificate::from_der(certificate).or(Err(CertificateError::BadEncoding))?;
            check_dates(&own, now)?;
            needs_name &= !has_common_name(&own, name);
            if own.tbs_certificate.version == Version::V1 {
                let named = (!needs_name).then(ServerCertVerified::assertion);
                return Ok(named.ok_or(CertificateError::NotValidForName)?);
            }
        } else if version_1(certificate).is_some() {
            return Err(rustls::Error::General(format!(
                "the server's certificate {VERSION_1}, or give that certificate itself as `sslrootcert`"
            )));
        } else {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(trusted.iter().cloned());
            verify_server_cert_signed_by_trust_anchor(&parse()?, &roots, chain, now, all)?;
        }
        let parsed = parse()?;
        if needs_name {
            verify_server_name(&parsed, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let Some(old) = version_1(certificate) else {
            return crypto::verify_tls12_signature(
                message,
                certificate,
                signature,
                &self.algorithms,
            );
        };
        let key = old.tbs_certificate.subject_public_key_info;
        let kind = key.algorithm.to_der().or(Err(CertificateError::BadEncoding))?;
        let bytes = key.subject_public_key.as_bytes().ok_or(CertificateError::BadEncoding)?;
        let of_scheme = self.algorithms.mapping.iter().filter(|it| it.0 == signature.scheme);
        // rustls names a kind of key without its tag and length.
        let is_signed = of_scheme.flat_map(|it| it.1).any(|it| {
            kind.get(2..) == Some(it.public_key_alg_id().as_ref())
                && it.verify_signature(bytes, message, signature.signature()).is_ok()
        });
        Ok(is_signed
            .then(HandshakeSignatureValid::assertion)
            .ok_or(CertificateError::BadSignature)?)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let Some(old) = version_1(certificate) else {
            return crypto::verify_tls13_signature(
                message,
                certificate,
                signature,
                &self.algorithms,
            );
        };
        let key = old.tbs_certificate.subject_public_key_info.to_der();
        let key = key.or(Err(CertificateError::BadEncoding))?.into();
        crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
