//! The archives of a local run: one directory per organization, behind a symbolic link.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use realmlog_protocol::RealmId;
use realmlog_testkit::{Node, Organization, retry_until_ok};
use serde_json::{Value, json};

use crate::deployment::{LIVENESS_TIMEOUT, list_files};

const ABSENT_TARGET: &str = "absent";

/// Returns the `[archive]` table of the nodes of the organization `name`.
pub fn format_archive_table(name: &str) -> String {
    format!("[archive]\ndirectory = \"../{name}-archive-link\"\ninterval = \"500ms\"\n")
}

/// Returns the directory of the objects, which exists only if `organization` has an archive.
pub fn get_archive_directory(organization: &Organization) -> PathBuf {
    organization.node(0).directory().with_file_name(format!("{}-archive", organization.name()))
}

pub fn create_archive(organization: &Organization) -> Result<()> {
    fs::create_dir(get_archive_directory(organization))?;
    set_archive_available(organization, true).map(drop)
}

/// Points the link at the archive or at nothing, which also fails the requests in progress.
/// Returns whether `organization` has an archive.
pub fn set_archive_available(organization: &Organization, is_available: bool) -> Result<bool> {
    let directory = get_archive_directory(organization);
    if !directory.exists() {
        return Ok(false);
    }
    let link = directory.with_file_name(format!("{}-archive-link", organization.name()));
    let new_link = link.with_extension("new");
    symlink(if is_available { directory } else { ABSENT_TARGET.into() }, &new_link)?;
    fs::rename(new_link, link)?;
    Ok(true)
}

/// Lists the `commits` objects of uploads that have not written a manifest, and so have added no volume.
pub fn list_unfinished_uploads(organization: &Organization) -> Vec<PathBuf> {
    let mut paths = list_files(&get_archive_directory(organization));
    paths.retain(|path| {
        path.extension().is_some_and(|part| part == "commits")
            && ["manifest", "manifest-copy"].iter().all(|part| !path.with_extension(part).exists())
    });
    paths
}

/// Returns, per realm, the last archived commit that the station's log lacks.
pub async fn list_unrecovered_commits(node: &Node) -> Result<Vec<(RealmId, u64)>> {
    let request = json!({"removes_unlisted": false});
    let mut report: Value =
        node.operator().post("/operator/archive/verification", &request).await?;
    let ranges: BTreeMap<RealmId, [u64; 2]> =
        serde_json::from_value(report["lost_commits"].take())?;
    Ok(ranges.into_iter().map(|(realm, [_, last])| (realm, last)).collect())
}

/// Fails if a volume is damaged. Removes the objects that a restore has left unlisted, as an
/// operator does. Returns the number of archived events.
pub async fn verify_archive(organization: &Organization) -> Result<u64> {
    let (operator, request) = (organization.node(0).operator(), json!({"removes_unlisted": true}));
    let verify = || operator.post("/operator/archive/verification", &request);
    let report: Value = retry_until_ok(LIVENESS_TIMEOUT, verify).await?;
    ensure!(
        report["damaged_volume_count"] == 0,
        "the archive of {} is damaged: {}",
        organization.name(),
        report["errors"]
    );
    report["event_count"].as_u64().context("the archive report has no event_count")
}
