//! Records each station to which the organization sends a `realm.create`.
//!
//! That event can commit until the station has stored its signer's revocation, also if the two
//! organizations share no realm. The record is replicated first, so that every later leader waits
//! for that station when it pushes a revocation.

use realmlog_archive::Annotation;
use realmlog_core::VerifiedEvent;
use realmlog_protocol::{Action, Domain, OrganizationId, Rejection};

use crate::errors::convert_ledger_error;
use crate::machine::RecordKey;
use crate::node::Node;

fn build_record(station: OrganizationId) -> Annotation {
    let key = Domain::Annotation.hash(&("contacted station", station));
    Annotation { key, previous_key: None, value: Default::default() }
}

impl Node {
    pub(super) fn is_station_contacted(&self, station: OrganizationId) -> Result<bool, Rejection> {
        let value =
            RecordKey::Annotation(build_record(station).key).read_value(&self.ledgers.governed);
        Ok(value.map_err(convert_ledger_error)?.is_some())
    }

    /// Returns whether `event` must not be admitted for `station` before [`Self::record_station`].
    pub fn needs_station_record(&self, station: OrganizationId, event: &VerifiedEvent) -> bool {
        matches!(event.get_event().action, Action::RealmCreate(_))
            && station != self.organization
            && self.is_station_contacted(station) != Ok(true)
    }

    /// Replicates the record of `station`.
    pub async fn record_station(&self, station: OrganizationId) -> Result<(), Rejection> {
        self.commit_annotations(vec![build_record(station)]).await?;
        self.is_station_contacted(station).map(drop)
    }
}
