//! Accepts HTTP/1.1 connections, with TLS if it is configured.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::ConnectInfo;
use axum::{Extension, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

use crate::config::{Config, TlsConfig};
use crate::rate_limit::truncate_address;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// It also ends an idle connection, and so exceeds the idle timeout of common load balancers.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_HEADER_BYTES: usize = 64 << 10;
const MAX_CONNECTIONS: usize = 32_768;
const MAX_CONNECTIONS_PER_ADDRESS: usize = 4_096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

fn create_acceptor(config: &Config, tls: &TlsConfig) -> Result<TlsAcceptor> {
    let certificates = config.read_file(&tls.certificate)?;
    let chain = CertificateDer::pem_slice_iter(certificates.as_bytes()).collect::<Result<_, _>>();
    let key = PrivateKeyDer::from_pem_slice(config.read_file(&tls.key)?.as_bytes()).ok();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let server_config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            chain.context("tls.certificate")?,
            key.context("tls.key holds no private key")?,
        )?;
    Ok(Arc::new(server_config).into())
}

pub async fn serve_connections(config: &Config, router: Router) -> Result<()> {
    let acceptor = config.tls.as_ref().map(|tls| create_acceptor(config, tls)).transpose()?;
    let listener = TcpListener::bind(config.listen)
        .await
        .with_context(|| format!("cannot listen on {}", config.listen))?;
    tracing::info!("serving {} on {}", config.public_url, config.listen);
    let connection_counts = Arc::new(Mutex::new(HashMap::<IpAddr, usize>::new()));
    let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let permit = connection_permits.clone().acquire_owned().await?;
        let (stream, peer) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (address, counts) = (truncate_address(peer.ip()), connection_counts.clone());
        let is_proxy = config.trusted_proxies.contains(&peer.ip().to_canonical());
        match counts.lock().entry(address).or_default() {
            MAX_CONNECTIONS_PER_ADDRESS.. if !is_proxy => continue,
            count => *count += 1,
        }
        let (acceptor, router) = (acceptor.clone(), router.clone());
        tokio::spawn(async move {
            let _permit = permit;
            let _ = stream.set_nodelay(true);
            match acceptor {
                None => serve_connection(stream, peer, router).await,
                Some(acceptor) => {
                    if let Ok(Ok(stream)) =
                        tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await
                    {
                        serve_connection(stream, peer, router).await;
                    }
                }
            }
            let mut counts = counts.lock();
            if *counts.entry(address).and_modify(|count| *count -= 1).or_default() == 0 {
                counts.remove(&address);
            }
        });
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    peer: SocketAddr,
    router: Router,
) {
    let mut builder = Builder::new(TokioExecutor::new()).http1_only();
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    let service =
        TowerToHyperService::new(tower::Layer::layer(&Extension(ConnectInfo(peer)), router));
    let _ = builder.serve_connection(TokioIo::new(stream), service).await;
}
