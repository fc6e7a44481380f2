//! `realmlog audit events`: prints the events of an export offline.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use realmlog_audit::{
    ExportedBodyStatus, ExportedEvent, read_export_events, verify_export_with_head,
};
use realmlog_client::{BodyStatus, Content, find_message_reference, is_id_prefix};
use realmlog_protocol::{Actor, AgentId, CircleId, RealmId, require};
use serde_json::json;

use crate::audit_head::TrustedHead;
use crate::output::{Output, escape_text, format_content, format_time, shorten_id};
use crate::user::{ActionAndTimeFilter, describe_action};

#[derive(Args)]
pub struct Arguments {
    /// The export
    file: PathBuf,
    /// The realm's full id, from a source that you trust
    #[arg(long, value_name = "ID")]
    realm: RealmId,
    /// Only this circle: its id or id prefix, or REALM/CIRCLE/CHILD if the file has the bodies
    #[arg(long)]
    circle: Option<String>,
    /// Only events of this person and their agents: PERSON_ID, or a prefix of it
    #[arg(long, value_name = "PERSON")]
    author: Option<String>,
    #[command(flatten)]
    filter: ActionAndTimeFilter,
    #[command(flatten)]
    head: TrustedHead,
}

pub fn print_events(arguments: &Arguments, output: Output) -> Result<()> {
    let Arguments { file, realm, circle, author, filter, head } = arguments;
    let ActionAndTimeFilter { action, since, until } = filter;
    let mut input = File::open(file).with_context(|| format!("cannot open {}", file.display()))?;
    // A pass of its own, so that no event of another history is printed.
    let mut confirmed_report = None;
    if head.hash.is_some() {
        confirmed_report =
            Some(verify_export_with_head(*realm, head.hash, BufReader::new(&input))?);
        input.rewind()?;
    }
    let last_number = confirmed_report.as_ref().map(|report| head.find_confirmed_commit(report));
    let last_number = last_number.transpose()?.flatten().unwrap_or(u64::MAX);
    let (mut circle_ids, mut person_ids) = (BTreeSet::new(), BTreeSet::new());
    let report = read_export_events(*realm, BufReader::new(input), |event| {
        let is_in_circle = circle.as_ref().is_none_or(|reference| {
            // A name cannot capture a whole id.
            (reference.trim_end_matches('/') == event.circle_path
                && reference.parse::<CircleId>().is_err())
                || is_id_prefix(reference, event.circle)
        });
        // A person's id is derived from their organization's, so the suffix adds nothing.
        let is_by_author = author.as_ref().is_none_or(|reference| {
            is_id_prefix(
                reference.split('@').next().unwrap_or_default(),
                event.author.identity.person,
            )
        });
        circle_ids.extend((circle.is_some() && is_in_circle).then_some(event.circle));
        person_ids
            .extend((author.is_some() && is_by_author).then_some(event.author.identity.person));
        let is_selected = is_in_circle
            && event.position.commit_number <= last_number
            && circle_ids.len().max(person_ids.len()) <= 1
            && is_by_author
            && action.is_none_or(|action| action == event.action.get_filter())
            && since.is_none_or(|time| event.timestamp >= time)
            && until.is_none_or(|time| event.timestamp < time);
        if is_selected { print_event(*realm, event, output) } else { Ok(()) }
    })?;
    match &confirmed_report {
        Some(report) => head.check_export(report)?,
        None => output.print_notice(
            &json!({ "commit_hash": report.commit_hash, "is_head_confirmed": false }),
            format!("head: {}", head.format_head(report.commit_hash)),
        ),
    }
    require!(
        circle.is_none() || !circle_ids.is_empty(),
        NotFound,
        "the export has no circle {:?}",
        circle.as_deref().unwrap_or_default()
    );
    require!(
        author.is_none() || !person_ids.is_empty(),
        NotFound,
        "the export has no event by {:?}",
        author.as_deref().unwrap_or_default()
    );
    check_unambiguous("--circle", &circle_ids)?;
    check_unambiguous("--author", &person_ids)
}

fn check_unambiguous(option: &str, ids: &BTreeSet<impl ToString>) -> Result<()> {
    let texts = Vec::from_iter(ids.iter().map(ToString::to_string));
    require!(
        ids.len() <= 1,
        InvalidRequest,
        "{option} is ambiguous; use one of these ids: {}",
        texts.join(", ")
    );
    Ok(())
}

fn print_event(realm: RealmId, event: ExportedEvent, output: Output) -> Result<()> {
    let Actor { identity, agent } = event.author;
    let (agent, content) = (
        Some(agent).filter(|agent| *agent != AgentId::ZERO),
        event.content.map(|bytes| Content(bytes.into())),
    );
    let text = match event.body_status {
        ExportedBodyStatus::Omitted => "[omitted]".to_owned(),
        ExportedBodyStatus::Malformed => format_content(&content, BodyStatus::Malformed),
        _ => format_content(&content, BodyStatus::None),
    };
    let agent_suffix = agent.map(|agent| format!("/{}", shorten_id(agent))).unwrap_or_default();
    let columns = [
        event.position.to_string(),
        format_time(event.timestamp),
        event.circle_path.to_owned(),
        format!(
            "{}@{}{agent_suffix}",
            shorten_id(identity.person),
            shorten_id(identity.organization)
        ),
        event.action.get_name().to_owned(),
        describe_action(event.action, &event.key, text),
    ];
    let message = find_message_reference(event.action, event.event_id, identity);
    let value = json!({
        "position": columns[0],
        "event_id": event.event_id,
        "timestamp": event.timestamp,
        "circle": event.circle,
        "circle_path": event.circle_path,
        "author": { "organization": identity.organization, "person": identity.person, "agent": agent },
        "action": event.action,
        "message_id": message.map(|message| message.compute_message_id(realm, event.circle)),
        "body_status": event.body_status,
        "key": event.key,
        "content": content,
    });
    output.print(&value, escape_text(&columns.join("  ")))
}
