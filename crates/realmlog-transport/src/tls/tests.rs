use std::io::{Read, Write};
use std::time::{Duration, Instant};

use realmlog_engine::connection::framing::{Channel, Encoder, FrameKind, Priority};
use realmlog_engine::connection::{Action, PeerConnection, READ_HEADROOM_BYTES, WriteBuffers};
use rustls::crypto::CryptoProvider;
use rustls::{CipherSuiteCommon, SupportedCipherSuite, Tls13CipherSuite};
use tokio::net::TcpListener;

use super::*;

const CHANNEL: Channel = Channel::new(9, Priority::Normal);

fn generate_endpoint() -> TlsEndpoint {
    TlsEndpoint::generate(ProtocolVersion::LATEST).unwrap()
}

/// Returns the results of the dialer and of the acceptor.
async fn connect_endpoints(
    dialer: &TlsEndpoint,
    acceptor: &TlsEndpoint,
) -> [io::Result<TlsStream>; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outbound = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (inbound, _) = listener.accept().await.unwrap();
    tokio::join!(dialer.connect(outbound), acceptor.accept(inbound)).into()
}

async fn create_connections() -> [PeerConnection; 2] {
    let streams = connect_endpoints(&generate_endpoint(), &generate_endpoint()).await;
    streams.map(|stream| PeerConnection::new(stream.unwrap().into_parts().1, false))
}

/// Returns the ciphertext of one frame for each of `payloads`.
fn encrypt_frames(connection: &mut PeerConnection, payloads: &[Vec<u8>]) -> Vec<u8> {
    let (mut encoder, mut buffers, mut ciphertext) =
        (Encoder::default(), WriteBuffers::default(), Vec::new());
    for payload in payloads {
        encoder.push_frame(CHANNEL, FrameKind::OneWay, payload.into());
        while let Some(segment) = connection
            .encrypt_segment(&mut buffers, |output, limit| encoder.drain_chunks(output, limit))
            .unwrap()
        {
            ciphertext.extend_from_slice(segment);
        }
    }
    ciphertext
}

fn add_headroom(ciphertext: &[u8]) -> Vec<u8> {
    [&[0; READ_HEADROOM_BYTES], ciphertext].concat()
}

fn decrypt_frames(connection: &mut PeerConnection, ciphertext: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    connection.handle_ciphertext(&mut add_headroom(ciphertext))?;
    let mut payloads = Vec::new();
    while let Some(Action::Dispatch(frame)) = connection.poll_action()? {
        payloads.push(frame.payload.to_vec());
    }
    Ok(payloads)
}

#[tokio::test]
async fn peer_without_alpn_is_refused_in_both_directions() {
    let [endpoint, mut peer] = [generate_endpoint(), generate_endpoint()];
    assert!(connect_endpoints(&endpoint, &peer).await.iter().all(Result::is_ok));
    Arc::make_mut(&mut peer.client_config).alpn_protocols.clear();
    Arc::make_mut(&mut peer.server_config).alpn_protocols.clear();
    assert!(connect_endpoints(&endpoint, &peer).await[0].is_err());
    assert!(connect_endpoints(&peer, &endpoint).await[1].is_err());
}

#[tokio::test]
async fn refused_dialer_receives_the_alert() {
    let mut dialer = generate_endpoint();
    Arc::make_mut(&mut dialer.client_config).alpn_protocols = vec![b"realmlog/1".to_vec()];
    let [outbound, _] = connect_endpoints(&dialer, &generate_endpoint()).await;
    let error = outbound.err().unwrap().to_string();
    assert!(error.contains("NoApplicationProtocol"), "{error}");
}

#[tokio::test]
async fn frames_survive_any_segmentation_while_the_receiver_also_sends() {
    let [mut sender, mut receiver] = create_connections().await;
    let payloads = [0, 1, 5_000, 16_384, 200_000].map(|length| vec![length as u8; length]);
    for read_length in [97, 4_096, 16_411, usize::MAX] {
        let mut received = Vec::new();
        for bytes in encrypt_frames(&mut sender, &payloads).chunks(read_length) {
            received.extend(decrypt_frames(&mut receiver, bytes).unwrap());
            let reply = encrypt_frames(&mut receiver, &payloads[1..2]);
            assert_eq!(decrypt_frames(&mut sender, &reply).unwrap(), payloads[1..2]);
        }
        assert_eq!(received, payloads);
    }
}

#[tokio::test]
async fn altered_record_fails_the_connection() {
    let [mut sender, mut receiver] = create_connections().await;
    let mut ciphertext = encrypt_frames(&mut sender, &[vec![1; 100]]);
    ciphertext[50] ^= 1;
    assert!(decrypt_frames(&mut receiver, &ciphertext).is_err());
}

#[tokio::test]
async fn held_segments_leave_in_order_and_not_before_their_time() {
    let ([mut connection, _], now) = (create_connections().await, Instant::now());
    let later = now + Duration::from_millis(20);
    connection.hold_segment(b"first", later);
    connection.hold_segment(b"second", now);
    assert_eq!((connection.poll_transmit(now), connection.poll_timeout()), (None, Some(later)));
    for (expected, byte_count) in [("first", 2), ("rst", 3), ("second", 6)] {
        assert_eq!(connection.poll_transmit(later), Some(expected.as_bytes()));
        connection.record_transmission(byte_count);
    }
    assert_eq!(connection.poll_timeout(), None);
}

/// Returns the configuration of `endpoint` with keys that must be updated after four records.
fn limit_key_usage(endpoint: &TlsEndpoint) -> Arc<ClientConfig> {
    let mut provider = CryptoProvider::clone(endpoint.client_config.crypto_provider());
    let suite = provider.cipher_suites[0].tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: 4, ..suite.common };
    let suite = Box::leak(Box::new(Tls13CipherSuite { common, ..*suite }));
    provider.cipher_suites = vec![SupportedCipherSuite::Tls13(suite)];
    let verifier = Arc::new(KeyPossessionVerifier(provider.signature_verification_algorithms));
    let builder =
        ClientConfig::builder_with_provider(provider.into()).with_protocol_versions(&[&TLS13]);
    let builder = builder.unwrap().dangerous().with_custom_certificate_verifier(verifier);
    Arc::new(
        builder.with_client_cert_resolver(endpoint.client_config.client_auth_cert_resolver.clone()),
    )
}

/// Release 0.3.0 uses the buffered API. A session updates its keys after about 2^24 records.
#[test]
fn keys_are_updated_in_both_directions_with_a_buffered_peer() {
    let (endpoint, name) = (generate_endpoint(), ServerName::try_from("peer").unwrap());
    let mut client = TlsSession::from(
        UnbufferedClientConnection::new(limit_key_usage(&endpoint), name).unwrap(),
    );
    let mut server = rustls::ServerConnection::new(endpoint.server_config.clone()).unwrap();
    let mut exchange = |client: &mut TlsSession, mut ciphertext: &[u8], updates_keys: bool| {
        while !ciphertext.is_empty() {
            server.read_tls(&mut ciphertext).unwrap();
            server.process_new_packets().unwrap();
        }
        let (mut request, mut answer, mut echo) = (Vec::new(), Vec::new(), Vec::new());
        let _ = server.reader().read_to_end(&mut request);
        if updates_keys {
            server.refresh_traffic_keys().unwrap();
        }
        server.writer().write_all(&request).unwrap();
        while server.write_tls(&mut answer).unwrap() > 0 {}
        client
            .receive_ciphertext(&mut add_headroom(&answer), |bytes| echo.write_all(bytes))
            .unwrap();
        echo
    };
    for _ in 0..3 {
        let handshake_messages = client.take_control_output();
        exchange(&mut client, &handshake_messages, false);
    }
    for index in 0..40 {
        // An empty buffer makes rustls ask for a larger one at every record.
        let ciphertext = client.encrypt_plaintext(&[index], &mut Vec::new()).unwrap().to_vec();
        assert_eq!(exchange(&mut client, &ciphertext, index % 10 == 9), [index]);
    }
}
