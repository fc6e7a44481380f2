//! `realmlog record`.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use realmlog_client::{BodyStatus, Client, Committed, Content, RecordView, RecordWrite};
use realmlog_protocol::{CircleId, ExpectedVersion, RealmId, reject};
use serde_json::Value;

use super::Session;
use super::input::{CirclePath, ContentSource, parse_duration};
use crate::output::{describe_commit, format_content, format_expiry, format_name, format_table};

/// Characters of a value that `record list` shows.
const PREVIEW_LENGTH: usize = 60;

#[derive(Subcommand)]
pub enum Command {
    /// Print a record's value after verifying its state proof
    Get(RecordReference),
    /// List a circle's records
    List {
        #[command(flatten)]
        circle: CirclePath,
        /// Only keys that start with this text
        #[arg(long, default_value = "", hide_default_value = true)]
        prefix: String,
    },
    /// Write a record, which releases your hold unless you pass --hold
    Put {
        #[command(flatten)]
        record: RecordReference,
        #[command(flatten)]
        value: ContentSource,
        #[command(flatten)]
        condition: Condition,
        /// Reserve the record for you for this long
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        hold: Option<Duration>,
    },
    /// Reserve a record that nobody else holds, and keep its value
    Claim {
        #[command(flatten)]
        record: RecordReference,
        /// How long the hold lasts
        #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
        hold: Duration,
    },
    /// Delete a record
    Delete {
        #[command(flatten)]
        record: RecordReference,
        #[command(flatten)]
        condition: Condition,
    },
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
    /// The version that the record must have: a number, `absent` or `any`
    #[arg(long, default_value = "any", value_name = "VERSION", value_parser = parse_version)]
    expect: ExpectedVersion,
    /// Ignore another holder; needs the admin role
    #[arg(long)]
    override_hold: bool,
}

impl Condition {
    fn with_hold(self, hold: Option<Duration>) -> RecordWrite {
        RecordWrite { expected: self.expect, hold, override_hold: self.override_hold }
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
    let client = session.create_client()?;
    let committed = match command {
        Command::Get(record) => return print_value(&record, &client, session).await,
        Command::List { circle, prefix } => {
            return list_records(&circle, &prefix, &client, session).await;
        }
        Command::Put { record, value, condition, hold } => {
            let (realm, circle) = record.circle.resolve(&client).await?;
            client
                .put_record(
                    realm,
                    circle,
                    &record.key,
                    value.read_content().await?,
                    condition.with_hold(hold),
                )
                .await?
        }
        Command::Claim { record, hold } => {
            claim_record(&client, record.circle.resolve(&client).await?, &record.key, None, hold)
                .await?
        }
        Command::Delete { record, condition } => {
            let (realm, circle) = record.circle.resolve(&client).await?;
            return session.output.print_commit(
                &client
                    .delete_record(realm, circle, &record.key, condition.with_hold(None))
                    .await?,
            );
        }
    };
    session.output.print(
        &describe_put(&committed),
        format!("committed version {}", committed.get_record_version()),
    )
}

pub fn describe_put(committed: &Committed) -> Value {
    let mut value = describe_commit(committed);
    value["version"] = committed.get_record_version().into();
    value
}

/// Writes a record's value back with a hold. `version` defaults to the one just read.
pub async fn claim_record(
    client: &Client,
    (realm, circle): (RealmId, CircleId),
    key: &str,
    version: Option<u64>,
    hold: Duration,
) -> Result<Committed> {
    let (view, value) = read_value(client, realm, circle, key).await?;
    if let Some(version) = version.filter(|version| *version != view.version) {
        return Err(reject!(
            VersionConflict,
            "record {key:?} has version {}, expected {version}",
            view.version
        )
        .into());
    }
    let write = RecordWrite { hold: Some(hold), ..ExpectedVersion::Exact(view.version).into() };
    Ok(client.put_record(realm, circle, key, value.0, write).await?)
}

async fn read_value(
    client: &Client,
    realm: RealmId,
    circle: CircleId,
    key: &str,
) -> Result<(RecordView, Content)> {
    let view = client
        .get_record(realm, circle, key)
        .await?
        .ok_or_else(|| reject!(NotFound, "record {key:?} does not exist"))?;
    let value = view.value.clone().ok_or_else(|| match view.body_status {
        BodyStatus::Malformed => {
            reject!(Malformed, "version {} of record {key:?} has a malformed body", view.version)
        }
        _ => reject!(NotFound, "the value of version {} of record {key:?} is gone", view.version),
    })?;
    Ok((view, value))
}

async fn print_value(record: &RecordReference, client: &Client, session: &Session) -> Result<()> {
    let (realm, circle) = record.circle.resolve(client).await?;
    let (view, value) = read_value(client, realm, circle, &record.key).await?;
    if session.output.json || io::stdout().is_terminal() {
        return session.output.print(&view, format_content(&view.value, view.body_status));
    }
    io::stdout().write_all(&value)?;
    Ok(io::stdout().flush()?)
}

async fn list_records(
    path: &CirclePath,
    prefix: &str,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let (realm, circle) = path.resolve(client).await?;
    let mut page = client.list_records(realm, circle, prefix).await?;
    page.records.sort_by(|left, right| left.key.cmp(&right.key));
    let rows = page.records.iter().map(|view| {
        let hold_end = view.hold.map(|hold| format_expiry(Some(hold.until))).unwrap_or_default();
        let value = format_content(&view.value, view.body_status);
        let ellipsis = if value.chars().count() > PREVIEW_LENGTH { "…" } else { "" };
        [
            format_name(&view.key, view.hashed_key),
            view.version.to_string(),
            hold_end,
            format!("{value:.PREVIEW_LENGTH$}{ellipsis}"),
        ]
    });
    session.output.print(&page, format_table(["KEY", "VERSION", "HOLD ENDS", "VALUE"], rows))
}
