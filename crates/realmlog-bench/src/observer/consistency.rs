//! The checks that run once traffic has ended: every receipt against every log.

use std::collections::{BTreeMap, BTreeSet};

use realmlog_protocol::RealmId;

use super::{NodeKey, Observer, RealmLog, ViolationKind, Violations};

impl Observer {
    /// Describes each pair of a connected node and a realm of its organization in which the node is behind the head.
    pub fn list_lagging_replicas(&self) -> Vec<(NodeKey, RealmId, u64)> {
        let (connected_nodes, mut lagging) = (self.list_connected_nodes(), Vec::new());
        for (realm, log) in self.list_realm_logs() {
            let log = log.lock();
            let organizations =
                log.membership.iter().flat_map(|membership| &membership.organizations);
            for node in
                organizations.flat_map(|organization| list_nodes(&connected_nodes, *organization))
            {
                let missing_commit_count =
                    log.commits.len() as u64 - log.get_commit_count(node.0, node.1);
                if missing_commit_count > 0 {
                    lagging.push((node, realm, missing_commit_count));
                }
            }
        }
        lagging
    }

    /// Removes the receipts of repeated submissions, and checks the realms whose station is a key of
    /// `replica_counts`. Returns how many of their entries have no receipt.
    pub fn check_logs(&self, replica_counts: &BTreeMap<usize, usize>) -> u64 {
        let (connected_nodes, mut violations) =
            (self.list_connected_nodes(), Violations::default());
        let mut unexplained_entry_count = 0;
        for (realm, log) in self.list_realm_logs() {
            let log = &mut *log.lock();
            log.receipts.sort_unstable_by_key(|receipt| {
                (
                    receipt.commit_number,
                    receipt.entry_index,
                    receipt.event_id_prefix,
                    receipt.answer_time,
                )
            });
            log.receipts.dedup_by_key(|receipt| {
                (receipt.commit_number, receipt.entry_index, receipt.event_id_prefix)
            });
            let station = log
                .membership
                .as_ref()
                .and_then(|membership| replica_counts.get_key_value(&membership.station));
            let Some((&station, &replica_count)) = station else { continue };
            unexplained_entry_count += check_positions(realm, log, &mut violations);
            let commit_counts = list_nodes(&connected_nodes, station)
                .map(|node| log.get_commit_count(station, node.1));
            check_durability(realm, log, commit_counts.collect(), replica_count, &mut violations);
        }
        self.violations.lock().merge(&violations);
        unexplained_entry_count
    }
}

fn list_nodes(
    nodes: &BTreeSet<NodeKey>,
    organization: usize,
) -> impl Iterator<Item = NodeKey> + '_ {
    nodes.range((organization, 0)..(organization + 1, 0)).copied()
}

/// Checks that events and positions correspond one to one. Returns how many entries have no receipt.
fn check_positions(realm: RealmId, log: &RealmLog, violations: &mut Violations) -> u64 {
    let mut unexplained_count: u64 =
        log.commits.iter().map(|commit| u64::from(commit.entry_count)).sum();
    for receipts in log
        .receipts
        .chunk_by(|a, b| (a.commit_number, a.entry_index) == (b.commit_number, b.entry_index))
    {
        let (number, index) = (receipts[0].commit_number, u32::from(receipts[0].entry_index));
        let entry_count = log.commits[number as usize].entry_count;
        unexplained_count -= u64::from(index < entry_count);
        let conflict_count =
            receipts.len() as u64 - u64::from(entry_count == 0 || index < entry_count);
        violations.record(ViolationKind::ConflictingCommits, conflict_count, || {
            format!("{} receipts name entry {index} of {entry_count} in commit {number} of realm {realm}", receipts.len())
        });
    }
    let mut event_ids: Vec<u64> =
        log.receipts.iter().map(|receipt| receipt.event_id_prefix).collect();
    event_ids.sort_unstable();
    for pair in event_ids.windows(2).filter(|pair| pair[0] == pair[1]) {
        violations.record(ViolationKind::DuplicateCommits, 1, || {
            format!("event {:016x} has two positions in realm {realm}", pair[0])
        });
    }
    unexplained_count
}

/// `commit_counts` holds one value for each of the station's replicas that is still reachable.
fn check_durability(
    realm: RealmId,
    log: &RealmLog,
    mut commit_counts: Vec<u64>,
    replica_count: usize,
    violations: &mut Violations,
) {
    commit_counts.sort_unstable();
    // A majority lacks every commit from this count on, whatever the unreachable replicas hold.
    let (Some(&majority_count), Some(&station_count)) =
        (commit_counts.get((replica_count - 1) / 2), commit_counts.last())
    else {
        return;
    };
    let acknowledged_count =
        log.receipts.last().map_or(0, |receipt| u64::from(receipt.commit_number) + 1);
    let reported_count = log.commits.len() as u64;
    for (kind, count) in [
        (ViolationKind::LostCommits, acknowledged_count.saturating_sub(station_count)),
        (
            ViolationKind::CommitsWithoutMajority,
            acknowledged_count.min(station_count).saturating_sub(majority_count),
        ),
        (
            ViolationKind::UncommittedEventsReportedFinal,
            reported_count.saturating_sub(station_count.max(acknowledged_count)),
        ),
    ] {
        violations.record(kind, count, || {
            format!("realm {realm} has {reported_count} reported and {acknowledged_count} acknowledged commits, but its station's replicas hold {commit_counts:?}")
        });
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Basis, Hash};

    use super::ViolationKind::*;
    use super::*;
    use crate::observer::{EventClass, FeedSession, RealmMembership, ReceiptRecord};

    /// A commit number and the byte that its digest repeats.
    type TestCommit = (u32, u8);
    const LOG: &[TestCommit] = &[(0, 1), (1, 2)];

    /// The first three feeds are the station's. A receipt is a commit and an event id.
    fn check_history(
        feeds: [&[TestCommit]; 4],
        receipts: &[(TestCommit, u64)],
    ) -> (Vec<ViolationKind>, u64) {
        let (observer, realm) = (Observer::default(), RealmId::ZERO);
        let create_basis = |(number, byte): TestCommit| Basis {
            commit_number: number.into(),
            state_digest: Hash([byte; 32]),
        };
        let log = observer.get_realm_log(realm);
        log.lock().membership = Some(RealmMembership { station: 0, organizations: vec![0, 1] });
        let mut sessions =
            [(0, 0), (0, 1), (0, 2), (1, 0)].map(|node| FeedSession::new(&observer, node));
        for (session, commits) in sessions.iter_mut().zip(feeds) {
            commits
                .iter()
                .for_each(|commit| session.record_commit(realm, create_basis(*commit), 1, 1));
        }
        for &(commit, event_id_prefix) in receipts {
            let receipt = ReceiptRecord {
                commit_number: commit.0,
                entry_index: 0,
                organization: 1,
                event_id_prefix,
                circle_id_prefix: 0,
                class: EventClass::Content,
                scheduled_time: 0,
                answer_time: None,
            };
            observer.record_receipt(realm, &mut log.lock(), create_basis(commit), receipt);
        }
        let unexplained_entry_count = observer.check_logs(&BTreeMap::from([(0, 3)]));
        (observer.get_violations().counts.into_keys().collect(), unexplained_entry_count)
    }

    #[test]
    fn consistent_history_with_a_repeated_submission_has_no_violation() {
        assert_eq!(
            check_history([LOG; 4], &[((0, 1), 10), ((1, 2), 11), ((1, 2), 11)]),
            (vec![], 0)
        );
        assert_eq!(check_history([LOG, LOG, &[], &[]], &[((1, 2), 11)]), (vec![], 1));
    }

    #[test]
    fn each_planted_fault_is_reported_as_its_kind() {
        let (receipts, short) = (&[((0, 1), 10), ((1, 2), 11)], &LOG[..1]);
        assert_eq!(check_history([short; 4], receipts).0, [LostCommits]);
        assert_eq!(check_history([LOG, short, short, LOG], receipts).0, [CommitsWithoutMajority]);
        assert_eq!(
            check_history([short, short, short, LOG], &receipts[..1]).0,
            [UncommittedEventsReportedFinal]
        );
        assert_eq!(
            check_history([LOG, LOG, LOG, &[(0, 1), (1, 9)]], receipts).0,
            [DigestMismatches]
        );
        assert_eq!(check_history([LOG, LOG, LOG, &LOG[1..]], receipts).0, [SequenceGaps]);
        assert_eq!(check_history([LOG; 4], &[((1, 9), 11)]).0, [ConflictingCommits]);
        assert_eq!(check_history([LOG; 4], &[((1, 2), 10), ((1, 2), 11)]).0, [ConflictingCommits]);
        assert_eq!(check_history([LOG; 4], &[((0, 1), 10), ((1, 2), 10)]).0, [DuplicateCommits]);
    }
}
