//! Bodies that travel apart from their commits.

mod denials;
mod early;
mod repair;
mod sources;
mod stored;

pub(crate) use denials::find_removed_organization;
pub(crate) use early::EarlyBodies;
use realmlog_core::RealmState;
pub(crate) use realmlog_engine::entitlement::{is_entitled_to_circle, list_entries};
use realmlog_ledger::{BodyStatus, StoredEntry};
use realmlog_protocol::{Body, Cursor, OrganizationId, RealmId};
pub(crate) use repair::BodyRepairs;

use crate::context::Context;
use crate::error::{FederationError, Result};
use crate::wire::{MAX_PAGE_BYTES, MAX_REQUEST_ITEMS};

/// Returns one item for each of the first `cursors`, up to the page size. The list ends at an error
/// of `read_body`, because the receiver takes `None` to mean that the body is gone.
fn collect_body_page(
    cursors: &[Cursor],
    read_body: impl Fn(Cursor) -> Result<Option<Body>>,
) -> Vec<Option<Body>> {
    let mut bodies = Vec::new();
    let mut byte_count = 0;
    for cursor in cursors.iter().take(MAX_REQUEST_ITEMS) {
        let Ok(body) = read_body(*cursor) else { break };
        byte_count += body.as_ref().map_or(0, |body| body.content.len());
        bodies.push(body);
        if byte_count >= MAX_PAGE_BYTES as usize {
            break;
        }
    }
    bodies
}

impl Context {
    pub fn serve_bodies(
        &self,
        caller: &OrganizationId,
        realm: &RealmId,
        cursors: &[Cursor],
    ) -> Vec<Option<Body>> {
        collect_body_page(cursors, |cursor| self.read_entitled_body(caller, realm, cursor))
    }

    fn read_entitled_body(
        &self,
        caller: &OrganizationId,
        realm: &RealmId,
        cursor: Cursor,
    ) -> Result<Option<Body>> {
        if self.is_salvaged_commit(realm, cursor.commit_number, caller) {
            return Ok(self.ledgers.mirror.read_salvaged_body(realm, cursor)?);
        }
        let Some(ledger) = self.ledgers.select_ledger(realm) else { return Ok(None) };
        // Checked before the read, which may fetch remote history.
        if *caller != self.organization && !ledger.has_current_organization(realm, caller) {
            return Ok(None);
        }
        let governed = &self.ledgers.governed;
        // A recovering station serves no dropped block before this answer, and asks the other sources itself.
        let is_caller_station = |state: &RealmState| {
            let number = state.get_head()?.header.number;
            Some(
                [number, number + 1].map(|number| state.find_station_at(number))
                    == [Some(*caller); 2],
            )
        };
        let is_recovery = *caller != self.organization
            && governed.get_head(realm).is_none()
            && ledger.read_membership(realm, is_caller_station) == Some(Some(true));
        let mut stored = match is_recovery {
            true => ledger.read_local_entry(realm, cursor)?,
            false => ledger.read_entry(realm, cursor)?,
        };
        // A former station's mirror is ahead of its governed copy, but may lack earlier bodies.
        if stored.as_ref().is_some_and(|stored| stored.body == BodyStatus::Unavailable)
            && governed.get_head(realm).is_some()
        {
            stored = governed.read_entry(realm, cursor)?;
            // After a restore, the archive has erased bodies that the next station holds.
            if stored.as_ref().is_some_and(|stored| {
                stored.body == BodyStatus::Unavailable && stored.entry.event.body.is_some()
            }) && cursor.commit_number < governed.count_remote_commits(realm)
            {
                return Err(FederationError::Unavailable);
            }
        }
        let Some(StoredEntry {
            body: BodyStatus::Present(body), entry, event_id, timestamp, ..
        }) = stored
        else {
            return Ok(None);
        };
        let circle = entry.event.get_body_circle(event_id);
        let is_entitled = *caller == self.organization
            || ledger
                .read_membership(realm, |state| {
                    let expiry = self.build_expiry_filter(state, caller);
                    is_entitled_to_circle(state, caller, &circle)
                        && !expiry.is_expired(&entry.event, cursor.commit_number, timestamp)
                })
                .ok_or(FederationError::Unavailable)?;
        Ok(is_entitled.then_some(body))
    }
}
