//! `realmlog circle`.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Subcommand;
use realmlog_client::{CircleView, Client};
use realmlog_protocol::{CircleDescriptor, reject};
use serde_json::json;

use super::Session;
use crate::output::{format_name, format_table, shorten_id};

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
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    match command {
        Command::Create { path } => create_circle(&path, &client, session).await,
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

/// Returns each circle with its path, in order of path. `circles` has parents first.
pub fn list_paths(circles: &[CircleView]) -> Vec<(String, &CircleView)> {
    let mut paths = BTreeMap::new();
    for view in circles {
        let name = format_name(
            &view.name.clone().filter(|name| CircleDescriptor::check_name(name).is_ok()),
            view.id,
        );
        let parent = view.parent.and_then(|parent| paths.get(&parent));
        let path = parent.map_or(name.clone(), |(parent_path, _)| format!("{parent_path}/{name}"));
        paths.insert(view.id, (path, view));
    }
    let mut paths = Vec::from_iter(paths.into_values());
    paths.sort_by(|(left, _), (right, _)| left.cmp(right));
    paths
}
