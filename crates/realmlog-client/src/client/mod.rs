//! One signer's view of its organization: the credential, the read token and each realm's basis.

mod actions;
mod enrolment;
mod grants;
mod reads;
mod records;
mod writes;

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use http::HeaderValue;
use parking_lot::Mutex;
use realmlog_protocol::{Basis, CircleId, CircleSecret, OrganizationId, RealmId, Timestamp};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::records::RecordWrite;
pub use self::writes::{Committed, Draft};
use crate::transport::Request;
use crate::{Connection, Credential, Result, get_current_time, get_time_after};

const TOKEN_LIFETIME: Duration = Duration::from_secs(60 * 60);

/// Reads and writes as one person, agent or administrator. Clones share all state.
///
/// Every read reflects at least the newest commit that this client has written or read, whichever
/// node serves it.
#[derive(Clone)]
pub struct Client {
    connection: Connection,
    state: Arc<Mutex<ClientState>>,
}

struct ClientState {
    credential: Credential,
    /// The `Authorization` header and the time at which to replace it.
    token: Option<(HeaderValue, Timestamp)>,
    realms: HashMap<RealmId, RealmPosition>,
    secrets: HashMap<CircleId, CircleSecret>,
}

/// The newest commit of a realm that the client has seen.
#[derive(Clone, Copy)]
struct RealmPosition {
    basis: Basis,
    station: OrganizationId,
    observed_at: Instant,
}

impl Client {
    /// Creates a client. It has no task or socket of its own.
    pub fn new(connection: Connection, credential: Credential) -> Self {
        let state = ClientState {
            credential,
            token: None,
            realms: HashMap::default(),
            secrets: HashMap::default(),
        };
        Self { connection, state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the connection, which other clients can share.
    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Returns the credential in use.
    pub fn credential(&self) -> Credential {
        self.state.lock().credential.clone()
    }

    /// Signs with `credential` from now on. Subscriptions switch to it when the old grant ends.
    pub fn set_credential(&self, credential: Credential) {
        let mut state = self.state.lock();
        (state.credential, state.token) = (credential, None);
    }

    pub(crate) fn get_authorization(&self) -> HeaderValue {
        let ClientState { credential, token, .. } = &mut *self.state.lock();
        token.take_if(|(_, renewal_time)| get_current_time() >= *renewal_time);
        let create_token = || {
            let header = format!("Bearer {}", credential.create_read_token(TOKEN_LIFETIME));
            let mut header = HeaderValue::try_from(header).expect("base64 is a valid header value");
            header.set_sensitive(true);
            (header, get_time_after(TOKEN_LIFETIME / 2))
        };
        token.get_or_insert_with(create_token).0.clone()
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let request = Request { authorization: Some(self.get_authorization()), ..request };
        self.connection.fetch_json(&request).await
    }

    /// Posts a read-only `query` to a route that has no method of its own, such as an audit route.
    pub async fn post_query<T: DeserializeOwned>(
        &self,
        path: &'static str,
        query: &impl Serialize,
    ) -> Result<T> {
        self.fetch_json(Request::post_json(path, query)).await
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T> {
        self.fetch_json(Request::get(path, query)?).await
    }

    fn get_position(&self, realm: RealmId) -> Option<RealmPosition> {
        self.state.lock().realms.get(&realm).copied()
    }

    pub(crate) fn get_min_commit(&self, realm: RealmId) -> Option<u64> {
        self.get_position(realm).map(|position| position.basis.commit_number)
    }

    /// Records that `realm` has reached `basis`, and returns the newest known position.
    fn observe_commit(
        &self,
        realm: RealmId,
        basis: Basis,
        station: OrganizationId,
    ) -> RealmPosition {
        let observed = RealmPosition { basis, station, observed_at: Instant::now() };
        let mut state = self.state.lock();
        let position = state.realms.entry(realm).or_insert(observed);
        if basis.commit_number >= position.basis.commit_number {
            *position = observed;
        }
        *position
    }

    fn observe_head(&self, realm: RealmId, head: &crate::Head) -> RealmPosition {
        self.observe_commit(realm, head.get_basis(), head.station)
    }
}
