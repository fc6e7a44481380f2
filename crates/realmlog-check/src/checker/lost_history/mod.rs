//! P1 in a run that declares losses: only what nobody else held may be missing.
//!
//! The observations of a lost branch are judged here, and then removed. Every other rule applies to
//! the remainder, so it also reports a missing commit that this module has not accounted for.

mod branches;

use foldhash::{HashMap, HashSet};
use realmlog_protocol::{
    Action, Basis, CircleId, ErrorCode, EventId, GrantId, Hash, OrganizationId, RealmId,
};

use self::branches::{BranchId, Branches};
use super::index::CLOCK_TOLERANCE;
use super::transactions::has_used_key;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{
    Answer, Interval, NodeIndex, Read, ReadBody, ReceiptSummary, Record, Request, SentEvent,
    StationLoss, Time,
};

/// What the declared losses permit in the remainder of the history.
#[derive(Default)]
pub struct Exemptions {
    /// From when a skipped holder follows a realm no further.
    divergence_times: HashMap<(OrganizationId, RealmId), Time>,
    /// From when a body of a kept commit may be gone.
    body_loss_times: HashMap<EventId, Time>,
}

impl Exemptions {
    pub fn is_diverged(&self, organization: OrganizationId, realm: RealmId, time: Time) -> bool {
        self.divergence_times.get(&(organization, realm)).is_some_and(|start| *start <= time)
    }

    pub fn is_body_lost(&self, event: EventId, time: Time) -> bool {
        self.body_loss_times.get(&event).is_some_and(|start| *start <= time)
    }
}

/// `history` is the recorded one, and `records` its copy with positions instead of tokens.
pub fn remove_lost_history(
    history: &HistoryIndex,
    records: &mut Vec<Record>,
    report: &mut Report,
) -> Exemptions {
    let branches = Branches::build(history, records);
    if branches.losses.is_empty() {
        return Exemptions::default();
    }
    let divergence_times = branches
        .list_divergences()
        .map(|((index, realm), holder)| ((holder, realm), branches.losses[index].interval.start));
    let exemptions = Exemptions {
        divergence_times: divergence_times.collect(),
        body_loss_times: list_lost_bodies(history, &branches),
    };
    report.add_observations("diverged_realms", exemptions.divergence_times.len());
    check_holders(history, &branches, report);
    let mut filter = LossFilter {
        history,
        branches: &branches,
        exemptions: &exemptions,
        report,
        lost_revocations: list_lost_revocations(history, &branches.losses),
        digests: HashMap::default(),
        hashes: HashMap::default(),
    };
    records.retain_mut(|record| filter.retain_record(record));
    let lost_commit_count = filter.digests.len();
    report.add_observations("lost_commits", lost_commit_count);
    exemptions
}

fn is_holder(loss: &StationLoss, organization: OrganizationId) -> bool {
    loss.station == organization || loss.skipped_holder == Some(organization)
}

/// Lists the bodies of kept commits that the lost station has made after its backup, and that no
/// other organization has ever served.
fn list_lost_bodies(history: &HistoryIndex, branches: &Branches) -> HashMap<EventId, Time> {
    let mut losses = HashMap::default();
    for (id, position) in &branches.positions {
        let event = history.events.get(id);
        let commit = event.and_then(|it| branches.find_commit(it.realm, position.commit_number));
        let Some(commit) = commit else { continue };
        let loss = branches.losses.iter().find(|StationLoss { station, interval, .. }| {
            *station == commit.station && (interval.start..=interval.end).contains(&commit.time)
        });
        losses.extend(loss.map(|loss| (*id, loss)));
    }
    for read in history.list_reads() {
        let organization = history.get_node_organization(read.node);
        for event in read.events.iter().filter(|event| matches!(event.body, ReadBody::Content(_))) {
            if losses.get(&event.id).is_some_and(|loss| !is_holder(loss, organization)) {
                losses.remove(&event.id);
            }
        }
    }
    losses.into_iter().map(|(id, loss)| (id, loss.interval.end)).collect()
}

/// Lists, by grant and start time, the revocations after a backup that no other station has stored.
fn list_lost_revocations(
    history: &HistoryIndex,
    losses: &[StationLoss],
) -> HashSet<(GrantId, Time)> {
    let mut lost_revocations = HashSet::default();
    for record in history.records {
        let Record::Revocation { grant, interval, .. } = record else { continue };
        let Some(loss) = losses.iter().find(|loss| {
            loss.station == history.get_grant_organization(*grant)
                && interval.end >= loss.interval.start
                && interval.start < loss.interval.end
        }) else {
            continue;
        };
        // The log of revocations is stored in order, so a later one proves this one too.
        let is_stored = history.records.iter().any(|record| match record {
            Record::RevocationStored { grant: other, stations, time } => {
                stations.iter().any(|station| !is_holder(loss, *station))
                    && history.grants.contains_key(other)
                    && history.get_grant_organization(*other) == loss.station
                    && (other == grant
                        || (*time < loss.interval.end
                            && !has_attempt_before(history, *other, interval.end)))
            }
            _ => false,
        });
        if !is_stored {
            lost_revocations.insert((*grant, interval.start));
        }
    }
    lost_revocations
}

/// Returns whether a revocation of `grant` or of an ancestor began by `time`.
fn has_attempt_before(history: &HistoryIndex, grant: GrantId, time: Time) -> bool {
    history.records.iter().any(|record| {
        matches!(record, Record::Revocation { grant: other, interval, .. }
            if interval.start <= time && history.list_chain(grant).any(|link| link == other))
    })
}

/// No node undoes an applied commit: each node of a skipped holder ends at or after every lost commit
/// that it has reported. The comparison of digests shows that it is still on that branch.
fn check_holders(history: &HistoryIndex, branches: &Branches, report: &mut Report) {
    for (branch @ (_, realm), holder) in branches.list_divergences() {
        let mut numbers = HashMap::<NodeIndex, (Option<u64>, Option<u64>)>::default();
        for record in history.records {
            if let Record::Heads { node, heads, .. } = record
                && history.get_node_organization(*node) == holder
            {
                let head = heads.iter().find(|(id, _)| *id == realm);
                let (highest, last) = numbers.entry(*node).or_default();
                *last = head.map(|(_, head)| head.commit_number);
                *highest = last.filter(|it| branches.is_after_fork(branch, *it)).max(*highest);
            }
        }
        for (node, (highest, last)) in numbers {
            check_rule!(
                report,
                "P1 undone_commit",
                last >= highest,
                "{} had commit {highest:?} of realm {realm}, and ends at {last:?}",
                history.get_node_name(node)
            );
        }
    }
}

struct LossFilter<'a> {
    history: &'a HistoryIndex<'a>,
    branches: &'a Branches,
    exemptions: &'a Exemptions,
    report: &'a mut Report,
    lost_revocations: HashSet<(GrantId, Time)>,
    /// Of the lost commits, by number.
    digests: HashMap<(BranchId, u64), Hash>,
    hashes: HashMap<(BranchId, u64), Hash>,
}

impl LossFilter<'_> {
    fn retain_record(&mut self, record: &mut Record) -> bool {
        let is_diverged = |node: NodeIndex, realm: RealmId, time: Time| {
            self.exemptions.is_diverged(self.history.get_node_organization(node), realm, time)
        };
        match record {
            Record::Applied { node, commits, time: Some(time) } => {
                let interval = Interval { start: *time, end: *time };
                commits.retain(|(realm, commit, _)| self.is_kept(*node, *realm, *commit, interval));
            }
            Record::Heads { node, interval, heads } => {
                heads.retain(|(realm, head)| self.is_kept(*node, *realm, *head, *interval));
            }
            Record::Archived { realm, commit_number, time } => {
                self.check_held_commit("an archive", *realm, *commit_number, *time);
            }
            Record::Read(read) => return self.is_read_kept(read),
            Record::Request(request) => self.replace_lost_answers(request),
            Record::Revocation { grant, interval, is_committed } => {
                let is_lost = self.lost_revocations.contains(&(*grant, interval.start));
                let count = usize::from(is_lost && *is_committed);
                self.report.add_observations("unstored_revocations", count);
                *is_committed &= !is_lost;
            }
            Record::ReadRefusal { node, grant, realm, interval, code } => {
                let is_lost = *code == ErrorCode::NotRealmMember
                    && self.find_branch(*node, *realm, *interval).is_some()
                    && self.may_have_lost_removal(*grant, *realm, interval.end);
                return !is_lost && !is_diverged(*node, *realm, interval.end);
            }
            Record::BodyCount { node, realm, .. } => return !is_diverged(*node, *realm, Time::MAX),
            Record::BodiesOnDisk { node, time, serial_numbers, .. } => {
                serial_numbers.retain(|number| {
                    let event = self.history.list_messages(&[*number]).next();
                    !event.is_some_and(|event| is_diverged(*node, event.realm, *time))
                });
            }
            _ => {}
        }
        true
    }

    /// Returns the branch that `node` could be on during `interval`.
    fn find_branch(&self, node: NodeIndex, realm: RealmId, interval: Interval) -> Option<BranchId> {
        self.branches.find_branch(&[self.history.get_node_organization(node)], realm, interval)
    }

    /// Returns whether the `commit` that `node` has reported must be in the final log.
    fn is_kept(
        &mut self,
        node: NodeIndex,
        realm: RealmId,
        commit: Basis,
        interval: Interval,
    ) -> bool {
        self.is_kept_beside(self.find_branch(node, realm, interval), node, realm, commit, interval)
    }

    /// `branch` is the lost one that `commit` may belong to.
    fn is_kept_beside(
        &mut self,
        branch: Option<BranchId>,
        node: NodeIndex,
        realm: RealmId,
        commit: Basis,
        interval: Interval,
    ) -> bool {
        let (name, number) = (self.history.get_node_name(node), commit.commit_number);
        // Only the final log tells lost commits from kept ones. Its absence is a violation itself.
        if branch.is_some() && !self.branches.has_final_log(realm) {
            return false;
        }
        let Some(branch) = branch.filter(|branch| self.branches.is_after_fork(*branch, number))
        else {
            self.check_held_commit(name, realm, number, interval.end);
            return true;
        };
        let digest = *self.digests.entry((branch, number)).or_insert(commit.state_digest);
        check_rule!(
            self.report,
            "P2 different_digests",
            digest == commit.state_digest,
            "{name} reports a second digest for the lost commit {number} of realm {realm} ({interval:?})"
        );
        let station = self.branches.find_successor(branch).map(|successor| successor.station);
        check_rule!(
            self.report,
            "P1 second_station",
            station == Some(self.branches.losses[branch.0].station),
            "{name} had a lost commit {number} of realm {realm}, but the final log continues at station {station:?}"
        );
        false
    }

    /// A commit of the same number that was made after `time` is another commit, whatever its digest.
    fn check_held_commit(&mut self, holder: &str, realm: RealmId, number: u64, time: Time) {
        let final_time = self.branches.find_commit(realm, number).map(|commit| commit.time);
        check_rule!(
            self.report,
            "P1 held_commit_lost",
            !self.branches.has_final_log(realm)
                || final_time.is_some_and(|final_time| final_time <= time + CLOCK_TOLERANCE),
            "{holder} had commit {number} of realm {realm} at time {time}, but that of the final log is from {final_time:?}"
        );
    }

    fn is_read_kept(&mut self, read: &Read) -> bool {
        if let Some(head) = read.head {
            return self.is_kept(read.node, read.realm, head, read.interval);
        }
        // A subscription does not name the head at which it judged memberships and redactions.
        let branch = self.find_branch(read.node, read.realm, read.interval);
        let station = branch.and_then(|it| self.branches.find_successor(it)).map(|it| it.station);
        branch.is_none_or(|(index, _)| station != Some(self.branches.losses[index].station))
    }

    fn replace_lost_answers(&mut self, Request { node, interval, answers }: &mut Request) {
        for (id, answer) in answers {
            let event = self.history.events[id];
            let branch = self.find_branch(*node, event.realm, *interval);
            let is_diverged = self
                .list_answering_organizations(*node, event)
                .iter()
                .any(|it| self.exemptions.is_diverged(*it, event.realm, interval.end));
            let is_lost = match answer {
                Answer::Committed(receipt) => !self.is_receipt_kept(*node, *id, receipt, *interval),
                Answer::Refused(..) if is_diverged => true,
                Answer::Refused(ErrorCode::UnknownBasis | ErrorCode::WrongBasisDigest, _) => {
                    let mut losses = self.branches.losses.iter().enumerate();
                    losses.any(|(index, loss)| {
                        event.signed_at < loss.interval.end
                            && self
                                .branches
                                .is_after_fork((index, event.realm), event.basis.commit_number)
                    })
                }
                // A lost redaction in another circle can have caused it.
                Answer::Refused(ErrorCode::InvalidRequest, _) => branch.is_some(),
                Answer::Refused(ErrorCode::DuplicateTransaction, _) => {
                    self.may_have_lost_key_use(event, *interval, true)
                }
                Answer::Refused(ErrorCode::IdempotencyConflict, _) => {
                    self.may_have_lost_key_use(event, *interval, false)
                }
                _ => false,
            };
            if is_lost {
                *answer = Answer::Unknown(ErrorCode::Timeout, "of a lost history".to_owned());
            }
        }
    }

    /// Returns whether a lost branch that a station was on during `interval` can have used the key of `event`.
    fn may_have_lost_key_use(
        &self,
        event: &SentEvent,
        interval: Interval,
        has_same_fingerprint: bool,
    ) -> bool {
        let stations = Vec::from_iter(self.branches.losses.iter().map(|loss| loss.station));
        let lost_events = self.history.events.values().copied().filter(|other| {
            other.realm == event.realm
                && other.signed_at <= interval.end
                && !self.branches.positions.contains_key(&other.id)
        });
        self.branches.list_branches(&stations, event.realm, interval).next().is_some()
            && has_used_key(self.history, lost_events, event, has_same_fingerprint)
    }

    /// Returns whether an event that was signed by `time`, and that the final log lacks, removes the
    /// person of `grant` from `realm`.
    fn may_have_lost_removal(&self, grant: GrantId, realm: RealmId, time: Time) -> bool {
        let person = self.history.grants[&grant].person;
        let is_removal = |event: &SentEvent| match event.action {
            Action::MemberRemove { member } => member == person,
            Action::MemberLeave => self.history.grants[&event.grant].person == person,
            Action::OrganizationRemove { organization } => organization == person.organization,
            _ => false,
        };
        self.history.events.values().any(|event| {
            event.circle == CircleId(realm.0)
                && event.signed_at <= time
                && is_removal(event)
                && !self.branches.positions.contains_key(&event.id)
        })
    }

    /// A node forwards an event to its signer's organization.
    fn list_answering_organizations(
        &self,
        node: NodeIndex,
        event: &SentEvent,
    ) -> [OrganizationId; 2] {
        [self.history.get_node_organization(node), self.history.get_grant_organization(event.grant)]
    }

    /// Returns the lost branch that has the commit of `receipt`, or else one whose commit of that
    /// number is unknown. A node can hold a receipt for seconds, so any branch of `interval` qualifies.
    fn find_receipt_branch(
        &self,
        sources: &[OrganizationId],
        id: EventId,
        receipt: &ReceiptSummary,
        interval: Interval,
    ) -> Option<BranchId> {
        let (realm, number) = (self.history.events[&id].realm, receipt.cursor.commit_number);
        let is_in_final_log = self.branches.positions.get(&id) == Some(&receipt.cursor);
        let branches = self.branches.list_branches(sources, realm, interval);
        let branches =
            Vec::from_iter(branches.filter(|it| self.branches.is_after_fork(*it, number)));
        let find_by_digest = |digest: Option<&Hash>| {
            let branch = branches.iter().find(|it| self.digests.get(&(**it, number)) == digest);
            branch.filter(|_| !is_in_final_log)
        };
        branches
            .iter()
            .find(|it| self.hashes.get(&(**it, number)) == Some(&receipt.commit_hash))
            .or_else(|| find_by_digest(Some(&receipt.state_digest)))
            .or_else(|| find_by_digest(None))
            .copied()
    }

    fn is_receipt_kept(
        &mut self,
        node: NodeIndex,
        id: EventId,
        receipt: &ReceiptSummary,
        interval: Interval,
    ) -> bool {
        let (event, number) = (self.history.events[&id], receipt.cursor.commit_number);
        // A node passes on the receipts of the station and of the signer's organization, without
        // having their commits.
        let realm = event.realm;
        let mut sources = Vec::from_iter(self.branches.losses.iter().map(|loss| loss.station));
        sources.extend(self.list_answering_organizations(node, event));
        let branch = self
            .find_receipt_branch(&sources, id, receipt, interval)
            .or_else(|| self.branches.find_branch(&sources, realm, interval));
        if branch.is_some() && !self.branches.has_final_log(realm) {
            return false;
        }
        // After the loss, the receipt can also be one of the final log.
        if let Some(branch) = branch
            && interval.end > self.branches.losses[branch.0].interval.end
            && self.branches.positions.get(&id) == Some(&receipt.cursor)
            && self.hashes.get(&(branch, number)) != Some(&receipt.commit_hash)
        {
            return true;
        }
        let commit = Basis { commit_number: number, state_digest: receipt.state_digest };
        let (false, Some(branch)) =
            (self.is_kept_beside(branch, node, realm, commit, interval), branch)
        else {
            return true;
        };
        self.report.add_observations("lost_receipts", 1);
        check_rule!(
            self.report,
            "P1 fork",
            *self.hashes.entry((branch, number)).or_insert(receipt.commit_hash)
                == receipt.commit_hash,
            "receipts certify two different lost commits {number} of realm {realm}"
        );
        let station = self.branches.losses[branch.0].station;
        check_rule!(
            self.report,
            "P1 invalid_receipt",
            receipt.is_valid && receipt.station.is_none_or(|signer| signer == station),
            "the receipt of the lost event {id} is not a proof by the lost station: {receipt:?}"
        );
        false
    }
}
