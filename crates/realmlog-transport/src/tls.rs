//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250).
//!
//! TLS proves only that the peer holds the key that it presented. The greeting that follows
//! (`handshake`) binds that key to an organization; no frame is exchanged before it is checked.

use std::io;
use std::sync::Arc;

use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The version of the greeting, the framing and the messages of every channel. ALPN selects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProtocolVersion {
    /// `realmlog/2`: the peer runs release 0.3.0.
    V2,
    /// `realmlog/3`.
    V3,
}

impl ProtocolVersion {
    pub(crate) const LATEST: Self = Self::V3;
}

/// In the order of preference.
const ALPN_PROTOCOLS: [(ProtocolVersion, &[u8]); 2] =
    [(ProtocolVersion::V3, b"realmlog/3"), (ProtocolVersion::V2, b"realmlog/2")];

pub(crate) type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// A node's TLS key. It is generated at start and never stored.
pub(crate) struct TlsEndpoint {
    /// The DER-encoded SubjectPublicKeyInfo.
    pub public_key: Vec<u8>,
    pub max_protocol_version: ProtocolVersion,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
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

        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { public_key, max_protocol_version, connector, acceptor })
    }

    pub async fn connect(&self, socket: TcpStream) -> io::Result<TlsStream> {
        socket.set_nodelay(true)?;
        let server_name = ServerName::from(socket.peer_addr()?.ip());
        check_protocol(self.connector.connect(server_name, socket).await?.into())
    }

    pub async fn accept(&self, socket: TcpStream) -> io::Result<TlsStream> {
        socket.set_nodelay(true)?;
        check_protocol(self.acceptor.accept(socket).await?.into())
    }
}

fn check_protocol(stream: TlsStream) -> io::Result<TlsStream> {
    get_protocol_version(&stream).map(|_| stream)
}

/// rustls refuses a peer that names only other protocols, but accepts one that names none.
pub(crate) fn get_protocol_version(stream: &TlsStream) -> io::Result<ProtocolVersion> {
    let selected_name = stream.get_ref().1.alpn_protocol();
    let protocol = ALPN_PROTOCOLS.iter().find(|(_, name)| Some(*name) == selected_name);
    let error = || io::Error::other("the peer named no ALPN protocol; expected realmlog/3");
    protocol.map(|(version, _)| *version).ok_or_else(error)
}

/// Returns the key that the peer proved to hold, as a DER-encoded SubjectPublicKeyInfo.
pub(crate) fn get_peer_key(stream: &TlsStream) -> Option<&[u8]> {
    stream.get_ref().1.peer_certificates()?.first().map(AsRef::as_ref)
}

pub(crate) fn split_stream(stream: TlsStream) -> (TcpStream, rustls::Connection) {
    match stream {
        TlsStream::Client(stream) => {
            let (socket, tls) = stream.into_inner();
            (socket, tls.into())
        }
        TlsStream::Server(stream) => {
            let (socket, tls) = stream.into_inner();
            (socket, tls.into())
        }
    }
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
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Returns whether the dialer and the acceptor have accepted the connection.
    async fn run_handshake(dialer: &TlsEndpoint, acceptor: &TlsEndpoint) -> (bool, bool) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (inbound, _) = listener.accept().await.unwrap();
        let (outbound, inbound) = tokio::join!(dialer.connect(outbound), acceptor.accept(inbound));
        (outbound.is_ok(), inbound.is_ok())
    }

    #[tokio::test]
    async fn peer_without_alpn_is_refused_in_both_directions() {
        let [endpoint, mut peer] =
            [(); 2].map(|()| TlsEndpoint::generate(ProtocolVersion::LATEST).unwrap());
        assert_eq!(run_handshake(&endpoint, &peer).await, (true, true));
        let mut client = ClientConfig::clone(peer.connector.config());
        let mut server = ServerConfig::clone(peer.acceptor.config());
        (client.alpn_protocols, server.alpn_protocols) = Default::default();
        (peer.connector, peer.acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        assert!(!run_handshake(&endpoint, &peer).await.0);
        assert!(!run_handshake(&peer, &endpoint).await.1);
    }
}
