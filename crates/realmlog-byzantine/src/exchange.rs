//! What a mock peer serves to one organization, and its record of what that organization sent.

use std::sync::Arc;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use realmlog_federation::wire::{
    AnnouncedHead, EvidenceRequest, HeadsKind, Message, MisbehaviourProof, PageRequest, Request,
    Response, RevocationSegment, RunWithBodies, STREAM_CHANNEL, StreamDecoder, decode_compact_runs,
    encode_page,
};
use realmlog_protocol::{
    CertifiedRun, CommitCertificate, CommitHeader, Entry, EvidenceId, EvidenceObject, Hash,
    Outcome, RealmId, decode, encode, reject,
};
use realmlog_transport::{Responder, Session, SessionId};

use crate::outbox::Outbox;
use crate::runs::{attach_bodies, build_body, skip_commits};
use crate::station_wire::EventItem;

type BuildOutcome = Box<dyn Fn(&Entry) -> Outcome + Send>;
pub type EditSegment = fn(&mut RevocationSegment);

/// What a mock serves to one organization, and what it has received from it.
#[derive(Default)]
pub struct Exchange {
    pub served_runs: HashMap<RealmId, Vec<CertifiedRun>>,
    /// The realms whose heads answer a `Subscribe` as [`HeadsKind::Relayed`]. A node subscribes to a
    /// mock periodically, and does not judge the relay by a head that it has processed as `Changed`.
    pub relayed_realms: HashSet<RealmId>,
    /// The answer to a request for each id, which need not hash to that id.
    pub served_evidence: HashMap<EvidenceId, Arc<EvidenceObject>>,
    /// The answer to a request for the certificate of each commit hash.
    pub transfer_certificates: HashMap<Hash, CommitCertificate>,
    /// Each served revocation segment takes one of these edits, until none is left.
    pub segment_edits: Vec<EditSegment>,
    /// The edited segments that were served.
    pub false_segments: Vec<RevocationSegment>,
    /// Answers each admitted event. The default is a refusal.
    pub build_outcome: Option<BuildOutcome>,
    /// Answers each event that a node relays to its signer's organization.
    pub relayed_outcome: Option<Outcome>,
    /// All but the heads and cursors. Compact runs are stored as [`Message::Runs`].
    pub messages: Vec<Message>,
    pub requests: Vec<Request>,
    /// While this is set, calls are collected here and never answered.
    pub unanswered_calls: Option<Vec<Responder>>,
    pub admitted_entries: Vec<Entry>,
    pub outbox: Outbox,
    decoders: HashMap<SessionId, StreamDecoder>,
}

impl Exchange {
    /// Lists the received runs of `realm`.
    pub fn list_runs(&self, realm: RealmId) -> impl Iterator<Item = &RunWithBodies> {
        let runs = self.messages.iter().flat_map(|message| match message {
            Message::Runs(runs) => runs.as_slice(),
            _ => &[],
        });
        runs.filter(move |run| run.certified.run.realm == realm)
    }

    /// Whether a received run holds the commit with `header`.
    pub fn has_commit(&self, header: &CommitHeader) -> bool {
        let mut commits = self.list_runs(header.realm).flat_map(|run| &run.certified.run.commits);
        commits.any(|commit| commit.state_digest == header.state_digest)
    }

    pub fn find_proof(&self, realm: RealmId) -> Option<Arc<MisbehaviourProof>> {
        self.messages.iter().find_map(|message| match message {
            Message::Proof(proof) if proof.get_realm() == Some(realm) => Some(proof.clone()),
            _ => None,
        })
    }

    pub fn has_history_request(&self, realm: RealmId) -> bool {
        self.requests
            .iter()
            .any(|request| matches!(request, Request::History(page) if page.realm == realm))
    }

    pub fn count_evidence_requests(&self, id: EvidenceId) -> usize {
        let items = self.requests.iter().flat_map(|request| match request {
            Request::Evidence(items) => items.as_slice(),
            _ => &[],
        });
        items.filter(|item| item.id == id).count()
    }

    pub fn handle_message(&mut self, session: &Session, payload: &[u8]) -> Result<Vec<u8>> {
        match decode(payload)? {
            Message::Subscribe(_) => {
                self.outbox.attach_session(session)?;
                for message in self.list_head_messages() {
                    // If this session has closed, the next one subscribes again.
                    let _ = session.send(STREAM_CHANNEL, &encode(&message));
                }
            }
            Message::CompactRuns(bytes) => {
                let decoder = self.decoders.entry(session.id()).or_default();
                self.messages.push(Message::Runs(decode_compact_runs(&bytes, decoder)?));
            }
            Message::Heads { .. } | Message::Cursor(_) => {}
            message => self.messages.push(message),
        }
        Ok(Vec::new())
    }

    /// Returns the answer to a `Subscribe`.
    fn list_head_messages(&self) -> Vec<Message> {
        let heads = self.served_runs.values().filter_map(|runs| find_head(runs));
        let (relayed_heads, heads): (Vec<_>, _) =
            heads.partition(|head| self.relayed_realms.contains(&head.realm));
        let mut messages = vec![Message::Heads { kind: HeadsKind::Changed, heads }];
        if !relayed_heads.is_empty() {
            messages.push(Message::Heads { kind: HeadsKind::Relayed, heads: relayed_heads });
        }
        messages
    }

    pub fn handle_request(&mut self, _: &Session, payload: &[u8]) -> Result<Vec<u8>> {
        let request = decode(payload)?;
        let response = match &request {
            Request::History(page) => {
                self.find_page(page).map_or(Response::NotFound, Response::History)
            }
            Request::Evidence(items) => Response::Evidence(
                items
                    .iter()
                    .filter_map(|item| self.served_evidence.get(&item.id))
                    .cloned()
                    .collect(),
            ),
            Request::Bodies { cursors, .. } => {
                Response::Bodies(vec![Some(build_body()); cursors.len()])
            }
            Request::Revocations(item) => {
                self.serve_segment(item).map_or(Response::NotFound, Response::Revocations)
            }
            Request::MirroredHeads => Response::MirroredHeads(Vec::new()),
            Request::RemovalStation(_) | Request::CommitHash(_) => Response::NotFound,
            Request::TransferCertificate { hash, .. } => {
                let certificate = self.transfer_certificates.get(hash).cloned();
                certificate.map_or(Response::NotFound, Response::TransferCertificate)
            }
        };
        self.requests.push(request);
        Ok(encode(&response))
    }

    fn serve_segment(&mut self, request: &EvidenceRequest) -> Option<RevocationSegment> {
        let find_entry = |id: &EvidenceId| match **self.served_evidence.get(id)? {
            EvidenceObject::Revocation(entry) => Some(entry),
            _ => None,
        };
        let ancestors =
            std::iter::successors(find_entry(&request.id), |entry| find_entry(&entry.previous));
        let entries: Vec<_> = ancestors.take(request.ancestor_count as usize + 1).collect();
        let first = entries.last()?;
        let mut segment = RevocationSegment {
            organization: first.organization,
            first_count: first.count,
            previous: first.previous,
            grants: entries.iter().rev().map(|entry| entry.grant).collect(),
        };
        if let Some(edit_segment) = self.segment_edits.pop() {
            edit_segment(&mut segment);
            self.false_segments.push(segment.clone());
        }
        Some(segment)
    }

    fn find_page(&self, request: &PageRequest) -> Option<Vec<u8>> {
        self.served_runs.get(&request.realm)?.iter().find_map(|certified| {
            let skipped_count = request.first_number.checked_sub(certified.run.first_number)?;
            (skipped_count < certified.run.commits.len().max(1) as u64).then(|| {
                let run = skip_commits(&certified.run, skipped_count as usize);
                let certificate = certified.certificate.clone();
                encode_page(&attach_bodies(&CertifiedRun { run, certificate }))
            })
        })
    }

    pub fn handle_events(&mut self, _: &Session, payload: &[u8]) -> Result<Vec<u8>> {
        let items: Vec<EventItem> = decode(payload)?;
        let refusal = Outcome::Refused(reject!(Forbidden, "the mock station refuses the event"));
        let mut outcomes = vec![refusal; items.len()];
        for (item, outcome) in items.into_iter().zip(&mut outcomes) {
            if let (EventItem::Bare(..), Some(relayed)) = (&item, &self.relayed_outcome) {
                *outcome = relayed.clone();
            }
            let EventItem::Admitted(entry, _) = item else { continue };
            if let Some(build_outcome) = &self.build_outcome {
                *outcome = build_outcome(&entry);
            }
            self.admitted_entries.push(*entry);
        }
        Ok(encode(&outcomes))
    }
}

/// Returns the claim that the last of `runs` ends the log.
pub fn find_head(runs: &[CertifiedRun]) -> Option<AnnouncedHead> {
    let run = &runs.last()?.run;
    Some(AnnouncedHead {
        realm: run.realm,
        number: run.first_number + run.commits.len().saturating_sub(1) as u64,
        state_digest: run.commits.last().map(|commit| commit.state_digest),
        event_count: 0,
    })
}
