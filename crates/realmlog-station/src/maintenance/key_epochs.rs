//! Makes a newly installed station key current.

use std::sync::Arc;

use realmlog_consensus::Priority;
use realmlog_protocol::{Rejection, reject, require};

use crate::StationKeys;
use crate::errors::{convert_check_error, convert_consensus_error};
use crate::machine::Command;
use crate::node::Node;

/// The leader commits its newest key, or steps down if the committed key is newer than its own.
pub(super) async fn reconcile_keys(node: Arc<Node>) -> Result<(), Rejection> {
    let committed_epoch = node.read_state().get_key_epoch();
    let identity = node.keys.get_newest_identity();
    let installed_epoch = identity.certificate.key_epoch;
    if committed_epoch == Some(installed_epoch) {
        // From now on the holder of an earlier key cannot connect as a sibling.
        node.transport.observe_key_epoch(node.organization, installed_epoch);
    } else if committed_epoch > Some(installed_epoch) {
        tracing::error!(%installed_epoch, "this node's station key is retired; run `realmlog station install-key`");
        node.consensus.transfer_leadership().await.map_err(convert_consensus_error)?;
    } else if node.is_leader() {
        node.replicate_command(Command::CommitIdentity(Box::new(identity)), Priority::High).await?;
        tracing::info!(key_epoch = %installed_epoch, "a key epoch has committed");
    }
    Ok(())
}

impl Node {
    /// Checks `keys` by themselves and, on the leader, that they could commit now.
    pub fn check_new_keys(&self, keys: &StationKeys) -> Result<(), Rejection> {
        let certificate = &keys.identity.certificate;
        require!(
            certificate.station_key == keys.signing_key.public_key(),
            InvalidRequest,
            "the private key is not that of station_key {}",
            certificate.station_key
        );
        let installed = self.keys.get_newest_identity();
        require!(
            keys.identity == installed || certificate.key_epoch > installed.certificate.key_epoch,
            RetiredKeyEpoch,
            "key_epoch {} is not above the installed {}",
            certificate.key_epoch,
            installed.certificate.key_epoch
        );
        let organization = keys.identity.verify()?.organization;
        require!(
            organization == self.organization,
            InvalidRequest,
            "the key belongs to organization {organization}, not {}",
            self.organization
        );
        if !self.is_leader() {
            // This replica may lack the revocations that the certificate names.
            return Ok(());
        }
        let mut control = self.read_state().control.clone();
        control
            .commit_identity(0, &keys.identity, &self.evidence)
            .map(drop)
            .map_err(convert_check_error)
    }

    pub fn install_keys(&self, keys: StationKeys) -> Result<(), Rejection> {
        self.check_new_keys(&keys)?;
        if keys.identity != self.keys.get_newest_identity() {
            let replacement =
                self.transport.replace_identity(keys.identity.clone(), keys.signing_key.clone());
            replacement.map_err(|error| reject!(InvalidRequest, "{error}"))?;
            self.keys.add_keys(keys);
            self.maintenance.request_work();
        }
        Ok(())
    }
}
