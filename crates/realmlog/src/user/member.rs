//! `realmlog member` and `realmlog invite`.

use std::collections::BTreeSet;

use anyhow::Result;
use clap::{Args, Subcommand};
use realmlog_client::{CircleView, Client};
use realmlog_protocol::{Action, CircleId, Role, require};
use realmlog_tools::results::list_paths;
use serde_json::json;

use super::Session;
use super::input::CirclePath;
use crate::output::{format_author, format_table, shorten_id};

#[derive(Subcommand)]
pub enum Command {
    /// List a circle's members
    List(CirclePath),
    /// Add a member of the parent circle; see also `realmlog invite`
    Add {
        #[command(flatten)]
        member: MemberReference,
        /// reader, writer, admin or owner
        #[arg(long, default_value = "writer")]
        role: Role,
    },
    /// Change a member's role
    SetRole {
        #[command(flatten)]
        member: MemberReference,
        /// reader, writer, admin or owner
        role: Role,
    },
    /// Remove a member from a circle and its descendants
    Remove(MemberReference),
    /// Leave a circle and its descendants
    Leave(CirclePath),
}

#[derive(Args)]
pub struct MemberReference {
    #[command(flatten)]
    circle: CirclePath,
    /// PERSON in your organization, or PERSON@ORGANIZATION
    person: String,
}

#[derive(Args)]
pub struct InviteArguments {
    /// PERSON in your organization, or the PERSON_ID@ORGANIZATION that their `realmlog whoami` prints
    person: String,
    /// REALM, or circles of one realm as REALM/CIRCLE/CHILD
    #[arg(required = true, value_name = "CIRCLE")]
    circles: Vec<String>,
    /// The role in the listed circles: reader, writer, admin or owner
    #[arg(long, default_value = "writer")]
    role: Role,
    /// The role in the circles above them, which a member must also be in. Those that hold
    /// messages or records must be listed
    #[arg(long, default_value = "reader", value_name = "ROLE")]
    ancestor_role: Role,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (path, action) = match command {
        Command::List(path) => return list_members(&path, &client, session).await,
        Command::Leave(path) => (path, Action::MemberLeave),
        Command::Add { member: reference, role } => (
            reference.circle,
            Action::MemberAdd { member: client.resolve_new_member(&reference.person).await?, role },
        ),
        Command::SetRole { member: reference, role } => (
            reference.circle,
            Action::MemberSetRole { member: client.resolve_person(&reference.person).await?, role },
        ),
        Command::Remove(reference) => (
            reference.circle,
            Action::MemberRemove { member: client.resolve_person(&reference.person).await? },
        ),
    };
    let (realm, circle) = path.resolve(&client).await?;
    session.output.print_commit(&client.send(realm, circle, action, "").await?)
}

async fn list_members(path: &CirclePath, client: &Client, session: &Session) -> Result<()> {
    let (realm, circle) = path.resolve(client).await?;
    let list = client.list_members(realm, circle).await?;
    let rows = list.members.iter().map(|view| {
        let organization = view
            .member
            .organization_name
            .clone()
            .unwrap_or_else(|| view.member.organization.to_string());
        [
            format_author(&view.member),
            view.role.to_string(),
            format!("{}@{organization}", view.member.person),
        ]
    });
    session.output.print(&list, format_table(["MEMBER", "ROLE", "IDENTITY"], rows))
}

/// Adds the person wherever they are not yet a member, so repeating it is harmless.
pub async fn invite_person(arguments: InviteArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let member = client.resolve_new_member(&arguments.person).await?;
    let targets = client.resolve_circles(&arguments.circles).await?;
    let realm = targets[0].0;
    require!(
        targets.iter().all(|target| target.0 == realm),
        InvalidRequest,
        "the circles are in different realms"
    );
    let targets = Vec::from_iter(targets.into_iter().map(|(_, circle)| circle));
    let circles = select_with_ancestors(client.list_circles(realm).await?.circles, &targets);
    let added = client
        .invite_member(realm, &targets, member, arguments.role, arguments.ancestor_role)
        .await?;
    let (mut results, mut rows) = (Vec::new(), Vec::new());
    for (path, view) in list_paths(&circles) {
        let added_role = added.iter().find(|(circle, _)| *circle == view.id).map(|(_, role)| role);
        results.push(json!({ "circle": view.id, "path": path, "added_role": added_role }));
        rows.push([
            path,
            shorten_id(view.id),
            added_role.map_or("already a member".to_owned(), |role| format!("added as {role}")),
        ]);
    }
    session.output.print(
        &json!({ "member": member, "circles": results }),
        format_table(["CIRCLE", "ID", "RESULT"], rows),
    )
}

/// Keeps `targets` and their ancestors. `circles` has parents first.
fn select_with_ancestors(mut circles: Vec<CircleView>, targets: &[CircleId]) -> Vec<CircleView> {
    let mut selected = BTreeSet::from_iter(targets.iter().copied());
    for view in circles.iter().rev() {
        if selected.contains(&view.id) {
            selected.extend(view.parent);
        }
    }
    circles.retain(|view| selected.contains(&view.id));
    circles
}
