//! Limits the unauthenticated requests of each client address.

use std::collections::HashMap;
use std::hash::Hash;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use axum::extract::{ConnectInfo, Request};
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;

use crate::error::{AccessError, Result};
use crate::server::State;

/// The truncated address of a request's client.
#[derive(Clone, Copy)]
pub struct ClientAddress(pub IpAddr);

/// Counts attempts in fixed windows, so that its memory is bounded by one window's attempts.
pub struct RateLimiter<K> {
    window: Duration,
    max_count: u32,
    counts: Mutex<(Instant, HashMap<K, u32>)>,
}

/// One client can use any address of its IPv6 /64.
pub fn truncate_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => {
            Ipv6Addr::from_bits(address.to_bits() & !u128::from(u64::MAX)).into()
        }
        address => address,
    }
}

impl<K: Eq + Hash> RateLimiter<K> {
    pub fn new(max_count: u32, window: Duration) -> Self {
        Self { window, max_count, counts: Mutex::new((Instant::now(), HashMap::new())) }
    }

    /// Counts an attempt of `key`, unless it has reached the limit in the window of `now`.
    pub fn count_attempt(&self, key: K, now: Instant, description: &str) -> Result<()> {
        let (start, counts) = &mut *self.counts.lock();
        if now.saturating_duration_since(*start) >= self.window {
            (*start, *counts) = (now, HashMap::new());
        }
        let count = counts.entry(key).or_default();
        if *count >= self.max_count {
            return Err(AccessError::over_limit(format!(
                "the limit of {} {description} in {:?} is reached",
                self.max_count, self.window
            )));
        }
        *count += 1;
        Ok(())
    }

    /// Reverts one [`Self::count_attempt`] of `key`.
    pub fn refund_attempt(&self, key: &K) {
        if let Some(count) = self.counts.lock().1.get_mut(key) {
            *count = count.saturating_sub(1);
        }
    }
}

/// Returns the last address of an `X-Forwarded-For` line. Some proxies append the port.
fn parse_forwarded_address(line: &str) -> Option<IpAddr> {
    let text = line.rsplit(',').next()?.trim();
    text.parse().or_else(|_| text.parse().map(|address: SocketAddr| address.ip())).ok()
}

pub async fn limit_requests(
    server: State,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let is_proxy = server.config.trusted_proxies.contains(&peer.ip().to_canonical());
    let line = request.headers().get_all("x-forwarded-for").iter().next_back().filter(|_| is_proxy);
    let forwarded_address = line.and_then(|line| parse_forwarded_address(line.to_str().ok()?));
    let address = truncate_address(forwarded_address.unwrap_or(peer.ip()));
    server.request_limiter.count_attempt(address, Instant::now(), "requests of one address")?;
    request.extensions_mut().insert(ClientAddress(address));
    Ok(next.run(request).await)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attempts_count_per_window_and_network() {
        let window = Duration::from_secs(1);
        let (limiter, start) = (RateLimiter::new(1, window), Instant::now() + window);
        let parse_key = |line: &str| truncate_address(parse_forwarded_address(line).unwrap());
        let is_allowed = |line, time| limiter.count_attempt(parse_key(line), time, "").is_ok();
        for (line, expected) in [
            ("2001:db8::1", true),
            ("[2001:db8::2]:443", false),
            ("2001:db8:0:1::1", true),
            ("192.0.2.9, 192.0.2.1:5000", true),
            ("::ffff:192.0.2.1", false),
        ] {
            assert_eq!(is_allowed(line, start), expected, "{line}");
        }
        limiter.refund_attempt(&parse_key("192.0.2.1"));
        assert!(is_allowed("192.0.2.1", start) && !is_allowed("192.0.2.1", start));
        assert!(is_allowed("192.0.2.1", start + window));
    }
}
