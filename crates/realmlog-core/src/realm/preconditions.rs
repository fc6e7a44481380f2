//! Rule V9: the preconditions of each action.

use realmlog_protocol::{
    Action, ExpectedVersion, Identity, RealmSettings, Record, RecordKey, Rejection, Role, Transfer,
    limits::{MAX_CIRCLE_DEPTH, MAX_CIRCLES, MAX_MEMBERS, MAX_RECORDS},
    reject, require,
};

use super::{Candidate, Circle, RealmState, open_commit::OpenCommit};

impl RealmState {
    /// Rule V8 must have passed.
    pub(super) fn check_preconditions(
        &self,
        candidate: Candidate<'_>,
        open: &OpenCommit<'_>,
    ) -> Result<(), Rejection> {
        let Candidate { event, facts, .. } = candidate;
        let signer = facts.bundle.get_identity();
        if let Action::RealmCreate(genesis) = &event.action {
            require!(
                genesis.owner == signer,
                InvalidGenesis,
                "owner {} is not the signer {signer}",
                genesis.owner
            );
            return Ok(());
        }
        let (settings, circle) = self
            .get_settings()
            .zip(self.get_circle(&event.circle))
            .expect("rule V8 found a member of this circle");
        require!(!settings.closed, RealmClosed, "realm {} is closed", event.realm);
        require!(
            !open.has_final_entry,
            EntryAfterFinal,
            "no entry may follow realm.upgrade or realm.transfer in one commit"
        );

        match &event.action {
            Action::RealmUpgrade { rules_version } => {
                require!(
                    *rules_version > settings.rules_version,
                    InvalidUpgrade,
                    "rules_version {rules_version} is not above {}",
                    settings.rules_version
                );
            }
            Action::RealmTransfer(transfer) => {
                check_transfer(settings, transfer, facts.is_accepted_transfer)?
            }
            Action::MemberAdd { member, .. } => self.check_addition(circle, member)?,
            Action::MemberSetRole { member, role } => {
                check_role_change(circle, member, Some(*role))?
            }
            Action::MemberRemove { member } => check_role_change(circle, member, None)?,
            Action::MemberLeave => check_role_change(circle, &signer, None)?,
            Action::OrganizationRemove { organization } => {
                require!(
                    circle.member_counts.contains_key(organization),
                    UnknownMember,
                    "organization {organization} has no member"
                );
                let mut other_members = circle
                    .members
                    .iter()
                    .filter(|(member, _)| member.organization != *organization);
                require!(
                    other_members.any(|(_, membership)| membership.role == Role::Owner),
                    LastOwner,
                    "every owner belongs to organization {organization}"
                );
            }
            Action::CircleCreate => {
                require!(
                    circle.depth < MAX_CIRCLE_DEPTH,
                    LimitExceeded,
                    "circle depth would exceed {MAX_CIRCLE_DEPTH}"
                );
                require!(
                    self.map.list_circles().len() < MAX_CIRCLES,
                    LimitExceeded,
                    "the realm already has {MAX_CIRCLES} circles"
                );
            }
            Action::MessageEdit(message) => {
                require!(
                    message.author == signer,
                    NotAuthor,
                    "{signer} is not the author {}",
                    message.author
                );
            }
            Action::RecordPut { key, expected, hold_until, override_hold } => {
                self.check_policies(event.circle, *key, &facts.bundle.get_actor())?;
                let exists = check_record_write(candidate, circle, key, *expected, *override_hold)?;
                require!(
                    exists || self.map.get_record_count() < MAX_RECORDS,
                    LimitExceeded,
                    "the realm already has {MAX_RECORDS} records"
                );
                if open.protects_claims
                    && !override_hold
                    && (hold_until.is_some() || event.get_checked_commit().is_some())
                {
                    self.check_unclaimed(candidate, *key)?;
                }
                if settings.rules_version > 1 || event.transaction.is_some() {
                    self.check_max_hold(event, candidate.timestamp)?;
                }
            }
            Action::RecordDelete { key, expected, override_hold } => {
                self.check_policies(event.circle, *key, &facts.bundle.get_actor())?;
                let exists = check_record_write(candidate, circle, key, *expected, *override_hold)?;
                require!(exists, UnknownRecord, "record {key} does not exist");
            }
            Action::RecordCheck { key, expected } => {
                check_version(circle.records.get(key), key, *expected)?
            }
            Action::RecordProtect { key, .. } => {
                self.check_protection(candidate, *key, open.preceding_put)?
            }
            Action::RecordReserve { key, policy } => {
                self.check_reservation(candidate, *key, policy.is_some())?
            }
            Action::TaskClaim { task, .. }
            | Action::TaskExtend { task, .. }
            | Action::TaskRelease { task, .. } => self.check_task(candidate, task)?,
            Action::RealmCreate(_)
            | Action::RealmClose
            | Action::CircleSetMaxHold { .. }
            | Action::MessagePost
            | Action::MessageRedact(_) => {}
        }
        Ok(())
    }

    fn check_addition(&self, circle: &Circle, member: &Identity) -> Result<(), Rejection> {
        require!(
            !circle.members.contains_key(member),
            AlreadyMember,
            "{member} is already a member"
        );
        match circle.parent {
            Some(parent) => require!(
                self.get_membership(&parent, member).is_some(),
                NotParentMember,
                "{member} is not a member of the parent circle {parent}"
            ),
            None => require!(
                circle.members.len() < MAX_MEMBERS,
                LimitExceeded,
                "the realm already has {MAX_MEMBERS} members"
            ),
        }
        Ok(())
    }
}

fn check_transfer(
    settings: &RealmSettings,
    Transfer { station, tenure, .. }: &Transfer,
    is_accepted: bool,
) -> Result<(), Rejection> {
    require!(
        *station != settings.station,
        InvalidTransfer,
        "organization {station} is already the station"
    );
    require!(
        tenure.checked_sub(1) == Some(settings.tenure),
        InvalidTransfer,
        "tenure {tenure} does not follow tenure {}",
        settings.tenure
    );
    require!(
        is_accepted,
        InvalidTransfer,
        "the acceptance is not signed by organization {station}"
    );
    Ok(())
}

/// `new_role` is `None` for a removal.
fn check_role_change(
    circle: &Circle,
    member: &Identity,
    new_role: Option<Role>,
) -> Result<(), Rejection> {
    let membership = circle
        .members
        .get(member)
        .ok_or_else(|| reject!(UnknownMember, "{member} is not a member"))?;
    let loses_ownership = membership.role == Role::Owner && new_role != Some(Role::Owner);
    require!(
        !loses_ownership || circle.parent.is_some() || circle.owner_count > 1,
        LastOwner,
        "{member} is the realm's last owner"
    );
    Ok(())
}

fn format_version(version: ExpectedVersion) -> String {
    match version {
        ExpectedVersion::Any => "any".to_owned(),
        ExpectedVersion::Absent => "absent".to_owned(),
        ExpectedVersion::Exact(number) => number.to_string(),
    }
}

pub(super) fn check_version(
    record: Option<&Record>,
    key: &RecordKey,
    expected: ExpectedVersion,
) -> Result<(), Rejection> {
    let actual =
        record.map_or(ExpectedVersion::Absent, |record| ExpectedVersion::Exact(record.version));
    require!(
        expected == ExpectedVersion::Any || expected == actual,
        VersionConflict,
        "record {key} has version {}, expected {}",
        format_version(actual),
        format_version(expected)
    );
    Ok(())
}

/// Checks the expected version and the hold, and returns whether the record exists.
fn check_record_write(
    candidate: Candidate<'_>,
    circle: &Circle,
    key: &RecordKey,
    expected: ExpectedVersion,
    override_hold: bool,
) -> Result<bool, Rejection> {
    let record = circle.records.get(key);
    check_version(record, key, expected)?;
    if let Some(hold) = record.and_then(|record| record.hold.as_deref()) {
        require!(
            override_hold
                || candidate.timestamp >= hold.until
                || hold.holder == candidate.facts.bundle.get_actor(),
            RecordHeld,
            "record {key} is held until {} by agent {} of {}",
            hold.until,
            hold.holder.agent,
            hold.holder.identity
        );
    }
    Ok(record.is_some())
}
