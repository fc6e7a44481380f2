//! Asks a node whether an action is allowed.

use std::str::FromStr;

use anyhow::Result;
use realmlog_client::{Client, Explanation};
use realmlog_protocol::{
    Action, CircleId, EventId, ExpectedVersion, MessageReference, Permission, RealmId, RecordKey,
    Role, reject,
};

/// The arguments of `realmlog explain`.
pub struct ExplanationQuery {
    pub path: String,
    pub action: ExplainedAction,
    pub key: Option<String>,
    pub person: Option<String>,
    pub role: Role,
    pub idempotency_key: Option<String>,
}

#[derive(Clone, Copy)]
pub enum ExplainedAction {
    Permission(Permission),
    /// It has no permission of its own.
    RecordCheck,
}

impl FromStr for ExplainedAction {
    type Err = <Permission as FromStr>::Err;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "record.check" => Ok(Self::RecordCheck),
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
    let ExplainedAction::Permission(permission) = arguments.action else {
        return Ok(Some(Action::RecordCheck { key, expected }));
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
        Permission::RecordPut => {
            Action::RecordPut { key, expected, hold_until: None, override_hold }
        }
        Permission::RecordDelete => Action::RecordDelete { key, expected, override_hold },
        action @ (Permission::RealmCreate
        | Permission::RealmUpgrade
        | Permission::RealmTransfer) => {
            return Err(reject!(InvalidRequest, "{action} has no dry run in this command").into());
        }
    }))
}
