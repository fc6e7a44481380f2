//! Connects to one host, directly or through the environment's proxy.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::proxy::{Proxy, find_proxy};
use crate::racing::connect_to_any;
use crate::resolver::HostResolver;

/// The way to one `HOST:PORT`. Its *first hop* is the proxy if there is one, and otherwise the host.
pub struct Route {
    destination: String,
    proxy: Option<Proxy>,
    first_hop: HostResolver,
}

impl Route {
    /// An IPv6 address in `destination` has brackets. Fails if the proxy's URL is invalid.
    pub fn new(destination: String) -> io::Result<Self> {
        Ok(Self::with_proxy(find_proxy(&destination)?, destination))
    }

    /// Like [`Self::new`], but ignores the environment's proxy.
    pub fn new_direct(destination: String) -> Self {
        Self::with_proxy(None, destination)
    }

    fn with_proxy(proxy: Option<Proxy>, destination: String) -> Self {
        let first_hop = proxy.as_ref().map_or(&destination, |proxy| &proxy.host_and_port);
        Self { first_hop: HostResolver::new(first_hop.clone()), destination, proxy }
    }

    /// Returns the argument of [`Self::new`].
    pub fn get_destination(&self) -> &str {
        &self.destination
    }

    /// Returns the first hop's addresses. The first lookup takes as long as the system's resolver allows.
    pub async fn resolve_addresses(&self) -> io::Result<Arc<[SocketAddr]>> {
        self.first_hop.resolve_addresses().await.map_err(|error| self.add_proxy_context(error))
    }

    /// Connects through one of the resolved `addresses`. `connect_timeout` excludes the time that a
    /// proxy takes to answer, which includes its own lookup.
    pub async fn connect(
        &self,
        addresses: &[SocketAddr],
        connect_timeout: Duration,
    ) -> io::Result<TcpStream> {
        let attempt = async {
            let result = timeout(connect_timeout, connect_to_any(addresses)).await;
            let mut socket = result.map_err(|_| {
                let message = format!("no answer within {connect_timeout:?}");
                io::Error::new(io::ErrorKind::TimedOut, message)
            })??;
            if let Some(proxy) = &self.proxy {
                proxy.open_tunnel(&mut socket, &self.destination).await?;
            }
            Ok(socket)
        };
        attempt.await.map_err(|error| self.add_proxy_context(error))
    }

    fn add_proxy_context(&self, error: io::Error) -> io::Error {
        let Some(Proxy { host_and_port, .. }) = &self.proxy else { return error };
        io::Error::new(error.kind(), format!("proxy {host_and_port}: {error}"))
    }
}
