//! Decides which control events enter the Raft log, and which may use the disk reserve.
//!
//! Their route has no authentication besides the events' signatures, and the state machine refuses
//! an event only after the log has stored it.

use foldhash::HashSet;
use realmlog_consensus::Priority;
use realmlog_core::{ControlState, VerifiedControlEvent};
use realmlog_protocol::{ControlAction, GrantId, PersonId, Rejection, Timestamp};

/// The grants and persons that the accepted events of one proposal change.
#[derive(Default)]
struct ChangedSubjects {
    grants: HashSet<GrantId>,
    persons: HashSet<PersonId>,
}

impl ChangedSubjects {
    /// Returns whether the changes can alter the verdict on `event`.
    fn affect_event(&self, control: &ControlState, event: &VerifiedControlEvent) -> bool {
        let event = event.get_event();
        let target = match event.action {
            ControlAction::Revoke(grant) | ControlAction::RevokeOnly(grant) => Some(grant),
            _ => None,
        };
        event.signer.iter().chain(&target).any(|grant| self.grants.contains(grant))
            || control
                .find_target_person(&event.action)
                .is_some_and(|it| self.persons.contains(&it))
    }

    fn add_action(&mut self, control: &ControlState, action: &ControlAction) {
        self.grants.extend(action.get_new_grant().map(|grant| grant.compute_id()));
        self.persons.extend(control.find_target_person(action));
    }
}

/// Returns the refusal of each of `events` that must not be proposed. One that an earlier accepted
/// event affects is left to the state machine, if its size is bounded.
///
/// The rules see the time of the head, which no proposal in progress precedes.
pub(super) fn screen_events<'a>(
    control: &ControlState,
    events: impl Iterator<Item = &'a VerifiedControlEvent>,
) -> Vec<Option<Rejection>> {
    let mut changed = ChangedSubjects::default();
    let screen_event = |event: &VerifiedControlEvent| {
        let action = &event.get_event().action;
        let refusal = control.check_event(event, 0).err().filter(|_| {
            action.get_new_grant().is_some_and(|grant| !grant.scope.is_within_limits())
                || !changed.affect_event(control, event)
        });
        if refusal.is_none() {
            changed.add_action(control, action);
        }
        refusal
    };
    events.map(screen_event).collect()
}

/// Gives the disk reserve to distinct revocations and replacements that are valid at `time`. Each
/// takes effect once, so no sender can repeat it until the reserve is used up.
pub(super) fn select_priority<'a>(
    control: &ControlState,
    mut events: impl Iterator<Item = &'a VerifiedControlEvent>,
    time: Timestamp,
) -> Priority {
    let mut actions = HashSet::default();
    let may_use_reserve = events.all(|event| {
        let action = &event.get_event().action;
        !matches!(action, ControlAction::Grant(_))
            && actions.insert(realmlog_protocol::encode(action))
            && control.check_event(event, time).is_ok()
    });
    if may_use_reserve { Priority::High } else { Priority::Normal }
}
