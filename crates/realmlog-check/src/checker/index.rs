//! Lookup tables over a history.

use anyhow::{Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use realmlog_protocol::{Action, EventId, GrantId, OrganizationId, Timestamp};

use super::lost_history::Exemptions;
use super::served_order::ServedCommits;
use crate::history::{
    Answer, IssuedGrant, NodeIndex, Read, ReceiptSummary, Record, Request, SECOND, SentEvent, Time,
};

/// How far the correct clocks of other machines may be from the clients' clock.
pub const CLOCK_TOLERANCE: Time = SECOND;

#[derive(Default)]
pub struct HistoryIndex<'a> {
    pub records: &'a [Record],
    pub start_unix_time_ms: Timestamp,
    pub nodes: &'a [(String, OrganizationId)],
    pub grants: HashMap<GrantId, &'a IssuedGrant>,
    pub events: HashMap<EventId, &'a SentEvent>,
    /// When a client first learned that an event had committed, from a receipt or a read.
    pub confirmation_times: HashMap<EventId, Time>,
    pub served_commits: ServedCommits,
    pub exemptions: Exemptions,
    /// The posts and edits by the serial number of their body.
    messages: HashMap<u64, &'a SentEvent>,
    revocation_times: HashMap<GrantId, Time>,
    revocation_attempts: HashSet<GrantId>,
}

impl<'a> HistoryIndex<'a> {
    pub fn build(records: &'a [Record]) -> Result<Self> {
        let Some(Record::Start { unix_time_ms, nodes }) = records.first() else {
            bail!("the history does not begin with a start record");
        };
        let mut index =
            Self { records, start_unix_time_ms: *unix_time_ms, nodes, ..Self::default() };
        for (line_number, record) in (1..).zip(records) {
            ensure!(
                index.has_references(record),
                "record {line_number} names a node, grant or event that no earlier record defines"
            );
            index.insert_record(record);
        }
        index.served_commits = ServedCommits::build(index.list_reads());
        Ok(index)
    }

    fn has_references(&self, record: &Record) -> bool {
        let has_node = |node: &NodeIndex| *node < self.nodes.len();
        match record {
            Record::Event(event) => self.grants.contains_key(&event.grant),
            Record::BlockedTransfer { transfer, .. } => self.events.contains_key(transfer),
            Record::Revocation { grant, .. } => self.grants.contains_key(grant),
            Record::Read(Read { node, grant, .. }) | Record::ReadRefusal { node, grant, .. } => {
                has_node(node) && self.grants.contains_key(grant)
            }
            Record::Request(Request { node, answers, .. }) => {
                has_node(node) && answers.iter().all(|(id, _)| self.events.contains_key(id))
            }
            Record::Applied { node, .. }
            | Record::Heads { node, .. }
            | Record::BodyCount { node, .. }
            | Record::BodiesOnDisk { node, .. }
            | Record::NodeRemoval { node, .. }
            | Record::LiveGrants { node, .. } => has_node(node),
            _ => true,
        }
    }

    fn insert_record(&mut self, record: &'a Record) {
        match record {
            Record::Grant(grant) => _ = self.grants.insert(grant.id, grant),
            Record::Event(event) => {
                self.events.insert(event.id, event);
                self.messages.extend(event.serial_number.map(|number| (number, event)));
            }
            Record::Revocation { grant, interval, is_committed } => {
                self.revocation_attempts.insert(*grant);
                if *is_committed {
                    keep_earliest(&mut self.revocation_times, *grant, interval.end);
                }
            }
            Record::Request(request) => {
                for (id, answer) in &request.answers {
                    if matches!(answer, Answer::Committed(_)) {
                        keep_earliest(&mut self.confirmation_times, *id, request.interval.end);
                    }
                }
            }
            Record::Read(read) => {
                for event in &read.events {
                    keep_earliest(&mut self.confirmation_times, event.id, read.interval.end);
                }
            }
            _ => {}
        }
    }

    pub fn get_node_name(&self, node: NodeIndex) -> &str {
        &self.nodes[node].0
    }

    pub fn get_node_organization(&self, node: NodeIndex) -> OrganizationId {
        self.nodes[node].1
    }

    pub fn get_grant_organization(&self, grant: GrantId) -> OrganizationId {
        self.grants[&grant].person.organization
    }

    pub fn list_chain(&self, grant: GrantId) -> impl Iterator<Item = &GrantId> {
        self.grants[&grant].chain.iter().map(|(id, _)| id)
    }

    /// Returns whether a revocation of `grant` or of an ancestor was confirmed before `time`.
    pub fn is_revoked_before(&self, grant: GrantId, time: Time) -> bool {
        let mut times = self.list_chain(grant).filter_map(|id| self.revocation_times.get(id));
        times.any(|revoked_at| *revoked_at < time)
    }

    /// Returns whether any client tried to revoke `grant` or an ancestor.
    pub fn may_be_revoked(&self, grant: GrantId) -> bool {
        self.list_chain(grant).any(|id| self.revocation_attempts.contains(id))
    }

    /// Returns when `grant` or an ancestor expires.
    pub fn find_expiry(&self, grant: GrantId) -> Option<Time> {
        let expires_at = self.grants[&grant].expires_at?;
        Some(expires_at.saturating_sub(self.start_unix_time_ms).saturating_mul(1_000))
    }

    /// Returns whether a correct clock could have reached the expiry of `grant` by `time`.
    pub fn may_be_expired(&self, grant: GrantId, time: Time) -> bool {
        self.find_expiry(grant).is_some_and(|expiry| expiry <= time + CLOCK_TOLERANCE)
    }

    /// Returns a time after which the node sent the last part of `read`.
    pub fn find_last_start(&self, read: &Read) -> Time {
        let events = read.events.iter().filter_map(|event| self.events.get(&event.id));
        events.map(|event| event.signed_at).fold(read.interval.start, Time::max)
    }

    /// If `event` redacts a post through another circle than the post's, returns that post.
    pub fn find_misdirected_post(&self, event: &SentEvent) -> Option<&'a SentEvent> {
        let Action::MessageRedact(message) = event.action else { return None };
        self.events.get(&message.post).copied().filter(|post| post.circle != event.circle)
    }

    pub fn list_messages(&self, serial_numbers: &[u64]) -> impl Iterator<Item = &'a SentEvent> {
        serial_numbers.iter().filter_map(|number| self.messages.get(number).copied())
    }

    pub fn list_requests(&self) -> impl Iterator<Item = &'a Request> {
        self.records.iter().filter_map(|record| match record {
            Record::Request(request) => Some(request),
            _ => None,
        })
    }

    pub fn list_reads(&self) -> impl Iterator<Item = &'a Read> {
        self.records.iter().filter_map(|record| match record {
            Record::Read(read) => Some(read),
            _ => None,
        })
    }

    pub fn list_answers(&self) -> impl Iterator<Item = (&'a Request, &'a SentEvent, &'a Answer)> {
        self.list_requests().flat_map(move |request| {
            request.answers.iter().map(move |(id, answer)| (request, self.events[id], answer))
        })
    }

    pub fn list_receipts(
        &self,
    ) -> impl Iterator<Item = (&'a Request, &'a SentEvent, &'a ReceiptSummary)> {
        self.list_answers().filter_map(|(request, event, answer)| match answer {
            Answer::Committed(receipt) => Some((request, event, receipt)),
            _ => None,
        })
    }
}

pub fn keep_earliest<K: Eq + std::hash::Hash>(times: &mut HashMap<K, Time>, key: K, time: Time) {
    times.entry(key).and_modify(|earliest| *earliest = time.min(*earliest)).or_insert(time);
}
