//! Writes live grants to the archive, and makes them live again in a recovery.

use std::sync::atomic::Ordering;

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_archive::{Archive, ArchivedGrant};
use realmlog_consensus::Priority;
use realmlog_core::LiveGrant;
use realmlog_protocol::{Grant, GrantId, GrantKind, Rejection, Signed, encode, require};

use super::archive_adoption::split_by_size;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, RecordKey, StationState};
use crate::node::Node;

/// A round takes whole control commits until it has this many grants. Each needs about 1.5 KB.
const MAX_GRANTS_PER_ROUND: usize = 16_384;

/// The grants that this node has archived without their bundle or name, which are stored after the
/// grant's commit. Each has the number of those records that its archived copy holds.
pub(super) type IncompleteGrants = Mutex<HashMap<GrantId, usize>>;

/// The progress to record once the grants of a round are in a listed volume.
#[derive(Default)]
pub(crate) struct GrantListing {
    /// The control commit with which the next round continues, or `None` without new grants.
    end: Option<u64>,
    /// The changes of [`IncompleteGrants`]. A complete grant has `None`.
    record_counts: Vec<(GrantId, Option<usize>)>,
}

impl Node {
    /// Lists the first live grants of the control commits from `first_number` on, and the earlier ones
    /// that have gained a bundle or a name since they were archived. Parents come first.
    pub fn list_new_grants(
        &self,
        first_number: u64,
    ) -> Result<(Vec<ArchivedGrant>, GrantListing), Rejection> {
        let incomplete_grants = {
            let (mut grants, state) =
                (self.maintenance.incomplete_grants.lock(), self.read_state());
            grants.retain(|id, _| state.control.get_grant(id).is_some());
            grants.clone()
        };
        let (grants, end) = {
            let control = &self.read_state().control;
            let count_ancestors = |live: &LiveGrant| {
                let find_parent = |live: &&LiveGrant| control.get_grant(&live.grant.parent?);
                std::iter::successors(Some(live), find_parent).count()
            };
            let mut grants = Vec::from_iter(control.list_grants());
            grants.retain(|(id, live)| {
                live.commit_number >= first_number || incomplete_grants.contains_key(id)
            });
            grants
                .sort_by_cached_key(|(id, live)| (live.commit_number, count_ancestors(live), **id));
            let new_grants = grants.iter().filter(|(_, live)| live.commit_number >= first_number);
            let last = new_grants.take(MAX_GRANTS_PER_ROUND).last();
            let end = last.map(|(_, live)| live.commit_number + 1);
            grants.retain(|(_, live)| live.commit_number < end.unwrap_or(first_number));
            (Vec::from_iter(grants.into_iter().map(|(id, live)| (*id, live.grant.clone()))), end)
        };
        let mut listing = GrantListing { end, record_counts: Vec::new() };
        let mut archived_grants = Vec::new();
        for (id, grant) in grants {
            let item = self.build_archived_grant(&id, grant)?;
            let count =
                usize::from(item.credential.is_some()) + item.names.iter().flatten().count();
            if incomplete_grants.get(&id) != Some(&count) {
                let is_complete = item.credential.is_some() && item.names[0].is_some();
                listing.record_counts.push((id, (!is_complete).then_some(count)));
                archived_grants.push(item);
            }
        }
        Ok((archived_grants, listing))
    }

    fn build_archived_grant(
        &self,
        id: &GrantId,
        grant: Signed<Grant>,
    ) -> Result<ArchivedGrant, Rejection> {
        // A bundle that is built again has another id than the one in the holder's credential file.
        let credential = self.find_credential_id(id)?;
        let [grant_name, person_name] = ArchivedGrant::compute_name_keys(&grant).map(|key| {
            let value = RecordKey::Annotation(key).read_value(&self.ledgers.governed);
            value.map(|value| value.map(Vec::from)).map_err(convert_ledger_error)
        });
        Ok(ArchivedGrant { grant, credential, names: [grant_name?, person_name?] })
    }

    /// Records that a listed volume of `archive` holds the grants of `listing`.
    pub fn confirm_archived_grants(&self, archive: &Archive, listing: GrantListing) {
        let mut incomplete_grants = self.maintenance.incomplete_grants.lock();
        for (id, record_count) in listing.record_counts {
            match record_count {
                Some(count) => incomplete_grants.insert(id, count),
                None => incomplete_grants.remove(&id),
            };
        }
        if let Some(end) = listing.end {
            archive.archived_grant_end.store(end, Ordering::Relaxed);
        }
    }

    /// Makes those of `grants` live that are neither revoked nor expired, and stores their names and bundle ids.
    pub(super) async fn recover_grants(
        &self,
        mut grants: Vec<ArchivedGrant>,
    ) -> Result<(), Rejection> {
        let (governed, mut records) = (&self.ledgers.governed, Vec::new());
        for ArchivedGrant { grant, credential, names } in &mut grants {
            // The bundle may have been in a volume that the operator has skipped.
            if let Some(id) = credential
                && !governed.has_evidence(id).map_err(convert_ledger_error)?
            {
                *credential = None;
            }
            let id = grant.compute_id();
            // The backup or an earlier volume can hold the grant without its bundle.
            let live_credential =
                credential.filter(|_| self.read_state().control.get_grant(&id).is_some());
            let name_keys = ArchivedGrant::compute_name_keys(grant).map(RecordKey::Annotation);
            let values = name_keys.into_iter().zip(std::mem::take(names));
            for (key, value) in
                values.chain([(RecordKey::Credential(id), live_credential.map(|it| encode(&it)))])
            {
                if let Some(value) = value
                    && key.read_value(governed).map_err(convert_ledger_error)?.is_none()
                {
                    records.push((key, value.into()));
                }
            }
        }
        for records in split_by_size(records) {
            self.replicate_command(Command::PutRecords(records), Priority::Normal).await?;
        }
        grants
            .retain(|item| self.read_state().control.get_grant(&item.grant.compute_id()).is_none());
        let candidates = Vec::from_iter(grants.iter().map(|item| item.grant.content.clone()));
        for grants in split_by_size(grants) {
            require!(
                self.has_machine_version(StationState::SUCCESSION_VERSION)?,
                UpgradeRequired,
                "the archived grants return once every node of the station has reported this version"
            );
            self.replicate_command(Command::RecoverGrants(grants), Priority::Normal).await?;
        }
        candidates.iter().try_for_each(|grant| self.report_omitted_grant(grant))
    }

    /// Reports a person's archived `grant` that a recovery has not made live, unless it has ended.
    fn report_omitted_grant(&self, grant: &Grant) -> Result<(), Rejection> {
        let skipped_errors = self.get_skipped_errors();
        let (control, id) = (&self.read_state().control, grant.compute_id());
        let time = control.get_head().map_or(0, |head| head.header.timestamp);
        if grant.kind == GrantKind::Person
            && control.get_grant(&id).is_none()
            && !grant.is_expired_at(time)
            && control.find_revocation_commit(&id)?.is_none()
        {
            skipped_errors.record_error(format_args!(
                "grant {id} of person {}: they are revoked, or its bundle is lost and its issuer has ended; `realmlog person rotate-key --previous-bundle` restores them",
                grant.person
            ));
        }
        Ok(())
    }
}
