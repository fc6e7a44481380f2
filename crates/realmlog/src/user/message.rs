//! `realmlog post` and `realmlog message`.

use std::io::BufRead;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use realmlog_client::{Client, Draft};
use realmlog_protocol::{Action, CircleId, EventId, MessageReference, RealmId, require};
use serde_json::json;

use super::Session;
use super::input::{CirclePath, ContentSource};
use crate::output::create_progress_bar;

/// Lines in one request of `post --lines`.
const LINES_PER_REQUEST: usize = 1_024;

#[derive(Args)]
pub struct PostArguments {
    #[command(flatten)]
    circle: CirclePath,
    #[command(flatten)]
    content: ContentSource,
    /// Post each non-empty line as its own message, in order
    #[arg(long)]
    lines: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Replace the content of your message
    Edit {
        #[command(flatten)]
        post: PostReference,
        #[command(flatten)]
        content: ContentSource,
    },
    /// Erase a message and its edits; as a circle's admin, anyone's
    Redact(PostReference),
}

#[derive(Args)]
pub struct PostReference {
    /// The realm's name, id or id prefix
    realm: String,
    /// The event id of the post
    event_id: EventId,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (Command::Edit { post, .. } | Command::Redact(post)) = &command;
    let realm = client.resolve_realm(&post.realm).await?;
    let event = client.get_event(realm, post.event_id).await?.event;
    require!(
        event.action == Action::MessagePost,
        InvalidRequest,
        "event {} is a {}, not a message.post",
        event.event_id,
        event.action.get_permission()
    );
    let message = MessageReference { author: event.author.get_identity(), post: event.event_id };
    session.output.print_commit(&match command {
        Command::Edit { content, .. } => {
            client.edit_message(realm, event.circle, message, content.read_content()?).await?
        }
        Command::Redact(_) => client.redact_message(realm, event.circle, message).await?,
    })
}

pub async fn post_messages(arguments: PostArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (realm, circle) = arguments.circle.resolve(&client).await?;
    if !arguments.lines {
        let content = arguments.content.read_content()?;
        return session.output.print_commit(&client.post_message(realm, circle, content).await?);
    }
    let lines = read_lines(arguments.content.open_reader()?)?;
    post_lines(&client, realm, circle, &lines).await?;
    session.output.print(
        &json!({ "event_count": lines.len() }),
        format!("committed {} messages", lines.len()),
    )
}

/// Returns the non-empty lines with their numbers.
fn read_lines(reader: impl BufRead) -> Result<Vec<(usize, Vec<u8>)>> {
    let mut lines = Vec::new();
    for (line_number, line) in (1..).zip(reader.split(b'\n')) {
        let mut line = line?;
        line.pop_if(|byte| *byte == b'\r');
        if !line.is_empty() {
            lines.push((line_number, line));
        }
    }
    Ok(lines)
}

async fn post_lines(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    lines: &[(usize, Vec<u8>)],
) -> Result<()> {
    let progress = create_progress_bar(lines.len());
    for chunk in lines.chunks(LINES_PER_REQUEST) {
        let drafts =
            chunk.iter().map(|(_, line)| Draft::new(circle, Action::MessagePost, line.clone()));
        let (first_line, last_line) = (chunk[0].0, chunk[chunk.len() - 1].0);
        let results = client
            .send_all(realm, drafts.collect())
            .await
            .with_context(|| format!("nothing was sent from line {first_line} on"))?;
        for ((line_number, _), result) in chunk.iter().zip(results) {
            result.with_context(|| format!("line {line_number} is the first that failed, and nothing was sent after line {last_line}"))?;
        }
        progress.inc(chunk.len() as u64);
    }
    Ok(())
}
