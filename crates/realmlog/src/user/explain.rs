//! `realmlog explain`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use realmlog_client::Explanation;
use realmlog_protocol::Role;
use realmlog_tools::explanation::{ExplainedAction, ExplanationQuery, fetch_explanation};

use super::Session;
use super::input::parse_duration;
use crate::output::{format_fields, format_name};

#[derive(Args)]
pub struct Arguments {
    /// REALM for its root circle, or REALM/CIRCLE/CHILD
    #[arg(value_name = "CIRCLE")]
    path: String,
    /// `read`, or an action such as message.post, record.put or member.add
    action: ExplainedAction,
    /// The record of a record action
    #[arg(long)]
    key: Option<String>,
    /// The subject of a member action, or the author of the message to edit or redact [default: you]
    #[arg(long)]
    person: Option<String>,
    /// The role that member.add or member.set_role gives
    #[arg(long, default_value = "writer")]
    role: Role,
    /// Also say whether you have used this idempotency key
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// The hold of record.put or task.claim
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    hold: Option<Duration>,
}

/// Prints the explanation, and fails with the denial's exit status.
pub async fn run(arguments: Arguments, session: &Session) -> Result<()> {
    let Arguments { path, action, key, person, role, idempotency_key, hold } = arguments;
    let query = ExplanationQuery { path, action, key, person, role, idempotency_key, hold };
    let explanation = fetch_explanation(&session.create_client()?, &query).await?;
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
