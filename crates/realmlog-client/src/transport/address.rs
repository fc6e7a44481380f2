//! Endpoint URLs, their TLS settings, and sockets to them.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use http::Uri;
use http::uri::{Authority, PathAndQuery, Scheme};
use realmlog_net::Route;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;

use crate::pipelining::parse_decimal;
use crate::secrets::redact_setting;
use crate::{ClientError, Result};

pub(super) const HTTP1_ALPN: &[u8] = b"http/1.1";
pub(super) const HTTP2_ALPN: &[u8] = b"h2";

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// A TCP or TLS stream.
pub(super) type Socket = Box<dyn Stream>;

/// A parsed endpoint URL.
#[derive(Clone)]
pub(super) struct Address {
    /// `scheme://authority` in lowercase.
    pub url: String,
    pub authority: Authority,
    route: Arc<Route>,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    scheme: Scheme,
}

impl Address {
    pub fn parse(url: &str, ca_certificate_pem: Option<&str>) -> Result<Self> {
        Self::try_parse(url, ca_certificate_pem).map_err(|reason| {
            ClientError::InvalidInput(format!("endpoint {:?}: {reason}", redact_setting(url)))
        })
    }

    fn try_parse(
        url: &str,
        ca_certificate_pem: Option<&str>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let url = url.trim().to_ascii_lowercase();
        let url = url.strip_suffix('/').unwrap_or(&url);
        let (scheme, authority, host, port) =
            split_url(url).ok_or("expected https://HOST or https://HOST:PORT, with no path")?;
        let is_loopback = ["localhost", "::1"].contains(&host)
            || host.parse().is_ok_and(|ip: Ipv4Addr| ip.is_loopback());
        let (default_port, tls) = match scheme {
            "https" => {
                (443, Some((create_connector(ca_certificate_pem)?, host.to_owned().try_into()?)))
            }
            "http" if is_loopback => (80, None),
            _ => return Err("the scheme must be https, or http for a loopback address".into()),
        };
        Ok(Self {
            url: url.to_owned(),
            authority: authority.parse()?,
            route: Arc::new(Route::new(match port {
                Some(_) => authority.to_owned(),
                None => format!("{authority}:{default_port}"),
            })?),
            tls,
            scheme: scheme.parse()?,
        })
    }

    pub fn build_uri(&self, path: PathAndQuery) -> Uri {
        let builder = Uri::builder().scheme(self.scheme.clone()).authority(self.authority.clone());
        builder.path_and_query(path).build().expect("scheme, authority and path form a URI")
    }

    /// Connects, and offers `protocols` if the endpoint has TLS. The flag is false if the server
    /// has ruled out HTTP/2.
    pub async fn open_socket(&self, protocols: &[&[u8]]) -> io::Result<(Socket, bool)> {
        let addresses = self.route.resolve_addresses().await?;
        // The request's timeout applies.
        let socket = self.route.connect(&addresses, Duration::MAX).await?;
        socket.set_nodelay(true)?;
        let Some((connector, name)) = &self.tls else { return Ok((Box::new(socket), true)) };
        let protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        let socket = connector.with_alpn(protocols).connect(name.clone(), socket).await?;
        let is_http2 = socket.get_ref().1.alpn_protocol() == Some(HTTP2_ALPN);
        Ok((Box::new(socket), is_http2))
    }
}

/// Returns the scheme, authority, host and port of a URL that has no other part.
fn split_url(url: &str) -> Option<(&str, &str, &str, Option<u16>)> {
    let (scheme, authority) = url.split_once("://")?;
    let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
        Some((host, port)) => {
            (host, Some(parse_decimal(port.as_bytes()).filter(|port| *port != 0)?))
        }
        None => (authority, None),
    };
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let host = match host.strip_prefix('[') {
        Some(rest) => rest.strip_suffix(']').filter(|ip| ip.parse::<Ipv6Addr>().is_ok())?,
        None => Some(host).filter(|host| !host.is_empty() && host.bytes().all(is_host_byte))?,
    };
    Some((scheme, authority, host, port))
}

/// Trusts only `ca_certificate_pem` if it is given, and otherwise the system's certificates.
fn create_connector(
    ca_certificate_pem: Option<&str>,
) -> Result<TlsConnector, Box<dyn std::error::Error>> {
    let certificates = match ca_certificate_pem {
        Some(pem) => CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        return Err("found no CA certificate to verify the server with".into());
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(TlsConnector::from(Arc::new(config)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plaintext_is_accepted_only_for_loopback() {
        for url in ["http://127.0.0.1:7000", "http://localhost:7000/", "http://[::1]:7000"] {
            let address = Address::parse(url, None).unwrap();
            assert!(address.route.get_destination().ends_with(":7000"), "{url}");
        }
        for url in ["http://node.example:7000", "127.0.0.1:7000", "http://127.0.0.1/v1", ""] {
            assert!(Address::parse(url, None).is_err(), "{url}");
        }
    }
}
