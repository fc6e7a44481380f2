//! Takes back the station's own revocations from the checkpoints that its peers hold.

use std::sync::Arc;

use realmlog_consensus::Priority;
use realmlog_core::VerifiedCheckpoint;
use realmlog_protocol::{
    AuthorityCheckpoint, ErrorCode, EvidenceId, EvidenceObject, KeyStanding, OrganizationId,
    Rejection, decode, encode, reject, require,
};
use realmlog_transport::{Channel, Link, create_call_handler};

use crate::errors::{convert_check_error, convert_ledger_error};
use crate::machine::{
    Command, MAX_REPLACED_CHECKPOINTS, SignedCheckpoint, read_replaced_checkpoints,
};
use crate::node::Node;

/// An empty request to a peer, which answers with the caller's own checkpoints that it holds.
pub(crate) const CHECKPOINT_CHANNEL: Channel =
    Channel::new(21, realmlog_transport::Priority::Normal);
const MAX_REVOCATIONS_PER_PROPOSAL: usize = 4096;

pub(super) fn register_checkpoint_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, session, (), responder| {
        if node.is_leader() {
            let caller = session.peer().organization;
            // Without an answer, the caller asks again.
            if let Ok(replaced) = read_replaced_checkpoints(&node.ledgers.governed, caller) {
                responder
                    .respond(&encode(&[node.list_foreign_checkpoints(&caller), replaced].concat()));
            }
        }
    });
    node.transport.register(CHECKPOINT_CHANNEL, handler);
}

impl Node {
    /// Returns the own checkpoints that `peer` claims to hold. They are not verified.
    pub(super) async fn fetch_own_checkpoints(
        &self,
        peer: OrganizationId,
    ) -> Result<Vec<SignedCheckpoint>, Rejection> {
        let response = self
            .transport
            .call(Link::Organization(peer), CHECKPOINT_CHANNEL, &[], self.config.request_timeout)
            .await;
        let response = response.map_err(|error| {
            reject!(StationUnavailable, "organization {peer} is unreachable: {error}")
        })?;
        let mut checkpoints: Vec<SignedCheckpoint> = decode(&response)?;
        checkpoints.truncate(2 + MAX_REPLACED_CHECKPOINTS);
        Ok(checkpoints)
    }

    /// Takes back the own checkpoints that `peer` holds.
    pub async fn recover_revocations(&self, peer: OrganizationId) -> Result<(), Rejection> {
        for (index, signed) in self.fetch_own_checkpoints(peer).await?.iter().enumerate() {
            let checkpoint = match self.verify_own_checkpoint(peer, signed).await {
                // A peer does not check a notice's signature, and keeps a replaced one for good.
                Err(rejection) if index > 0 && rejection.code == ErrorCode::InvalidAdmission => {
                    continue;
                }
                result => result?,
            };
            self.recover_checkpoint(checkpoint.get_checkpoint()).await?;
            if self.judge_key(checkpoint.get_station()) != KeyStanding::Conflicting {
                self.halt_on_reused_key_epoch(checkpoint.get_station()).await?;
            }
        }
        Ok(())
    }

    async fn verify_own_checkpoint(
        &self,
        peer: OrganizationId,
        signed: &SignedCheckpoint,
    ) -> Result<VerifiedCheckpoint, Rejection> {
        self.fetch_evidence(peer, signed.list_evidence_ids()).await;
        let checkpoint = self
            .evidence
            .resolve_checkpoint(signed.get_checkpoint())
            .map_err(convert_check_error)?;
        require!(
            signed.get_checkpoint().organization == self.organization
                && signed.has_valid_signature(&checkpoint),
            InvalidAdmission,
            "organization {peer} returned a revocation log that this station did not sign"
        );
        Ok(checkpoint)
    }

    /// Revokes the grants of the log of `checkpoint`, back to the common prefix. An honest peer may
    /// hold a checkpoint of a conflicting lineage or of a key retired before the loss, which revokes
    /// nothing.
    pub(in crate::maintenance) async fn recover_checkpoint(
        &self,
        checkpoint: &AuthorityCheckpoint,
    ) -> Result<(), Rejection> {
        let AuthorityCheckpoint { station_certificate, mut revocation_hash, .. } = *checkpoint;
        self.load_evidence(&station_certificate)?;
        let station =
            self.evidence.get_station(&station_certificate).map_err(convert_check_error)?;
        if self.judge_key(&station) == KeyStanding::Conflicting
            || station.key_epoch < self.find_min_revocation_epoch()?
        {
            return Ok(());
        }
        let current = self.read_state().control.get_checkpoint();
        let mut grants = Vec::new();
        while revocation_hash != EvidenceId::ZERO {
            let Some(EvidenceObject::Revocation(entry)) =
                self.ledgers.get_evidence(&revocation_hash).map_err(convert_ledger_error)?
            else {
                return Err(reject!(
                    UnknownEvidence,
                    "revocation entry {revocation_hash} is not stored"
                ));
            };
            if self.evidence.has_revocation_prefix(&current, entry.count, &revocation_hash)
                == Ok(true)
            {
                break;
            }
            grants.push(entry.grant);
            revocation_hash = entry.previous;
        }
        grants.reverse();
        for grants in grants.chunks(MAX_REVOCATIONS_PER_PROPOSAL) {
            self.replicate_command(Command::RecoverRevocations(grants.to_vec()), Priority::High)
                .await?;
        }
        Ok(())
    }
}
