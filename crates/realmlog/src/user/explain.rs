//! `realmlog explain`.

use anyhow::Result;
use clap::Args;
use realmlog_client::{Client, Explanation};
use realmlog_protocol::{
    Action, CircleId, EventId, ExpectedVersion, MessageReference, Permission, RealmId, RecordKey,
    Role, reject,
};

use super::Session;
use crate::output::{format_fields, format_name};

#[derive(Args)]
pub struct Arguments {
    /// REALM for its root circle, or REALM/CIRCLE/CHILD
    #[arg(value_name = "CIRCLE")]
    pub path: String,
    /// `read`, or an action such as message.post, record.put or member.add
    pub action: Permission,
    /// The record of a record action
    #[arg(long)]
    pub key: Option<String>,
    /// The subject of a member action, or the author of the message to edit or redact [default: you]
    #[arg(long)]
    pub person: Option<String>,
    /// The role that member.add or member.set_role gives
    #[arg(long, default_value = "writer")]
    pub role: Role,
}

/// Prints the explanation, and fails with the denial's exit status.
pub async fn run(arguments: Arguments, session: &Session) -> Result<()> {
    let explanation = fetch_explanation(&session.create_client()?, &arguments).await?;
    let Explanation { allowed, commit_number, rule, error, failing_link, remedy } =
        explanation.clone();
    let fields = [
        ("verdict", Some(if allowed { "allowed" } else { "denied" }.to_owned())),
        ("at commit", commit_number.map(|number| number.to_string())),
        ("rule", rule),
        (
            "failing link",
            failing_link
                .map(|link| format!("{} (grant {})", format_name(&link.name, link.id), link.id)),
        ),
        ("remedy", remedy),
    ];
    let text = format_fields(fields.into_iter().filter_map(|(label, value)| Some((label, value?))));
    session.output.print(&explanation, text)?;
    error.map_or(Ok(()), |error| Err(error.into()))
}

pub async fn fetch_explanation(client: &Client, arguments: &Arguments) -> Result<Explanation> {
    let (realm, circle) = match client.resolve_circle(&arguments.path).await {
        // A revoked or expired credential resolves no name, and gets the same answer for any realm.
        Err(error) if error.code().get_rule() == Some(5) => {
            return Ok(client.explain(RealmId::ZERO, CircleId::ZERO, None).await?);
        }
        result => result?,
    };
    let action = build_action(client, realm, circle, arguments).await?;
    Ok(client.explain(realm, circle, action).await?)
}

async fn build_action(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    arguments: &Arguments,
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
    Ok(Some(match arguments.action {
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
