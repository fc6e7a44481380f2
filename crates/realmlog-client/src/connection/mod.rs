//! A connection to the nodes of one organization, and the calls that need no credential.

mod attempts;
mod backlog;
mod batcher;
mod clock;
mod control;
mod flow;
mod submit;
mod transactions;
mod verifier;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::OrganizationId;
use serde::de::DeserializeOwned;

pub use self::attempts::{Attempts, needs_retry};
use self::backlog::Backlog;
use self::batcher::Batcher;
pub(crate) use self::clock::OrganizationClock;
pub(crate) use self::control::Issuer;
use self::flow::SendWindow;
pub(crate) use self::submit::Order;
pub(crate) use self::submit::is_closed_redaction;
pub use self::transactions::{
    align_transaction_outcomes, conclude_transaction, may_precede_key_check,
};
use self::verifier::Verifier;
use crate::transport::{Request, Transport};
use crate::{ClientError, NodeInfo, Result};

/// The settings of a [`Connection`].
#[derive(Clone, Debug)]
pub struct ConnectionOptions {
    /// Client URLs of the nodes. With one URL every request goes to that node.
    pub endpoints: Vec<String>,
    /// The certificates to trust instead of the system's.
    pub ca_certificate_pem: Option<String>,
    /// How long a node may stay silent in one attempt, beside the time that the upload takes.
    pub request_timeout: Duration,
    /// No attempt starts later than this after the first. Zero disables retries.
    pub retry_timeout: Duration,
    /// Never pipelines submissions, as already happens behind a proxy that declines the upgrade.
    /// It is off because an HTTP/2 stream costs the node 5 to 9 us more CPU. Turn it on if a proxy
    /// must see each request. See `journal/client-api.md`.
    pub submit_over_http2: bool,
}

impl ConnectionOptions {
    /// Returns options with a `request_timeout` of 6 s and a `retry_timeout` of 30 s.
    pub fn new(endpoints: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            endpoints: endpoints.into_iter().map(Into::into).collect(),
            ca_certificate_pem: None,
            request_timeout: Duration::from_secs(6),
            retry_timeout: Duration::from_secs(30),
            submit_over_http2: false,
        }
    }
}

/// Reaches one organization, for any number of signers. Clones share its sockets, two per
/// node. Writes move to the leader, and a failed request moves to the next node.
#[derive(Clone)]
pub struct Connection(Arc<ConnectionState>);

struct ConnectionState {
    transport: Transport,
    batcher: Batcher,
    clock: OrganizationClock,
    /// `None` is for requests whose station is not known.
    flows: Mutex<HashMap<Option<OrganizationId>, Arc<StationFlow>>>,
    verifier: Verifier,
    /// The number of responses that held a receipt.
    success_count: AtomicU64,
}

/// The flow control of the writes to one station. A stalled station holds up no other.
#[derive(Default)]
pub(crate) struct StationFlow {
    pub backlog: Backlog,
    window: SendWindow,
}

impl Connection {
    /// Validates `options`. Sockets are opened on first use.
    pub fn new(options: ConnectionOptions) -> Result<Self> {
        Ok(Self(Arc::new(ConnectionState {
            transport: Transport::new(&options)?,
            batcher: Batcher::default(),
            clock: OrganizationClock::default(),
            flows: Mutex::default(),
            verifier: Verifier::default(),
            success_count: AtomicU64::new(0),
        })))
    }

    /// Returns the organization and role of the node in use.
    pub async fn get_node_info(&self) -> Result<NodeInfo> {
        self.fetch_json(&Request::get("/v1/node", &())?).await
    }

    pub(crate) fn get_flow(&self, station: Option<OrganizationId>) -> Arc<StationFlow> {
        self.0.flows.lock().entry(station).or_default().clone()
    }

    pub(crate) fn clock(&self) -> &OrganizationClock {
        &self.0.clock
    }

    pub(crate) fn transport(&self) -> &Transport {
        &self.0.transport
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        serde_json::from_slice(&self.transport().send(request).await?)
            .map_err(ClientError::from_response)
    }
}
