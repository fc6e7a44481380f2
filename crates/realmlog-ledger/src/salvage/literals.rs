//! Restores the literals of a damaged record to which intact records of any realm refer.
//!
//! A signature covers every value that a record can refer to. So a candidate for a literal is correct
//! if it makes the event, admission or certificate that uses it verify.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use realmlog_crypto::{PublicKey, VerifyingKey};
use realmlog_protocol::{
    Admission, BatchSignature, Commit, CommitCertificate, CommitRun, Entry, EvidenceId,
    EvidenceObject, Hash, OrganizationId, RealmId, SignedEvent,
};
use realmlog_store::{
    Record, RecordDecoder, Store, StoreError, StoreReader, parse_reference_location,
};

use crate::commit_record::decode_chunk;
use crate::logged_commit::LoggedCommit;

/// The objects that may fail with the same suspect literals before the others are skipped.
const MAX_FAILURES_PER_LOCATIONS: u8 = 3;
/// Limits the signature checks of byte corrections in one scan to about 30 s.
const MAX_BYTE_CORRECTIONS: usize = 1 << 19;

type Value = [u8; 32];
/// Candidate values by their index in [`SignedObject::list_fields`].
type Patch = Vec<(usize, Value)>;

/// The indexes in [`SignedObject::list_fields`] of an event.
const EVIDENCE_INDEX: usize = 0;
const CIRCLE_INDEX: usize = 1;
const BASIS_INDEX: usize = 2;
/// Those of an admission.
const ORGANIZATION_INDEX: usize = 0;
const STATION_INDEX: usize = 1;
const REVOCATION_INDEX: usize = 2;
const BATCH_INDEX: usize = 3;

trait SignedObject: Clone {
    /// Lists the fields that a record can store as references.
    fn list_fields(&mut self) -> Vec<&mut Value>;
}

impl SignedObject for SignedEvent {
    fn list_fields(&mut self) -> Vec<&mut Value> {
        let event = &mut self.content;
        let fields = [&mut event.evidence_id.0, &mut event.circle.0, &mut event.basis.state_digest];
        let transaction_id = event.transaction.as_mut().map(|link| &mut link.id.0);
        fields.into_iter().chain(transaction_id).map(|hash| &mut hash.0).collect()
    }
}

impl SignedObject for Admission {
    fn list_fields(&mut self) -> Vec<&mut Value> {
        let checkpoint = &mut self.checkpoint;
        let ids = [
            &mut checkpoint.organization.0.0,
            &mut checkpoint.station_certificate.0.0,
            &mut checkpoint.revocation_hash.0.0,
        ];
        ids.into_iter().chain(list_batch_fields(&mut self.batch)).collect()
    }
}

impl SignedObject for CommitCertificate {
    fn list_fields(&mut self) -> Vec<&mut Value> {
        let id = &mut self.station_certificate.0.0;
        [id].into_iter().chain(list_batch_fields(&mut self.batch)).collect()
    }
}

/// The path follows from the root down, so that a shared node has the same index in a whole batch.
fn list_batch_fields(batch: &mut BatchSignature) -> impl Iterator<Item = &mut Value> {
    let siblings = batch.path.siblings.iter_mut().rev().map(|sibling| &mut sibling.0);
    batch.signature.0.as_chunks_mut().0.iter_mut().chain(siblings)
}

/// The ids and keys of the evidence that a scan has passed.
#[derive(Default)]
pub(super) struct EvidenceKeys {
    roots: HashMap<EvidenceId, OrganizationId>,
    signers: HashMap<EvidenceId, (OrganizationId, PublicKey)>,
    stations: HashMap<EvidenceId, (OrganizationId, PublicKey)>,
    /// By organization and count. A forked log has several.
    revocations: HashMap<(OrganizationId, u64), Vec<EvidenceId>>,
}

impl EvidenceKeys {
    pub fn add_evidence(&mut self, id: EvidenceId, object: &EvidenceObject) {
        match object {
            EvidenceObject::Genesis(_) => drop(self.roots.insert(id, OrganizationId(id.0))),
            EvidenceObject::RootRotation(rotation) => {
                let organization = self.roots.get(&rotation.predecessor).copied();
                self.roots.extend(organization.map(|organization| (id, organization)));
            }
            EvidenceObject::StationCertificate(certificate) => {
                let organization = self.roots.get(&certificate.root);
                self.stations.extend(organization.map(|it| (id, (*it, certificate.station_key))));
            }
            EvidenceObject::Grant(part) => {
                self.signers.insert(id, (part.grant.organization, part.grant.subject_key));
            }
            EvidenceObject::Revocation(entry) => {
                self.revocations.entry((entry.organization, entry.count)).or_default().push(id)
            }
        }
    }

    pub fn is_event_signed(&self, event: &SignedEvent) -> bool {
        parse_key(self.signers.get(&event.evidence_id)).is_some_and(|key| event.is_signed_by(&key))
    }

    fn is_leaf_signed(&self, leaf: Hash, certificate: &EvidenceId, batch: &BatchSignature) -> bool {
        parse_key(self.stations.get(certificate)).is_some_and(|key| batch.covers_leaf(leaf, &key))
    }
}

fn parse_key(entry: Option<&(OrganizationId, PublicKey)>) -> Option<VerifyingKey> {
    VerifyingKey::parse(&entry?.1).ok()
}

/// The damage that a scan has passed, and the candidates for its literals.
#[derive(Default)]
pub(super) struct LiteralSearch {
    pub keys: EvidenceKeys,
    /// In ascending order.
    pub damaged_ranges: Vec<Range<u64>>,
    /// Other nodes' copies of unreadable commits. They need not be verified.
    pub supplied_commits: Vec<Commit>,
    failure_counts: RefCell<BTreeMap<Vec<u64>, u8>>,
    byte_correction_count: Cell<usize>,
}

impl LiteralSearch {
    /// Restores the literals of the commit of `realm` that starts with `record`, up to the first signed
    /// object for which no candidate is correct.
    pub fn restore_literals(
        &self,
        reader: &mut StoreReader,
        realm: RealmId,
        record: &Record,
    ) -> Option<()> {
        let read_commit = |reader: &mut StoreReader, yields_locations| {
            let commit =
                LoggedCommit::read_with(reader, realm, record.clone(), |reader, record| {
                    let decode = |input: &mut &[u8], dictionary: &mut RecordDecoder| {
                        decode_chunk(realm, record.location, input, dictionary)
                    };
                    let chunk = match yields_locations {
                        true => reader.decode_reference_locations(record, decode),
                        false => reader.decode_unverified(record, decode),
                    };
                    chunk.ok_or(StoreError::NotLocal)
                });
            commit.ok()
        };
        let (stored, locations) = (read_commit(reader, false)?, read_commit(reader, true)?);
        let (commit, commit_locations) = (&stored.run.commits[0], &locations.run.commits[0]);
        let store = reader.get_store();
        for (entry, locations) in commit.entries.iter().zip(&commit_locations.entries) {
            self.restore_entry(store, entry, locations)?;
        }
        let CommitRun { first_number, previous_hash, .. } = stored.run;
        if let Some(pair) =
            commit.get_handoff_certificate().zip(commit_locations.get_handoff_certificate())
        {
            self.restore_certificate(store, pair, previous_hash)?;
        }
        let pair = stored.certificate.as_ref().zip(locations.certificate.as_ref())?;
        let commit = &read_commit(reader, false)?.run.commits[0];
        let header = commit.compute_header(realm, first_number, previous_hash);
        self.restore_certificate(store, pair, header.compute_hash())
    }

    fn restore_entry(&self, store: &Store, entry: &Entry, locations: &Entry) -> Option<()> {
        let keys = &self.keys;
        let supplied_entries = || self.supplied_commits.iter().flat_map(|commit| &commit.entries);
        let list_event_candidates = || {
            let mut signers = Vec::from_iter(&keys.signers);
            signers.sort_by_key(|(_, (it, _))| *it != entry.admission.checkpoint.organization);
            let digests = self.supplied_commits.iter().map(|commit| commit.state_digest);
            let bases = supplied_entries().map(|entry| entry.event.basis.state_digest);
            vec![
                list_patches(EVIDENCE_INDEX, signers.into_iter().map(|(id, _)| id.0)),
                list_patches(CIRCLE_INDEX, supplied_entries().map(|entry| entry.event.circle.0)),
                list_patches(BASIS_INDEX, digests.chain(bases)),
            ]
        };
        let is_signed = |event: &SignedEvent| keys.is_event_signed(event);
        let pair = (&entry.event, &locations.event);
        let event = self.restore_object(store, pair, list_event_candidates, is_signed)?;

        let (organization, _) = *keys.signers.get(&event.evidence_id)?;
        let list_admission_candidates = || {
            let stations = keys.stations.iter().filter(|(_, (it, _))| *it == organization);
            let count = entry.admission.checkpoint.revocation_count;
            let revocations = keys.revocations.get(&(organization, count)).into_iter().flatten();
            let batches = supplied_entries().map(|entry| {
                let mut batch = entry.admission.batch.clone();
                (BATCH_INDEX..).zip(list_batch_fields(&mut batch).map(|value| *value)).collect()
            });
            vec![
                list_patches(ORGANIZATION_INDEX, [organization.0]),
                list_patches(STATION_INDEX, stations.map(|(id, _)| id.0)),
                list_patches(REVOCATION_INDEX, revocations.map(|id| id.0).chain([Hash::ZERO])),
                batches.collect(),
            ]
        };
        let event_id = event.compute_id();
        let is_signed = |admission: &Admission| {
            let certificate = &admission.checkpoint.station_certificate;
            keys.is_leaf_signed(admission.compute_leaf(&event_id), certificate, &admission.batch)
        };
        let pair = (&entry.admission, &locations.admission);
        self.restore_object(store, pair, list_admission_candidates, is_signed).map(drop)
    }

    fn restore_certificate(
        &self,
        store: &Store,
        pair: (&CommitCertificate, &CommitCertificate),
        leaf: Hash,
    ) -> Option<()> {
        let list_candidates = || vec![list_patches(0, self.keys.stations.keys().map(|id| id.0))];
        let is_signed = |certificate: &CommitCertificate| {
            self.keys.is_leaf_signed(leaf, &certificate.station_certificate, &certificate.batch)
        };
        self.restore_object(store, pair, list_candidates, is_signed).map(drop)
    }

    /// Returns `stored` with the correct values of its suspect literals, and gives those to `store`. It
    /// tries each combination of at most one patch per list of candidates, and then single bytes.
    fn restore_object<T: SignedObject>(
        &self,
        store: &Store,
        (stored, locations): (&T, &T),
        list_candidates: impl FnOnce() -> Vec<Vec<Patch>>,
        is_signed: impl Fn(&T) -> bool,
    ) -> Option<T> {
        let (mut object, mut suspects) = (stored.clone(), BTreeMap::new());
        for (index, field) in locations.clone().list_fields().into_iter().enumerate() {
            let Some(location) = parse_reference_location(field) else { continue };
            match store.get_restored_literal(location) {
                Some(value) => *object.list_fields()[index] = value,
                None if self.is_suspect(store, location) => drop(suspects.insert(index, location)),
                None => {}
            }
        }
        if suspects.is_empty() {
            return Some(object);
        }
        let suspect_locations = Vec::from_iter(suspects.values().copied());
        if self.failure_counts.borrow().get(&suspect_locations) >= Some(&MAX_FAILURES_PER_LOCATIONS)
        {
            return None;
        }
        let mut candidates = list_candidates();
        for patches in &mut candidates {
            let mut seen = HashSet::default();
            patches.retain_mut(|patch| {
                patch.retain(|(index, _)| suspects.contains_key(index));
                !patch.is_empty() && seen.insert(patch.clone())
            });
        }
        let Some(mut restored) = find_combination(&object, &candidates, &is_signed)
            .or_else(|| self.correct_byte(&object, &suspects, &is_signed))
        else {
            *self.failure_counts.borrow_mut().entry(suspect_locations).or_default() += 1;
            return None;
        };
        let fields = restored.list_fields();
        store.restore_literals(suspects.iter().map(|(index, at)| (*at, *fields[*index])));
        Some(restored)
    }

    /// A pack keeps the literals of released records, which have no checksum there.
    fn is_suspect(&self, store: &Store, location: u64) -> bool {
        let index = self.damaged_ranges.partition_point(|range| range.end <= location);
        self.damaged_ranges.get(index).is_some_and(|range| range.contains(&location))
            || location < store.get_compacted_end()
    }

    /// Tries each change of one byte in one of `suspects`, single bits first. Skips zeroed values.
    fn correct_byte<T: SignedObject>(
        &self,
        object: &T,
        suspects: &BTreeMap<usize, u64>,
        is_signed: impl Fn(&T) -> bool,
    ) -> Option<T> {
        let mut masks = Vec::from_iter(1..=u8::MAX);
        masks.sort_by_key(|mask| mask.count_ones());
        let mut object = object.clone();
        let mut indexes = Vec::from_iter(suspects.keys().copied());
        indexes.retain(|index| *object.list_fields()[*index] != Value::default());
        for mask in masks {
            let count = self.byte_correction_count.get();
            if !mask.is_power_of_two() && count >= MAX_BYTE_CORRECTIONS {
                break;
            }
            self.byte_correction_count.set(count + indexes.len() * size_of::<Value>());
            for &index in &indexes {
                for offset in 0..size_of::<Value>() {
                    object.list_fields()[index][offset] ^= mask;
                    if is_signed(&object) {
                        return Some(object);
                    }
                    object.list_fields()[index][offset] ^= mask;
                }
            }
        }
        None
    }
}

fn list_patches(index: usize, values: impl IntoIterator<Item = Hash>) -> Vec<Patch> {
    values.into_iter().map(|value| vec![(index, value.0)]).collect()
}

fn find_combination<T: SignedObject>(
    object: &T,
    candidates: &[Vec<Patch>],
    is_signed: &impl Fn(&T) -> bool,
) -> Option<T> {
    let Some((patches, other_candidates)) = candidates.split_first() else {
        return is_signed(object).then(|| object.clone());
    };
    [&Patch::new()].into_iter().chain(patches).find_map(|patch| {
        let mut patched = object.clone();
        let mut fields = patched.list_fields();
        patch.iter().for_each(|(index, value)| *fields[*index] = *value);
        find_combination(&patched, other_candidates, is_signed)
    })
}
