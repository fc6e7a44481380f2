//! `realmlog post` and `realmlog message`.

use std::io::{BufRead, BufReader, ErrorKind, Read};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use encoding_rs::{Encoding, UTF_8};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use realmlog_client::{Client, Draft};
use realmlog_protocol::limits::MAX_BODY_BYTES;
use realmlog_protocol::{Action, CircleId, EventId, MessageReference, RealmId, reject, require};
use realmlog_tools::transactions::post_message;
use serde_json::json;
use tokio::sync::mpsc;

use super::Session;
use super::decoding::{DecodingReader, parse_encoding};
use super::input::{CirclePath, ContentSource};
use super::redaction::redact_events;

/// A line of this length exceeds a body, also without its byte order mark and line break.
const MAX_LINE_BYTES: u64 = MAX_BODY_BYTES as u64 + 6;
/// Lines in one request of `post --lines`.
const LINES_PER_REQUEST: usize = 1_024;

#[derive(Args)]
pub struct PostArguments {
    #[command(flatten)]
    circle: CirclePath,
    #[command(flatten)]
    content: ContentSource,
    /// Post each non-empty line of text as its own message, in order
    #[arg(long)]
    lines: bool,
    /// With --lines, convert the file from this encoding, such as utf-16le [default: utf-8]
    #[arg(long, requires = "lines", conflicts_with = "text", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// For 24 hours, a repetition with this key prints the first result and posts nothing
    #[arg(long, value_name = "KEY", conflicts_with = "lines")]
    idempotency_key: Option<String>,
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
    /// The realm's name, id or id prefix, or the path of one of its circles
    realm: String,
    /// The event id of the post
    event_id: EventId,
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (Command::Edit { post, .. } | Command::Redact(post)) = &command;
    let (realm, _) = client.resolve_circle(&post.realm).await?;
    let event = client.get_event(realm, post.event_id).await?.event;
    require!(
        event.action == Action::MessagePost,
        InvalidRequest,
        "event {} is a {}, not a message.post",
        event.event_id,
        event.action.get_name()
    );
    let message = MessageReference { author: event.author.get_identity(), post: event.event_id };
    let committed = match command {
        Command::Edit { content, .. } => {
            client.edit_message(realm, event.circle, message, content.read_content().await?).await?
        }
        Command::Redact(_) => match redact_events(&client, realm, &[event]).await?.pop() {
            Some(committed) => committed,
            None => {
                return session
                    .output
                    .print(&json!({ "erased_count": 1 }), "erased the message".to_owned());
            }
        },
    };
    session.output.print_commit(&committed)
}

pub async fn post_messages(arguments: PostArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (realm, circle) = arguments.circle.resolve(&client).await?;
    if !arguments.lines {
        let content = arguments.content.read_content().await?;
        let key = arguments.idempotency_key.as_deref();
        let seen_versions = session.create_seen_versions(false);
        let result =
            post_message(&client, &seen_versions, (realm, circle), content.into(), key).await?;
        return session.output.print_result(&result);
    }
    let (reader, (sender, lines)) =
        (arguments.content.open_reader()?, mpsc::channel(LINES_PER_REQUEST));
    std::thread::spawn(move || match arguments.encoding {
        Some(encoding) => read_lines(DecodingReader::new(reader, encoding), &sender),
        None => read_lines(reader, &sender),
    });
    let event_count = post_lines(&client, realm, circle, lines).await?;
    session
        .output
        .print(&json!({ "event_count": event_count }), format!("committed {event_count} messages"))
}

/// A line's number, and its content without the line break.
type Line = (usize, Result<Vec<u8>>);

/// Sends the non-empty lines until the input or the receiver ends. Blocks.
fn read_lines(reader: impl Read, sender: &mpsc::Sender<Line>) {
    let mut reader = BufReader::new(reader);
    for line_number in 1.. {
        let mut line = Vec::new();
        let line = match reader.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line) {
            Ok(0) => return,
            Ok(_) if line.len() as u64 == MAX_LINE_BYTES => {
                let error =
                    reject!(BodyTooLarge, "line {line_number} exceeds {MAX_BODY_BYTES} bytes");
                return drop(sender.blocking_send((line_number, Err(error.into()))));
            }
            Ok(_) => trim_line(line_number, line, reader.buffer().first()),
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                Err(reject!(InvalidRequest, "line {line_number}: {error}").into())
            }
            Err(error) => Err(error.into()),
        };
        if line.as_ref().is_ok_and(Vec::is_empty) {
            continue;
        }
        if sender.blocking_send((line_number, line)).is_err() {
            return;
        }
    }
}

/// Removes the line break and the first line's byte order mark, which must be that of UTF-8.
/// `next_byte` follows `line`, if it has arrived.
fn trim_line(line_number: usize, mut line: Vec<u8>, next_byte: Option<&u8>) -> Result<Vec<u8>> {
    line.pop_if(|byte| *byte == b'\n');
    line.pop_if(|byte| *byte == b'\r');
    if let (1, Some((encoding, mark_length))) = (line_number, Encoding::for_bom(&line)) {
        require!(
            encoding == UTF_8,
            InvalidRequest,
            "the input is {} text; save it as UTF-8, or pass --encoding",
            encoding.name()
        );
        line.drain(..mark_length);
    }
    // A line break of UTF-16 is LF and NUL, in either order.
    require!(
        ![line.first(), line.last(), next_byte].contains(&Some(&0)),
        InvalidRequest,
        "line {line_number} starts or ends with a NUL byte, as in UTF-16 text; save the input as UTF-8, or pass --encoding"
    );
    // UTF-16 text outside Latin-1 has no NUL byte before its first line break.
    require!(
        str::from_utf8(&line).is_ok(),
        InvalidRequest,
        "line {line_number} is not valid UTF-8, as in UTF-16 text; save the input as UTF-8, pass --encoding, or post binary data without --lines"
    );
    Ok(line)
}

/// Posts the lines as they arrive, so that the input can be an open pipe, and returns their number.
async fn post_lines(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    mut lines: mpsc::Receiver<Line>,
) -> Result<u64> {
    let style = ProgressStyle::with_template("{spinner} {pos} lines")?;
    let progress =
        ProgressBar::new_spinner().with_style(style).with_finish(ProgressFinish::AndClear);
    let mut chunk = Vec::new();
    while lines.recv_many(&mut chunk, LINES_PER_REQUEST).await > 0 {
        let (line_numbers, contents): (Vec<_>, Vec<_>) = chunk.drain(..).unzip();
        let (first_line, last_line) = (line_numbers[0], line_numbers[line_numbers.len() - 1]);
        let describe_failure = || format!("nothing was sent from line {first_line} on");
        let drafts =
            contents.into_iter().map(|line| Ok(Draft::new(circle, Action::MessagePost, line?)));
        let drafts = drafts.collect::<Result<_>>().with_context(describe_failure)?;
        let results = client.send_all(realm, drafts).await.with_context(describe_failure)?;
        for (line_number, result) in line_numbers.iter().zip(results) {
            result.with_context(|| format!("line {line_number} is the first that failed, and nothing was sent after line {last_line}"))?;
        }
        progress.inc(line_numbers.len() as u64);
    }
    Ok(progress.position())
}
