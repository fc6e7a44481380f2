//! Lookup tables over a history.

use anyhow::{Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use realmlog_protocol::{EventId, GrantId, OrganizationId, Timestamp};

use crate::history::{
    Answer, IssuedGrant, NodeIndex, Read, ReceiptSummary, Record, Request, SentEvent, Time,
};

#[derive(Default)]
pub struct HistoryIndex<'a> {
    pub records: &'a [Record],
    pub start_unix_time_ms: Timestamp,
    pub nodes: &'a [(String, OrganizationId)],
    pub grants: HashMap<GrantId, &'a IssuedGrant>,
    pub events: HashMap<EventId, &'a SentEvent>,
    /// When a client first learned that an event had committed, from a receipt or a read.
    pub confirmation_times: HashMap<EventId, Time>,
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
        Ok(index)
    }

    fn has_references(&self, record: &Record) -> bool {
        let has_node = |node: &NodeIndex| *node < self.nodes.len();
        match record {
            Record::Event(event) => self.grants.contains_key(&event.grant),
            Record::Revocation { grant, .. } => self.grants.contains_key(grant),
            Record::Read(read) => has_node(&read.node) && self.grants.contains_key(&read.grant),
            Record::Request(Request { node, answers, .. }) => {
                has_node(node) && answers.iter().all(|(id, _)| self.events.contains_key(id))
            }
            Record::Applied { node, .. }
            | Record::Heads { node, .. }
            | Record::BodyCount { node, .. }
            | Record::BodyOnDisk { node, .. }
            | Record::LiveGrants { node, .. } => has_node(node),
            _ => true,
        }
    }

    fn insert_record(&mut self, record: &'a Record) {
        match record {
            Record::Grant(grant) => _ = self.grants.insert(grant.id, grant),
            Record::Event(event) => _ = self.events.insert(event.id, event),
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
