//! Endpoint URLs and their TLS settings.

use std::net::IpAddr;
use std::sync::Arc;

use http::Uri;
use http::uri::{Authority, PathAndQuery, Scheme};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

use crate::{ClientError, Result};

/// A parsed endpoint URL.
pub(super) struct Address {
    /// `scheme://authority`.
    pub url: String,
    pub host: String,
    pub port: u16,
    pub tls: Option<(TlsConnector, ServerName<'static>)>,
    scheme: Scheme,
    pub authority: Authority,
}

impl Address {
    pub fn parse(url: &str, ca_certificate_pem: Option<&str>) -> Result<Self> {
        Self::try_parse(url, ca_certificate_pem)
            .map_err(|reason| ClientError::InvalidInput(format!("endpoint {url:?}: {reason}")))
    }

    fn try_parse(
        url: &str,
        ca_certificate_pem: Option<&str>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let parts = url.parse::<Uri>()?.into_parts();
        let has_path = parts.path_and_query.is_some_and(|path| path != "/");
        let (Some(scheme), Some(authority), false) = (parts.scheme, parts.authority, has_path)
        else {
            return Err("expected a URL of the form https://HOST:PORT".into());
        };
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let (default_port, tls) = match scheme.as_str() {
            "https" => {
                (443, Some((create_connector(ca_certificate_pem)?, host.clone().try_into()?)))
            }
            "http" if is_loopback => (80, None),
            _ => return Err("the scheme must be https, or http for a loopback address".into()),
        };
        let port = authority.port_u16().unwrap_or(default_port);
        Ok(Self { url: format!("{scheme}://{authority}"), host, port, tls, scheme, authority })
    }

    pub fn build_uri(&self, path: PathAndQuery) -> Uri {
        let builder = Uri::builder().scheme(self.scheme.clone()).authority(self.authority.clone());
        builder.path_and_query(path).build().expect("scheme, authority and path form a URI")
    }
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
            assert_eq!(Address::parse(url, None).unwrap().port, 7000);
        }
        for url in ["http://node.example:7000", "127.0.0.1:7000", "http://127.0.0.1/v1", ""] {
            assert!(Address::parse(url, None).is_err(), "{url}");
        }
    }
}
