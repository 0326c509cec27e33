//! Trust by key. The ledger says who holds which key, so there is no certificate authority:
//! a certificate is only an envelope for an Ed25519 key, and its names and dates mean nothing.

use std::{
    io,
    sync::{Arc, LazyLock},
};

use meterline_protocol::{PublicKey, SecretKey};
use rustls::{
    DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        ParsedCertificate,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
};

/// What RFC 8410 puts before the 32 bytes of a public key, and of a private one.
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// Ours have about 300 bytes.
const MAX_CERTIFICATE: usize = 4 << 10;

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use aws_lc_rs::{cipher_suite::*, kx_group::X25519};
    // SHA-256 and plain X25519 keep a handshake cheap, and a failover needs thousands.
    let cipher_suites = vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256];
    Arc::new(CryptoProvider {
        cipher_suites,
        kx_groups: vec![X25519],
        ..aws_lc_rs::default_provider()
    })
});

pub fn provider() -> Arc<CryptoProvider> {
    PROVIDER.clone()
}

/// A self-signed certificate for `key`.
pub fn certificate(key: &SecretKey) -> io::Result<Arc<SingleCertAndKey>> {
    let private = PrivatePkcs8KeyDer::from([PRIVATE_PREFIX, key.expose_seed()].concat());
    let signed = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&private, &rcgen::PKCS_ED25519)
        .and_then(|pair| rcgen::CertificateParams::default().self_signed(&pair))
        .map_err(io::Error::other)?;
    let signer = aws_lc_rs::sign::any_eddsa_type(&private).map_err(io::Error::other)?;
    Ok(Arc::new(CertifiedKey::new(vec![signed.into()], signer).into()))
}

pub fn key_in(certificate: &CertificateDer<'_>) -> Option<PublicKey> {
    let info = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    Some(PublicKey(info.strip_prefix(PUBLIC_PREFIX)?.try_into().ok()?))
}

/// Accepts a peer that proves it holds this key, or with `None`, any Ed25519 key.
#[derive(Debug)]
pub struct Pin(pub Option<PublicKey>);

impl Pin {
    fn check(&self, certificate: &CertificateDer, others: &[CertificateDer]) -> Result<(), Error> {
        // rustls keeps the whole chain for as long as the connection lives, and no budget counts it.
        if !others.is_empty() || certificate.len() > MAX_CERTIFICATE {
            return Err(Error::General("send one certificate, of at most 4 KiB".into()));
        }
        match (key_in(certificate), self.0) {
            (None, _) => Err(Error::General("the certificate must hold an Ed25519 key".into())),
            (Some(held), Some(wanted)) if held != wanted => Err(Error::General(format!(
                "the other side holds key {held}, not {wanted}: check the address"
            ))),
            _ => Ok(()),
        }
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! check_handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(
                message,
                certificate,
                signed,
                &PROVIDER.signature_verification_algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for Pin {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        others: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(certificate, others).map(|()| ServerCertVerified::assertion())
    }

    check_handshake_signatures!();
}

impl ClientCertVerifier for Pin {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        others: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(certificate, others).map(|()| ClientCertVerified::assertion())
    }

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    check_handshake_signatures!();
}
