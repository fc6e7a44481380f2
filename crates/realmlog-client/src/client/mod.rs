//! One signer's view of its organization: the credential, the read token and each realm's basis.

mod actions;
mod circle_copies;
mod circle_paths;
mod continuations;
mod current_views;
mod display_names;
mod enrolment;
mod grants;
mod idempotency;
mod invitations;
mod name_versions;
mod operations;
mod person_references;
mod policies;
mod positions;
mod read_modify_write;
mod reads;
mod receipts;
mod record_listing;
mod records;
mod renewal;
mod restored_state;
mod shared_reads;
mod signer;
mod tasks;
mod transactions;
mod unresolved_transactions;
mod writes;

use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{Actor, CircleId, CircleSecret, Hash, RealmId};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::circle_copies::{CopyObstacle, CopyOptions, CopyReport};
pub use self::display_names::DisplayName;
pub use self::name_versions::{NameVersion, NameVersionQuery};
pub use self::operations::{Operation, TaskChange};
use self::positions::RealmPosition;
pub use self::read_modify_write::{IdempotentRequest, Transaction, TransactionResult};
pub use self::record_listing::{ListingChanges, RecordListing};
pub use self::records::RecordWrite;
pub use self::restored_state::{RecoveryConfirmation, RestoredDisplayName, RestoredState};
use self::shared_reads::SharedReads;
use self::signer::Signer;
pub use self::tasks::{ClaimOptions, DEFAULT_MAX_ATTEMPTS, Task, TaskClaim};
pub use self::transactions::CommittedTransaction;
use self::unresolved_transactions::UnresolvedTransactions;
pub use self::writes::{Citation, Committed, Draft};
use crate::transport::Request;
use crate::{ClientError, Connection, Credential, Result};

/// Reads and writes as one person, agent or administrator. Clones share all state.
///
/// Every read reflects at least the newest commit that this client has written or read, whichever
/// node serves it.
#[derive(Clone)]
pub struct Client {
    connection: Connection,
    signer: Arc<Mutex<Signer>>,
    state: Arc<Mutex<ClientState>>,
    head_reads: Arc<SharedReads<RealmPosition>>,
    secret_reads: Arc<SharedReads<()>>,
    generation_reads: Arc<SharedReads<bool>>,
    unresolved_transactions: Arc<Mutex<UnresolvedTransactions>>,
}

#[derive(Default)]
struct ClientState {
    realms: HashMap<RealmId, RealmPosition>,
    /// The token of the newest commit that a subscription has delivered, which gives no basis.
    streamed_commits: HashMap<RealmId, u64>,
    /// The `min_commit` at which a node has refused to show a realm to this client.
    refused_commits: HashMap<RealmId, Option<u64>>,
    /// The `min_commit` for which a realm list's wait has timed out.
    unavailable_commits: HashMap<RealmId, Option<u64>>,
    station_clocks: HashMap<RealmId, Arc<crate::connection::OrganizationClock>>,
    secrets: HashMap<CircleId, CircleSecret>,
    /// The `original_ids` of the listed circles of realms that can be successors.
    original_ids: HashMap<CircleId, Vec<CircleId>>,
    idempotency_secret: Option<(Actor, Hash)>,
}

impl Client {
    /// Creates a client. It has no task or socket of its own.
    pub fn new(connection: Connection, credential: Credential) -> Self {
        Self::from_signer(connection, Signer::new(credential))
    }

    /// Creates a client that follows the credential file at `path`, so a renewal needs no restart.
    pub fn from_file(connection: Connection, path: impl AsRef<Path>) -> Result<Self> {
        Ok(Self::from_signer(connection, Signer::from_file(path.as_ref())?))
    }

    fn from_signer(connection: Connection, signer: Signer) -> Self {
        Self {
            connection,
            signer: Arc::new(Mutex::new(signer)),
            state: Arc::default(),
            head_reads: Arc::default(),
            secret_reads: Arc::default(),
            generation_reads: Arc::default(),
            unresolved_transactions: Arc::default(),
        }
    }

    /// Returns the connection, which other clients can share.
    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned>(&self, mut request: Request) -> Result<T> {
        loop {
            let authorization = self.get_authorization();
            request.authorization = Some(authorization.clone());
            let error = match self.connection.fetch_json(&request).await {
                Ok(response) => return Ok(response),
                Err(error) => error,
            };
            if !self.wait_for_authorization(&authorization, error.code()).await {
                return Err(error);
            }
        }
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
        let result = self.fetch_json(Request::get(path, query)?).await;
        let realm = path.strip_prefix("/v1/realms/").and_then(|rest| rest.split('/').next());
        if let (Some(code), Some(Ok(realm))) =
            (result.as_ref().err().map(ClientError::code), realm.map(str::parse))
        {
            self.observe_failure(realm, code).await;
        }
        result
    }
}
