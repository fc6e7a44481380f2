//! `realmlog disk`: a node's disk use, by directory and by realm.

use anyhow::Result;
use clap::Args;
use indicatif::HumanBytes;
use realmlog_server::operator::DiskUsage;

use crate::output::{Output, format_fields, format_table, shorten_id};
use crate::setup::ConfigArgument;

#[derive(Args)]
pub struct Arguments {
    /// How many of the largest realms to list
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    limit: usize,
    #[command(flatten)]
    config: ConfigArgument,
}

pub async fn run(arguments: Arguments, json: bool) -> Result<()> {
    let mut usage: DiskUsage = arguments.config.connect()?.get("/operator/disk").await?;
    let format_bytes = |byte_count| HumanBytes(byte_count).to_string();
    let totals = format_fields([
        ("Raft log", format_bytes(usage.raft_bytes)),
        ("governed realms", format_bytes(usage.governed_bytes)),
        ("mirrored realms", format_bytes(usage.mirror_bytes)),
        ("other files", format_bytes(usage.other_bytes)),
        ("budget", format_bytes(usage.budget_bytes)),
        ("archive", format_bytes(usage.archived_bytes)),
        ("realm count", usage.realms.len().to_string()),
    ]);
    usage.realms.truncate(arguments.limit);
    let rows = usage.realms.iter().map(|realm| {
        [
            realm.realm.to_string(),
            if realm.is_governed { "local".to_owned() } else { shorten_id(realm.station) },
            realm.event_count.to_string(),
            format_bytes(realm.usage.commit_bytes),
            format_bytes(realm.usage.body_bytes),
        ]
    });
    let table = format_table(["REALM", "STATION", "EVENTS", "COMMITS", "BODIES"], rows);
    Output { json }.print(&usage, format!("{totals}\n\n{table}"))
}
