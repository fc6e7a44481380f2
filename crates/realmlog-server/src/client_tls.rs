//! TLS for clients: the operator's certificate, or one from the organization's built-in authority.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair};
use axum::http::Uri;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use tokio_rustls::TlsAcceptor;

use crate::config::{NodeConfig, TlsConfig};
use crate::identity::NodeSecrets;

const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// The DER of an RFC 5915 `ECPrivateKey`, up to its 32-byte scalar.
const EC_PRIVATE_KEY_PREFIX: [u8; 7] = [0x30, 0x25, 0x02, 0x01, 0x01, 0x04, 0x20];

/// A certificate authority with a P-256 key, which every browser and TLS library accepts.
pub(crate) struct ClientAuthority(KeyPair);

impl ClientAuthority {
    pub fn from_seed(seed: [u8; 32]) -> Result<Self> {
        let private_key = [&EC_PRIVATE_KEY_PREFIX[..], &seed].concat();
        let key = EcdsaKeyPair::from_private_key_der(&ECDSA_P256_SHA256_ASN1_SIGNING, &private_key)
            .context("the seed is not a valid P-256 scalar")?;
        Ok(Self(KeyPair::try_from(key.to_pkcs8v1()?.as_ref())?))
    }

    pub fn to_key_pem(&self) -> String {
        self.0.serialize_pem()
    }

    pub fn create_certificate_pem(&self) -> Result<String> {
        Ok(self.build_parameters().self_signed(&self.0)?.pem())
    }

    /// Certifies a new key, which is never stored, for `host_names`.
    fn issue_acceptor(&self, host_names: Vec<String>) -> Result<TlsAcceptor> {
        let mut parameters = CertificateParams::new(host_names)?;
        parameters.distinguished_name.push(DnType::CommonName, "realmlog node");
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate =
            parameters.signed_by(&key, &Issuer::new(self.build_parameters(), &self.0))?;
        build_acceptor(
            vec![certificate.der().clone()],
            PrivatePkcs8KeyDer::from(key.serialize_der()).into(),
        )
    }

    fn build_parameters(&self) -> CertificateParams {
        let fingerprint = realmlog_crypto::sha256(self.0.public_key_raw()).to_string();
        let mut parameters = CertificateParams::default();
        let name = format!("realmlog client authority {}", &fingerprint[..16]);
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }
}

/// Certifies each host that has been published for this node since it started.
struct HostCertifier {
    authority: ClientAuthority,
    host_names: Vec<String>,
}

impl HostCertifier {
    /// Returns a new acceptor unless the last one is valid for the host of `client_url`.
    fn certify_new_host(&mut self, client_url: &str) -> Option<Result<TlsAcceptor>> {
        let host = parse_host(client_url).filter(|host| !self.host_names.contains(host))?;
        self.host_names.push(host);
        Some(self.authority.issue_acceptor(self.host_names.clone()))
    }
}

/// The server side of clients' TLS connections.
pub(crate) struct ClientTls {
    acceptor: TlsAcceptor,
    /// Present unless `files` is.
    certifier: Option<HostCertifier>,
    files: Option<TlsConfig>,
    loaded_at: Instant,
    /// Of the certificate file, before it was last loaded.
    modified_at: Option<SystemTime>,
}

impl ClientTls {
    pub fn new(config: &NodeConfig, secrets: &NodeSecrets, client_url: &str) -> Result<Self> {
        let modified_at = config.tls.as_ref().and_then(read_modification_time);
        let (acceptor, certifier) = match &config.tls {
            Some(files) => (load_acceptor(files)?, None),
            None => {
                let authority =
                    ClientAuthority(KeyPair::from_pem(&secrets.client_authority_key_pem)?);
                let host_names = list_host_names(config, client_url);
                let acceptor = authority.issue_acceptor(host_names.clone())?;
                (acceptor, Some(HostCertifier { authority, host_names }))
            }
        };
        let files = config.tls.clone();
        Ok(Self { acceptor, certifier, files, loaded_at: Instant::now(), modified_at })
    }

    /// Returns the acceptor for a new connection. A renewed certificate needs no restart, and is
    /// served at once because operator commands accept no other. Nor does a new `client_url` need one.
    pub fn get_acceptor(&mut self, client_url: &str) -> TlsAcceptor {
        let mut replacement =
            self.certifier.as_mut().and_then(|certifier| certifier.certify_new_host(client_url));
        if let Some(files) = &self.files
            && let modified_at = read_modification_time(files)
            && (modified_at != self.modified_at || self.loaded_at.elapsed() >= RELOAD_INTERVAL)
        {
            (self.loaded_at, self.modified_at) = (Instant::now(), modified_at);
            replacement = Some(load_acceptor(files));
        }
        match replacement {
            Some(Ok(acceptor)) => self.acceptor = acceptor,
            Some(Err(error)) => tracing::warn!("keeping the previous TLS certificate: {error:#}"),
            None => {}
        }
        self.acceptor.clone()
    }
}

/// Returns the Unix time in seconds of the chain's earliest expiry. Fails if the files cannot be
/// served, because a running node then keeps an older certificate.
pub(crate) fn read_certificate_expiry(files: &TlsConfig) -> Result<u64> {
    load_acceptor(files)?;
    let mut expiry = i64::MAX;
    for (index, encoded) in CertificateDer::pem_file_iter(&files.certificate_file)?.enumerate() {
        let encoded = encoded?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&encoded)
            .context("cannot parse tls.certificate_file")?;
        // Clients use their own copy of a root.
        if index == 0 || certificate.subject() != certificate.issuer() {
            expiry = expiry.min(certificate.validity().not_after.timestamp());
        }
    }
    Ok(expiry.try_into().unwrap_or(0))
}

fn read_modification_time(files: &TlsConfig) -> Option<SystemTime> {
    files.certificate_file.metadata().and_then(|metadata| metadata.modified()).ok()
}

fn parse_host(client_url: &str) -> Option<String> {
    Some(client_url.parse::<Uri>().ok()?.host()?.trim_matches(['[', ']']).to_owned())
}

/// Lists the published host, and the addresses that operator commands on this machine use.
fn list_host_names(config: &NodeConfig, client_url: &str) -> Vec<String> {
    let listen_ip = config.client_listen_address.ip();
    let local_names = ["localhost", "127.0.0.1", "::1"].map(str::to_owned);
    let names = parse_host(client_url).into_iter().chain(local_names);
    names.chain((!listen_ip.is_unspecified()).then(|| listen_ip.to_string())).collect()
}

fn load_acceptor(
    TlsConfig { certificate_file, private_key_file }: &TlsConfig,
) -> Result<TlsAcceptor> {
    let chain =
        CertificateDer::pem_file_iter(certificate_file).and_then(Iterator::collect).with_context(
            || format!("cannot read tls.certificate_file {}", certificate_file.display()),
        )?;
    let key = PrivateKeyDer::from_pem_file(private_key_file).with_context(|| {
        format!("cannot read tls.private_key_file {}", private_key_file.display())
    })?;
    build_acceptor(chain, key)
        .context("tls.certificate_file and tls.private_key_file are not a valid pair")
}

fn build_acceptor(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<TlsAcceptor> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}
