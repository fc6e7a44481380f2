//! `realmlog realm`.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use realmlog_client::files::read_json_file;
use realmlog_client::{Client, OrganizationView, RealmList, RealmView};
use realmlog_protocol::{Action, OrganizationId, Predecessor, require};
use serde_json::json;

use super::Session;
use super::continuation::{self, ContinueArguments, Review};
use crate::output::{
    escape_text, format_fields, format_name, format_table, format_time, shorten_id,
};
use crate::station::TransferAcceptance;

#[derive(Subcommand)]
pub enum Command {
    /// Create a realm with you as its owner
    Create(CreateArguments),
    /// Accept an invitation, so that the realm's name resolves for you and your agents
    Accept {
        /// The realm's id or id prefix, or the name of one pending realm
        realm: String,
        /// Accept a successor that omits commits of the old realm, or otherwise differs from it
        #[arg(long)]
        allow_differences: bool,
    },
    /// Create or accept the successor of a realm whose station is gone, and copy your circles to it
    Continue(ContinueArguments),
    /// Show how a successor differs from your latest state of the realm that it continues
    Compare(RealmReference),
    /// List your realms and pending invitations
    List,
    /// Show a realm's head and settings
    Show(RealmReference),
    /// Stop a realm permanently; its history stays readable
    Close(RealmReference),
    /// Move a realm to newer rules
    Upgrade {
        #[command(flatten)]
        realm: RealmReference,
        /// The new rules version
        rules_version: u32,
    },
    /// Move a realm to the station that has accepted it
    Transfer {
        /// The file that the new station's operator wrote with `station accept-transfer`
        acceptance: PathBuf,
    },
    /// Remove every member of one organization
    RemoveOrganization {
        #[command(flatten)]
        realm: RealmReference,
        /// The organization's name or id
        organization: String,
    },
}

#[derive(Args)]
pub struct RealmReference {
    /// The realm's name, id or id prefix
    realm: String,
}

#[derive(Args)]
pub struct CreateArguments {
    /// A name that none of your realms has
    name: String,
    /// The organization that orders the realm [default: yours]
    #[arg(long, value_name = "ORGANIZATION")]
    station: Option<String>,
    /// Record that the new realm continues this one from its current head
    #[arg(long, value_name = "REALM")]
    predecessor: Option<String>,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (reference, action) = match command {
        Command::Create(arguments) => return create_realm(arguments, &client, session).await,
        Command::Accept { realm, allow_differences } => {
            return accept_realm(&realm, allow_differences, &client, session).await;
        }
        Command::Continue(arguments) => {
            return continuation::continue_realm(arguments, &client, session).await;
        }
        Command::Compare(reference) => {
            return continuation::compare_realms(&reference.realm, &client, session).await;
        }
        Command::List => return list_realms(&client, session).await,
        Command::Show(reference) => return show_realm(&reference.realm, &client, session).await,
        Command::Close(reference) => (reference, Action::RealmClose),
        Command::Upgrade { realm, rules_version } => {
            (realm, Action::RealmUpgrade { rules_version })
        }
        Command::Transfer { acceptance } => {
            return transfer_realm(read_json_file(&acceptance)?, &client, session).await;
        }
        Command::RemoveOrganization { realm, organization } => {
            let organization = client.resolve_organization(&organization).await?;
            let realm = client.resolve_realm(&realm.realm).await?;
            return session
                .output
                .print_commit(&client.remove_organization(realm, organization).await?);
        }
    };
    let realm = client.resolve_realm(&reference.realm).await?;
    session.output.print_commit(&client.send(realm, realm.get_root_circle(), action, "").await?)
}

async fn transfer_realm(
    TransferAcceptance { realm, transfer }: TransferAcceptance,
    client: &Client,
    session: &Session,
) -> Result<()> {
    const NOTE_DELAY: Duration = Duration::from_secs(5);
    let realm = client.resolve_realm(&realm.to_string()).await?;
    let action = Action::RealmTransfer(Box::new(transfer));
    let mut commit = pin!(client.send(realm, realm.get_root_circle(), action, ""));
    let result = match tokio::time::timeout(NOTE_DELAY, &mut commit).await {
        Ok(result) => result,
        Err(_) => {
            if std::io::stderr().is_terminal() {
                eprintln!("waiting for the new station's copy; the realm takes commits meanwhile");
            }
            commit.await
        }
    };
    session.output.print_commit(&result?)
}

async fn create_realm(
    arguments: CreateArguments,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let name = &arguments.name;
    let has_name = |view: &RealmView| !view.is_pending && view.name.as_ref() == Some(name);
    let is_taken = client.find_realms(name).await?.iter().any(has_name);
    require!(!is_taken, InvalidRequest, "you are already in a realm named {name:?}");
    let station = match &arguments.station {
        Some(reference) => client.resolve_organization(reference).await?,
        None => client.credential().organization_id(),
    };
    let realm = match &arguments.predecessor {
        None => client.create_realm(name, station).await?,
        Some(reference) => {
            let realm = client.resolve_realm(reference).await?;
            // A successor is also the remedy for a station that is gone or misbehaves.
            if let Err(error) = client.get_station_head(realm).await {
                let reason = escape_text(&error.to_string()).to_string();
                eprintln!("continuing from this node's head, which may be behind: {reason}");
            }
            let head = client.get_realm(realm).await?.head;
            let predecessor = Predecessor {
                realm,
                commit_number: head.commit_number,
                state_digest: head.state_digest,
            };
            client.create_successor_realm(name, station, predecessor).await?
        }
    };
    session.output.print(&json!({ "realm": realm }), format!("created realm {realm}"))
}

async fn accept_realm(
    reference: &str,
    allow_differences: bool,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let (view, directory) =
        tokio::try_join!(client.find_invitation(reference), client.list_organizations())?;
    let view = continuation::accept_realm(client, view.id, allow_differences, session).await?;
    let station = format_organization(&directory, view.head.station);
    let text = format!("accepted realm {}, whose station is {station}", view.id);
    if view.settings.predecessor.is_some()
        && let Ok(review) = Review::read(client, view.id).await
    {
        return session
            .output
            .print(&review.build_json(), format!("{}\n{text}", review.format_text()));
    }
    session.output.print(&json!({ "realm": view.id }), text)
}

async fn list_realms(client: &Client, session: &Session) -> Result<()> {
    let (RealmList { realms, is_incomplete, .. }, directory) =
        tokio::try_join!(client.get_realm_list(), client.list_organizations())?;
    let rows = realms.iter().map(
        |RealmView {
             id,
             name,
             is_pending,
             role,
             head,
             settings,
             stop_reason,
             stall_reason,
             successor,
         }| {
            let state = match stop_reason {
                _ if *is_pending => "pending",
                _ if successor.is_some() => "continued",
                Some(_) => "stopped",
                None if stall_reason.is_some() => "stalled",
                None if settings.closed => "closed",
                None => "open",
            };
            let station = format_organization(&directory, head.station);
            [
                name.clone().unwrap_or_default(),
                shorten_id(id),
                role.to_string(),
                station,
                state.to_owned(),
                head.event_count.to_string(),
            ]
        },
    );
    let mut table = format_table(["NAME", "ID", "ROLE", "STATION", "STATE", "EVENTS"], rows);
    for RealmView { id, stop_reason, stall_reason, .. } in &realms {
        let stop_reason = stop_reason.as_ref().map(|reason| &reason.message);
        if let Some(reason) = stop_reason.or(stall_reason.as_ref()) {
            table += &format!("\n{}: {}", shorten_id(id), escape_text(reason));
        }
    }
    if is_incomplete {
        table += "\nthe list may be incomplete: the node is still fetching or confirming realms";
    }
    session.output.print(&json!({ "realms": realms, "is_incomplete": is_incomplete }), table)
}

async fn show_realm(reference: &str, client: &Client, session: &Session) -> Result<()> {
    let realm = client.resolve_realm(reference).await?;
    let (view, directory) = tokio::try_join!(client.get_realm(realm), client.list_organizations())?;
    let RealmView { head, settings, .. } = view;
    let fields = [
        ("name", view.name.clone().unwrap_or_default()),
        ("id", realm.to_string()),
        ("pending", view.is_pending.to_string()),
        ("your role", view.role.to_string()),
        ("station", format_organization(&directory, head.station)),
        ("rules version", settings.rules_version.to_string()),
        ("closed", settings.closed.to_string()),
        ("events", head.event_count.to_string()),
        ("commit", format!("{} at {}", head.commit_number, format_time(head.timestamp))),
        ("commit hash", head.commit_hash.to_string()),
        ("state digest", head.state_digest.to_string()),
    ];
    let predecessor = settings.predecessor.map(|Predecessor { realm, commit_number, .. }| {
        ("continues", format!("{realm} at commit {commit_number}"))
    });
    let stop_reason = view.stop_reason.as_ref().map(|reason| ("stopped", reason.message.clone()));
    let stall_reason = view.stall_reason.clone().map(|reason| ("stalled", reason));
    let successor = view.successor.map(|realm| ("continued in", realm.to_string()));
    let fields = fields
        .into_iter()
        .chain(predecessor)
        .chain(successor)
        .chain(stop_reason)
        .chain(stall_reason);
    session.output.print(&view, format_fields(fields))
}

pub fn format_organization(directory: &[OrganizationView], id: OrganizationId) -> String {
    format_name(&directory.iter().find(|view| view.id == id).map(|view| view.name.clone()), id)
}
