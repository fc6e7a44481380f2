//! Runs reads that can take long on threads that serve no connection.

use std::sync::Arc;
use std::time::Duration;

use realmlog_protocol::{RealmId, reject};
use tokio::sync::Semaphore;

use crate::ApiState;
use crate::error::Result;
use crate::reader::{Reader, RealmSource};

const MAX_READER_THREADS: usize = 4;
/// A read that is still indexing returns what it has found after this long, and frees its thread.
pub(crate) const INDEXING_TIMEOUT: Duration = Duration::from_millis(250);

impl Reader {
    /// Runs `read` on another thread, after [`Reader::read_realm`] has judged what it may read.
    pub async fn read_in_pool<T: Send + 'static>(
        &self,
        state: &Arc<ApiState>,
        realm: RealmId,
        read: impl FnOnce(&RealmSource<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        static PERMITS: Semaphore = Semaphore::const_new(MAX_READER_THREADS);
        let permit = PERMITS.acquire().await.expect("the semaphore is never closed");
        let api = state.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            read(&RealmSource::open(&api, realm)?)
        });
        let result = task.await.map_err(|error| reject!(Internal, "a read failed: {error}"))?;
        // A later commit than the caller's head may have redacted a body.
        state.station.record_served(&[realm]).await?;
        // A body may have arrived after the last barrier began.
        self.authorize(state).await?;
        result.map_err(|error| error.adjust_for_known_realm(&realm))
    }
}
