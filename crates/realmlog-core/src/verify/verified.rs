//! The types that prove that stage 1 has run. Only this crate can construct or change them.

use std::sync::Arc;

use realmlog_protocol::{
    Admission, Commit, CommitCertificate, CommitHeader, Entry, EventId, Generation, Genesis,
    Handoff, Hash, ReceiptBuilder, Rejection, SignedEvent, SigningKey, Timestamp,
};
use smallvec::SmallVec;

use crate::{VerifiedBundle, VerifiedCheckpoint, VerifiedStation};

/// An array, so that the vector of a commit with one entry converts to it without a copy.
pub type BoxedEntry = Box<[Entry; 1]>;

/// What stage 1 derives from an event.
#[derive(Clone, Debug)]
pub(crate) struct EventFacts {
    pub id: EventId,
    pub bundle: Arc<VerifiedBundle>,
    /// Whether the action is a transfer that its new station has signed. Rule V9 reports it.
    pub is_accepted_transfer: bool,
    /// Repeats [`realmlog_protocol::Action::is_content`], so that it needs no access to the event.
    pub is_content: bool,
}

/// An event that has passed rules V1 to V3.
#[derive(Clone, Debug)]
pub struct VerifiedEvent {
    pub(super) event: Box<SignedEvent>,
    pub(crate) facts: EventFacts,
}

impl VerifiedEvent {
    pub fn get_event(&self) -> &SignedEvent {
        &self.event
    }

    pub fn get_event_id(&self) -> EventId {
        self.facts.id
    }

    pub fn get_bundle(&self) -> &Arc<VerifiedBundle> {
        &self.facts.bundle
    }

    /// Returns whether the action is a transfer that its new station has signed.
    pub fn is_accepted_transfer(&self) -> bool {
        self.facts.is_accepted_transfer
    }

    pub fn into_event(self) -> SignedEvent {
        *self.event
    }
}

/// An entry that has passed rules V1 to V3 and the part of V4 that needs no frontier.
#[derive(Clone, Debug)]
pub struct VerifiedEntry {
    pub(super) entry: BoxedEntry,
    pub(crate) facts: EventFacts,
    pub(crate) attestation_hash: Hash,
    pub(crate) checkpoint: Arc<VerifiedCheckpoint>,
}

impl VerifiedEntry {
    /// Admits `events` with one signature per consecutive group. The caller has found their grants
    /// live at `checkpoint`.
    ///
    /// # Panics
    ///
    /// If `station_key` is not the checkpoint's, a signer belongs to another organization, or
    /// `group_lengths` do not add up to the number of `events`.
    pub fn admit_event_groups(
        events: Vec<VerifiedEvent>,
        group_lengths: &[usize],
        checkpoint: &VerifiedCheckpoint,
        time: Timestamp,
        station_key: &SigningKey,
    ) -> Vec<Self> {
        let station = checkpoint.get_station();
        assert_eq!(station_key.public_key(), station.station_key.public_key());
        assert!(
            events
                .iter()
                .all(|event| event.facts.bundle.get_organization() == station.organization)
        );
        let event_ids: Vec<_> = events.iter().map(VerifiedEvent::get_event_id).collect();
        let checkpoint = Arc::new(checkpoint.clone());
        let admissions = Admission::sign_groups(
            station_key,
            *checkpoint.get_checkpoint(),
            time,
            &event_ids,
            group_lengths,
        );
        let build_entry = |(VerifiedEvent { event, facts }, admission)| Self {
            entry: Box::new([Entry { event: *event, admission }]),
            facts,
            attestation_hash: Hash::ZERO,
            checkpoint: checkpoint.clone(),
        };
        let mut entries: Vec<_> = events.into_iter().zip(admissions).map(build_entry).collect();
        let hashes = Entry::compute_attestation_hashes(entries.iter().map(Self::get_entry));
        entries.iter_mut().zip(hashes).for_each(|(entry, hash)| entry.attestation_hash = hash);
        entries
    }

    pub fn get_entry(&self) -> &Entry {
        &self.entry[0]
    }

    pub fn get_event(&self) -> &SignedEvent {
        &self.get_entry().event
    }

    pub fn get_event_id(&self) -> EventId {
        self.facts.id
    }

    pub fn get_bundle(&self) -> &Arc<VerifiedBundle> {
        &self.facts.bundle
    }

    /// Returns whether the action is a transfer that its new station has signed.
    pub fn is_accepted_transfer(&self) -> bool {
        self.facts.is_accepted_transfer
    }

    /// Returns the checkpoint of the admission.
    pub fn get_checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Returns the event id and the attestation hash.
    pub(crate) fn get_hashes(&self) -> (EventId, Hash) {
        (self.facts.id, self.attestation_hash)
    }

    /// Discards the admission, so that the event can be admitted again.
    pub fn into_verified_event(self) -> VerifiedEvent {
        let [Entry { event, .. }] = *self.entry;
        VerifiedEvent { event: Box::new(event), facts: self.facts }
    }
}

/// A commit that a station has certified or built, after stage 1.
///
/// It may still be invalid, or from a station that does not govern the realm: only
/// [`crate::RealmState::apply_commit`] gives the verdict.
#[derive(Clone, Debug)]
pub struct VerifiedCommit {
    pub(crate) header: CommitHeader,
    pub(crate) hash: Hash,
    /// `None` if this node built the commit or restored it from its own disk.
    pub(crate) certifier: Option<Arc<VerifiedStation>>,
    pub(crate) handoff: Option<Box<Handoff>>,
    /// The station that signed the certificate in `handoff`, if that is valid for the previous commit.
    pub(crate) handoff_certifier: Option<Arc<VerifiedStation>>,
    /// The realm's genesis, valid or not, if it is this commit's first event.
    pub(crate) genesis: Option<Box<Genesis>>,
    /// The entries before `defect`.
    pub(crate) entries: SmallVec<[VerifiedEntry; 1]>,
    /// The first failure of stage 1.
    pub(crate) defect: Option<Box<Rejection>>,
    /// The number of entries that the commit hashes.
    pub(crate) entry_count: usize,
}

impl VerifiedCommit {
    /// Returns whether an entry ends memberships.
    #[inline]
    pub fn has_removal(&self) -> bool {
        self.has_authority_change()
            && self.get_entries().iter().any(|entry| entry.get_event().action.is_removal())
    }

    pub fn get_header(&self) -> &CommitHeader {
        &self.header
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    /// Returns the station whose certificate covers this commit, unless it was built or restored here.
    pub fn get_certifier(&self) -> Option<&Arc<VerifiedStation>> {
        self.certifier.as_ref()
    }

    /// Returns the whole `handoff` field, as it is hashed.
    pub fn get_handoff_field(&self) -> Option<&Handoff> {
        self.handoff.as_deref()
    }

    /// Returns the former station's certificate, if this is the first commit after a transfer.
    pub fn get_handoff(&self) -> Option<&CommitCertificate> {
        self.handoff.as_ref()?.get_certificate()
    }

    /// Returns the generation that this commit starts.
    pub fn get_succession(&self) -> Option<Generation> {
        self.handoff.as_ref()?.get_generation()
    }

    /// See [`Commit::has_extended_format`].
    pub fn has_extended_format(&self) -> bool {
        self.get_succession().is_some()
            || self.entries.iter().any(|entry| entry.get_event().get_rules_version() > 1)
    }

    /// Returns the entries. They are complete if the commit was applied or built.
    pub fn get_entries(&self) -> &[VerifiedEntry] {
        &self.entries
    }

    /// Returns whether the commit changes settings, circles, members or the generation.
    pub fn has_authority_change(&self) -> bool {
        self.get_succession().is_some() || !self.entries.iter().all(|entry| entry.facts.is_content)
    }

    /// Copies an applied or built commit into the form in which it travels.
    pub fn to_commit(&self) -> Commit {
        Commit {
            timestamp: self.header.timestamp,
            state_digest: self.header.state_digest,
            handoff: self.handoff.clone(),
            entries: self.entries.iter().map(|entry| entry.get_entry().clone()).collect(),
        }
    }

    pub fn to_receipt_builder(&self) -> ReceiptBuilder {
        Self::create_receipt_builders([self].into_iter()).swap_remove(0)
    }

    /// Returns [`Self::to_receipt_builder`] of each of `commits`, computed in parallel lanes.
    pub fn create_receipt_builders<'a>(
        commits: impl ExactSizeIterator<Item = &'a Self>,
    ) -> Vec<ReceiptBuilder> {
        ReceiptBuilder::build_batch(commits.map(|commit| {
            (
                &commit.header,
                commit.get_handoff_field(),
                commit.entries.iter().map(VerifiedEntry::get_hashes),
            )
        }))
    }
}
