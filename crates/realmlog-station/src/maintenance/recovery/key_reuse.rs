//! Halts a recovery whose key epoch the lost data has used or passed. Key epochs follow a clock, so
//! that takes a wrong clock or an explicit counter.

use std::collections::BTreeSet;
use std::sync::Arc;

use realmlog_core::{RealmState, VerifiedStation};
use realmlog_protocol::{
    EvidenceId, KeyEpoch, KeyStanding, OrganizationId, Rejection, decode, encode, reject,
};
use realmlog_transport::{Channel, Link, Priority, create_call_handler};

use crate::errors::convert_check_error;
use crate::machine::StationState;
use crate::node::Node;

/// The request is a key epoch of the caller. The response is an optional list of the caller's station
/// certificates of that epoch.
const USED_KEYS_CHANNEL: Channel = Channel::new(53, Priority::Normal);
/// At most one of them is the current key's.
const MAX_CERTIFICATE_COUNT: usize = 2;

pub(super) fn register_used_keys_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |node, session, key_epoch: KeyEpoch, responder| {
        let (node, caller) = (node.clone(), session.peer().organization);
        if !node.begin_call(caller) {
            return responder.respond(&encode(&None::<Vec<EvidenceId>>));
        }
        tokio::task::spawn_blocking(move || {
            responder.respond(&encode(&Some(node.list_frontier_certificates(&caller, key_epoch))));
            node.end_call(caller);
        });
    });
    node.transport.register(USED_KEYS_CHANNEL, handler);
}

impl Node {
    /// Halts the station and fails if `key` is another key of its current key epoch or a later
    /// one. Realms that have seen `key` refuse every checkpoint of the current one.
    pub(super) async fn halt_on_reused_key_epoch(
        &self,
        key: &VerifiedStation,
    ) -> Result<(), Rejection> {
        let key_epoch = key.key_epoch;
        let is_reused = |state: &StationState| {
            state.get_key_epoch() <= Some(key_epoch)
                && state.control.get_checkpoint().station_certificate != key.certificate_id
        };
        if !is_reused(&self.read_state()) {
            return Ok(());
        }
        tracing::error!(%key_epoch, "a peer holds another key of this or a later key epoch; halting");
        self.halt(Some(key_epoch)).await?;
        Err(reject!(
            StationUnavailable,
            "key epoch {key_epoch} has already been used; certify a key with a higher --counter"
        ))
    }

    fn list_frontier_certificates(
        &self,
        organization: &OrganizationId,
        key_epoch: KeyEpoch,
    ) -> Vec<EvidenceId> {
        let governed = &self.ledgers.governed;
        let read_frontier = |state: &RealmState| state.get_frontier(organization).copied();
        let realms = governed.list_realms_of_organization(organization).into_iter();
        let frontiers =
            realms.filter_map(|realm| governed.read_partial_state(&realm, read_frontier)?);
        let frontiers = frontiers.filter(|frontier| frontier.key_epoch == key_epoch);
        let ids = BTreeSet::from_iter(frontiers.map(|it| it.checkpoint.station_certificate));
        ids.into_iter().take(MAX_CERTIFICATE_COUNT).collect()
    }

    /// Halts the station and fails if a realm of `peer` has seen another key of its current key epoch.
    /// A peer that has imported that realm lacks the checkpoints that its commits name.
    pub(super) async fn check_used_keys(&self, peer: OrganizationId) -> Result<(), Rejection> {
        let request = encode(&self.read_state().get_key_epoch().unwrap_or_default());
        let (link, timeout) = (Link::Organization(peer), self.config.request_timeout);
        let response = self.transport.call(link, USED_KEYS_CHANNEL, &request, timeout).await;
        let ids: Option<Vec<EvidenceId>> = response.ok().and_then(|bytes| decode(&bytes).ok()?);
        let ids = ids.ok_or_else(|| {
            reject!(StationUnavailable, "organization {peer} has not listed this station's keys")
        })?;
        let current_id = self.read_state().control.get_checkpoint().station_certificate;
        for id in ids.into_iter().take(MAX_CERTIFICATE_COUNT).filter(|id| *id != current_id) {
            self.fetch_evidence(peer, vec![id]).await;
            self.load_evidence(&id)?;
            let key = self.evidence.get_station(&id).map_err(convert_check_error)?;
            if key.organization == self.organization
                && self.judge_key(&key) != KeyStanding::Conflicting
            {
                self.halt_on_reused_key_epoch(&key).await?;
            }
        }
        Ok(())
    }
}
