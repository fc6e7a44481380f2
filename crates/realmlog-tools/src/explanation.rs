//! Asks a node whether an action is allowed.

use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use realmlog_client::{Client, Explanation};
use realmlog_protocol::{
    Action, CircleId, EventId, ExpectedVersion, MessageReference, Permission, RealmId, RecordKey,
    Role, TaskAttempt, WritePolicy, reject,
};

/// The arguments of `realmlog explain`.
pub struct ExplanationQuery {
    pub path: String,
    pub action: ExplainedAction,
    pub key: Option<String>,
    pub person: Option<String>,
    pub role: Role,
    pub idempotency_key: Option<String>,
    /// The hold of a put or claim.
    pub hold: Option<Duration>,
}

#[derive(Clone, Copy)]
pub enum ExplainedAction {
    Permission(Permission),
    // These have no permission of their own.
    RecordCheck,
    RecordProtect,
    RecordReserve,
    CircleSetMaxHold,
    TaskClaim,
}

impl FromStr for ExplainedAction {
    type Err = <Permission as FromStr>::Err;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "record.check" => Ok(Self::RecordCheck),
            "record.protect" => Ok(Self::RecordProtect),
            "record.reserve" => Ok(Self::RecordReserve),
            "circle.set_max_hold" => Ok(Self::CircleSetMaxHold),
            "task.claim" => Ok(Self::TaskClaim),
            _ => name.parse().map(Self::Permission),
        }
    }
}

pub async fn fetch_explanation(
    client: &Client,
    arguments: &ExplanationQuery,
) -> Result<Explanation> {
    let (realm, circle) = match client.resolve_circle(&arguments.path).await {
        // A revoked or expired credential resolves no name, and gets the same answer for any realm.
        Err(error) if error.code().get_rule() == Some(5) => {
            return Ok(client.explain(RealmId::ZERO, CircleId::ZERO, None).await?);
        }
        result => result?,
    };
    let action = build_action(client, realm, circle, arguments).await?;
    let key = arguments.idempotency_key.as_deref();
    Ok(client.explain_with_key(realm, circle, action, key).await?)
}

async fn build_action(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    arguments: &ExplanationQuery,
) -> Result<Option<Action>> {
    let member = match &arguments.person {
        Some(reference) => client.resolve_person(reference).await?,
        None => client.credential().identity(),
    };
    let key = match &arguments.key {
        None => RecordKey::ZERO,
        Some(key) => match client.hash_record_key(realm, circle, key).await {
            // Without the circle's secret the dry run fails before it looks at the key.
            Err(error) if !error.is_retryable() => RecordKey::ZERO,
            result => result?,
        },
    };
    let (role, expected, override_hold) = (arguments.role, ExpectedVersion::Any, false);
    let message = MessageReference { author: member, post: EventId::ZERO };
    let hold_until = match arguments.hold {
        Some(hold) => Some(client.compute_hold_end(realm, hold).await?),
        None => None,
    };
    let permission = match arguments.action {
        ExplainedAction::Permission(permission) => permission,
        ExplainedAction::RecordCheck => return Ok(Some(Action::RecordCheck { key, expected })),
        ExplainedAction::RecordProtect => {
            return Ok(Some(Action::RecordProtect { key, policy: WritePolicy::default() }));
        }
        ExplainedAction::RecordReserve => {
            return Ok(Some(Action::RecordReserve { key, policy: Some(WritePolicy::default()) }));
        }
        ExplainedAction::CircleSetMaxHold => {
            return Ok(Some(Action::CircleSetMaxHold { max_hold_ms: 0 }));
        }
        ExplainedAction::TaskClaim => {
            let attempt = count_attempts(client, realm, circle, arguments).await?.saturating_add(1);
            let (task, hold_until) =
                (TaskAttempt { key, expected, attempt }, hold_until.unwrap_or(0));
            return Ok(Some(Action::TaskClaim { task, hold_until, is_last_attempt: false }));
        }
    };
    Ok(Some(match permission {
        Permission::Read => return Ok(None),
        Permission::RealmClose => Action::RealmClose,
        Permission::MemberAdd => Action::MemberAdd { member, role },
        Permission::MemberSetRole => Action::MemberSetRole { member, role },
        Permission::MemberRemove => Action::MemberRemove { member },
        Permission::MemberLeave => Action::MemberLeave,
        Permission::OrganizationRemove => {
            Action::OrganizationRemove { organization: member.organization }
        }
        Permission::CircleCreate => Action::CircleCreate,
        Permission::MessagePost => Action::MessagePost,
        Permission::MessageEdit => Action::MessageEdit(message),
        Permission::MessageRedact => Action::MessageRedact(message),
        Permission::RecordPut => Action::RecordPut { key, expected, hold_until, override_hold },
        Permission::RecordDelete => Action::RecordDelete { key, expected, override_hold },
        action @ (Permission::RealmCreate
        | Permission::RealmUpgrade
        | Permission::RealmTransfer) => {
            return Err(reject!(InvalidRequest, "{action} has no dry run in this command").into());
        }
    }))
}

async fn count_attempts(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    arguments: &ExplanationQuery,
) -> Result<u32> {
    let Some(key) = &arguments.key else { return Ok(0) };
    match client.get_record(realm, circle, key).await {
        Ok(record) => Ok(record.and_then(|it| it.task).map_or(0, |task| task.attempt_count)),
        // The dry run names the missing right.
        Err(error) if !error.is_retryable() => Ok(0),
        Err(error) => Err(error.into()),
    }
}
