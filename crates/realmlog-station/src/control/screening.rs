//! Decides which control events enter the Raft log, and which may use the disk reserve.
//!
//! Their route has no authentication besides the events' signatures, and the state machine refuses
//! an event only after the log has stored it.

use foldhash::HashSet;
use realmlog_consensus::Priority;
use realmlog_core::{ControlState, VerifiedControlEvent};
use realmlog_protocol::{
    ControlAction, ControlEvent, ErrorCode, GrantId, GrantKind, PersonId, Rejection, Timestamp,
};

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

/// Returns the verdict on each of `events` that must not be proposed. One that an earlier accepted
/// event affects is left to the state machine, if its size is bounded.
///
/// An event is refused only if it is invalid at `time` and at `min_time` or the later time of the head,
/// between which the proposals in progress lie. If `min_time` is not 0, an expiry at `time` suffices.
pub(super) fn screen_events<'a>(
    control: &ControlState,
    events: impl Iterator<Item = &'a VerifiedControlEvent>,
    time: Timestamp,
    min_time: Timestamp,
) -> Vec<Option<Result<u64, Rejection>>> {
    let mut changed = ChangedSubjects::default();
    let screen_event = |event: &VerifiedControlEvent| {
        let action = &event.get_event().action;
        let verdict = control.check_event(event, time).transpose().filter(|verdict| {
            verdict.is_ok()
                || min_time > 0 && matches!(verdict, Err(it) if it.code == ErrorCode::GrantExpired)
                || action.get_new_grant().is_some_and(|grant| !grant.scope.is_within_limits())
                || !(changed.affect_event(control, event)
                    || control.check_event(event, min_time).is_ok())
        });
        if verdict.is_none() {
            changed.add_action(control, action);
        }
        verdict
    };
    events.map(screen_event).collect()
}

/// Gives the disk reserve to revocations and replacements that are valid at `time`.
pub(super) fn select_priority<'a>(
    control: &ControlState,
    mut events: impl Iterator<Item = &'a VerifiedControlEvent>,
    time: Timestamp,
) -> Priority {
    let may_use_reserve = events.all(|event| {
        !matches!(event.get_event().action, ControlAction::Grant(_))
            && control.check_event(event, time).is_ok()
    });
    if may_use_reserve { Priority::High } else { Priority::Normal }
}

/// Returns whether `first` and `second` may share a proposal that uses the disk reserve. Anybody but
/// the root or an administrator could spend one key to make the rest of a proposal fail.
pub(super) fn can_share_reserve(
    control: &ControlState,
    first: &ControlEvent,
    second: &ControlEvent,
) -> bool {
    let is_administrator =
        |id| control.get_grant(&id).is_some_and(|it| it.grant.kind == GrantKind::Administrator);
    first.signer == second.signer && first.signer.is_none_or(is_administrator)
}
