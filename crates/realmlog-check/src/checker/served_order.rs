//! P2: no node answers from a state older than one that it has served.

use foldhash::HashMap;
use realmlog_protocol::{CircleId, ErrorCode, RealmId, Role};

use super::log_model::Logs;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{NodeIndex, Read, Record, Time};

/// Per node and realm, the times by which answers had arrived, in order, each with the highest
/// commit number that any of them reflected.
#[derive(Default)]
pub struct ServedCommits(HashMap<(NodeIndex, RealmId), Vec<(Time, u64)>>);

impl ServedCommits {
    pub fn build<'a>(reads: impl Iterator<Item = &'a Read>) -> Self {
        let mut served = Self::default();
        for read in reads {
            let last_event = read.events.last().map(|event| event.cursor.commit_number);
            if let Some(number) = read.head.map(|head| head.commit_number).or(last_event) {
                let answers = served.0.entry((read.node, read.realm)).or_default();
                answers.push((read.interval.end, number));
            }
        }
        for answers in served.0.values_mut() {
            answers.sort_unstable();
            for index in 1..answers.len() {
                answers[index].1 = answers[index].1.max(answers[index - 1].1);
            }
        }
        served
    }

    /// Returns the highest commit of `realm` that `node` had served before `time`.
    pub fn find_highest(&self, node: NodeIndex, realm: RealmId, time: Time) -> Option<u64> {
        let answers = self.0.get(&(node, realm))?;
        let count = answers.partition_point(|(end, _)| *end < time);
        answers[..count].last().map(|(_, number)| *number)
    }

    /// Returns the commit that `read` reflects. For a subscription it is a lower bound.
    pub fn get_reflected_commit(&self, read: &Read) -> u64 {
        let served = || self.find_highest(read.node, read.realm, read.interval.start);
        read.head.map(|head| head.commit_number).or_else(served).unwrap_or_default()
    }
}

pub fn check_served_order(history: &HistoryIndex, logs: &Logs, report: &mut Report) {
    for record in history.records {
        match *record {
            Record::Read(Read { node, realm, interval, head: Some(head), .. }) => {
                let served = history.served_commits.find_highest(node, realm, interval.start);
                check_rule!(
                    report,
                    "P2 older_state",
                    served <= Some(head.commit_number),
                    "{} answered from commit {} of realm {realm} after it had served {served:?} ({interval:?})",
                    history.get_node_name(node),
                    head.commit_number
                );
            }
            Record::ReadRefusal { node, grant, realm, interval, code } => {
                let served = history.served_commits.find_highest(node, realm, interval.start);
                let (Some(served), Some(log)) = (served, logs.get(&realm)) else { continue };
                let person = history.grants[&grant].person;
                let is_member_since_served = log
                    .list_periods(CircleId(realm.0), person, Role::Reader)
                    .any(|period| period.start.commit_number <= served && period.end.is_none());
                check_rule!(
                    report,
                    "P2 member_refused",
                    !(matches!(code, ErrorCode::UnknownRealm | ErrorCode::NotRealmMember)
                        && person.organization == history.get_node_organization(node)
                        && is_member_since_served),
                    "{} answered a member with {code} after it had served commit {served} of realm {realm} ({interval:?})",
                    history.get_node_name(node)
                );
            }
            _ => {}
        }
    }
}
