//! `realmlog record`.

use std::io::{self, BufRead, BufReader, IsTerminal, Seek, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use realmlog_client::{ListingChanges, OriginStatus, RecordListQuery, RecordPage, RecordView};
use realmlog_protocol::{EventId, ExpectedVersion};
use realmlog_tools::policies::format_policy;
use realmlog_tools::record_access::{ClaimOptions, RecordAccess, WriteOptions, require_value};
use realmlog_tools::results::describe_put;
use serde_json::json;
use tempfile::SpooledTempFile;

use super::Session;
use super::input::{CirclePath, ContentSource, parse_duration};
use super::listing::ListingPrinter;
use super::policy::PolicyOptions;
use super::redaction::erase_record_values;
use crate::output::{format_author, format_content, format_expiry, format_name};

/// Characters of a value that `record list` shows.
const PREVIEW_LENGTH: usize = 60;
pub(super) const HEADER: [&str; 5] = ["KEY", "VERSION", "AUTHOR", "HOLD ENDS", "VALUE"];
/// A longer listing waits in an unnamed temporary file.
const MAX_SPOOL_MEMORY_BYTES: usize = 16 << 20;
const SPOOL_ERROR: &str =
    "cannot buffer the listing in a temporary file; set TMPDIR, or pass --limit";

#[derive(Subcommand)]
pub enum Command {
    /// Print a record's value after verifying its state proof
    Get(RecordReference),
    /// List a circle's records in key order
    List {
        #[command(flatten)]
        circle: CirclePath,
        /// Only keys that start with this text
        #[arg(long, default_value = "", hide_default_value = true)]
        prefix: String,
        /// The maximum number of records [default: all]
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
        /// Continue the listing that printed this token
        #[arg(long, value_name = "TOKEN")]
        after: Option<EventId>,
    },
    /// Write a record, which releases your hold unless you pass --hold
    Put {
        #[command(flatten)]
        record: RecordReference,
        #[command(flatten)]
        value: ContentSource,
        #[command(flatten)]
        condition: Condition,
        /// Hold the record for you for this long
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        hold: Option<Duration>,
        #[command(flatten)]
        policy: PolicyOptions,
        /// Leave the record open to all writers, and keep the right to restrict them with a later put
        #[arg(long, conflicts_with = "policy")]
        any_writer: bool,
    },
    /// As an admin, restrict who may write a key before its record exists; without options, show that
    Reserve {
        #[command(flatten)]
        record: RecordReference,
        #[command(flatten)]
        policy: PolicyOptions,
        /// End the reservation
        #[arg(long, conflicts_with = "policy")]
        remove: bool,
    },
    /// Hold a record that nobody holds, and keep its value
    Claim {
        #[command(flatten)]
        record: RecordReference,
        /// How long the hold lasts
        #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
        hold: Duration,
        /// The version that the record must have
        #[arg(long, value_name = "VERSION")]
        expect: Option<u64>,
        /// Continue your claim, if nobody has written the record since
        #[arg(long)]
        extend: bool,
    },
    /// Delete a record
    Delete {
        #[command(flatten)]
        record: RecordReference,
        #[command(flatten)]
        condition: Condition,
    },
    /// Erase the replaced and deleted values of a record; if it is immutable or its realm is closed, also its last value
    Erase(RecordReference),
}

#[derive(Args)]
pub struct RecordReference {
    #[command(flatten)]
    circle: CirclePath,
    /// The record's key
    key: String,
}

#[derive(Args)]
pub struct Condition {
    /// The version that the record must have: a number, `absent`, or `any` to overwrite [default:
    /// the version that --worker last read or claimed; any for a record that was never read]
    #[arg(long, value_name = "VERSION", value_parser = parse_version)]
    expect: Option<ExpectedVersion>,
    /// Ignore another holder; needs the admin role
    #[arg(long)]
    override_hold: bool,
}

impl Condition {
    fn with_hold(self, hold: Option<Duration>) -> WriteOptions {
        WriteOptions {
            expected: self.expect,
            hold,
            override_hold: self.override_hold,
            protection: None,
        }
    }
}

fn parse_version(text: &str) -> Result<ExpectedVersion, &'static str> {
    match text {
        "any" => Ok(ExpectedVersion::Any),
        "absent" => Ok(ExpectedVersion::Absent),
        _ => text
            .parse()
            .map(ExpectedVersion::Exact)
            .map_err(|_| "expected a number, `absent` or `any`"),
    }
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let (client, seen_versions) = (session.create_client()?, session.create_seen_versions(false));
    let (Command::List { circle, .. }
    | Command::Get(RecordReference { circle, .. })
    | Command::Erase(RecordReference { circle, .. })
    | Command::Put { record: RecordReference { circle, .. }, .. }
    | Command::Reserve { record: RecordReference { circle, .. }, .. }
    | Command::Claim { record: RecordReference { circle, .. }, .. }
    | Command::Delete { record: RecordReference { circle, .. }, .. }) = &command;
    let (realm, circle) = circle.resolve(&client).await?;
    let access = RecordAccess { client: &client, seen_versions: &seen_versions, realm, circle };
    let committed = match command {
        Command::Get(record) => return print_value(&access, &record.key, session).await,
        Command::Erase(record) => {
            let count = erase_record_values(&client, realm, circle, &record.key).await?;
            return session
                .output
                .print(&json!({ "erased_count": count }), format!("erased {count} values"));
        }
        Command::List { prefix, limit, after, .. } => {
            let query = RecordListQuery { prefix: Some(prefix), after, limit, min_commit: None };
            return list_records(&access, &query, session).await;
        }
        Command::Put { record, value, condition, hold, policy, any_writer } => {
            let value = value.read_content().await?.into();
            let protection =
                policy.resolve_policy(&client).await?.or(any_writer.then(Default::default));
            let options = WriteOptions { protection, ..condition.with_hold(hold) };
            access.write_record(&record.key, Some(value), options).await?
        }
        Command::Reserve { record, policy, remove } => {
            let policy = policy.resolve_policy(&client).await?;
            if policy.is_some() || remove {
                let committed = client.reserve_record(realm, circle, &record.key, policy).await?;
                return session.output.print_commit(&committed);
            }
            let reservation = client.get_reservation(realm, circle, &record.key).await?;
            let text = reservation
                .as_ref()
                .map_or("not reserved".to_owned(), |it| format_policy(&it.policy));
            return session.output.print(&json!({ "reservation": reservation }), text);
        }
        Command::Claim { record, hold, expect, extend } => {
            let options = ClaimOptions { expected: expect, hold, is_extension: extend };
            access.claim_record(&record.key, options).await?.0
        }
        Command::Delete { record, condition } => {
            let committed =
                access.write_record(&record.key, None, condition.with_hold(None)).await?;
            return session.output.print_commit(&committed);
        }
    };
    session.output.print(
        &describe_put(&committed),
        format!("committed version {}", committed.get_record_version()),
    )
}

async fn print_value(access: &RecordAccess<'_>, key: &str, session: &Session) -> Result<()> {
    let is_formatted = session.output.json || io::stdout().is_terminal();
    let print_view = |view: &RecordView| {
        session.output.print(view, format_content(&view.value, view.body_status))
    };
    let (view, value) = match access.get_record(key).await? {
        // An erased value leaves the author and the digest.
        Some(view) if is_formatted && view.is_immutable() => return print_view(&view),
        view => require_value(key, view)?,
    };
    if is_formatted {
        return print_view(&view);
    }
    crate::standard_output::write_bytes(value.to_vec())
}

/// Prints nothing before the last page has arrived, since a transaction can change the earlier ones.
async fn list_records(
    access: &RecordAccess<'_>,
    query: &RecordListQuery,
    session: &Session,
) -> Result<()> {
    access.wait_for_latest_claim().await?;
    let mut listing = spool_listing(access, query).await?;
    if listing.lacks_claim {
        listing = spool_listing(access, query).await?;
    }
    let SpooledListing { mut file, summary, mut changes, .. } = listing;
    let mut printer = ListingPrinter::new(session.output, "records", HEADER);
    file.rewind().context(SPOOL_ERROR)?;
    let mut lines = BufReader::new(file).lines().peekable();
    while let Some(line) = lines.next() {
        let mut records = serde_json::from_str(&line.context(SPOOL_ERROR)?)?;
        changes.apply_changes(&mut records, lines.peek().is_none());
        access.observe_records(&records, query.prefix.as_deref(), summary.head.get_cursor())?;
        printer.print_items(&records, format_row)?;
    }
    if query.after.is_none() && summary.next.is_none() {
        access.observe_complete_listing(query.prefix.as_deref(), summary.head.get_cursor())?;
    }
    let hint = summary.next.map(|token| format!("For more records, pass --after {token}"));
    printer.finish_listing(&summary, hint)
}

struct SpooledListing {
    /// One line of JSON with the records of each page.
    file: SpooledTempFile,
    summary: RecordPage,
    changes: ListingChanges,
    /// Whether a page predates a claim of this worker, which the node has by now.
    lacks_claim: bool,
}

async fn spool_listing(
    access: &RecordAccess<'_>,
    query: &RecordListQuery,
) -> Result<SpooledListing> {
    let limit = query.limit.unwrap_or(usize::MAX);
    let mut listing = access.client.begin_record_listing(access.realm, access.circle, query, limit);
    let (mut file, mut lacks_claim) = (SpooledTempFile::new(MAX_SPOOL_MEMORY_BYTES), false);
    while let Some(records) = listing.read_page().await? {
        let versions =
            records.iter().filter_map(|view| Some((view.key.as_deref()?, Some(view.version))));
        lacks_claim |= access.wait_for_claims(versions).await?;
        let line = serde_json::to_string(&records)? + "\n";
        file.write_all(line.as_bytes()).context(SPOOL_ERROR)?;
    }
    let (summary, changes) = listing.finish_listing().await?;
    Ok(SpooledListing { file, summary, changes, lacks_claim })
}

fn format_record_author(view: &RecordView) -> String {
    let author = view.author.as_ref().map(format_author).unwrap_or_default();
    let Some(origin) = &view.origin else { return author };
    let original_author = origin.author.as_ref().map(format_author).unwrap_or_default();
    match origin.status {
        OriginStatus::Verified => format!("{original_author} (copied by {author})"),
        OriginStatus::Superseded => format!("{original_author} (superseded, copied by {author})"),
        OriginStatus::Unverified => format!("unverified (copied by {author})"),
        OriginStatus::Invalid => format!("{author} (false citation)"),
    }
}

pub(super) fn format_row(view: &RecordView) -> [String; 5] {
    let hold_end = view.hold.map(|hold| format_expiry(Some(hold.until))).unwrap_or_default();
    let value = format_content(&view.value, view.body_status);
    let ellipsis = if value.chars().count() > PREVIEW_LENGTH { "…" } else { "" };
    [
        format_name(&view.key, view.hashed_key),
        view.version.to_string(),
        format_record_author(view),
        hold_end,
        format!("{value:.PREVIEW_LENGTH$}{ellipsis}"),
    ]
}
