//! The listening sockets, and the loop that accepts clients.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use realmlog_api::{Api, ClientConnection};
use realmlog_transport::{DescriptorBudget, IoThreads, TickSocket, Ticker, Transport};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::client_tls::ClientTls;
use crate::config::NodeConfig;
use crate::identity::NodeSecrets;

const LISTEN_BACKLOG: u32 = 4096;
/// What the kernel queues for a client that does not read, instead of its default of up to 4 MiB.
/// Bytes in flight do not count, so it does not limit throughput.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 32 << 10;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn bind_listener(config_key: &str, address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {config_key} {address}"))
}

pub(crate) struct ClientListener {
    listener: TcpListener,
    tls: Option<ClientTls>,
    transport: Transport,
    ticker: Ticker,
    io_threads: IoThreads,
    descriptors: DescriptorBudget,
}

fn get_client_url(transport: &Transport) -> String {
    let address = transport.directory().get_address(transport.local_node());
    address.map(|address| address.client_url).unwrap_or_default()
}

impl ClientListener {
    pub fn bind(config: &NodeConfig, secrets: &NodeSecrets, transport: &Transport) -> Result<Self> {
        let client_url = get_client_url(transport);
        let tls = config.uses_client_tls().then(|| ClientTls::new(config, secrets, &client_url));
        let listener = bind_listener("client_listen_address", config.client_listen_address)?;
        Ok(Self {
            listener,
            tls: tls.transpose()?,
            transport: transport.clone(),
            ticker: transport.ticker().clone(),
            io_threads: transport.io_threads().clone(),
            descriptors: transport.get_descriptor_budget().clone(),
        })
    }

    pub async fn serve(mut self, api: Api) {
        let mut peer_sockets = self.descriptors.watch_peer_sockets();
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                _ = peer_sockets.changed() => {
                    api.close_excess_connections(self.descriptors.compute_max_clients()).await;
                    continue;
                }
            };
            match accepted {
                Ok((socket, address)) => {
                    api.close_excess_connections(self.descriptors.compute_max_clients() - 1).await;
                    let tls = self.tls.as_mut();
                    let acceptor =
                        tls.map(|tls| tls.get_acceptor(&get_client_url(&self.transport)));
                    let (server, ticker) = (api.clone(), self.ticker.clone());
                    api.spawn_connection(self.io_threads.clone(), |connection| async move {
                        let result = serve_client(
                            server,
                            socket,
                            address.ip(),
                            &connection,
                            ticker,
                            acceptor,
                        );
                        if let Err(error) = result.await {
                            tracing::debug!(%error, "client handshake failed");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

async fn serve_client(
    api: Api,
    socket: TcpStream,
    address: IpAddr,
    connection: &Arc<ClientConnection>,
    ticker: Ticker,
    acceptor: Option<TlsAcceptor>,
) -> Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    let socket = TickSocket::new(socket, ticker, connection.is_deferrable.clone());
    match acceptor {
        Some(acceptor) => {
            let stream =
                tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
            api.serve_connection(stream, address, connection).await;
        }
        None => api.serve_connection(socket, address, connection).await,
    }
    Ok(())
}
