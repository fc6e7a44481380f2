//! Looks up one host, and falls back on its previous addresses while the name server is slow or fails.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::timeout;

/// How long a caller waits for a lookup if an earlier one has succeeded.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

type Addresses = Arc<[SocketAddr]>;
type Lookup = Shared<BoxFuture<'static, Result<Addresses, String>>>;

/// Resolves one `HOST:PORT`. At most one lookup runs, and its result is kept although its caller gives up.
pub(crate) struct HostResolver {
    host_and_port: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    previous_addresses: Option<Addresses>,
    lookup: Option<Lookup>,
}

/// Lets the next lookup start, also if the runtime of this one shuts down.
struct LookupGuard(Arc<Mutex<State>>);

impl Drop for LookupGuard {
    fn drop(&mut self) {
        self.0.lock().lookup = None;
    }
}

impl HostResolver {
    /// An IPv6 address in `host_and_port` has brackets.
    pub fn new(host_and_port: String) -> Self {
        Self { host_and_port, state: Arc::default() }
    }

    /// Returns the host's addresses. The first lookup takes as long as the system's resolver allows.
    pub async fn resolve_addresses(&self) -> io::Result<Addresses> {
        if let Ok(address) = self.host_and_port.parse() {
            return Ok([address].into());
        }
        let name = self.host_and_port.clone();
        self.resolve_with(async { Ok(tokio::net::lookup_host(name).await?.collect()) }).await
    }

    async fn resolve_with(
        &self,
        query: impl Future<Output = io::Result<Addresses>> + Send + 'static,
    ) -> io::Result<Addresses> {
        let (lookup, previous_addresses) = self.join_lookup(query);
        match previous_addresses {
            None => lookup.await.map_err(io::Error::other),
            Some(previous) => Ok(timeout(REFRESH_TIMEOUT, lookup)
                .await
                .ok()
                .and_then(Result::ok)
                .unwrap_or(previous)),
        }
    }

    /// Starts `query` unless a lookup runs. Returns the lookup and the previous addresses.
    fn join_lookup(
        &self,
        query: impl Future<Output = io::Result<Addresses>> + Send + 'static,
    ) -> (Lookup, Option<Addresses>) {
        let mut state = self.state.lock();
        let previous_addresses = state.previous_addresses.clone();
        if let Some(lookup) = &state.lookup {
            return (lookup.clone(), previous_addresses);
        }
        let guard = LookupGuard(self.state.clone());
        let (sender, receiver) = futures::channel::oneshot::channel();
        let lookup = receiver
            .map(|result| result.unwrap_or_else(|_| Err("the lookup was cancelled".into())));
        let lookup = state.lookup.insert(lookup.boxed().shared()).clone();
        // A runtime that has shut down drops the guard inside `spawn`.
        drop(state);
        tokio::spawn(async move {
            let result = query.await.map_err(|error| error.to_string());
            if let Ok(addresses) = &result {
                guard.0.lock().previous_addresses = Some(addresses.clone());
            }
            drop(guard);
            let _ = sender.send(result);
        });
        (lookup, previous_addresses)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns the resolved port and the elapsed milliseconds, if the name server answers with `port` after `delay_ms`.
    async fn resolve_port(
        resolver: &HostResolver,
        delay_ms: u64,
        port: Option<u16>,
    ) -> (Option<u16>, u128) {
        let query = async move {
            sleep(Duration::from_millis(delay_ms)).await;
            Ok([SocketAddr::from(([127, 0, 0, 1], port.ok_or(io::ErrorKind::NotFound)?))].into())
        };
        let start_time = Instant::now();
        let addresses = resolver.resolve_with(query).await;
        (addresses.ok().map(|addresses| addresses[0].port()), start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn previous_addresses_replace_a_slow_or_failed_lookup() {
        let resolver = HostResolver::new("node.example:1".into());
        assert_eq!(resolve_port(&resolver, 10, None).await, (None, 10));
        assert_eq!(resolve_port(&resolver, 5000, Some(1)).await, (Some(1), 5000));
        assert_eq!(resolve_port(&resolver, 10, Some(2)).await, (Some(2), 10));
        assert_eq!(resolve_port(&resolver, 10, None).await, (Some(2), 10));
        assert_eq!(resolve_port(&resolver, 5000, Some(3)).await, (Some(2), 250));
        sleep(Duration::from_secs(5)).await;
        assert_eq!(resolve_port(&resolver, 5000, Some(4)).await, (Some(3), 250));
    }

    #[tokio::test(start_paused = true)]
    async fn next_caller_joins_an_abandoned_lookup() {
        let resolver = HostResolver::new("node.example:1".into());
        let first_call = resolve_port(&resolver, 10_000, Some(1));
        assert!(timeout(Duration::from_secs(6), first_call).await.is_err());
        assert_eq!(resolve_port(&resolver, 10_000, Some(2)).await, (Some(1), 4000));
    }
}
