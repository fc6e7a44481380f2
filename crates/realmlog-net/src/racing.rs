//! Races the addresses of one host, as in RFC 8305, sections 4 and 5.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::sleep;

/// How long an attempt may be unanswered before the next one starts beside it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Returns the first connection to any of `addresses`, or the last error. The caller sets the timeout.
pub(crate) async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    race_attempts(alternate_families(addresses), TcpStream::connect).await
}

/// Starts with the first address, and keeps the order within IPv4 and within IPv6.
fn alternate_families(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let mut family_counts = [0, 0];
    let mut ordered = addresses.to_vec();
    ordered.sort_by_cached_key(|address| {
        let family_index = usize::from(address.is_ipv6() != addresses[0].is_ipv6());
        family_counts[family_index] += 1;
        (family_counts[family_index], family_index)
    });
    ordered
}

async fn race_attempts<Address, Socket, Attempt: Future<Output = io::Result<Socket>>>(
    addresses: impl IntoIterator<Item = Address>,
    connect: impl Fn(Address) -> Attempt,
) -> io::Result<Socket> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    loop {
        let has_new_attempt =
            addresses.next().map(|address| attempts.push(connect(address))).is_some();
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(ATTEMPT_DELAY), if has_new_attempt => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn next_address_is_tried_after_a_failure_or_the_delay() {
        const SILENT: (u64, bool) = (3_600_000, false);
        // Each address answers after some milliseconds, and accepts or refuses.
        for (addresses, expected_index, expected_ms) in [
            (vec![], None, 0),
            (vec![(10, true), (1, true)], Some(0), 10),
            (vec![(10, false), (10, true)], Some(1), 20),
            (vec![SILENT, SILENT, (10, true)], Some(2), 510),
            (vec![(400, true), SILENT], Some(0), 400),
            (vec![(400, false), (10, false)], None, 400),
        ] {
            let connect = async |(index, (delay_ms, is_accepted)): (usize, (u64, bool))| {
                sleep(Duration::from_millis(delay_ms)).await;
                is_accepted.then_some(index).ok_or(io::ErrorKind::ConnectionRefused.into())
            };
            let start_time = Instant::now();
            let index = race_attempts(addresses.into_iter().enumerate(), connect).await.ok();
            assert_eq!((index, start_time.elapsed().as_millis()), (expected_index, expected_ms));
        }
    }

    #[test]
    fn families_alternate() {
        let parse = |text: &str| Vec::from_iter(text.split(' ').map(|it| it.parse().unwrap()));
        let addresses = parse("[::1]:1 [::2]:1 [::3]:1 127.0.0.1:1 127.0.0.2:1");
        let expected = parse("[::1]:1 127.0.0.1:1 [::2]:1 127.0.0.2:1 [::3]:1");
        assert_eq!(alternate_families(&addresses), expected);
    }
}
