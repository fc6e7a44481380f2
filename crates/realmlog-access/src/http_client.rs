//! Outgoing HTTP requests. None follows a redirect, and every response has a size limit.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Certificate, Client, ClientBuilder, Proxy, Response, Url, redirect};
use serde::de::DeserializeOwned;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The slowest link that an upload gets time for, as in the SDKs.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 16 << 10;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Replaces an invalid proxy, so that the request fails instead of going directly (RFC 6761).
const INVALID_PROXY_URL: &str = "http://https-proxy-setting.invalid";

fn find_ip_address(url: &Url) -> Option<IpAddr> {
    url.host_str()?.trim_matches(['[', ']']).parse().ok()
}

pub fn is_loopback_url(url: &Url) -> bool {
    url.host_str() == Some("localhost") || find_ip_address(url).is_some_and(|ip| ip.is_loopback())
}

/// Accepts `https`, and `http` for a loopback address.
pub fn parse_secure_url(text: &str) -> Result<Url> {
    let url = Url::parse(text).context("invalid URL")?;
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && is_loopback_url(&url)),
        "the URL's scheme must be https, or http for a loopback address"
    );
    ensure!(
        url.username().is_empty() && url.password().is_none() && url.fragment().is_none(),
        "the URL must have no user, password or fragment"
    );
    Ok(url)
}

/// Returns the time that a request gets, beyond its timeout, for a body of `byte_count` bytes.
pub fn estimate_upload_duration(byte_count: usize) -> Duration {
    Duration::from_millis(byte_count as u64 * 1000 / MIN_UPLOAD_BYTES_PER_SECOND)
}

fn configure_client() -> ClientBuilder {
    let builder = Client::builder().user_agent(concat!("realmlog/", env!("CARGO_PKG_VERSION")));
    // A timeout closes an HTTP/1.1 connection, whereas a silent HTTP/2 one would stay in use.
    builder.http1_only().redirect(redirect::Policy::none()).connect_timeout(CONNECT_TIMEOUT)
}

fn parse_certificates(pem: Option<&str>) -> Result<Vec<Certificate>> {
    Ok(Certificate::from_pem_bundle(pem.unwrap_or_default().as_bytes())?)
}

fn find_proxy_url(url: &Url) -> Result<Option<Url>> {
    let (Some(host), Some(port)) = (url.host_str(), url.port_or_known_default()) else {
        return Ok(None);
    };
    let proxy_url = realmlog_net::find_proxy_url(&format!("{host}:{port}"))?;
    proxy_url.map(|text| Url::parse(&text).context("HTTPS_PROXY is no valid URL")).transpose()
}

/// Selects the proxy of each request as the SDK does.
fn create_proxy_selector() -> Proxy {
    Proxy::custom(|url| find_proxy_url(url).unwrap_or_else(|_| Url::parse(INVALID_PROXY_URL).ok()))
}

/// Returns a client that trusts the system's certificates and those of `ca_certificate_pem`.
/// It selects a proxy as the SDK does, and fails if that of `url`, its main destination, is invalid.
pub fn create_http_client(url: Option<&Url>, ca_certificate_pem: Option<&str>) -> Result<Client> {
    let builder = configure_client().tls_certs_merge(parse_certificates(ca_certificate_pem)?);
    url.map(find_proxy_url).transpose()?;
    Ok(builder.timeout(REQUEST_TIMEOUT).proxy(create_proxy_selector()).build()?)
}

/// Like the SDK, it trusts only `ca_certificate_pem` if there is one. The caller sets the timeouts.
pub fn create_node_client(ca_certificate_pem: Option<&str>) -> Result<Client> {
    let builder = configure_client().proxy(create_proxy_selector());
    Ok(match ca_certificate_pem {
        Some(_) => builder.tls_certs_only(parse_certificates(ca_certificate_pem)?).build()?,
        None => builder.build()?,
    })
}

pub async fn read_body(mut response: Response, max_bytes: usize) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        ensure!(body.len() + chunk.len() <= max_bytes, "the response exceeds {max_bytes} bytes");
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

pub async fn fetch_json<T: DeserializeOwned>(
    client: &Client,
    url: Url,
    max_bytes: usize,
) -> Result<T> {
    let response = client.get(url).header("accept", "application/json").send().await?;
    ensure!(response.status() == 200, "{} answered {}", response.url(), response.status());
    Ok(serde_json::from_slice(&read_body(response, max_bytes).await?)?)
}

/// Fetches URLs that callers supply, only from public addresses.
pub struct PublicClient(Client);

impl PublicClient {
    pub fn new() -> Result<Self> {
        // A proxy would resolve the name itself.
        let builder = configure_client().no_proxy().dns_resolver(PublicResolver);
        Ok(Self(builder.timeout(REQUEST_TIMEOUT).build()?))
    }

    /// Returns false if the environment sends other hosts' traffic through a proxy, which this client cannot use.
    pub fn has_direct_route() -> bool {
        matches!(realmlog_net::find_proxy_url("any-host.invalid:443"), Ok(None))
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, url: Url, max_bytes: usize) -> Result<T> {
        ensure!(url.scheme() == "https", "the URL's scheme must be https");
        // The resolver does not see a literal address.
        ensure!(find_ip_address(&url).is_none_or(is_public_address), "the address is not public");
        fetch_json(&self.0, url, max_bytes).await
    }
}

/// The connection uses the addresses that were checked, so a second DNS answer cannot differ.
struct PublicResolver;

impl Resolve for PublicResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses: Vec<SocketAddr> =
                tokio::net::lookup_host((name.as_str(), 0)).await?.collect();
            match addresses.iter().all(|address| is_public_address(address.ip())) {
                true => Ok(Box::new(addresses.into_iter()) as Addrs),
                false => Err("the address is not public".into()),
            }
        })
    }
}

fn is_public_address(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => is_public_ipv4_address(address),
        // Global unicast without the protocol assignments, documentation ranges and 6to4. That also
        // excludes the ranges that embed an IPv4 address.
        IpAddr::V6(address) => match address.segments() {
            [0x2001, 0..0x200 | 0xdb8, ..] | [0x2002 | 0x3fff, ..] => false,
            [first, ..] => first & 0xe000 == 0x2000,
        },
    }
}

fn is_public_ipv4_address(address: Ipv4Addr) -> bool {
    let is_reserved = matches!(
        address.octets(),
        [0 | 224.., ..] | [100, 64..128, ..] | [192, 0, 0, _] | [198, 18 | 19, ..]
    );
    !(is_reserved
        || address.is_private()
        || address.is_loopback()
        || address.is_link_local()
        || address.is_documentation())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_global_unicast_addresses_are_public() {
        let is_public = |text: &str| is_public_address(text.parse().unwrap());
        assert!(["11.0.0.1", "100.128.0.1", "172.32.0.1", "2600::1"].into_iter().all(is_public));
        let private = "0.0.0.0 10.1.2.3 100.64.0.1 127.0.0.2 169.254.1.1 172.16.0.1 192.0.0.8 \
            192.168.1.1 198.18.0.1 224.0.0.1 255.255.255.255 :: ::1 ::ffff:10.0.0.1 64:ff9b::a00:1 \
            2001::1 2002:a00:1:: fc00::1 fe80::1 ff02::1";
        for text in private.split_whitespace() {
            assert!(!is_public(text), "{text}");
        }
    }
}
