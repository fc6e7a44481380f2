//! Refuses a transfer to or from a station with a node of version 0.3.0. That version commits a transfer
//! before the copy, which stops the realm for good if the copy cannot end.

use std::sync::Arc;

use realmlog_protocol::{OrganizationId, RealmId, Rejection, encode, reject};
use realmlog_transport::{Channel, Priority, create_call_handler};

use super::transfer_messages::SourceResponse;
use crate::machine::StationState;
use crate::node::Node;

/// Version 0.3.0 sends a realm and its next tenure before it orders a transfer of 1 MiB or more. The
/// response has the bytes that the import may store.
const TRANSFER_SPACE_CHANNEL: Channel = Channel::new(50, Priority::Normal);

/// Reports no space, so that version 0.3.0 refuses a transfer that this station accepted before its upgrade.
pub(super) fn register_space_handler(node: &Arc<Node>) {
    let handler = create_call_handler(node, |_, _, _: (RealmId, u32), responder| {
        responder.respond(&encode(&Some(0u64)))
    });
    node.transport.register(TRANSFER_SPACE_CHANNEL, handler);
}

pub(super) fn build_upgrade_error(station: OrganizationId) -> Rejection {
    reject!(
        UpgradeRequired,
        "a transfer needs every node of station {station} to run a version after 0.3.0; upgrade them, and start any that has not run since"
    )
}

impl Node {
    /// Fails unless every node of this station supports the copy that precedes a transfer.
    pub(crate) fn require_copy_support(&self) -> Result<(), Rejection> {
        match self.has_machine_version(StationState::SUCCESSION_VERSION)? {
            true => Ok(()),
            false => Err(build_upgrade_error(self.organization)),
        }
    }

    /// Fails unless the station of `realm` reports that it orders the transfer that begins `tenure` only
    /// after the copy. With an acceptance, version 0.3.0 would need no further consent.
    pub(super) async fn require_source_copy_support(
        &self,
        realm: RealmId,
        tenure: u32,
    ) -> Result<(), Rejection> {
        let station = self.ledgers.get_head(&realm).map(|head| head.station);
        let Some(station) = station.filter(|station| *station != self.organization) else {
            return Ok(());
        };
        match self.request_source_status(station, realm, tenure).await {
            Some(SourceResponse::Unsupported) => Err(build_upgrade_error(station)),
            Some(_) => Ok(()),
            None => Err(reject!(
                StationUnavailable,
                "station {station} of realm {realm} does not answer; a transfer needs both stations running"
            )),
        }
    }
}
