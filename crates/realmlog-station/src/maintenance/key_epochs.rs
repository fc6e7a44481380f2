//! Makes a newly installed station key current.

use std::sync::Arc;

use realmlog_consensus::Priority;
use realmlog_core::VerifiedStation;
use realmlog_protocol::{KeyStanding, Rejection, reject, require};

use crate::StationKeys;
use crate::errors::{convert_check_error, convert_consensus_error};
use crate::machine::Command;
use crate::node::Node;

/// The leader commits its newest key, or steps down if the committed key is newer than its own.
pub(super) async fn reconcile_keys(node: Arc<Node>) -> Result<(), Rejection> {
    let committed_epoch = node.read_state().get_key_epoch();
    let identity = node.keys.get_newest_identity();
    let installed_epoch = identity.certificate.key_epoch;
    if let Some(committed_epoch) = committed_epoch {
        // From now on the holder of an earlier key cannot connect as a sibling.
        node.transport.observe_key_epoch(node.organization, committed_epoch);
    }
    if committed_epoch > Some(installed_epoch) {
        tracing::error!(%installed_epoch, "this node's station key is retired; run `realmlog station install-key`");
        node.consensus.transfer_leadership().await.map_err(convert_consensus_error)?;
    } else if committed_epoch < Some(installed_epoch) && node.is_leader() {
        node.prepare_rotation(installed_epoch).await?;
        node.replicate_command(Command::CommitIdentity(Box::new(identity)), Priority::High).await?;
        tracing::info!(key_epoch = %installed_epoch, "a key epoch has committed");
    }
    Ok(())
}

impl Node {
    /// Judges `station` by what this node knows, so the state machine must not call it.
    pub fn judge_key(&self, station: &VerifiedStation) -> KeyStanding {
        self.transport.directory().judge_key(station.get_lineage())
    }

    /// Checks `keys` by themselves and, on the leader, that they could commit now.
    pub fn check_new_keys(&self, keys: &StationKeys) -> Result<(), Rejection> {
        let certificate = &keys.identity.certificate;
        require!(
            certificate.station_key == keys.signing_key.public_key(),
            InvalidRequest,
            "the private key is not that of station_key {}",
            certificate.station_key
        );
        keys.identity.check_succession(&self.keys.get_newest_identity())?;
        // Only the directory knows a key whose sole holder has been lost.
        let listed = self.transport.directory().get_own_organization();
        require!(
            listed.key_epoch != certificate.key_epoch
                || listed.station_key.public_key() == certificate.station_key,
            RetiredKeyEpoch,
            "another key has key_epoch {}; install that key's file, or certify a later key",
            certificate.key_epoch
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
