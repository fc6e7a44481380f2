//! Replays protections, reservations and maximum holds, and checks each record action against them (P3).

use foldhash::HashMap;
use realmlog_protocol::{
    Action, Actor, AgentId, CircleId, Identity, RecordKey, Selection, WritePolicy,
};

use super::{Report, check_rule};
use crate::history::{ReadEvent, SentEvent};

const DEFAULT_MAX_HOLD_MS: u64 = 31 * 24 * 60 * 60 * 1_000;

type RecordName = (CircleId, RecordKey);

#[derive(Default)]
pub struct PolicyModel {
    /// With the record's creator.
    protections: HashMap<RecordName, (Identity, WritePolicy)>,
    reservations: HashMap<RecordName, WritePolicy>,
    max_holds: HashMap<CircleId, u64>,
    /// The record that the previous entry has put, and whether it has created it.
    preceding_put: Option<(RecordName, bool)>,
}

/// Returns the record that `event` changes or sets a policy for.
pub fn get_record_name(event: &SentEvent) -> Option<RecordName> {
    let key = match &event.action {
        Action::RecordPut { key, .. }
        | Action::RecordDelete { key, .. }
        | Action::RecordProtect { key, .. }
        | Action::RecordReserve { key, .. } => *key,
        action => action.get_task()?.key,
    };
    Some((event.circle, key))
}

/// Returns whether `event` protects or reserves the record that `write` changes.
pub fn sets_policy_for(event: &SentEvent, write: &SentEvent) -> bool {
    matches!(event.action, Action::RecordProtect { .. } | Action::RecordReserve { .. })
        && get_record_name(event) == get_record_name(write)
}

fn is_admitted(policy: &WritePolicy, Actor { identity, agent }: Actor, exists: bool) -> bool {
    let is_listed = match &policy.writers {
        Selection::Any => true,
        Selection::Only(writers) => {
            writers.contains(&identity.into()) || writers.contains(&identity.organization.into())
        }
    };
    is_listed
        && (agent == AgentId::ZERO || !policy.excludes_agents)
        && !(exists && policy.is_immutable)
}

impl PolicyModel {
    /// `exists` says whether the event's record exists before it.
    pub fn apply_event(
        &mut self,
        read: &ReadEvent,
        sent: &SentEvent,
        actor: Actor,
        exists: bool,
        report: &mut Report,
    ) {
        let (ReadEvent { id, cursor, timestamp, .. }, preceding_put) =
            (*read, self.preceding_put.take());
        if let Action::CircleSetMaxHold { max_hold_ms } = sent.action {
            self.max_holds.insert(sent.circle, max_hold_ms);
        }
        let max_hold = self.max_holds.get(&sent.circle).copied().unwrap_or(DEFAULT_MAX_HOLD_MS);
        check_rule!(
            report,
            "P3 hold_too_long",
            sent.action.get_hold_end().unwrap_or(0).saturating_sub(timestamp) <= max_hold,
            "event {id} at {cursor} holds its record for more than {max_hold} ms"
        );
        let Some(name) = get_record_name(sent) else { return };
        match &sent.action {
            Action::RecordProtect { policy, .. } => {
                let previous = self.protections.insert(name, (actor.identity, policy.clone()));
                let is_creator = previous.is_some_and(|(creator, _)| creator == actor.identity);
                check_rule!(
                    report,
                    "P3 protection_by_other_person",
                    preceding_put.is_some_and(
                        |(put, is_creation)| put == name && (is_creation || is_creator)
                    ),
                    "event {id} at {cursor} does not follow a put by the record's creator"
                );
            }
            Action::RecordReserve { policy, .. } => {
                check_rule!(
                    report,
                    "P3 existing_record_reserved",
                    !exists,
                    "event {id} at {cursor} changes the reservation of an existing record"
                );
                self.reservations.remove(&name);
                self.reservations.extend(policy.clone().map(|policy| (name, policy)));
            }
            action => {
                let protection = self.protections.get(&name).map(|(_, policy)| policy);
                for policy in protection.into_iter().chain(self.reservations.get(&name)) {
                    check_rule!(
                        report,
                        "P3 policy_ignored",
                        is_admitted(policy, actor, exists),
                        "event {id} at {cursor} is by {actor:?}, but its record has {policy:?}"
                    );
                }
                match action {
                    Action::RecordPut { .. } => self.preceding_put = Some((name, !exists)),
                    Action::RecordDelete { .. } => _ = self.protections.remove(&name),
                    _ => {}
                }
            }
        }
    }
}
