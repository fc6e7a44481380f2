//! Transfers a snapshot's files to a sibling in chunks, with bounded memory on both sides.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{FuturesUnordered, TryStreamExt};
use parking_lot::Mutex;
use realmlog_store::disk::{Disk, DiskFile};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::damage_handovers::{hand_over_to_next_voter, has_untried_voter, is_replica_empty};
use crate::disk_room::{SnapshotRoom, discard_outdated_state};
use crate::machine_host::{AppliedState, MachineHost};
use crate::message::{Body, NO_RESPONSE, Response, SnapshotStep};
use crate::node::run_blocking;
use crate::records::{LogId, RaftId, Vote, get_next_index, get_node_index};
use crate::recovery::{collect_damaged_items, remove_directory};
use crate::replica::{Replica, Requester};
use crate::state_machine::INVALID_SNAPSHOT_PREFIX;
use crate::{ConsensusConfig, MessageClass, SnapshotFile, StateMachineError};

const CHUNK_BYTES: u64 = 512 << 10;
const MAX_CHUNKS_IN_FLIGHT: usize = 8;
const RESEND_INTERVAL: Duration = Duration::from_secs(3);
const PRESERVATION_TIMEOUT: Duration = Duration::from_secs(20);
const KEEPALIVES_PER_IDLE_TIMEOUT: u32 = 6;

/// Returns the directory that receives a snapshot's files.
pub(crate) fn get_incoming_directory(config: &ConsensusConfig) -> PathBuf {
    config.directory.join("incoming")
}

/// One transfer, on the leader.
struct Sender<'a> {
    replica: &'a Replica,
    target: RaftId,
    transfer_id: u64,
}

/// Sends the last checkpoint to `target` and returns the target's vote and the checkpoint's last entry.
pub(crate) async fn send_snapshot(
    replica: &Replica,
    target: RaftId,
    vote: Vote,
) -> io::Result<(Vote, Option<LogId>)> {
    let sender = Sender { replica, target, transfer_id: rand::random() };
    sender.send_step(SnapshotStep::Begin).await?;
    let snapshot = replica.run_machine_operation(MachineHost::export_snapshot).await?;
    let byte_count: u64 = snapshot.files.iter().map(|file| file.byte_count).sum();
    tracing::info!(target_raft_id = target, byte_count, "sending a snapshot");
    let first_path = snapshot.files.first().map(|file| file.relative_path.clone());
    let mut chunks = FuturesUnordered::new();
    for file in snapshot.files {
        let file = Arc::new(file);
        // An empty file needs one chunk too.
        for offset in (0..file.byte_count.max(1)).step_by(CHUNK_BYTES as usize) {
            if chunks.len() == MAX_CHUNKS_IN_FLIGHT {
                chunks.try_next().await?;
            }
            chunks.push(sender.send_chunk(Arc::clone(&file), offset));
        }
    }
    while chunks.try_next().await?.is_some() {}
    let verification = tokio::select! {
        result = run_blocking(snapshot.verify_files) => result,
        error = sender.send_keepalives(first_path) => return Err(error),
    };
    match verification {
        Err(StateMachineError::Corrupt(reason)) => sender.handle_damage(reason).await?,
        result => result.map_err(|error| sender.handle_read_error(io::Error::other(error)))?,
    }
    let last = AppliedState::decode(&snapshot.metadata).map_err(io::Error::other)?.last;
    match sender.send_step(SnapshotStep::Install { vote, metadata: snapshot.metadata }).await {
        Ok(Response::SnapshotInstalled(vote)) => Ok((vote, last)),
        Ok(_) => Err(io::Error::other("unexpected response to a snapshot installation")),
        Err(error) if error.to_string().starts_with(INVALID_SNAPSHOT_PREFIX) => {
            let error = sender.handle_read_error(error);
            // Each attempt reads and sends the whole checkpoint.
            sleep(RESEND_INTERVAL).await;
            Err(error)
        }
        Err(error) => Err(error),
    }
}

impl Sender<'_> {
    /// Ends the transfer and lets another voter lead, so that one damaged disk does not become a
    /// majority. Only a learner or an empty voter gets the damaged copy, if no voter has a better one.
    async fn handle_damage(&self, reason: String) -> io::Result<()> {
        let (membership, target) = (self.replica.get_membership(), self.target);
        let is_best_copy = !has_untried_voter(self.replica, target);
        let is_sent = is_best_copy
            && (!membership.is_voter(target) || is_replica_empty(self.replica, target));
        tracing::error!(reason, is_sent, "this node's snapshot is damaged");
        if is_sent {
            return Ok(());
        }
        if is_best_copy {
            // A voter answers only with intact items, so the next transfer then succeeds.
            if collect_damaged_items(&self.replica.node, &[target]).await.is_ok() {
                return Err(io::Error::other(reason));
            }
            self.request_preservation().await;
        }
        self.start_handover();
        Err(io::Error::other(reason))
    }

    /// Asks the target to preserve its state and rejoin as a learner, until it has retired or
    /// [`PRESERVATION_TIMEOUT`] has passed. That also limits the rate of handovers.
    async fn request_preservation(&self) {
        let (replica, target, start_time) = (self.replica, self.target, Instant::now());
        while replica.peers.is_reachable(target) && start_time.elapsed() < PRESERVATION_TIMEOUT {
            replica.send_message(target, NO_RESPONSE, Body::PreservationRequest(target));
            sleep(RESEND_INTERVAL).await;
        }
    }

    /// Lets another voter lead, because this node's checkpoint is unreadable. Returns `error`.
    fn handle_read_error(&self, error: io::Error) -> io::Error {
        tracing::error!(%error, "cannot read this node's snapshot");
        if has_untried_voter(self.replica, self.target) {
            self.start_handover();
        }
        error
    }

    fn start_handover(&self) {
        let target = self.target;
        if let Some(running) = self.replica.node.get_running() {
            tokio::spawn(async move { hand_over_to_next_voter(&running, target).await });
        }
    }

    /// Keeps the target from discarding the transfer as idle, with empty chunks of a file that it
    /// has. Unlike `Begin`, a chunk fails if the target has discarded the files. Returns that error.
    async fn send_keepalives(&self, relative_path: Option<String>) -> io::Error {
        let Some(relative_path) = relative_path else { return std::future::pending().await };
        let step = SnapshotStep::Chunk { relative_path, offset: 0, content: Bytes::new() };
        loop {
            sleep(self.replica.node.config.snapshot_idle_timeout / KEEPALIVES_PER_IDLE_TIMEOUT)
                .await;
            if let Err(error) = self.send_step(step.clone()).await {
                return error;
            }
        }
    }

    async fn send_chunk(&self, file: Arc<SnapshotFile>, offset: u64) -> io::Result<Response> {
        let read_chunk = move || {
            let mut content = vec![0; CHUNK_BYTES.min(file.byte_count - offset) as usize];
            file.file.read_exact_at(&mut content, offset)?;
            io::Result::Ok(SnapshotStep::Chunk {
                relative_path: file.relative_path.clone(),
                offset,
                content: content.into(),
            })
        };
        let step = run_blocking(read_chunk).await.map_err(|error| self.handle_read_error(error))?;
        self.send_step(step).await
    }

    /// Repeats `step` until it is answered, for as long as the target is reachable. It is not
    /// repeated while it is in transit.
    async fn send_step(&self, step: SnapshotStep) -> io::Result<Response> {
        let mut responses = self.replica.node.responses.open_queue();
        let body = Body::Snapshot { transfer_id: self.transfer_id, step };
        while self.replica.peers.is_reachable(self.target) {
            self.replica.send_message(self.target, responses.request_id, body.clone());
            let wait_until_overdue = async {
                sleep(RESEND_INTERVAL).await;
                let network = &self.replica.node.network;
                if network
                    .confirm_delivery(get_node_index(self.target), MessageClass::Snapshot)
                    .await
                {
                    sleep(RESEND_INTERVAL).await;
                }
            };
            let response = tokio::select! {
                biased;
                response = responses.receiver.recv() => response,
                () = wait_until_overdue => None,
            };
            match response {
                Some(Response::SnapshotFailed(description)) => {
                    return Err(io::Error::other(description));
                }
                Some(response) => {
                    self.replica.log_pins.record_progress(self.target);
                    return Ok(response);
                }
                None => {}
            }
        }
        Err(io::Error::other("the snapshot's target is unreachable"))
    }
}

pub(crate) struct IncomingStep {
    pub requester: Requester,
    pub transfer_id: u64,
    pub step: SnapshotStep,
}

struct Receiver {
    replica: Arc<Replica>,
    transfer_id: Option<u64>,
    files: IncomingFiles,
    /// Whether a chunk has arrived since the directory was last emptied.
    has_files: bool,
    room: SnapshotRoom,
}

/// Starts the task that executes incoming steps in order.
pub(crate) fn start_receiver(
    replica: &Arc<Replica>,
    tasks: &mut JoinSet<()>,
) -> mpsc::Sender<IncomingStep> {
    let (step_sender, mut steps) = mpsc::channel(2 * MAX_CHUNKS_IN_FLIGHT);
    let mut receiver = Receiver {
        replica: Arc::clone(replica),
        transfer_id: None,
        files: IncomingFiles::default(),
        has_files: false,
        room: SnapshotRoom::new(replica),
    };
    let idle_timeout = replica.node.config.snapshot_idle_timeout;
    tasks.spawn(async move {
        loop {
            let Ok(next) = tokio::time::timeout(idle_timeout, steps.recv()).await else {
                // Before its first chunk, a transfer may wait for the sender's checkpoint.
                if receiver.has_files
                    && let Err(error) = receiver.discard_transfer().await
                {
                    tracing::warn!(%error, "cannot remove an abandoned snapshot");
                }
                continue;
            };
            let Some(IncomingStep { requester, transfer_id, step }) = next else { break };
            let result = receiver.execute_step(transfer_id, step).await;
            let response =
                result.unwrap_or_else(|error| Response::SnapshotFailed(error.to_string()));
            receiver.replica.send_response(requester, response);
        }
    });
    step_sender
}

impl Receiver {
    async fn discard_transfer(&mut self) -> io::Result<()> {
        self.transfer_id = None;
        self.files = IncomingFiles::default();
        let directory = get_incoming_directory(&self.replica.node.config);
        run_blocking(move || remove_directory(&directory)).await?;
        self.has_files = false;
        Ok(())
    }

    async fn execute_step(&mut self, transfer_id: u64, step: SnapshotStep) -> io::Result<Response> {
        let config = &self.replica.node.config;
        let (disk, directory) = (config.disk.clone(), get_incoming_directory(config));
        let is_current = self.transfer_id == Some(transfer_id);
        match step {
            SnapshotStep::Begin if is_current => {}
            SnapshotStep::Begin => {
                self.discard_transfer().await?;
                if self.replica.node.is_reserve_low() {
                    return Err(io::ErrorKind::StorageFull.into());
                }
                self.replica.unapplied_room.release_through(u64::MAX);
                run_blocking(move || std::fs::create_dir(&directory)).await?;
                self.transfer_id = Some(transfer_id);
                self.room = SnapshotRoom::new(&self.replica);
            }
            _ if !is_current => {
                return Err(io::Error::other(format!(
                    "snapshot transfer {transfer_id} is unknown"
                )));
            }
            SnapshotStep::Chunk { relative_path, offset, content } => {
                let path = resolve_path(&directory, &relative_path)?;
                let room = self.room.reserve_chunk(&self.replica, content.len() as u64).await;
                let Some(_room) = room else {
                    self.discard_transfer().await?;
                    discard_outdated_state(&self.replica);
                    return Err(io::Error::other("the snapshot exceeds storage.disk_budget"));
                };
                self.has_files = true;
                let files = self.files.clone();
                let result =
                    run_blocking(move || files.write_chunk(&disk, path, offset, &content)).await;
                if result.as_ref().is_err_and(realmlog_store::is_out_of_space) {
                    tracing::warn!("the file system has no room for the leader's snapshot");
                    self.discard_transfer().await?;
                    discard_outdated_state(&self.replica);
                }
                result?;
            }
            SnapshotStep::Install { vote, metadata } => {
                self.transfer_id = None;
                let files = std::mem::take(&mut self.files);
                run_blocking(move || files.sync_files(&disk, &directory)).await?;
                return self.install_snapshot(vote, &metadata).await;
            }
        }
        Ok(Response::SnapshotStepDone)
    }

    async fn install_snapshot(&self, vote: Vote, metadata: &Bytes) -> io::Result<Response> {
        let state = AppliedState::decode(metadata).map_err(io::Error::other)?;
        let (replica, directory) =
            (&self.replica, get_incoming_directory(&self.replica.node.config));
        let acceptance = replica.step_raft(|core| core.accept_snapshot(replica, vote.ballot));
        let result = match acceptance.ok_or_else(|| io::Error::other("the replica has halted"))? {
            Ok(()) => install_state(replica, directory.clone(), state).await.map(|()| vote),
            Err(higher_vote) => Ok(higher_vote),
        };
        run_blocking(move || remove_directory(&directory)).await?;
        let own_vote = result?;
        replica.wal.sync().await?;
        Ok(Response::SnapshotInstalled(own_vote))
    }
}

/// Replaces the state machine's state by the files in `directory`, unless it is as recent as `state`.
async fn install_state(
    replica: &Arc<Replica>,
    directory: PathBuf,
    state: AppliedState,
) -> io::Result<()> {
    let _apply_guard = replica.apply_queue.apply_committed_entries(replica).await?;
    let applied_end = get_next_index(replica.node.machine.get_applied().last);
    let Some(last) = state.last.filter(|last| last.index >= applied_end) else { return Ok(()) };
    let shared = Arc::clone(replica);
    let install =
        move || shared.node.machine.install_snapshot(&directory, state, &shared.is_halted);
    run_blocking(install).await.map_err(|error| replica.report_machine_error(error))?;
    replica.step_raft(|core| core.record_snapshot(replica, last));
    replica.node.supervisor_wakeup.notify_one();
    Ok(())
}

fn resolve_path(directory: &Path, relative_path: &str) -> io::Result<PathBuf> {
    if !Path::new(relative_path)
        .components()
        .all(|component| matches!(component, Component::Normal(_)))
    {
        return Err(io::Error::other(format!(
            "snapshot path {relative_path:?} is not below the snapshot directory"
        )));
    }
    Ok(directory.join(relative_path))
}

/// The files of one transfer. Each stays open until it is synced, because Linux reports a failed
/// write-back to a descriptor that is opened later only while the inode stays cached.
#[derive(Clone, Default)]
struct IncomingFiles(Arc<Mutex<BTreeMap<PathBuf, DiskFile>>>);

impl IncomingFiles {
    fn write_chunk(
        &self,
        disk: &Disk,
        path: PathBuf,
        offset: u64,
        content: &[u8],
    ) -> io::Result<()> {
        match self.0.lock().entry(path) {
            Entry::Occupied(entry) => entry.get().write_sparse_at(content, offset),
            Entry::Vacant(entry) => {
                entry.key().parent().map_or(Ok(()), std::fs::create_dir_all)?;
                let file = disk.open_or_create_file(entry.key())?;
                entry.insert(file).write_sparse_at(content, offset)
            }
        }
    }

    /// Syncs the files, and their directories up to `root`.
    fn sync_files(self, disk: &Disk, root: &Path) -> io::Result<()> {
        let files = self.0.lock();
        files.values().try_for_each(DiskFile::sync)?;
        let ancestors = files.keys().flat_map(|path| path.ancestors().skip(1));
        let directories: BTreeSet<_> = ancestors.filter(|path| path.starts_with(root)).collect();
        directories.into_iter().try_for_each(|directory| disk.sync_directory(directory))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incoming_file_is_synced_through_the_descriptor_that_wrote_it() {
        let (directory, disk) = (tempfile::tempdir().unwrap(), Disk::default());
        let (files, path) = (IncomingFiles::default(), directory.path().join("nested/file"));
        files.write_chunk(&disk, path.clone(), 0, b"first ").unwrap();
        let moved_path = path.with_file_name("moved");
        std::fs::rename(&path, &moved_path).unwrap();

        files.write_chunk(&disk, path, 6, b"second").unwrap();
        files.sync_files(&disk, directory.path()).unwrap();

        assert_eq!(std::fs::read(moved_path).unwrap(), b"first second");
    }
}
