//! Replays each final log on a model that keeps every past membership, and checks each entry (P3).

use std::collections::BTreeMap;

use foldhash::HashMap;
use realmlog_protocol::{
    Action, Actor, CircleId, Cursor, EventId, Identity, OrganizationId, Permission, RealmId, Role,
    Selection,
};

use super::record_model::RecordModel;
use super::{HistoryIndex, Report, check_rule};
use crate::history::{IssuedGrant, ReadEvent, Record, SentEvent, Time};

/// The circle, the author and the post of a message.
type MessageKey = (CircleId, Identity, EventId);

pub type Logs<'a> = BTreeMap<RealmId, LogModel<'a>>;

pub struct LogEntry<'a> {
    pub read: &'a ReadEvent,
    pub sent: &'a SentEvent,
    /// The circle whose members may read the event.
    pub circle: CircleId,
    /// The index in [`LogModel::stations`] of the station that ordered the event.
    pub tenure: usize,
    /// The message that holds the body of a post or edit.
    message: Option<MessageKey>,
}

/// The entry that began or ended a [`RolePeriod`].
#[derive(Clone, Copy)]
pub struct Change {
    pub commit_number: u64,
    pub signed_at: Time,
}

/// A period in which a person held at least `role` in a circle.
pub struct RolePeriod {
    role: Role,
    pub start: Change,
    pub end: Option<Change>,
}

#[derive(Default)]
pub struct LogModel<'a> {
    pub entries: Vec<LogEntry<'a>>,
    entry_indexes: HashMap<EventId, usize>,
    /// The station of each tenure.
    pub stations: Vec<OrganizationId>,
    parents: HashMap<CircleId, CircleId>,
    periods: HashMap<(CircleId, Identity), Vec<RolePeriod>>,
    pub records: RecordModel,
    /// The index in `entries` of each message's first redaction.
    redactions: HashMap<MessageKey, usize>,
}

pub fn replay_logs<'a>(history: &HistoryIndex<'a>, report: &mut Report) -> Logs<'a> {
    let mut logs = Logs::new();
    for record in history.records {
        let Record::FinalLog { realm, events } = record else { continue };
        let log = logs.entry(*realm).or_default();
        for read in events {
            let ReadEvent { id, cursor, .. } = read;
            match history.events.get(id).filter(|sent| sent.realm == *realm) {
                Some(sent) => log.append_entry(read, sent, history.grants[&sent.grant], report),
                None => report.add_violation(
                    "P3 unsigned_event",
                    format!("no client signed event {id}, at {cursor}, for realm {realm}"),
                ),
            }
        }
    }
    logs
}

impl<'a> LogModel<'a> {
    pub fn find_entry(&self, id: EventId) -> Option<&LogEntry<'a>> {
        self.entry_indexes.get(&id).map(|index| &self.entries[*index])
    }

    /// Returns the first redaction that covers the body of `entry`. It can precede `entry`.
    pub fn find_redaction(&self, entry: &LogEntry) -> Option<&LogEntry<'a>> {
        self.redactions.get(&entry.message?).map(|index| &self.entries[*index])
    }

    /// Returns whether `redaction` covers a body, such as that of an edit in the same wrong circle.
    pub fn covers_body(&self, redaction: &LogEntry) -> bool {
        let Action::MessageRedact(message) = redaction.sent.action else { return false };
        let key = (redaction.circle, message.author, message.post);
        self.entries.iter().any(|entry| entry.message == Some(key))
    }

    /// Returns the entries after `after` and through `through`.
    pub fn list_range(&self, after: Option<Cursor>, through: Option<Cursor>) -> &[LogEntry<'a>] {
        let find_end =
            |bound| self.entries.partition_point(|entry| Some(entry.read.cursor) <= bound);
        self.entries.get(find_end(after)..find_end(through)).unwrap_or_default()
    }

    pub fn list_periods(
        &self,
        circle: CircleId,
        person: Identity,
        role: Role,
    ) -> impl Iterator<Item = &RolePeriod> {
        let periods = self.periods.get(&(circle, person)).into_iter().flatten();
        periods.filter(move |period| period.role == role)
    }

    /// Returns whether `organization` was ever the station or had a member in `circle`.
    pub fn was_entitled(&self, organization: OrganizationId, circle: CircleId) -> bool {
        self.stations.contains(&organization)
            || self.periods.keys().any(|key| (key.0, key.1.organization) == (circle, organization))
    }

    /// Returns whether every grant of the chain allows `permission` in `circle`.
    pub fn is_in_scope(
        &self,
        grant: &IssuedGrant,
        realm: RealmId,
        circle: CircleId,
        permission: Permission,
    ) -> bool {
        grant.chain.iter().all(|(_, scope)| {
            is_selected(&scope.realms, |item| *item == realm)
                && is_selected(&scope.actions, |item| *item == permission)
                && is_selected(&scope.circles, |item| {
                    item.circle == circle
                        || (item.include_descendants && self.is_within(circle, item.circle))
                })
        })
    }

    fn is_within(&self, circle: CircleId, ancestor: CircleId) -> bool {
        let path = std::iter::successors(Some(&circle), |child| self.parents.get(*child));
        path.take(self.parents.len() + 1).any(|item| *item == ancestor)
    }

    fn append_entry(
        &mut self,
        read: &'a ReadEvent,
        sent: &'a SentEvent,
        grant: &IssuedGrant,
        report: &mut Report,
    ) {
        let ReadEvent { id, cursor, .. } = *read;
        let is_first = self.entry_indexes.insert(id, self.entries.len()).is_none();
        check_rule!(report, "P7 duplicate_event", is_first, "event {id} commits again at {cursor}");
        match &sent.action {
            Action::RealmCreate(genesis) => self.stations.push(genesis.station),
            _ => self.check_authority(read, sent, grant, report),
        }
        let tenure = self.stations.len().saturating_sub(1);
        let creates_circle = matches!(sent.action, Action::RealmCreate(_) | Action::CircleCreate);
        let circle = if creates_circle { CircleId(id.0) } else { sent.circle };
        let message = match sent.action {
            Action::MessagePost => Some((circle, grant.person, id)),
            Action::MessageEdit(message) => Some((circle, message.author, message.post)),
            _ => None,
        };
        self.entries.push(LogEntry { read, sent, circle, tenure, message });
        let actor = Actor { identity: grant.person, agent: grant.agent };
        self.records.apply_event(read, sent, actor, report);
        self.apply_action(cursor, sent, circle, grant.person);
    }

    fn check_authority(
        &self,
        read: &ReadEvent,
        sent: &SentEvent,
        grant: &IssuedGrant,
        report: &mut Report,
    ) {
        let (ReadEvent { id, cursor, timestamp, .. }, basis) = (*read, sent.basis.commit_number);
        let (role, permission) = get_requirements(&sent.action, grant.person);
        let mut periods = self.list_periods(sent.circle, grant.person, role);
        check_rule!(
            report,
            "P3 missing_role",
            periods.any(|period| period.end.is_none() && period.start.commit_number <= basis),
            "the signer of event {id} was not {role:?} from basis {basis} to {cursor}"
        );
        check_rule!(
            report,
            "P3 out_of_scope",
            self.is_in_scope(grant, sent.realm, sent.circle, permission),
            "event {id} at {cursor} is outside the scope of grant {}",
            grant.id
        );
        check_rule!(
            report,
            "P3 late_event",
            sent.not_after.is_none_or(|not_after| timestamp <= not_after),
            "event {id} committed at time {timestamp}, after its not_after"
        );
        check_rule!(
            report,
            "P3 edit_by_other_person",
            !matches!(sent.action, Action::MessageEdit(message) if message.author != grant.person),
            "event {id} at {cursor} edits another person's message"
        );
    }

    fn apply_action(
        &mut self,
        cursor: Cursor,
        sent: &SentEvent,
        circle: CircleId,
        signer: Identity,
    ) {
        let change = Change { commit_number: cursor.commit_number, signed_at: sent.signed_at };
        match &sent.action {
            Action::RealmCreate(_) => self.set_role(circle, signer, Some(Role::Owner), change),
            Action::CircleCreate => {
                self.parents.insert(circle, sent.circle);
                self.set_role(circle, signer, Some(Role::Owner), change);
            }
            Action::RealmTransfer(transfer) => self.stations.push(transfer.station),
            Action::MemberAdd { member, role } | Action::MemberSetRole { member, role } => {
                self.set_role(circle, *member, Some(*role), change);
            }
            Action::MemberRemove { member } => {
                self.remove_members(circle, change, |person| person == *member);
            }
            Action::MemberLeave => self.remove_members(circle, change, |person| person == signer),
            Action::OrganizationRemove { organization } => {
                self.remove_members(circle, change, |person| person.organization == *organization);
            }
            Action::MessageRedact(message) => {
                let key = (circle, message.author, message.post);
                self.redactions.entry(key).or_insert(self.entries.len() - 1);
            }
            _ => {}
        }
    }

    fn set_role(&mut self, circle: CircleId, person: Identity, role: Option<Role>, change: Change) {
        let periods = self.periods.entry((circle, person)).or_default();
        for level in Role::ALL {
            let open =
                periods.iter_mut().find(|period| period.role == level && period.end.is_none());
            match (open, Some(level) <= role) {
                (Some(period), false) => period.end = Some(change),
                (None, true) => periods.push(RolePeriod { role: level, start: change, end: None }),
                _ => {}
            }
        }
    }

    fn remove_members(
        &mut self,
        circle: CircleId,
        change: Change,
        is_removed: impl Fn(Identity) -> bool,
    ) {
        let keys = self.periods.keys().copied();
        let removed: Vec<_> = keys
            .filter(|(child, person)| is_removed(*person) && self.is_within(*child, circle))
            .collect();
        for (child, person) in removed {
            self.set_role(child, person, None, change);
        }
    }
}

fn is_selected<T>(selection: &Selection<T>, predicate: impl Fn(&T) -> bool) -> bool {
    match selection {
        Selection::Any => true,
        Selection::Only(items) => items.iter().any(predicate),
    }
}

/// Returns the least role and the permission that `action` needs.
fn get_requirements(action: &Action, signer: Identity) -> (Role, Permission) {
    let get_content_role = |overrides: bool| if overrides { Role::Admin } else { Role::Writer };
    match action {
        Action::RealmCreate(_) => (Role::Owner, Permission::RealmCreate),
        Action::RealmClose => (Role::Owner, Permission::RealmClose),
        Action::RealmUpgrade { .. } => (Role::Owner, Permission::RealmUpgrade),
        Action::RealmTransfer(_) => (Role::Owner, Permission::RealmTransfer),
        Action::OrganizationRemove { .. } => (Role::Owner, Permission::OrganizationRemove),
        Action::MemberAdd { role, .. } => (Role::Admin.max(*role), Permission::MemberAdd),
        Action::MemberSetRole { role, .. } => (Role::Admin.max(*role), Permission::MemberSetRole),
        Action::MemberRemove { .. } => (Role::Admin, Permission::MemberRemove),
        Action::MemberLeave => (Role::Reader, Permission::MemberLeave),
        Action::CircleCreate => (Role::Admin, Permission::CircleCreate),
        Action::MessagePost => (Role::Writer, Permission::MessagePost),
        Action::MessageEdit(_) => (Role::Writer, Permission::MessageEdit),
        Action::MessageRedact(message) => {
            (get_content_role(message.author != signer), Permission::MessageRedact)
        }
        Action::RecordPut { override_hold, .. } => {
            (get_content_role(*override_hold), Permission::RecordPut)
        }
        Action::RecordDelete { override_hold, .. } => {
            (get_content_role(*override_hold), Permission::RecordDelete)
        }
        Action::RecordCheck { .. } => (Role::Reader, Permission::Read),
        Action::RecordReserve { .. } | Action::CircleSetMaxHold { .. } => {
            (Role::Admin, Permission::MemberSetRole)
        }
        Action::RecordProtect { .. }
        | Action::TaskClaim { .. }
        | Action::TaskExtend { .. }
        | Action::TaskRelease { .. } => (Role::Writer, Permission::RecordPut),
    }
}
