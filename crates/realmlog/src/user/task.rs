//! `realmlog task`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use realmlog_client::{ClaimOptions, Client, DEFAULT_MAX_ATTEMPTS, TaskClaim};
use realmlog_protocol::{RealmId, reject};
use realmlog_tools::record_access::RecordAccess;
use realmlog_tools::tasks::{describe_task, parse_claim};
use realmlog_tools::transactions::TransactionAccess;
use serde_json::json;

use super::input::{CirclePath, parse_duration};
use super::transaction::read_operations;
use super::{Session, record};
use crate::output::{format_content, format_fields, format_table};

#[derive(Subcommand)]
pub enum Command {
    /// Hold the oldest free record of a prefix; exits with 4 if there is none
    ClaimNext {
        #[command(flatten)]
        queue: Queue,
        /// How long the hold lasts
        #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
        hold: Duration,
        /// The claims after which a task is dead
        #[arg(long, default_value_t = DEFAULT_MAX_ATTEMPTS, value_name = "N")]
        max_attempts: u32,
        /// Wait this long for a free task
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        wait: Option<Duration>,
    },
    /// Delete a claimed task, and commit other operations together with that
    Complete {
        #[command(flatten)]
        claim: ClaimReference,
        /// A JSON array of operations as for `realmlog transaction`, or `-` for standard input
        #[arg(long, short)]
        file: Option<PathBuf>,
    },
    /// Prolong a claim
    Extend {
        #[command(flatten)]
        claim: ClaimReference,
        /// How long the hold lasts from now
        #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = parse_duration)]
        hold: Duration,
    },
    /// End a claim without completing its task
    Release {
        #[command(flatten)]
        claim: ClaimReference,
        /// How long nobody can claim the task
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        delay: Option<Duration>,
    },
    /// List the tasks that have used all their attempts
    ListDead {
        #[command(flatten)]
        queue: Queue,
        /// The maximum number of tasks [default: all]
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
    },
    /// Queue a dead task again
    Retry {
        #[command(flatten)]
        circle: CirclePath,
        /// The task's key
        key: String,
    },
}

#[derive(Args)]
pub struct Queue {
    #[command(flatten)]
    circle: CirclePath,
    /// Only keys that start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
}

#[derive(Args)]
pub struct ClaimReference {
    #[command(flatten)]
    circle: CirclePath,
    /// The task's key
    key: String,
    /// The `claim` that `claim-next` has printed
    claim: String,
}

impl ClaimReference {
    async fn resolve_claim(self, client: &Client) -> Result<(RealmId, TaskClaim)> {
        let (realm, circle) = self.circle.resolve(client).await?;
        Ok((realm, parse_claim(circle, self.key, &self.claim)?))
    }
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let seen_versions = session.create_seen_versions(false);
    let access_records = |realm, circle| RecordAccess {
        client: &client,
        seen_versions: &seen_versions,
        realm,
        circle,
    };
    let print_key =
        |key: &str, text: &str| session.output.print(&json!({ "key": key }), text.to_owned());
    match command {
        Command::ClaimNext { queue: Queue { circle, prefix }, hold, max_attempts, wait } => {
            let (realm, circle) = circle.resolve(&client).await?;
            let options = ClaimOptions { hold, max_attempts, timeout: wait.unwrap_or_default() };
            let task = client.claim_next(realm, circle, &prefix, options).await?;
            let task = task
                .ok_or_else(|| reject!(NotFound, "no task with the prefix {prefix:?} is free"))?;
            access_records(realm, circle).observe_task_claim(&task);
            let document = describe_task(&task);
            let fields = [
                ("key", task.claim.key),
                ("claim", document["claim"].as_str().unwrap_or_default().to_owned()),
                ("value", format_content(&task.record.value, task.record.body_status)),
            ];
            session.output.print(&document, format_fields(fields))
        }
        Command::Complete { claim, file } => {
            let inputs = match file {
                Some(file) => read_operations(file).await?,
                None => Vec::new(),
            };
            let (realm, claim) = claim.resolve_claim(&client).await?;
            let access =
                TransactionAccess { client: &client, seen_versions: &seen_versions, realm };
            session
                .output
                .print(&access.complete_task(&claim, &inputs).await?, "completed".to_owned())
        }
        Command::Extend { claim, hold } => {
            let (realm, claim) = claim.resolve_claim(&client).await?;
            access_records(realm, claim.circle).extend_task(&claim, hold).await?;
            print_key(&claim.key, "extended")
        }
        Command::Release { claim, delay } => {
            let (realm, claim) = claim.resolve_claim(&client).await?;
            access_records(realm, claim.circle)
                .release_task(&claim, delay.unwrap_or_default())
                .await?;
            print_key(&claim.key, "released")
        }
        Command::ListDead { queue: Queue { circle, prefix }, limit } => {
            let (realm, circle) = circle.resolve(&client).await?;
            client.get_station_head(realm).await?;
            let records =
                client.list_dead_tasks(realm, circle, &prefix, limit.unwrap_or(usize::MAX)).await?;
            access_records(realm, circle).observe_dead_tasks(&records)?;
            let table = format_table(record::HEADER, records.iter().map(record::format_row));
            session.output.print(&json!({ "records": records }), table)
        }
        Command::Retry { circle, key } => {
            let (realm, circle) = circle.resolve(&client).await?;
            access_records(realm, circle).retry_task(&key).await?;
            print_key(&key, "queued again")
        }
    }
}
