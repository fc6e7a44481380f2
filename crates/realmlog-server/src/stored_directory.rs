//! Keeps the consortium directory in `identity/` equal to the one in memory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use realmlog_client::files::check_file_is_creatable;

use crate::node::Node;
use crate::operator::{Finding, Severity};

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps an earlier export from replacing a later one.
#[derive(Default)]
pub(crate) struct DirectoryLock(Mutex<()>);

/// Returns once the node's current directory is durable. A route that changes it must call this.
pub(crate) async fn save_directory(node: &Arc<Node>) -> Result<()> {
    let node = node.clone();
    let save = move || {
        let _guard = node.directory_lock.0.lock();
        let (identity, directory) = (node.config.identity(), node.export_directory());
        match identity.load_directory() {
            Ok(stored) if stored == directory => Ok(()),
            _ => identity.save_directory(&directory),
        }
    };
    tokio::task::spawn_blocking(save).await?.context(
        "cannot save the consortium directory, so a restart would undo its changes; \
         identity_directory must be writable",
    )
}

/// Saves the changes that peers cause. Never returns while the node runs.
pub(crate) async fn save_directory_changes(node: Arc<Node>) {
    let mut changes = node.transport.directory().subscribe();
    changes.mark_changed();
    while changes.changed().await.is_ok() {
        if let Err(error) = save_directory(&node).await {
            tracing::warn!("{error:#}");
            changes.mark_changed();
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns a failure if the node could not store a change of its directory.
pub(crate) fn check_identity_directory(node: &Node) -> Option<Finding> {
    let error = check_file_is_creatable(&node.config.identity().get_directory_path()).err()?;
    let message = format!(
        "identity_directory must be writable, or a restart undoes admissions, withdrawals and new addresses: {error}"
    );
    Some(Finding::new("files", Severity::Failure, message))
}
