//! The handle of an archive on one node, and its threads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_ledger::{Ledger, SizedCache, ThreadPriority, lower_thread_priority};
use realmlog_protocol::{OrganizationId, RealmId};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::catalog::{Catalog, read_volume};
use crate::checking::CheckProgress;
use crate::error::{ArchiveError, Result};
use crate::expiry::ExpiryQueue;
use crate::index::IndexEntry;
use crate::manifest::ArchivedEvidence;
use crate::objects::{ArchiveLocation, Objects};
use crate::reading::ReadAhead;
use crate::release_check::ReleaseCheck;
use crate::unlisted_erasure::UnlistedGroups;
use crate::volume::{Volume, VolumeId};

pub(crate) const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_INDEX_CACHE_BYTES: usize = 4 << 20;

/// When and in what units a station archives.
#[derive(Clone, Debug)]
pub struct ArchiveOptions {
    /// Only commits that are at least this old are archived.
    pub min_local_history: Duration,
    /// The longest time between two rounds of archiving.
    pub interval: Duration,
    /// A round also starts when the ledger has grown by this much.
    pub round_bytes: u64,
}

/// One node's access to its station's archive.
pub struct Archive {
    pub(crate) options: ArchiveOptions,
    pub(crate) objects: Objects,
    pub(crate) index_pages: SizedCache<([u8; 32], u64), Vec<IndexEntry>>,
    pub(crate) read_ahead: Mutex<ReadAhead>,
    pub(crate) check_progress: Mutex<CheckProgress>,
    pub(crate) release_check: ReleaseCheck,
    pub(crate) evidence: Mutex<ArchivedEvidence>,
    pub(crate) expiry_queue: Mutex<ExpiryQueue>,
    pub(crate) organization: OrganizationId,
    pub(crate) last_cleanup_time: Mutex<Option<Instant>>,
    /// A volume that this node has begun to write and has not returned for a proposal.
    pub(crate) unproposed_upload: Mutex<Option<VolumeId>>,
    pub(crate) unlisted_groups: Mutex<UnlistedGroups>,
    /// By number, the volumes in which this node has met damage: when to check each again, and the error.
    pub(crate) damaged_volumes: Mutex<BTreeMap<u64, (Instant, String)>>,
    /// The time through which this node's last complete round has archived every commit, or zero.
    pub(crate) archived_time: AtomicU64,
    /// The control commits before this number have their grants in a volume that this node has written.
    pub archived_grant_end: AtomicU64,
    write_error: Mutex<Option<String>>,
    unlisted_error: Mutex<Option<String>>,
    /// The realms whose logs may still grow by imported commits.
    unsettled_realms: Mutex<Vec<RealmId>>,
    governed: Weak<Ledger>,
    pub(crate) handle: Handle,
    runtime: Option<Runtime>,
}

/// The archive with the catalog of one moment.
#[derive(Clone)]
pub(crate) struct Session {
    pub archive: Arc<Archive>,
    pub governed: Arc<Ledger>,
    pub catalog: Arc<Catalog>,
}

impl Archive {
    /// Makes the archive the source of what `governed` releases. It makes no request.
    pub fn open(
        location: &ArchiveLocation,
        organization: OrganizationId,
        options: ArchiveOptions,
        governed: &Arc<Ledger>,
    ) -> Result<Arc<Self>> {
        let objects = Objects::open(location, &organization.to_string())?;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).max_blocking_threads(2 * MAX_CONCURRENT_REQUESTS).enable_all();
        builder
            .thread_name("archive")
            .on_thread_start(|| lower_thread_priority(ThreadPriority::Background));
        let runtime =
            builder.build().map_err(|error| ArchiveError::Unreachable(error.to_string()))?;
        let archive = Arc::new(Self {
            options,
            objects,
            index_pages: SizedCache::new(MAX_INDEX_CACHE_BYTES),
            read_ahead: Mutex::default(),
            check_progress: Mutex::default(),
            release_check: ReleaseCheck::default(),
            evidence: Mutex::default(),
            expiry_queue: Mutex::default(),
            organization,
            last_cleanup_time: Mutex::default(),
            unproposed_upload: Mutex::default(),
            unlisted_groups: Mutex::default(),
            damaged_volumes: Mutex::default(),
            archived_time: AtomicU64::default(),
            archived_grant_end: AtomicU64::default(),
            write_error: Mutex::default(),
            unlisted_error: Mutex::default(),
            unsettled_realms: Mutex::default(),
            governed: Arc::downgrade(governed),
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        });
        governed.set_remote_history(Arc::new(crate::reading::ArchiveSource(archive.clone())));
        Ok(archive)
    }

    /// Returns the options that the archive was opened with.
    pub fn get_options(&self) -> &ArchiveOptions {
        &self.options
    }

    /// Returns every distinct reason why this node's last attempts to check or extend the archive failed.
    /// Each can last until the operator acts, so none may hide another.
    pub fn get_error(&self) -> Option<String> {
        let check_error = self.check_progress.lock().error.clone();
        let release_error = self.release_check.get_error();
        let write_error = self.write_error.lock().clone();
        let damage = self.damaged_volumes.lock().values().next().map(|(_, error)| error.clone());
        let unlisted_error = self.unlisted_error.lock().clone();
        let errors = [check_error, release_error, write_error, damage, unlisted_error];
        errors.into_iter().flatten().reduce(|message, error| match message.contains(&error) {
            true => message,
            false => format!("{message}; also, {error}"),
        })
    }

    /// Withdraws the time through which every commit is archived, until the next complete round.
    pub fn clear_archived_time(&self) {
        self.archived_time.store(0, Ordering::Relaxed);
    }

    /// Records the outcome of [`Self::erase_unlisted_bodies`].
    pub fn set_unlisted_error(&self, error: Option<String>) {
        *self.unlisted_error.lock() = error;
    }

    /// Records the outcome of the last round.
    pub fn set_write_error(&self, error: Option<String>) {
        *self.write_error.lock() = error;
    }

    /// Names the realms into which commits can still be imported, in id order. Such a commit's basis
    /// can be old by station time, so their last commits stay local.
    pub fn set_unsettled_realms(&self, realms: Vec<RealmId>) {
        *self.unsettled_realms.lock() = realms;
    }

    /// Lists the settled realms with a redaction that is in no volume. The next round archives them
    /// whatever their age: a recovery that lost the redaction would serve the body from the backup.
    pub fn list_redacted_realms(&self) -> Vec<RealmId> {
        let Some(governed) = self.governed.upgrade() else { return Vec::new() };
        let mut realms = governed.list_unarchived_redaction_realms();
        realms.retain(|realm| !self.is_unsettled(realm));
        realms
    }

    pub(crate) fn is_unsettled(&self, realm: &RealmId) -> bool {
        self.unsettled_realms.lock().binary_search(realm).is_ok()
    }

    pub(crate) fn begin_session(self: &Arc<Self>) -> Result<Session> {
        let governed = self.governed.upgrade();
        let governed =
            governed.ok_or_else(|| ArchiveError::Catalog("the ledger is closed".to_owned()))?;
        Ok(Session { archive: self.clone(), catalog: Arc::new(Catalog::read(&governed)), governed })
    }

    /// Runs `job` on a thread of its own, so that its computations delay no read of the archive.
    pub(crate) async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl AsyncFnOnce(Session) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (session, handle) = (self.begin_session()?, self.handle.clone());
        let task = self.handle.spawn_blocking(move || handle.block_on(job(session)));
        task.await.map_err(|error| ArchiveError::Unreachable(error.to_string()))?
    }
}

impl Drop for Archive {
    fn drop(&mut self) {
        // The last reference can be in one of the runtime's own tasks.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Session {
    pub fn read_volume(&self, number: u64) -> Result<Volume> {
        read_volume(&self.governed, number)
    }

    pub fn read_last_volume(&self) -> Result<Option<Volume>> {
        self.catalog.volume_count.checked_sub(1).map(|number| self.read_volume(number)).transpose()
    }

    pub fn is_listed(&self, id: &VolumeId) -> Result<bool> {
        Ok(id.number < self.catalog.volume_count && self.read_volume(id.number)?.id == *id)
    }
}
