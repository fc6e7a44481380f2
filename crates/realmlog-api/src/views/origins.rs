//! Verifies the puts that the records of a successor realm cite.
//!
//! A copy's `nonce` is the version of its original, and its hashed key and body digest are the
//! original's. The check therefore needs only headers, and outlasts an erasure.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

use realmlog_client::{OriginStatus, RecordOrigin, RecordView};
use realmlog_core::VerifiedBundle;
use realmlog_ledger::StoredEntry;
use realmlog_protocol::continuation::MAX_OMITTED_COMMITS;
use realmlog_protocol::{
    Action, CircleDescriptor, CircleId, Cursor, Event, ExpectedVersion, Identity,
};

use super::lineage::MAX_COPY_DEPTH;
use crate::error::Result;
use crate::reader::RealmSource;

/// No realm has more commits. One random nonce in 65,536 is below it.
const MAX_CITED_COMMIT: u64 = 1 << 36;

/// The put of one realm with which `view`, or a copy that it cites, cites an earlier put.
struct CitingPut<'a> {
    view: &'a mut RecordView,
    signer: Identity,
    commit_number: u64,
    /// Whether each cited copy between `view` and this put is its record's last version.
    is_current: bool,
}

impl RealmSource<'_> {
    /// Returns the unverified origin of `put`, if it cites one.
    pub(super) fn find_citation(&self, put: &Event) -> Result<Option<RecordOrigin>> {
        let position = Cursor::from_record_version(u64::from_le_bytes(put.nonce));
        if position.commit_number > MAX_CITED_COMMIT
            || !matches!(put.action, Action::RecordPut { expected: ExpectedVersion::Absent, .. })
        {
            return Ok(None);
        }
        let predecessor = self
            .read_partial_state(|state| Ok(state.get_settings().and_then(|it| it.predecessor)))?;
        let cited_realm = predecessor.filter(|named| {
            position.commit_number <= named.commit_number.saturating_add(MAX_OMITTED_COMMITS)
        });
        Ok(cited_realm.map(|named| RecordOrigin {
            status: OriginStatus::Unverified,
            realm: named.realm,
            event_id: None,
            author: None,
            timestamp: None,
            position: Some(position),
        }))
    }

    /// Verifies the origins of `records`, which are of `circle`, as far as the person of `bundle`
    /// may read them. A predecessor that cannot be read fails no read of this realm.
    pub fn verify_origins<'r>(
        &self,
        bundle: &VerifiedBundle,
        circle: CircleId,
        records: impl IntoIterator<Item = &'r mut RecordView>,
    ) {
        let person = bundle.get_identity();
        let copies = records.into_iter().filter(|view| view.origin.is_some());
        let copies = copies.filter_map(|view| {
            let signer = view.author.as_ref()?.get_identity();
            let commit_number = Cursor::from_record_version(view.version).commit_number;
            Some(CitingPut { view, signer, commit_number, is_current: true })
        });
        let _ = self.verify_copies(person, circle, copies.collect(), 1);
    }

    fn verify_copies(
        &self,
        person: Identity,
        circle: CircleId,
        copies: Vec<CitingPut<'_>>,
        depth: usize,
    ) -> Result<()> {
        let Some(realm) = copies.first().and_then(|put| Some(put.view.origin.as_ref()?.realm))
        else {
            return Ok(());
        };
        let Some(path) = self.read_descriptor_path(circle)? else { return Ok(()) };
        let (copier, first_join_number) = self.find_copier(circle)?;
        let source = RealmSource::open_stored(self.api, realm)?;
        if depth > MAX_COPY_DEPTH || !source.ledger.has_member(&realm, &person) {
            return Ok(());
        }
        let get_position = |view: &RecordView| view.origin.as_ref()?.position;
        let positions = copies.iter().filter_map(|put| get_position(put.view)).collect();
        let byte_count: usize = copies.iter().map(|it| it.view.body_digest.length as usize).sum();
        let entries = source.read_cited_entries(positions, byte_count + 1)?;
        let mut earlier_copies = BTreeMap::<CircleId, Vec<_>>::new();
        let mut original_paths = BTreeMap::new();
        for CitingPut { view, signer, commit_number, is_current } in copies {
            let Some(entry) = get_position(view).and_then(|it| entries.get(&it)) else { continue };
            let Some(origin) = view.origin.as_mut() else { continue };
            // A later put could restore a value that a member has deleted from the copy.
            let is_part_of_copy = signer == copier && commit_number < first_join_number;
            let Some(entry) = entry.as_ref().filter(|_| is_part_of_copy) else {
                origin.status = OriginStatus::Invalid;
                continue;
            };
            let (put, key) = (&entry.entry.event.content, view.hashed_key);
            let (is_member, last_version) = source.read_state(|state| {
                let version = state.get_record(put.circle, key).map(|record| record.version);
                Ok((state.get_membership(&put.circle, &person).is_some(), version))
            })?;
            if !is_member {
                continue;
            }
            let original_path = match original_paths.entry(put.circle) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(source.read_descriptor_path(put.circle)?),
            };
            let Some(original_path) = original_path else { continue };
            let is_current = is_current && last_version == Some(entry.position.to_record_version());
            if !matches!(put.action, Action::RecordPut { key: put_key, .. } if put_key == key)
                || put.body != Some(view.body_digest)
                || *original_path != path
            {
                origin.status = OriginStatus::Invalid;
            } else if let Some(earlier_origin) = source.find_citation(put)? {
                **origin = earlier_origin;
                let signer = self.api.get_author(&put.evidence_id)?.get_identity();
                let commit_number = entry.position.commit_number;
                let copy = CitingPut { view, signer, commit_number, is_current };
                earlier_copies.entry(put.circle).or_default().push(copy);
            } else {
                origin.author = Some(self.api.get_author(&put.evidence_id)?);
                (origin.event_id, origin.timestamp) = (Some(entry.event_id), Some(entry.timestamp));
                origin.status =
                    if is_current { OriginStatus::Verified } else { OriginStatus::Superseded };
            }
        }
        drop(entries);
        for (circle, copies) in earlier_copies {
            source.verify_copies(person, circle, copies, depth + 1)?;
        }
        Ok(())
    }

    /// Returns the descriptors of `circle` and its ancestors, unless the node lacks one.
    fn read_descriptor_path(&self, circle: CircleId) -> Result<Option<Vec<Arc<CircleDescriptor>>>> {
        let circles: Vec<CircleId> = self.read_partial_state(|state| {
            Ok(std::iter::successors(Some(circle), |id| state.get_circle(id)?.parent).collect())
        })?;
        circles.into_iter().map(|id| Ok(self.get_descriptor(id)?.ok())).collect()
    }

    /// Returns the creator of `circle`, and the first commit that added one of its other members.
    fn find_copier(&self, circle: CircleId) -> Result<(Identity, u64)> {
        let creation = self.read_creation(circle)?;
        let copier = self.api.get_author(&creation.entry.event.evidence_id)?.get_identity();
        self.read_partial_state(|state| {
            let members = state.get_circle(&circle).into_iter().flat_map(|it| &it.members);
            let others = members.filter(|(member, _)| **member != copier);
            let join_numbers = others.map(|(_, it)| it.get_join_number());
            Ok((copier, join_numbers.min().unwrap_or(u64::MAX)))
        })
    }

    /// Maps a position that its commit lacks to `None`. Omits the positions beyond the head, and
    /// those after `max_bytes` of bodies, which only false citations reach.
    fn read_cited_entries(
        &self,
        mut positions: Vec<Cursor>,
        max_bytes: usize,
    ) -> Result<BTreeMap<Cursor, Option<StoredEntry>>> {
        let head_number = self.ledger.get_head(&self.realm).map(|head| head.number);
        positions.retain(|position| Some(position.commit_number) <= head_number);
        positions.sort_unstable();
        positions.dedup();
        if let Ok(entries) = self.ledger.read_entries(&self.realm, &positions, max_bytes) {
            return Ok(entries.into_iter().map(|entry| (entry.position, Some(entry))).collect());
        }
        let (mut entries, mut byte_count) = (BTreeMap::new(), 0);
        for position in positions {
            let entry = self.ledger.read_entry(&self.realm, position)?;
            let body = entry.as_ref().and_then(|entry| entry.entry.event.body);
            byte_count += body.map_or(0, |body| body.length as usize);
            entries.insert(position, entry);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }
}
