//! Selects an HTTP proxy from the environment, and opens tunnels through it (RFC 9110, section 9.3.6).

use std::io;
use std::net::IpAddr;

use http::uri::Authority;
use http::{HeaderValue, Uri};
use hyper_util::client::proxy::matcher::Matcher;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_RESPONSE_BYTES: usize = 16 << 10;
const MAX_RESPONSE_HEADERS: usize = 128;

/// An HTTP proxy that accepts `CONNECT`.
pub(crate) struct Proxy {
    /// Holds no user or password, so errors may show it.
    pub host_and_port: String,
    /// The value of the header `Proxy-Authorization`.
    authorization: Option<HeaderValue>,
    /// With the user and password.
    url: String,
}

/// Returns the proxy that the environment sets for TLS connections to `destination`, a `HOST:PORT`.
pub(crate) fn find_proxy(destination: &str) -> io::Result<Option<Proxy>> {
    select_proxy(destination, |name| std::env::var(name).ok()).map_err(io::Error::other)
}

/// Returns the URL of the environment's proxy for `destination`, a `HOST:PORT`, for an HTTP client
/// that opens its own tunnels. It can hold a password.
pub fn find_proxy_url(destination: &str) -> io::Result<Option<String>> {
    Ok(find_proxy(destination)?.map(|proxy| proxy.url))
}

fn select_proxy(
    destination: &str,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<Option<Proxy>, String> {
    let read_setting = |name: &'static str| {
        let values = [&name.to_lowercase(), name].map(&read_variable).into_iter().flatten();
        values.map(|value| (name, value.trim().to_owned())).find(|(_, value)| !value.is_empty())
    };
    // ALL_PROXY often names a SOCKS proxy that is meant for other programs.
    let read_fallback = || read_setting("ALL_PROXY").filter(|(_, url)| url.starts_with("http://"));
    let Some((name, url)) = read_setting("HTTPS_PROXY").or_else(read_fallback) else {
        return Ok(None);
    };
    // A peer chooses its own address, which must not add a line to the request.
    let authority = destination.parse::<Authority>().ok().filter(|_| !destination.contains('@'));
    let authority = authority.ok_or("the address is not HOST:PORT")?;
    if is_loopback(authority.host()) {
        return Ok(None);
    }
    let uri = Uri::builder().scheme("https").authority(authority).path_and_query("/").build();
    let uri = uri.map_err(|error| error.to_string())?;
    let exclusions = read_setting("NO_PROXY").map(|(_, list)| list).unwrap_or_default();
    let match_proxy = |url: &str| {
        let builder = Matcher::builder().https(url).no(normalize_exclusions(&exclusions, &uri));
        builder.build_lossy().intercept(&uri)
    };
    // An excluded destination does not need a valid URL.
    if match_proxy("http://proxy.invalid").is_none() {
        return Ok(None);
    }
    let proxy = normalize_url(&url).and_then(|url| {
        let intercept = match_proxy(&url)?;
        let authority = intercept.uri().authority()?;
        let has_port = authority.as_str() != authority.host();
        let port = if has_port { authority.port_u16()? } else { 80 };
        let host_and_port = format!("{}:{port}", authority.host());
        Some(Proxy { host_and_port, authorization: intercept.basic_auth().cloned(), url })
    });
    proxy.map(Some).ok_or_else(|| {
        format!("{name} must be http://HOST[:PORT], with an optional percent-encoded USER:PASSWORD@ before HOST")
    })
}

fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Rewrites the entries `*.DOMAIN` and `HOST:PORT`, which [`Matcher`] does not know.
fn normalize_exclusions(list: &str, destination: &Uri) -> String {
    let port_suffix = format!(":{}", destination.port_u16().unwrap_or(443));
    let entries = list.split([',', ' ']).map(|entry| {
        let is_ip_address = entry.parse::<IpAddr>().is_ok();
        let host = entry.strip_suffix(&port_suffix).filter(|_| !is_ip_address).unwrap_or(entry);
        host.trim_start_matches("*.").trim_matches(['[', ']'])
    });
    Vec::from_iter(entries).join(",")
}

/// Refuses another scheme or a path. A password with a raw `/` would otherwise be shown as the port.
fn normalize_url(url: &str) -> Option<String> {
    let authority = url.strip_prefix("http://").unwrap_or(url).trim_end_matches('/');
    let extra_separator_count = authority.matches('@').count().saturating_sub(1);
    let authority = authority.replacen('@', "%40", extra_separator_count);
    (!authority.contains(['/', '?', '#'])).then(|| format!("http://{authority}"))
}

impl Proxy {
    /// Turns `socket`, a connection to this proxy, into one to `destination`, which must not send first.
    pub(crate) async fn open_tunnel(
        &self,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
        destination: &str,
    ) -> io::Result<()> {
        let mut request =
            format!("CONNECT {destination} HTTP/1.1\r\nHost: {destination}\r\n").into_bytes();
        if let Some(value) = &self.authorization {
            request.extend([b"Proxy-Authorization: ", value.as_bytes(), b"\r\n"].concat());
        }
        request.extend(b"\r\n");
        socket.write_all(&request).await?;
        // Only the status is reported, since the rest of a response may repeat the credentials.
        match read_status(socket).await? {
            200..300 => Ok(()),
            407 => Err(io::Error::other(
                "CONNECT was answered with status 407; check the user and password in HTTPS_PROXY",
            )),
            status => Err(io::Error::other(format!("CONNECT was answered with status {status}"))),
        }
    }
}

async fn read_status(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<u16> {
    let mut received = Vec::with_capacity(1024);
    while received.len() < MAX_RESPONSE_BYTES && socket.read_buf(&mut received).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; MAX_RESPONSE_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        match (response.parse(&received), response.code) {
            (Ok(httparse::Status::Complete(_)), Some(status)) => return Ok(status),
            (Ok(_), _) => {}
            (Err(_), _) => break,
        }
    }
    Err(io::Error::other("CONNECT got no valid HTTP response"))
}

/// The entry point of the fuzz target `proxy`.
pub fn decode_proxy_input(destination: &str, url: &str, exclusions: &str, mut response: &[u8]) {
    let read_variable = |name: &str| match name {
        "HTTPS_PROXY" => Some(url.to_owned()),
        "NO_PROXY" => Some(exclusions.to_owned()),
        _ => None,
    };
    if let Ok(Some(proxy)) = select_proxy(destination, read_variable) {
        assert!(!destination.contains(['\r', '\n', ' ']) && !proxy.host_and_port.contains('@'));
    }
    assert!(futures::FutureExt::now_or_never(read_status(&mut response)).is_some());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_with(destination: &str, variables: &[(&str, &str)]) -> Result<Option<Proxy>, String> {
        select_proxy(destination, |name| {
            variables.iter().find(|(key, _)| *key == name).map(|(_, value)| (*value).to_owned())
        })
    }

    #[test]
    fn exclusions_and_loopback_are_direct() {
        for (destination, exclusions, is_proxied) in [
            ("a.example.test:7000", "", true),
            ("a.example.test:7000", "*", false),
            ("a.example.test:7000", "other.test, example.test", false),
            ("a.example.test:7000", ".example.test", false),
            ("a.example.test:7000", "*.example.test", false),
            ("a.example.test:7000", "a.example.test:7000", false),
            ("a.example.test:7000", "a.example.test:7001,ample.test", true),
            ("192.0.2.7:7000", "192.0.2.0/24", false),
            ("192.0.2.7:7000", "192.0.2.8", true),
            ("[2001:db8::1]:7000", "2001:db8::1", false),
            ("localhost:7000", "", false),
            ("127.0.0.2:7000", "", false),
            ("[::1]:7000", "", false),
        ] {
            let variables = [("HTTPS_PROXY", "proxy.test:3128"), ("no_proxy", exclusions)];
            let proxy = select_with(destination, &variables).unwrap();
            assert_eq!(proxy.is_some(), is_proxied, "{destination} with {exclusions:?}");
        }
    }

    #[test]
    fn variables_have_a_precedence() {
        for (variables, expected) in [
            (vec![("https_proxy", "http://a:1/"), ("HTTPS_PROXY", "http://b:1")], Some("a:1")),
            (vec![("https_proxy", ""), ("HTTPS_PROXY", "http://user:p@ss@b")], Some("b:80")),
            (vec![("ALL_PROXY", "http://c:1")], Some("c:1")),
            (vec![("ALL_PROXY", "socks5://c:1"), ("HTTP_PROXY", "http://d:1")], None),
            (vec![("HTTPS_PROXY", "socks5://c:1"), ("NO_PROXY", "node.test")], None),
        ] {
            let proxy = select_with("node.test:1", &variables).unwrap();
            assert_eq!(proxy.map(|proxy| proxy.host_and_port).as_deref(), expected);
        }
    }

    #[test]
    fn invalid_settings_fail_without_the_password() {
        for url in ["http://u:1234/5@a:1", "socks5://u:1234@a:1", "http://u:1234x", "u:12 34@a"] {
            let error = select_with("node.test:1", &[("HTTPS_PROXY", url)]).err().expect(url);
            assert!(error.contains("HTTPS_PROXY") && !error.contains("12"), "{error}");
        }
        assert!(select_with("node.test:1\r\nA: b", &[("HTTPS_PROXY", "a:1")]).is_err());
    }

    #[tokio::test]
    async fn tunnel_needs_a_successful_response() {
        let variables = [("HTTPS_PROXY", "http://user:p%40ss@a:1")];
        let proxy = select_with("node.test:1", &variables).unwrap().unwrap();
        let endless_header = format!("HTTP/1.1 200 OK\r\nA: {}", "a".repeat(MAX_RESPONSE_BYTES));
        for (response, expected_error) in [
            ("HTTP/1.0 200 Connection established\r\nVia: a\r\n\r\n", None),
            ("HTTP/1.1 407 p@ss\r\n\r\n", Some("status 407; check")),
            ("HTTP/1.1 502 Bad Gateway\r\n\r\n", Some("status 502")),
            ("SSH-2.0\r\n", Some("no valid")),
            (&endless_header, Some("no valid")),
        ] {
            let (mut client, mut server) = tokio::io::duplex(2 * MAX_RESPONSE_BYTES);
            server.write_all(response.as_bytes()).await.unwrap();
            match (proxy.open_tunnel(&mut client, "node.test:1").await, expected_error) {
                (Ok(()), None) => {}
                (Err(error), Some(text)) if error.to_string().contains(text) => {}
                (result, _) => panic!("got {result:?}, expected {expected_error:?}"),
            }
            drop(client);
            let mut request = String::new();
            server.read_to_string(&mut request).await.unwrap();
            let expected = "CONNECT node.test:1 HTTP/1.1\r\nHost: node.test:1\r\n\
                            Proxy-Authorization: Basic dXNlcjpwQHNz\r\n\r\n";
            assert_eq!(request, expected);
        }
    }
}
