//! The one path by which commits enter the mirror, whether live, relayed, fetched or in a proof.
//!
//! The machine that [`driver`] runs decides what happens when. [`batches`] decodes pushed frames,
//! [`verify`] runs stage 1 on any thread, and [`apply`] runs stage 2. Only [`copies`] of what a
//! sibling has applied skip both stages.

mod apply;
mod batches;
mod copies;
mod driver;
mod state_waits;
mod verify;

use bytes::Bytes;
pub(crate) use driver::{Input, Intake};
use realmlog_core::{UnverifiedRun, VerifiedRun};
use realmlog_engine::mirror_intake::{self, Run, RunRange};
use realmlog_protocol::{Body, Cursor, KeyEpoch, OrganizationId, RealmId};
use realmlog_transport::Link;

use crate::evidence::SharedObject;
use crate::wire::{AnnouncedHead, EvidenceRequest, HeadsKind, RunWithBodies};

/// Work on more entries than this is moved off the runtime's threads.
pub(crate) const MAX_INLINE_ENTRIES: usize = 256;
/// The approximate memory of one decoded commit or entry.
const BYTES_PER_ITEM: usize = 768;

/// The content of a frame that waits for a batch.
pub(crate) enum PushedData {
    Runs(Vec<RunWithBodies>),
    CompactRuns(Bytes),
    CopiedRuns(Bytes),
    /// Heads whose commits are expected by push. Comparing them takes the realms' locks.
    Heads(HeadsKind, Vec<AnnouncedHead>),
    Evidence(Vec<SharedObject>),
    Revocations(realmlog_protocol::RevocationSegment),
    Bodies(RealmId, Vec<(Cursor, Body)>),
}

/// Where a run came from.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub link: Link,
    pub route: Route,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Pushed or pulled commits that the sender claims to have applied.
    Log,
    /// Part of a misbehaviour proof, so its signatures are verified even if a sibling sent it.
    Proof,
    /// A restored station fetches its own commits. Its keys from `min_key_epoch` on may have
    /// certified them, although they are retired.
    Recovery { min_key_epoch: KeyEpoch },
    /// Commits of a retired key that a valid later commit under an accepted key is known to hash.
    CoveredHistory { is_recovery: bool },
}

impl Route {
    pub fn is_recovery(self) -> bool {
        matches!(self, Self::Recovery { .. } | Self::CoveredHistory { is_recovery: true })
    }
}

impl From<Link> for Origin {
    fn from(link: Link) -> Self {
        Self { link, route: Route::Log }
    }
}

/// A run before stage 1.
pub(crate) struct Delivery {
    pub origin: Origin,
    pub run: RunWithBodies<UnverifiedRun>,
    /// The invalid objects that the run names. No ledger stores them, but a proof needs them.
    pub invalid_evidence: Vec<SharedObject>,
}

impl Delivery {
    pub fn new(origin: Origin, RunWithBodies { certified, bodies }: RunWithBodies) -> Self {
        let run = RunWithBodies { certified: certified.into(), bodies };
        Self { origin, run, invalid_evidence: Vec::new() }
    }

    pub fn get_realm(&self) -> RealmId {
        self.run.certified.run.realm
    }

    pub fn get_last_number(&self) -> u64 {
        let run = &self.run.certified.run;
        run.first_number.saturating_add(run.commits.len().saturating_sub(1) as u64)
    }
}

impl Run<Link> for Delivery {
    fn get_range(&self) -> RunRange<Link> {
        let (realm, first_number) = (self.get_realm(), self.run.certified.run.first_number);
        RunRange {
            realm,
            link: self.origin.link,
            first_number,
            last_number: self.get_last_number(),
        }
    }

    fn estimate_bytes(&self) -> usize {
        let item_count = self.run.certified.run.commits.len() + self.run.count_entries();
        estimate_bytes(item_count, &self.run.bodies)
    }
}

/// A run whose stage 1 has lacked the evidence of `requests`.
pub(crate) struct IncompleteDelivery {
    delivery: Box<Delivery>,
    requests: Vec<EvidenceRequest>,
}

impl Run<Link> for IncompleteDelivery {
    fn get_range(&self) -> RunRange<Link> {
        self.delivery.get_range()
    }

    fn estimate_bytes(&self) -> usize {
        self.delivery.estimate_bytes()
    }
}

/// A run that has passed stage 1. Its evidence is in the mirror, and it has one checked body or
/// `None` per entry.
pub(crate) struct VerifiedDelivery {
    pub origin: Origin,
    pub run: VerifiedRun,
    pub bodies: Vec<Option<Body>>,
    pub invalid_evidence: Vec<SharedObject>,
    /// The mirror's evidence epoch in which it had the evidence.
    evidence_epoch: u64,
}

impl VerifiedDelivery {
    pub fn get_realm(&self) -> RealmId {
        self.run.commits[0].get_header().realm
    }

    /// Returns whether applying this run is too much work for a thread of the runtime.
    pub fn is_large(&self) -> bool {
        self.bodies.len() > MAX_INLINE_ENTRIES || self.has_removal()
    }

    fn has_removal(&self) -> bool {
        self.run.commits.iter().any(|commit| commit.has_removal())
    }

    pub fn get_first_number(&self) -> u64 {
        self.run.commits[0].get_header().number
    }

    pub fn get_last_number(&self) -> u64 {
        self.run.commits[self.run.commits.len() - 1].get_header().number
    }

    /// Appends one run per tenure to `output`, in order, each with its own station's certificate.
    fn split_by_tenure(mut self, output: &mut Vec<Self>) {
        let first_index = output.len();
        while let Some(run) = self.run.split_off_last_tenure() {
            let entry_count: usize =
                run.commits.iter().map(|commit| commit.get_entries().len()).sum();
            let bodies = self.bodies.split_off(self.bodies.len() - entry_count);
            let invalid_evidence = self.invalid_evidence.clone();
            output.push(Self { run, bodies, invalid_evidence, ..self });
        }
        output.push(self);
        output[first_index..].reverse();
    }
}

impl Run<Link> for VerifiedDelivery {
    fn get_range(&self) -> RunRange<Link> {
        let (first_number, last_number) = (self.get_first_number(), self.get_last_number());
        RunRange { realm: self.get_realm(), link: self.origin.link, first_number, last_number }
    }

    fn estimate_bytes(&self) -> usize {
        estimate_bytes(self.run.commits.len() + self.bodies.len(), &self.bodies)
    }
}

impl mirror_intake::VerifiedRun<Link> for VerifiedDelivery {
    fn get_certifier(&self) -> OrganizationId {
        self.run.certifier.organization
    }

    fn has_defect(&self) -> bool {
        self.run.original.is_some()
    }

    fn is_relayed(&self) -> bool {
        self.origin.link != Link::Organization(self.get_certifier())
    }
}

fn estimate_bytes(item_count: usize, bodies: &[Option<Body>]) -> usize {
    item_count * BYTES_PER_ITEM
        + bodies.iter().flatten().map(|body| body.content.len()).sum::<usize>()
}
