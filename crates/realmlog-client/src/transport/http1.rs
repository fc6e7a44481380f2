//! An HTTP/1.1 connection with one request at a time, for a proxy that has no HTTP/2.

use std::io;

use bytes::Bytes;
use http::header::HOST;
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;

use super::address::Socket;

pub(super) struct Http1(SendRequest<Full<Bytes>>);

impl Http1 {
    pub async fn start(socket: Socket) -> io::Result<Self> {
        let (sender, connection) =
            handshake(TokioIo::new(socket)).await.map_err(io::Error::other)?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }

    /// Returns `false` if the connection has closed instead.
    pub async fn wait_until_ready(&mut self) -> bool {
        self.0.ready().await.is_ok()
    }

    /// Returns once the response's headers have arrived. `request` has an absolute URI.
    pub async fn send_request(
        &mut self,
        request: Request<Bytes>,
    ) -> io::Result<Response<Incoming>> {
        let mut request = request.map(Full::new);
        let uri = std::mem::take(request.uri_mut()).into_parts();
        let (authority, path) = uri.authority.zip(uri.path_and_query).expect("the URI is absolute");
        let host = HeaderValue::from_str(authority.as_str()).map_err(io::Error::other)?;
        request.headers_mut().insert(HOST, host);
        *request.uri_mut() = path.into();
        self.0.send_request(request).await.map_err(io::Error::other)
    }
}

/// Returns the next piece of a response body, or `None` at its end.
pub(super) async fn read_chunk(body: &mut Incoming) -> io::Result<Option<Bytes>> {
    let frame = body.frame().await.transpose().map_err(io::Error::other)?;
    Ok(frame.and_then(|frame| frame.into_data().ok()))
}
