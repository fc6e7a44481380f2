//! Lets concurrent writes share the read that they all need first.
//!
//! Otherwise a burst of writes, or the writes of a long outage, would each send and retry their own.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{RealmId, Rejection};
use tokio::sync::OnceCell;

use crate::{ClientError, Result};

/// The reads of one kind that are in progress.
pub(super) struct SharedReads<T>(Mutex<HashMap<RealmId, Arc<SharedResult<T>>>>);

type SharedResult<T> = OnceCell<Result<T, Rejection>>;

impl<T> Default for SharedReads<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> SharedReads<T> {
    /// Returns the result of the read of `realm` that is in progress, or else runs `read`.
    pub async fn run_read(
        &self,
        realm: RealmId,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let cell = self.0.lock().entry(realm).or_default().clone();
        let mut own_error = None;
        let initialize = async || {
            let result = read.await;
            self.0.lock().remove(&realm);
            result.map_err(|error| own_error.insert(error).to_rejection())
        };
        let result = cell.get_or_init(initialize).await.clone();
        result.map_err(|reason| {
            own_error.unwrap_or_else(|| ClientError::Api(Box::new(reason.into())))
        })
    }
}
