//! Recovers a realm that left this station in the lost history, and has come back.
//!
//! Its departure erased its bodies in the volumes that the restored catalog lists. So the recovery
//! repeats the release, and imports the whole log with the bodies that the peers have supplied.

use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_ledger::{BodyStatus, LedgerError, Ledgers, RealmHead, allow_remote_wait};
use realmlog_protocol::{Cursor, RealmId, Rejection, reject};

use crate::errors::convert_ledger_error;
use crate::machine::Command;
use crate::node::Node;

impl Node {
    /// Drops the governed copy of such a realm, unless the mirror lacks part of its log.
    pub(super) async fn release_returned_realm(
        &self,
        mirror_head: RealmHead,
    ) -> Result<(), Rejection> {
        let (Ledgers { governed, mirror, .. }, realm) = (&self.ledgers, mirror_head.realm);
        let Some(governed_head) = governed.get_head(&realm) else { return Ok(()) };
        let find_departure = |state: &RealmState| {
            let mut tenures = state.list_tenures().iter();
            let departure = tenures.find(|(start, station)| {
                *start > governed_head.number && *station != self.organization
            });
            departure.map(|(start, _)| start - 1)
        };
        let Some(number) = mirror.read_state(&realm, find_departure).flatten() else {
            return Ok(());
        };
        let has_returned = mirror_head.station == self.organization && number < mirror_head.number;
        let Some(archive) = self.maintenance.archive.get().filter(|_| has_returned) else {
            return Ok(());
        };
        let is_swept = archive.is_realm_swept(realm).await;
        if !is_swept.map_err(|error| reject!(StorageUnavailable, "{error}"))? {
            return Ok(());
        }
        let ledgers = self.ledgers.clone();
        let copy = move || allow_remote_wait((), || copy_bodies_to_mirror(&ledgers, realm));
        let result = tokio::task::spawn_blocking(copy).await;
        result.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)?;
        // Until the handoff, the former station holds what the mirror has dropped.
        let needs_handoff = mirror.read_state(&realm, RealmState::needs_handoff) == Some(true);
        if !needs_handoff && mirror.count_remote_commits(&realm) > 0 {
            tracing::error!(%realm, "the mirror is too small to restore the archived bodies of a realm that was transferred away and back");
            return Ok(());
        }
        self.import_realm(RealmHead { number, ..mirror_head }).await?;
        let _import_guard = self.maintenance.import_lock.lock().await;
        self.replicate_command(Command::ReleaseRealm(realm), Priority::Normal).await.map(drop)
    }
}

/// Saves the bodies that no peer has, such as those of the own organization's circles.
fn copy_bodies_to_mirror(ledgers: &Ledgers, realm: RealmId) -> Result<(), LedgerError> {
    let mut start = Cursor::default();
    loop {
        let page = ledgers.mirror.list_missing_bodies(&realm, start, |_| true)?;
        for position in page.bodies.iter().map(|body| body.position) {
            let entry = ledgers.governed.read_entry(&realm, position)?;
            if let Some(BodyStatus::Present(body)) = entry.map(|entry| entry.body) {
                let mut batch = ledgers.mirror.begin_batch();
                batch.put_body(&realm, position, body)?;
                batch.finish()?;
            }
        }
        if page.next.commit_number > page.head.number {
            return ledgers.mirror.sync();
        }
        start = page.next;
    }
}
