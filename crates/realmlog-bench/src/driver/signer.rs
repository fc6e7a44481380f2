//! A granted key, what the generator has done to its authority, and the events that it signs.

use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use bytes::Bytes;
use realmlog_client::Credential;
use realmlog_protocol::{Action, Basis, CircleId, EventId, Submission};

use super::RealmHandle;
use crate::model::Micros;
use crate::observer::EventClass;

/// An administrator, a person or an agent.
#[derive(Debug)]
pub struct Signer {
    pub credential: Credential,
    pub organization: usize,
    /// When the grant was known to have committed.
    pub grant_time: Micros,
    /// The person that an agent acts for.
    owner: Option<Arc<Signer>>,
    /// The person's index in its organization's population.
    person_index: OnceLock<usize>,
    revocation_submit_time: OnceLock<Micros>,
    is_revocation_committed: AtomicBool,
    /// How many removals of the person from a realm or circle have been submitted.
    removal_count: AtomicU32,
}

impl Signer {
    /// Wraps `credential`. `owner` is the issuer of an agent's grant.
    pub fn new(
        credential: Credential,
        organization: usize,
        owner: Option<Arc<Signer>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            credential,
            organization,
            grant_time: crate::clock::get_time(),
            owner,
            person_index: OnceLock::new(),
            revocation_submit_time: OnceLock::new(),
            is_revocation_committed: AtomicBool::new(false),
            removal_count: AtomicU32::new(0),
        })
    }

    /// Returns whether this is an agent's key.
    pub fn is_agent(&self) -> bool {
        self.owner.is_some()
    }

    /// Returns the index of this person, or of this agent's person, in the population.
    pub fn get_person_index(&self) -> usize {
        self.get_person().person_index.get().copied().unwrap_or(usize::MAX)
    }

    /// Returns whether a revocation of this grant or its parent is known to have committed.
    pub fn is_revoked(&self) -> bool {
        [self, self.get_person()]
            .iter()
            .any(|signer| signer.is_revocation_committed.load(Ordering::Acquire))
    }

    /// Returns when a revocation of this grant or its parent was first submitted.
    pub fn get_revocation_submit_time(&self) -> Option<Micros> {
        [self, self.get_person()]
            .iter()
            .filter_map(|signer| signer.revocation_submit_time.get().copied())
            .min()
    }

    pub(super) fn set_person_index(&self, person_index: usize) {
        self.person_index.get_or_init(|| person_index);
    }

    pub(super) fn mark_revocation_submitted(&self, time: Micros) {
        self.revocation_submit_time.get_or_init(|| time);
    }

    pub(super) fn mark_revocation_committed(&self) {
        self.is_revocation_committed.store(true, Ordering::Release);
    }

    pub(super) fn mark_removal_submitted(&self) {
        self.get_person().removal_count.fetch_add(1, Ordering::Release);
    }

    pub(super) fn get_removal_count(&self) -> u32 {
        self.get_person().removal_count.load(Ordering::Acquire)
    }

    pub(super) fn get_person(&self) -> &Signer {
        self.owner.as_deref().unwrap_or(self)
    }
}

/// Everything about an event except its action and body.
#[derive(Clone)]
pub struct EventContext {
    pub signer: Arc<Signer>,
    pub realm: Arc<RealmHandle>,
    pub circle: CircleId,
    pub basis: Basis,
    pub class: EventClass,
    /// Latency is measured from this time.
    pub scheduled_time: Micros,
    /// The signer's removal count when it was drawn as a member of `circle`.
    pub(super) removal_count: u32,
}

/// A signed event that has not been answered.
#[derive(Clone)]
pub struct PendingEvent {
    pub context: EventContext,
    pub event_id: EventId,
    pub submission: Submission,
    /// Whether this is a deliberate second copy, whose failure does not count.
    pub is_copy: bool,
}

impl EventContext {
    /// Returns the context of an event in the root circle that follows the head and is due now.
    pub fn new(signer: &Arc<Signer>, realm: &Arc<RealmHandle>, class: EventClass) -> Self {
        Self {
            signer: signer.clone(),
            realm: realm.clone(),
            circle: realm.id.get_root_circle(),
            basis: realm.log.lock().get_head(),
            class,
            scheduled_time: crate::clock::get_time(),
            removal_count: signer.get_removal_count(),
        }
    }

    /// Moves the event to `circle`.
    pub fn with_circle(self, circle: CircleId) -> Self {
        Self { circle, ..self }
    }

    /// Signs the event.
    pub fn sign_event(self, action: Action, content: Bytes) -> PendingEvent {
        let submission = self.signer.credential.sign_event(
            self.realm.id,
            self.circle,
            self.basis,
            action,
            content,
        );
        PendingEvent::new(self, submission)
    }

    /// Returns whether no revocation or removal of the signer has been submitted since it was drawn.
    pub fn is_signer_authorized(&self) -> bool {
        self.signer.get_revocation_submit_time().is_none()
            && self.signer.get_removal_count() == self.removal_count
    }
}

impl PendingEvent {
    /// Pairs an already signed `submission` with its context.
    pub fn new(context: EventContext, submission: Submission) -> Self {
        Self { context, event_id: submission.event.compute_id(), submission, is_copy: false }
    }
}
