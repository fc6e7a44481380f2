//! Erases redacted and expired bodies, and those of former realms, from the ledgers and Raft segments that a recovery
//! of this node has preserved. Everything else in them stays, since it may have no other copy.

use std::collections::BTreeSet;
use std::error::Error;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use realmlog_consensus::list_unverified_payloads;
use realmlog_ledger::{LedgerError, Ledgers};
use realmlog_protocol::{Body, Commit, Event, RealmId, Timestamp, encode};

use crate::machine::{Command, Proposal, RecordKey, decode_parts};
use crate::node::Node;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// The pause after a pass, in multiples of its duration.
const PAUSE_FACTOR: u32 = 10;

/// Makes a pass over `preserved_directory` after each change of its content or of what is erased.
pub(crate) async fn repeat_erasure(node: Arc<Node>, preserved_directory: PathBuf) {
    let mut finished = None;
    loop {
        let (start, ledgers, root) =
            (Instant::now(), node.ledgers.clone(), preserved_directory.clone());
        let former_realms = list_former_realms(&node);
        let run_pass = move || -> Result<_> {
            let directories = list_paths(&root)?;
            let version = directories.first().and_then(|_| ledgers.compute_erasure_version());
            let has_work = version.is_some() || !former_realms.is_empty();
            let progress = has_work.then_some((version, former_realms, directories));
            if let Some((_, former_realms, directories)) =
                progress.as_ref().filter(|_| progress != finished)
            {
                let results =
                    directories.iter().map(|it| erase_in_directory(&ledgers, former_realms, it));
                results.fold(Ok(()), Result::and)?;
            }
            Ok(progress)
        };
        let Ok(result) = tokio::task::spawn_blocking(run_pass).await else { return };
        let log_error = |error| tracing::warn!(%error, "cannot erase bodies in preserved/");
        finished = result.map_err(log_error).ok().flatten();
        tokio::time::sleep(POLL_INTERVAL.max(start.elapsed() * PAUSE_FACTOR)).await;
    }
}

/// Lists the realms that the station has transferred and of which its organization is no member. This
/// node receives none of their redactions. A mirror that is empty or behind proves no departure.
fn list_former_realms(node: &Node) -> BTreeSet<RealmId> {
    if !node.shared_state.mode.borrow().is_operational {
        return BTreeSet::new();
    }
    let Ledgers { governed, mirror, .. } = &node.ledgers;
    let realms = node.list_moved_realms();
    let has_departure = |realm: &RealmId, last_number: u64| {
        let record = RecordKey::for_final_release(*realm).read_value(governed).ok().flatten();
        record.is_some_and(|value| value[..] == last_number.to_le_bytes())
            || mirror.get_last_visible_commit(realm, &node.organization) >= Some(last_number)
    };
    let is_former = |(realm, last_number): &(RealmId, u64)| {
        governed.get_head(realm).is_none()
            && has_departure(realm, *last_number)
            && !mirror.has_current_organization(realm, &node.organization)
    };
    realms.into_iter().filter(is_former).map(|(realm, _)| realm).collect()
}

fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match directory.is_dir() {
        true => fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect(),
        false => Ok(Vec::new()),
    }
}

fn erase_in_directory(
    ledgers: &Ledgers,
    former_realms: &BTreeSet<RealmId>,
    directory: &Path,
) -> Result<()> {
    let state_directory = directory.join("state");
    let state_result = match state_directory.is_dir() {
        true => ledgers.erase_body_copies(&state_directory, former_realms).map_err(Into::into),
        false => Ok(()),
    };
    let segments = list_paths(&directory.join("log"))?;
    segments
        .iter()
        .map(|path| erase_in_segment(ledgers, former_realms, path))
        .fold(state_result, Result::and)
}

/// Zeroes the salts and contents but not their lengths, so that the next pass decodes the same entries.
fn erase_in_segment(
    ledgers: &Ledgers,
    former_realms: &BTreeSet<RealmId>,
    path: &Path,
) -> Result<()> {
    let (content, mut ranges) = (fs::read(path)?, Vec::new());
    for (payload_offset, time, payload) in list_unverified_payloads(&content) {
        let mut search_offset = 0;
        for body in list_bodies_to_erase(ledgers, former_realms, &payload, time)? {
            let encoded = encode(&body);
            let mut windows = payload[search_offset..].windows(encoded.len());
            search_offset +=
                windows.position(|window| window == encoded).ok_or("a body has moved")?;
            let start = payload_offset + search_offset;
            ranges.push(start..start + body.salt.len());
            ranges.push(start + encoded.len() - body.content.len()..start + encoded.len());
            search_offset += encoded.len();
        }
    }
    ranges.retain(|range| content[range.clone()].iter().any(|byte| *byte != 0));
    if ranges.is_empty() {
        return Ok(());
    }
    let file = fs::OpenOptions::new().write(true).open(path)?;
    // Until a recovery has replaced the node's log, that has a link to the same file.
    if file.metadata()?.nlink() > 1 {
        return Err(format!("{} has another hard link", path.display()).into());
    }
    for range in ranges {
        file.write_all_at(&vec![0; range.len()], range.start as u64)?;
    }
    Ok(file.sync_data()?)
}

/// Lists them in their order in `payload`, which was proposed at `time`, and none if it does not decode.
fn list_bodies_to_erase(
    ledgers: &Ledgers,
    former_realms: &BTreeSet<RealmId>,
    payload: &[u8],
    time: Timestamp,
) -> Result<Vec<Body>> {
    let Ok((proposal, format, entries)) = Proposal::decode(payload) else { return Ok(Vec::new()) };
    let mut selected = Vec::new();
    let mut add_bodies = |events: Vec<(&Event, Timestamp)>, bodies: Vec<Option<Body>>| {
        for ((event, commit_time), body) in events.into_iter().zip(bodies) {
            if body.is_some()
                && (former_realms.contains(&event.get_target_realm(event.compute_id()))
                    || ledgers.must_erase_body(event, commit_time)?)
            {
                selected.extend(body);
            }
        }
        Ok::<_, LedgerError>(())
    };
    match proposal.command {
        None => {
            for (entries, bodies) in decode_parts(format, entries).unwrap_or_default() {
                let entries = entries.iter().map(|entry| &entry[0]);
                // A proposal's time is zero if the leader had no quorum of clocks.
                let events = entries.map(|it| (&it.event.content, time.max(it.admission.time)));
                add_bodies(events.collect(), bodies)?;
            }
        }
        Some(Command::ImportRun { run, bodies, .. }) => {
            add_bodies(list_events(&run.run.commits), bodies)?
        }
        Some(Command::ImportRunPrefix { run, bodies }) => {
            add_bodies(list_events(&run.commits), bodies)?
        }
        Some(Command::ImportArchivedRuns(runs)) => {
            for archived in runs {
                add_bodies(list_events(&archived.run.commits), archived.bodies)?;
            }
        }
        Some(Command::ImportBodies { realm, bodies }) => {
            for (position, body) in bodies {
                if former_realms.contains(&realm)
                    || ledgers.find_digest_to_erase(&realm, position)?
                        == Some(body.compute_digest())
                {
                    selected.push(body);
                }
            }
        }
        Some(_) => {}
    }
    Ok(selected)
}

fn list_events(commits: &[Commit]) -> Vec<(&Event, Timestamp)> {
    let events = commits.iter().flat_map(|commit| {
        commit.entries.iter().map(|entry| (&entry.event.content, commit.timestamp))
    });
    events.collect()
}
