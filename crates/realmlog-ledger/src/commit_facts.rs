//! What storing and indexing a commit needs, apart from the encoded bytes of its entries.
//!
//! A node derives it from a commit that it has checked, or receives it from its gateway.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::{VerifiedCommit, VerifiedEntry};
use realmlog_protocol::{
    Action, Basis, Body, CircleId, CommitHeader, EventId, Hash, Identity, MessageReference,
};
use realmlog_store::BodyLog;
use smallvec::SmallVec;

use crate::commit_record::{SALT_BYTES, select_body_log};

pub(crate) struct CommitFacts<'a> {
    pub header: CommitHeader,
    pub hash: Hash,
    /// See [`VerifiedCommit::has_authority_change`].
    pub has_authority_change: bool,
    pub entries: SmallVec<[EntryFacts<'a>; 1]>,
}

pub(crate) struct EntryFacts<'a> {
    pub event_id: EventId,
    pub basis: Basis,
    pub kind: EntryKind,
    pub body: EntryBody<'a>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum EntryKind {
    Post { author: Identity },
    Edit(Box<(CircleId, MessageReference)>),
    Redaction(Box<(CircleId, MessageReference)>),
    Other,
}

pub(crate) enum EntryBody<'a> {
    /// The event has no body.
    Absent,
    /// The event has a body for this circle, which was not supplied.
    Missing(CircleId),
    Present {
        log: BodyLog,
        salt: &'a [u8; SALT_BYTES],
        content: &'a [u8],
    },
}

impl<'a> CommitFacts<'a> {
    /// Missing items of `bodies` count as `None`.
    pub fn new(commit: &VerifiedCommit, bodies: &'a [Option<Body>]) -> Self {
        let entries = commit.get_entries();
        let bodies = bodies.iter().map(Option::as_ref).chain(std::iter::repeat(None));
        let mut facts = SmallVec::with_capacity(entries.len());
        facts.extend(entries.iter().zip(bodies).map(|(entry, body)| EntryFacts::new(entry, body)));
        Self {
            header: *commit.get_header(),
            hash: commit.get_hash(),
            has_authority_change: commit.has_authority_change(),
            entries: facts,
        }
    }
}

impl<'a> EntryFacts<'a> {
    fn new(entry: &VerifiedEntry, body: Option<&'a Body>) -> Self {
        let (event, event_id) = (entry.get_event(), entry.get_event_id());
        let kind = match &event.action {
            Action::MessagePost => EntryKind::Post { author: entry.get_bundle().get_identity() },
            Action::MessageEdit(message) => EntryKind::Edit(Box::new((event.circle, *message))),
            Action::MessageRedact(message) => {
                EntryKind::Redaction(Box::new((event.circle, *message)))
            }
            _ => EntryKind::Other,
        };
        let body = match (&event.body, body) {
            (None, _) => EntryBody::Absent,
            (Some(digest), Some(Body { salt, content }))
                if digest.length as usize == content.len() =>
            {
                EntryBody::Present { log: select_body_log(event), salt, content }
            }
            _ => EntryBody::Missing(event.get_body_circle(event_id)),
        };
        Self { event_id, basis: event.basis, kind, body }
    }
}
