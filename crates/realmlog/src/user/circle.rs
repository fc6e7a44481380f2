//! `realmlog circle`.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use realmlog_client::Client;
use realmlog_protocol::reject;
use realmlog_tools::results::list_paths;
use serde_json::json;

use super::Session;
use super::input::{CirclePath, parse_duration};
use crate::output::{format_table, shorten_id};

#[derive(Subcommand)]
pub enum Command {
    /// Create a circle with you as its owner
    Create {
        /// REALM/NAME, or REALM/PARENT/NAME for a nested circle
        path: String,
    },
    /// List the circles that you are in
    List {
        /// The realm's name, id or id prefix
        realm: String,
    },
    /// As an admin, limit how long a record can be held; the default is 31d
    SetMaxHold {
        #[command(flatten)]
        circle: CirclePath,
        #[arg(value_name = "DURATION", value_parser = parse_duration)]
        max_hold: Duration,
    },
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    match command {
        Command::Create { path } => create_circle(&path, &client, session).await,
        Command::SetMaxHold { circle, max_hold } => {
            let (realm, circle) = circle.resolve(&client).await?;
            session.output.print_commit(&client.set_max_hold(realm, circle, max_hold).await?)
        }
        Command::List { realm } => {
            let mut list = client.list_circles(client.resolve_realm(&realm).await?).await?;
            list.circles.iter_mut().for_each(|view| view.secret = None);
            let rows = list_paths(&list.circles).into_iter().map(|(path, view)| {
                [path, shorten_id(view.id), view.role.to_string(), view.readable.to_string()]
            });
            session.output.print(&list, format_table(["CIRCLE", "ID", "ROLE", "READABLE"], rows))
        }
    }
}

async fn create_circle(path: &str, client: &Client, session: &Session) -> Result<()> {
    let (parent_path, name) = path
        .rsplit_once('/')
        .ok_or_else(|| reject!(InvalidRequest, "{path:?} is not REALM/NAME"))?;
    let (realm, parent) = client.resolve_circle(parent_path).await?;
    let circle = client.create_circle(realm, parent, name).await?;
    session
        .output
        .print(&json!({ "realm": realm, "circle": circle }), format!("created circle {circle}"))
}
