//! Limits the unauthenticated requests of each client address.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;

use crate::error::AccessError;
use crate::server::State;

const WINDOW: Duration = Duration::from_secs(1);

/// Counts requests in fixed windows, so that its memory is bounded by one window's requests.
pub struct RateLimiter(Mutex<(Instant, HashMap<IpAddr, u32>)>);

/// One client can use any address of its IPv6 /64.
pub fn truncate_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => {
            Ipv6Addr::from_bits(address.to_bits() & !u128::from(u64::MAX)).into()
        }
        address => address,
    }
}

impl RateLimiter {
    pub fn new() -> Self {
        Self(Mutex::new((Instant::now(), HashMap::new())))
    }

    /// Returns the number of requests of `address` in the window of `now`, this one included.
    fn count_request(&self, address: IpAddr, now: Instant) -> u32 {
        let (start, counts) = &mut *self.0.lock();
        if now.saturating_duration_since(*start) >= WINDOW {
            (*start, *counts) = (now, HashMap::new());
        }
        *counts.entry(truncate_address(address)).and_modify(|count| *count += 1).or_insert(1)
    }
}

pub async fn limit_requests(
    server: State,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let forwarded_address = || {
        let line =
            request.headers().get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
        line.rsplit(',').next()?.trim().parse().ok()
    };
    let is_proxy = server.config.trusted_proxies.contains(&peer.ip().to_canonical());
    let address = is_proxy.then(forwarded_address).flatten().unwrap_or(peer.ip());
    let limit = server.config.unauthenticated_requests_per_second;
    if server.rate_limiter.count_request(address, Instant::now()) > limit {
        let message = format!("address {address} has exceeded {limit} requests per second");
        let error =
            AccessError::new(StatusCode::TOO_MANY_REQUESTS, "temporarily_unavailable", message);
        return ([(RETRY_AFTER, "1")], error).into_response();
    }
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_count_per_window_and_network() {
        let (limiter, start) = (RateLimiter::new(), Instant::now() + WINDOW);
        let count = |address: &str, time| limiter.count_request(address.parse().unwrap(), time);
        let addresses =
            ["2001:db8::1", "2001:db8::2", "2001:db8:0:1::1", "192.0.2.1", "::ffff:192.0.2.1"];
        assert_eq!(addresses.map(|address| count(address, start)), [1, 2, 1, 1, 2]);
        assert_eq!(count("192.0.2.1", start + WINDOW), 1);
    }
}
