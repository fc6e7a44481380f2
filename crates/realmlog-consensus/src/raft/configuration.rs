//! Gives raft-rs the quorums of a [`Membership`].
//!
//! A membership is in force from the moment that it is in the log, as in the Raft paper, and a
//! truncation restores the previous one. So raft-rs must be able to go from any to any other.

use std::collections::BTreeSet;

use raft_rs::eraftpb::{ConfChangeSingle, ConfChangeType};
use raft_rs::{Changer, ProgressTracker};

use crate::records::{Membership, RaftId};

/// The most append messages that raft-rs has outstanding for one follower.
pub(super) const MAX_INFLIGHT_MESSAGES: usize = 256;

fn create_change(node_id: RaftId, change_type: ConfChangeType) -> ConfChangeSingle {
    ConfChangeSingle { node_id, change_type, ..Default::default() }
}

/// Keeps the progress of the members that remain, and starts that of new ones at `next_index`.
/// `own_id` stays at least a learner, since raft-rs requires that of a leader that removes itself.
pub(super) fn set_configuration(
    tracker: &mut ProgressTracker,
    membership: &Membership,
    own_id: RaftId,
    next_index: u64,
) -> raft_rs::Result<()> {
    let Some(first_voters) = membership.voter_sets.first() else {
        *tracker = ProgressTracker::new(MAX_INFLIGHT_MESSAGES);
        return Ok(());
    };
    if !tracker.conf().to_conf_state().voters_outgoing.is_empty() {
        let (configuration, changes) = Changer::new(tracker).leave_joint()?;
        tracker.apply_conf(configuration, changes, next_index);
    }
    let mut other_ids = BTreeSet::from_iter(tracker.iter().map(|(id, _)| *id));
    other_ids.extend(membership.members.iter().chain([&own_id]));
    let other_changes = other_ids.difference(first_voters).map(|&id| {
        match id == own_id || membership.members.contains(&id) {
            true => create_change(id, ConfChangeType::AddLearnerNode),
            false => create_change(id, ConfChangeType::RemoveNode),
        }
    });
    let add_voter = |id: &RaftId| create_change(*id, ConfChangeType::AddNode);
    for change in first_voters.iter().map(add_voter).chain(other_changes) {
        let (configuration, changes) = Changer::new(tracker).simple(&[change])?;
        tracker.apply_conf(configuration, changes, next_index);
    }
    if let Some(second_voters) = membership.voter_sets.get(1) {
        let removals = first_voters.difference(second_voters);
        let removals = removals.map(|id| create_change(*id, ConfChangeType::RemoveNode));
        let voter_changes = Vec::from_iter(second_voters.iter().map(add_voter).chain(removals));
        let (configuration, changes) = Changer::new(tracker).enter_joint(false, &voter_changes)?;
        tracker.apply_conf(configuration, changes, next_index);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN_ID: RaftId = 1;

    fn list_memberships() -> Vec<Membership> {
        let create = |voter_sets: &[&[RaftId]], learners: &[RaftId]| Membership {
            log_id: None,
            voter_sets: voter_sets.iter().map(|set| set.iter().copied().collect()).collect(),
            members: [&voter_sets.concat(), learners].concat().into_iter().collect(),
        };
        vec![
            create(&[], &[]),
            create(&[&[1]], &[2]),
            create(&[&[1, 2, 3]], &[4]),
            create(&[&[1, 2, 3], &[1, 2, 4]], &[5]),
            create(&[&[1, 2], &[2]], &[]),
            create(&[&[3, 4, 5]], &[]),
        ]
    }

    #[test]
    fn every_transition_gives_the_quorums_of_the_membership() {
        for (previous, next) in list_memberships().iter().flat_map(|previous| {
            list_memberships().into_iter().skip(1).map(move |next| (previous, next))
        }) {
            let mut tracker = ProgressTracker::new(MAX_INFLIGHT_MESSAGES);
            set_configuration(&mut tracker, previous, OWN_ID, 1).unwrap();
            set_configuration(&mut tracker, &next, OWN_ID, 1).unwrap();

            let tracked_ids = BTreeSet::from_iter(tracker.iter().map(|(id, _)| *id));
            assert_eq!(tracked_ids, &next.members | &[OWN_ID].into());
            for mask in 0..64 {
                let is_selected = |id: RaftId| mask >> id & 1 == 1;
                let ids = (1..=5).filter(|id| is_selected(*id)).collect();
                assert_eq!(tracker.has_quorum(&ids), next.has_quorum(is_selected), "{next:?}");
            }
        }
    }
}
