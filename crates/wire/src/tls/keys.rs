//! TLS 1.3 settings in which both ends present raw Ed25519 keys (RFC 7250).

use std::sync::{Arc, LazyLock};

use countdown_model::DeviceId;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};

use super::{limiter, versions};
use crate::{Identity, Rank};

/// What precedes the 32 bytes of an Ed25519 key in its SubjectPublicKeyInfo (RFC 8410).
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let suite = if ring_is_faster() {
        ring::cipher_suite::TLS13_AES_128_GCM_SHA256
    } else {
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256
    };
    // With the default list, every dial would also make a P-384 key that no listener picks.
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768, aws_lc_rs::kx_group::X25519];
    Arc::new(CryptoProvider {
        cipher_suites: vec![suite],
        kx_groups,
        ..aws_lc_rs::default_provider()
    })
});

/// What `identity` shows in a handshake, and signs with.
pub fn credentials(identity: &Identity) -> Arc<CertifiedKey> {
    let secret = PrivatePkcs8KeyDer::from(identity.pkcs8());
    let signer = aws_lc_rs::sign::any_eddsa_type(&secret).expect("the key is Ed25519");
    Arc::new(CertifiedKey::new(vec![[KEY_PREFIX, &identity.device().0].concat().into()], signer))
}

/// Settings for dialing `remote` and no other device.
pub fn dialing(own: Arc<CertifiedKey>, remote: DeviceId, rank: Rank) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KeyVerifier { expected: Some(remote) }))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own)));
    config.alpn_protocols = versions::offered();
    config.alpn_protocols.extend(limiter::alpn_name(rank).map(Vec::from));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Arc::new(config)
}

/// Settings for accepting any device that proves its key. What a key may do is the ledger's call.
pub fn accepting(own: Arc<CertifiedKey>) -> Arc<ServerConfig> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .with_client_cert_verifier(Arc::new(KeyVerifier { expected: None }))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
    config.alpn_protocols = versions::accepted();
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

/// The device that a presented key names.
pub fn device_of(key: &CertificateDer<'_>) -> Result<DeviceId, Error> {
    let raw = key.strip_prefix(KEY_PREFIX).and_then(|raw| raw.try_into().ok());
    raw.map(DeviceId).ok_or(CertificateError::BadEncoding.into())
}

/// aws-lc uses vector AES only with AVX-512, and ring only with AVX2. Each is twice as fast as the
/// other on its own processors, and the bytes on the wire are the same.
fn ring_is_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[derive(Debug)]
struct KeyVerifier {
    expected: Option<DeviceId>,
}

impl KeyVerifier {
    fn admit(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        let device = device_of(key)?;
        match self.expected {
            Some(expected) if expected != device => {
                Err(Error::General(format!("device {device} answered in place of {expected}")))
            }
            _ => Ok(()),
        }
    }
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! verifies_ed25519_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not spoken".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.admit(key).map(|()| ServerCertVerified::assertion())
    }

    verifies_ed25519_signatures!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.admit(key).map(|()| ClientCertVerified::assertion())
    }

    verifies_ed25519_signatures!();
}
