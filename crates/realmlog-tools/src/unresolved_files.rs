//! Keeps the keyed transactions with an unknown outcome in the home directory, so that the process which
//! repeats one reports no refusal while it can still commit. The files hold no content.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use realmlog_client::files::write_private_file;
use realmlog_client::{Client, ClientError, CommittedTransaction, Operation, get_home_directory};
use realmlog_protocol::{Idempotency, RealmId, Submission, decode, encode};

use crate::seen_versions::SeenVersions;

/// A key is free again after this time, so a later call is no repetition.
const FILE_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// A file that cannot be removed is tried again by the next call.
fn remove_expired_files(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let time = entry.metadata().and_then(|metadata| metadata.modified());
        if time.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > FILE_LIFETIME)) {
            let _ = std::fs::remove_file(entry.path());
        }
    }
}

/// The earlier calls with one key and one list of operations.
pub(crate) struct UnresolvedFile {
    /// `None` without a home directory, or in a server that keeps no files.
    path: Option<PathBuf>,
    transactions: Vec<Vec<Submission>>,
}

impl UnresolvedFile {
    /// Passes the stored transactions to `client`.
    pub async fn load(
        client: &Client,
        seen_versions: &SeenVersions,
        realm: RealmId,
        operations: &[Operation],
        idempotency: Idempotency,
    ) -> Result<Self, ClientError> {
        let name = format!("unresolved-transactions/{}", idempotency.fingerprint);
        let path = get_home_directory()
            .ok()
            .filter(|_| seen_versions.has_files())
            .map(|home| home.join(name));
        path.iter().filter_map(|path| path.parent()).for_each(remove_expired_files);
        let content = path.as_ref().and_then(|path| std::fs::read(path).ok());
        let transactions: Vec<Vec<Submission>> =
            content.and_then(|content| decode(&content).ok()).unwrap_or_default();
        for submissions in &transactions {
            let result = client.add_unresolved_transaction(
                realm,
                operations,
                idempotency,
                submissions.clone(),
            );
            result.await.map_err(|error| ClientError::UnknownTransaction {
                reason: error.to_rejection(),
                submissions: submissions.clone(),
            })?;
        }
        Ok(Self { path, transactions })
    }

    /// The caller must learn the outcome, so a failure to store it is only a warning.
    pub fn store_result(mut self, result: &Result<CommittedTransaction>) {
        let Some(path) = self.path else { return };
        let error = result.as_ref().err().and_then(|error| error.downcast_ref());
        let Some(ClientError::UnknownTransaction { submissions, .. }) = error else {
            if !self.transactions.is_empty() {
                // A file that remains costs only one more request.
                let _ = std::fs::remove_file(path);
            }
            return;
        };
        let mut submissions = submissions.clone();
        submissions
            .iter_mut()
            .flat_map(|item| &mut item.body)
            .for_each(|body| body.content = Bytes::new());
        if !self.transactions.contains(&submissions) {
            self.transactions.push(submissions);
            if let Err(error) = write_private_file(&path, &encode(&self.transactions)) {
                eprintln!(
                    "warning: {error}; a refusal of the repetition does not settle this call"
                );
            }
        }
    }
}
