//! `realmlog person restored`.

use anyhow::Result;
use realmlog_client::Client;

use super::Session;
use crate::output::{format_author, format_table};

/// Prints what the last recovery may have reverted for the caller and, with `is_confirmed`, confirms it.
pub async fn review_restored_state(
    is_confirmed: bool,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let state = client.get_restored_state().await?;
    let Some(key_epoch) = state.key_epoch else {
        return session.output.print(&state, "no recovery needs your confirmation");
    };
    if state.is_incomplete {
        eprintln!("warning: this node lacks some of your realms, so the list may omit them");
    }
    let labels = state
        .labels
        .iter()
        .map(|view| ["label".into(), format_author(view), view.get_identity().to_string()]);
    let names = state
        .display_names
        .iter()
        .map(|name| ["display name".into(), name.text.clone(), name.realm.to_string()]);
    let realms = state.pending_realms.iter().map(|view| {
        ["pending realm".into(), view.name.clone().unwrap_or_default(), view.id.to_string()]
    });
    let table = format_table(["KIND", "NAME", "ID"], labels.chain(names).chain(realms));
    let conclusion = match is_confirmed {
        true => {
            client.confirm_restored_state(key_epoch).await?;
            "confirmed: these labels and names are in effect, and these realms stay pending"
        }
        false => {
            "your organization's recovery may have lost later changes of these; correct them with \
             `person label`, `person share-name` and `realm accept`, then repeat this with --confirm"
        }
    };
    session.output.print(&state, format!("{table}\n{conclusion}"))
}
