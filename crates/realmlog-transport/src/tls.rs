//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! TLS proves only that the peer holds the key that it presented. The greeting that follows
//! (`handshake`) binds that key to an organization; no frame is exchanged before it is checked.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use realmlog_engine::connection::TlsSession;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{
    AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage, UnbufferedServerConnection,
};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use tokio::net::TcpStream;

pub(crate) use crate::tls_stream::TlsStream;

/// The version of the greeting, the framing and the messages of every channel. ALPN selects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProtocolVersion {
    /// `realmlog/2`: the peer runs release 0.3.0.
    V2,
    /// `realmlog/3`: the peer runs commit 6391ee76.
    V3,
    /// `realmlog/4`.
    V4,
}

impl ProtocolVersion {
    pub(crate) const LATEST: Self = Self::V4;
}

/// In the order of preference.
const ALPN_PROTOCOLS: [(ProtocolVersion, &[u8]); 3] = [
    (ProtocolVersion::V4, b"realmlog/4"),
    (ProtocolVersion::V3, b"realmlog/3"),
    (ProtocolVersion::V2, b"realmlog/2"),
];

/// A node's TLS key. It is generated at start and never stored.
pub(crate) struct TlsEndpoint {
    /// The DER-encoded SubjectPublicKeyInfo.
    pub public_key: Vec<u8>,
    pub max_protocol_version: ProtocolVersion,
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
}

impl TlsEndpoint {
    pub fn generate(
        max_protocol_version: ProtocolVersion,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let protocols =
            ALPN_PROTOCOLS.iter().filter(|(version, _)| *version <= max_protocol_version);
        let protocols = Vec::from_iter(protocols.map(|(_, name)| name.to_vec()));
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let private_key = Ed25519KeyPair::generate()?.to_pkcs8v1()?;
        let private_key = PrivatePkcs8KeyDer::from(private_key.as_ref().to_vec());
        let signing_key = provider.key_provider.load_private_key(private_key.into())?;
        let public_key = signing_key.public_key().ok_or("the TLS key has no public key")?.to_vec();
        let key = Arc::new(CertifiedKey::new(vec![public_key.clone().into()], signing_key));
        let verifier = Arc::new(KeyPossessionVerifier(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = protocols;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        let (client_config, server_config) = (Arc::new(client), Arc::new(server));
        Ok(Self { public_key, max_protocol_version, client_config, server_config })
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<TlsStream> {
        let server_name = ServerName::from(socket.peer_addr()?.ip());
        let tls = UnbufferedClientConnection::new(self.client_config.clone(), server_name);
        run_handshake(socket, tls.map_err(io::Error::other)?.into()).await
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<TlsStream> {
        let tls = UnbufferedServerConnection::new(self.server_config.clone());
        run_handshake(socket, tls.map_err(io::Error::other)?.into()).await
    }
}

async fn run_handshake(socket: TcpStream, tls: TlsSession) -> io::Result<TlsStream> {
    let stream = TlsStream::run_handshake(socket, tls).await?;
    get_protocol_version(&stream).map(|_| stream)
}

/// rustls refuses a peer that names only other protocols, but accepts one that names none.
pub(crate) fn get_protocol_version(stream: &TlsStream) -> io::Result<ProtocolVersion> {
    let selected_name = stream.tls.get_state().alpn_protocol();
    let protocol = ALPN_PROTOCOLS.iter().find(|(_, name)| Some(*name) == selected_name);
    let error = || io::Error::other("the peer named no ALPN protocol; expected realmlog/4");
    protocol.map(|(version, _)| *version).ok_or_else(error)
}

/// Returns the key that the peer proved to hold, as a DER-encoded SubjectPublicKeyInfo.
pub(crate) fn get_peer_key(stream: &TlsStream) -> Option<&[u8]> {
    stream.tls.get_state().peer_certificates()?.first().map(AsRef::as_ref)
}

/// Accepts any raw public key whose handshake signature is valid.
#[derive(Debug)]
struct KeyPossessionVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not supported".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyPossessionVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        _key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyPossessionVerifier {
    implement_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests;
