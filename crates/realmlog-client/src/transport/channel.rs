//! A connection to a node that is opened on first use, and again after it has failed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use super::address::Address;

/// A TCP or TLS stream.
pub(super) trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for S {}

/// An open connection of one HTTP version.
pub(super) trait Protocol: Sized {
    const ALPN_NAME: &[u8];

    fn start(
        socket: impl Socket,
        address: &Address,
    ) -> impl Future<Output = io::Result<Self>> + Send;

    fn is_closed(&self) -> bool;
}

pub(super) struct Channel<P> {
    open: Mutex<Option<Arc<P>>>,
    connect_lock: tokio::sync::Mutex<()>,
    response_count: AtomicU64,
    timeout: Duration,
}

impl<P: Protocol> Channel<P> {
    pub fn new(timeout: Duration) -> Self {
        Self {
            open: Mutex::new(None),
            connect_lock: Default::default(),
            response_count: AtomicU64::new(0),
            timeout,
        }
    }

    /// Runs `exchange` on the connection. The timeout includes connecting.
    pub async fn run_exchange<T, F: Future<Output = io::Result<T>>>(
        &self,
        address: &Address,
        exchange: impl FnOnce(Arc<P>) -> F,
    ) -> io::Result<T> {
        let response_count = self.response_count.load(Ordering::Relaxed);
        let result = tokio::time::timeout(self.timeout, async {
            let connection = match self.get_open_connection() {
                Some(connection) => connection,
                None => Box::pin(self.connect(address)).await?,
            };
            exchange(connection).await
        });
        let Ok(result) = result.await else {
            self.reset_if_silent(response_count);
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                format!("no response within {:?}", self.timeout),
            ));
        };
        self.response_count.fetch_add(1, Ordering::Relaxed);
        result
    }

    /// Makes the next request reconnect, unless a response has arrived since `response_count` was
    /// read. TCP can take minutes to report that a peer has gone.
    fn reset_if_silent(&self, response_count: u64) {
        let (next_count, order) = (response_count + 1, Ordering::Relaxed);
        if self.response_count.compare_exchange(response_count, next_count, order, order).is_ok() {
            self.open.lock().take();
        }
    }

    fn get_open_connection(&self) -> Option<Arc<P>> {
        self.open.lock().clone().filter(|connection| !connection.is_closed())
    }

    async fn connect(&self, address: &Address) -> io::Result<Arc<P>> {
        let _guard = self.connect_lock.lock().await;
        if let Some(connection) = self.get_open_connection() {
            return Ok(connection);
        }
        let socket = TcpStream::connect((address.host.as_str(), address.port)).await?;
        socket.set_nodelay(true)?;
        let connection = Arc::new(match &address.tls {
            Some((connector, name)) => {
                let handshake =
                    connector.with_alpn(vec![P::ALPN_NAME.to_vec()]).connect(name.clone(), socket);
                P::start(handshake.await?, address).await?
            }
            None => P::start(socket, address).await?,
        });
        *self.open.lock() = Some(connection.clone());
        Ok(connection)
    }
}
