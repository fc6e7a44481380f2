//! Collects what clients and nodes report during a run, and checks the reports against each other.

mod consistency;
mod realm_log;
mod stream_log;
mod violations;

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::{Basis, RealmId};

pub use realm_log::{EventClass, RealmLog, RealmMembership, ReceiptRecord, get_id_prefix};
pub use stream_log::{SharedStreamLog, StreamLog};
pub use violations::{ViolationKind, Violations};

use crate::model::Micros;

/// A report this far beyond the highest known commit is a violation, and is not stored.
const MAX_COMMIT_NUMBER_JUMP: u64 = 1 << 26;

/// A realm's log, shared by the feed readers and the generator threads.
pub type SharedRealmLog = Arc<Mutex<RealmLog>>;

/// An organization index and a node index within it.
pub type NodeKey = (usize, usize);

/// The observations of one generator process.
#[derive(Default)]
pub struct Observer {
    realms: Mutex<HashMap<RealmId, SharedRealmLog>>,
    connected_nodes: Mutex<BTreeSet<NodeKey>>,
    violations: Mutex<Violations>,
}

/// What one part of a distributed run tells the others about a realm.
#[derive(BorshDeserialize, BorshSerialize)]
pub struct RealmSummary {
    realm: RealmId,
    membership: Option<RealmMembership>,
    head: Basis,
    /// Their `scheduled_time` is relative to the start of the run, plus 1; 0 is any earlier time.
    receipts: Vec<ReceiptRecord>,
}

impl Observer {
    /// Returns the log of `realm`, which starts empty.
    pub fn get_realm_log(&self, realm: RealmId) -> SharedRealmLog {
        self.realms.lock().entry(realm).or_default().clone()
    }

    /// Returns every realm seen so far.
    pub fn list_realm_logs(&self) -> Vec<(RealmId, SharedRealmLog)> {
        self.realms.lock().iter().map(|(realm, log)| (*realm, log.clone())).collect()
    }

    /// Returns the nodes whose feed is connected.
    pub fn list_connected_nodes(&self) -> BTreeSet<NodeKey> {
        self.connected_nodes.lock().clone()
    }

    /// Adds one violation.
    pub fn report_violation(&self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        self.violations.lock().record(kind, 1, describe);
    }

    /// Returns the violations found so far.
    pub fn get_violations(&self) -> Violations {
        self.violations.lock().clone()
    }

    /// Records a receipt for `commit`, and returns when that commit was first reported.
    pub fn record_receipt(
        &self,
        realm: RealmId,
        log: &mut RealmLog,
        commit: Basis,
        receipt: ReceiptRecord,
    ) -> Micros {
        let time = receipt.answer_time.map_or(0, Micros::from);
        if !self.record_commit(realm, log, commit, 0, time, ViolationKind::ConflictingCommits) {
            return time;
        }
        log.receipts.push(receipt);
        log.commits[commit.commit_number as usize].time
    }

    /// Summarizes each realm for the other parts. With `start_time`, the summaries hold this part's receipts.
    pub fn export_summaries(&self, start_time: Option<Micros>) -> Vec<RealmSummary> {
        let summarize = |(realm, log): (RealmId, SharedRealmLog)| {
            let log = log.lock();
            let shift = |receipt: &ReceiptRecord| {
                Some(ReceiptRecord {
                    scheduled_time: (receipt.scheduled_time + 1).saturating_sub(start_time?),
                    ..*receipt
                })
            };
            let receipts = log.receipts.iter().map_while(shift).collect();
            let membership = log.membership.clone();
            (!log.commits.is_empty()).then(|| RealmSummary {
                realm,
                membership,
                head: log.get_head(),
                receipts,
            })
        };
        self.list_realm_logs().into_iter().filter_map(summarize).collect()
    }

    /// Adds the summaries of another part. `start_time` is the start of the run on this part's clock.
    pub fn import_summaries(&self, summaries: Vec<RealmSummary>, start_time: Micros) {
        for RealmSummary { realm, membership, head, receipts } in summaries {
            let log = self.get_realm_log(realm);
            let mut log = log.lock();
            self.record_commit(
                realm,
                &mut log,
                head,
                0,
                crate::clock::get_time(),
                ViolationKind::DigestMismatches,
            );
            let memberships = log.membership.take().into_iter().chain(membership);
            log.membership = memberships.max_by_key(|membership| membership.organizations.len());
            let shift = |receipt: ReceiptRecord| ReceiptRecord {
                scheduled_time: (receipt.scheduled_time + start_time).saturating_sub(1),
                ..receipt
            };
            log.receipts.extend(receipts.into_iter().map(shift));
        }
    }

    /// Stores a reported commit and reports a disagreement as `kind`. Returns whether the number is plausible.
    fn record_commit(
        &self,
        realm: RealmId,
        log: &mut RealmLog,
        commit: Basis,
        entry_count: u32,
        time: Micros,
        kind: ViolationKind,
    ) -> bool {
        let is_plausible = commit.commit_number < log.commits.len() as u64 + MAX_COMMIT_NUMBER_JUMP;
        if !(is_plausible && log.record_commit(commit, entry_count, time)) {
            self.report_violation(kind, || {
                format!("reports of commit {} of realm {realm} differ", commit.commit_number)
            });
        }
        is_plausible
    }
}

/// One connection to one node's feed of applied commits. The node counts as connected while it exists.
pub struct FeedSession<'a> {
    observer: &'a Observer,
    node: NodeKey,
    /// Each realm's log and how many of its commits the node has reported.
    realms: HashMap<RealmId, (SharedRealmLog, u64)>,
}

impl<'a> FeedSession<'a> {
    /// Starts a session. The node must first report the head of each realm that it holds.
    pub fn new(observer: &'a Observer, node: NodeKey) -> Self {
        observer.connected_nodes.lock().insert(node);
        Self { observer, node, realms: HashMap::default() }
    }

    /// Records an applied commit. With an `entry_count` of 0 it is a head, which may skip commits.
    pub fn record_commit(&mut self, realm: RealmId, commit: Basis, entry_count: u32, time: Micros) {
        let (observer, (organization, node), number) =
            (self.observer, self.node, commit.commit_number);
        let (log, commit_count) =
            self.realms.entry(realm).or_insert_with(|| (observer.get_realm_log(realm), 0));
        if entry_count > 0 && number > *commit_count {
            let describe = || {
                format!(
                    "node {organization}.{node} applied commit {number} of realm {realm}, expected {commit_count}"
                )
            };
            observer.report_violation(ViolationKind::SequenceGaps, describe);
        }
        let mut log = log.lock();
        if observer.record_commit(
            realm,
            &mut log,
            commit,
            entry_count,
            time,
            ViolationKind::DigestMismatches,
        ) {
            *commit_count = (number + 1).max(*commit_count);
            log.record_progress(organization, node, *commit_count, time);
        }
    }
}

impl Drop for FeedSession<'_> {
    /// A restarted node may have lost commits, so what it reported before no longer counts.
    fn drop(&mut self) {
        self.observer.connected_nodes.lock().remove(&self.node);
        self.realms
            .values()
            .for_each(|(log, _)| log.lock().record_progress(self.node.0, self.node.1, 0, 0));
    }
}
