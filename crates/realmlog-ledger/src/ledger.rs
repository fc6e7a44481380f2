//! The ledger handle: opening, options, listeners and error reporting.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RecursiveRwLock, RecursiveRwLockReadGuard, RwLock};
use realmlog_core::EvidenceCache;
use realmlog_store::disk::{Disk, DiskBudget, DiskShares};
use realmlog_store::{DEFAULT_SEGMENT_BYTES, StoreError};

use crate::applied::AppliedBatch;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::failure::{DamageHandler, FailureHandler, LedgerFailure};
use crate::maintenance::MaintenanceThread;
use crate::retention::Retention;
use crate::salvage::{DamagedMirror, prepare_damaged_directory};
use crate::states::StateBudget;

/// Which of a node's two ledgers this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerKind {
    /// The station's state machine. Its owner makes the checkpoints, and it reopens exactly at the
    /// last one.
    Governed,
    /// Foreign realms. It makes its own checkpoints, and reopens at the last one plus the valid
    /// records after it.
    Mirror,
}

/// A ledger's tuning and retention settings.
#[derive(Clone, Debug)]
pub struct LedgerOptions {
    /// The length at which a log continues in a new file.
    pub segment_bytes: u64,
    /// How often redacted bodies are erased and expired ones removed.
    pub maintenance_interval: Duration,
    /// Record bytes after which a mirror makes a checkpoint. Bounds its restart time and the
    /// memory of its index.
    pub mirror_checkpoint_bytes: u64,
    /// Time after which a mirror makes a checkpoint of fewer bytes.
    pub mirror_checkpoint_interval: Duration,
    /// A realm's state leaves memory after being unused for between one and two such periods.
    pub idle_realm_timeout: Duration,
    /// The memory for states, which all ledgers of a node share.
    pub state_budget: Arc<StateBudget>,
    /// The period of the first [`crate::RetentionPolicy`], which bounds the bodies' disk use. Off
    /// by default, because it destroys data: turn it on where a retention policy requires it. See
    /// `journal/body-erasure.md`.
    pub message_retention: Option<Duration>,
    /// The size of the spans in which history is released.
    pub span_bytes: u64,
    /// A mirror releases no commit that is younger, both by the node's clock and by the time of its
    /// realm's head. Above the basis window, no valid commit needs a released one.
    pub min_local_history: Duration,
}

impl Default for LedgerOptions {
    fn default() -> Self {
        Self {
            segment_bytes: DEFAULT_SEGMENT_BYTES,
            maintenance_interval: Duration::from_secs(10),
            mirror_checkpoint_bytes: 64 * 1024 * 1024,
            mirror_checkpoint_interval: Duration::from_secs(60),
            idle_realm_timeout: Duration::from_secs(300),
            state_budget: Arc::default(),
            message_retention: None,
            span_bytes: 4 * DEFAULT_SEGMENT_BYTES,
            min_local_history: Duration::from_secs(15 * 60),
        }
    }
}

/// Called once per finished batch that has commits, on the writer's thread, with no lock held.
pub type BatchListener = Arc<dyn Fn(&Arc<AppliedBatch>) + Send + Sync>;

/// The realms, evidence and control log of one storage directory.
pub struct Ledger {
    pub(crate) maintenance: MaintenanceThread,
    pub(crate) shared: Arc<Shared>,
    pub(crate) listeners: RwLock<Arc<Vec<BatchListener>>>,
    pub(crate) last_flush_time: Mutex<Option<Instant>>,
}

/// The part of a ledger that its maintenance thread also uses.
pub(crate) struct Shared {
    pub directory: PathBuf,
    pub kind: LedgerKind,
    pub evidence_cache: Arc<EvidenceCache>,
    pub disk: Disk,
    pub options: LedgerOptions,
    pub content: RecursiveRwLock<Content>,
    /// Held by each maintenance task and each repair of a body. Taken before `content`.
    pub maintenance_lock: Mutex<()>,
    pub retention: Retention,
    pub has_revocation_segments: std::sync::atomic::AtomicBool,
    pub failure_handler: RwLock<Option<FailureHandler>>,
    pub damage_handler: RwLock<Option<DamageHandler>>,
    pub damaged_mirrors: Mutex<Vec<DamagedMirror>>,
}

impl Ledger {
    /// Opens or creates the ledger in `directory`, which must hold nothing else. Blocks.
    pub fn open(
        directory: &Path,
        kind: LedgerKind,
        evidence_cache: Arc<EvidenceCache>,
        disk: Disk,
        options: LedgerOptions,
    ) -> Result<Arc<Self>> {
        let content = Content::open(directory, kind, &evidence_cache, &disk, &options)?;
        Self::create(content, directory, evidence_cache, disk, options).start_maintenance()
    }

    /// Opens the exported checkpoint in `directory` only to read it, without background work. Blocks.
    pub fn open_export(directory: &Path) -> Result<Self> {
        let (evidence_cache, disk, options) =
            (Arc::<EvidenceCache>::default(), Disk::new(), LedgerOptions::default());
        let content =
            Content::open(directory, LedgerKind::Governed, &evidence_cache, &disk, &options)?;
        Ok(Self::create(content, directory, evidence_cache, disk, options))
    }

    fn start_maintenance(mut self) -> Result<Arc<Self>> {
        self.rebuild_redaction_chains();
        self.maintenance =
            MaintenanceThread::spawn(Arc::clone(&self.shared)).map_err(StoreError::Io)?;
        Ok(Arc::new(self))
    }

    fn create(
        content: Content,
        directory: &Path,
        evidence_cache: Arc<EvidenceCache>,
        disk: Disk,
        options: LedgerOptions,
    ) -> Self {
        let shared = Arc::new(Shared {
            retention: Retention::new(options.message_retention),
            has_revocation_segments: false.into(),
            directory: directory.to_owned(),
            kind: content.kind,
            evidence_cache,
            disk,
            options,
            content: RecursiveRwLock::new(content),
            maintenance_lock: Mutex::new(()),
            failure_handler: RwLock::new(None),
            damage_handler: RwLock::new(None),
            damaged_mirrors: Mutex::default(),
        });
        shared.options.state_budget.add_ledger(&shared);
        Self {
            maintenance: MaintenanceThread::default(),
            shared,
            listeners: RwLock::default(),
            last_flush_time: Mutex::new(None),
        }
    }

    /// Like [`Ledger::open`], but for corrupt content it returns another ledger and the description of
    /// the corruption. Either kind may be the only copy.
    ///
    /// A mirror is rebuilt from the intact items in its files. A governed ledger's files stay
    /// unchanged, and the returned ledger is empty and has failed until it is reset or replaced.
    pub fn open_or_substitute(
        directory: &Path,
        kind: LedgerKind,
        evidence_cache: Arc<EvidenceCache>,
        disk: Disk,
        options: LedgerOptions,
    ) -> Result<(Arc<Self>, Option<String>)> {
        remove_placeholder(directory)?;
        let open = |path: &Path| Content::open(path, kind, &evidence_cache, &disk, &options);
        let (content, corruption) = match open(directory) {
            Err(error) if error.is_corruption() && kind == LedgerKind::Mirror => {
                let output_directory = prepare_damaged_directory(directory, &disk)?;
                realmlog_store::move_directory(directory, &output_directory, &disk)?;
                (open(directory)?, Some(error.to_string()))
            }
            Err(error) if error.is_corruption() => {
                let content = open(&get_placeholder_path(directory))?;
                content.failure.get_or_init(|| LedgerFailure::from(&error));
                (content, Some(error.to_string()))
            }
            result => (result?, None),
        };
        let ledger = Self::create(content, directory, evidence_cache, disk, options);
        let ledger = ledger.start_maintenance()?;
        ledger.begin_salvage()?;
        Ok((ledger, corruption))
    }

    /// Returns which of a node's ledgers this is.
    pub fn get_kind(&self) -> LedgerKind {
        self.shared.kind
    }

    /// Returns the cache that [`Ledger::load_evidence`] fills.
    pub fn get_evidence_cache(&self) -> &Arc<EvidenceCache> {
        &self.shared.evidence_cache
    }

    /// Adds a listener for applied batches.
    pub fn add_listener(&self, listener: BatchListener) {
        Arc::make_mut(&mut self.listeners.write()).push(listener);
    }

    /// Returns whether written data is waiting in memory for disk space.
    pub fn is_disk_full(&self) -> bool {
        self.shared.lock_content().store.is_disk_full()
    }

    /// Returns the budget of the node's disk.
    pub fn get_disk_budget(&self) -> &Arc<DiskBudget> {
        self.shared.disk.get_budget()
    }

    /// Returns the bytes that the ledger's files occupy. Blocks for one `stat` per file.
    pub fn measure_disk_usage(&self) -> Result<u64> {
        self.shared.read(|content| content.store.measure_disk_usage())
    }

    /// Returns an empty table of the bytes that each party adds to this ledger's files.
    pub fn create_disk_shares<Party: Eq + std::hash::Hash>(self: &Arc<Self>) -> DiskShares<Party> {
        let ledger = Arc::downgrade(self);
        let measure_ledger = move || ledger.upgrade()?.measure_disk_usage().ok();
        DiskShares::new(self.get_disk_budget().clone(), measure_ledger)
    }

    /// Makes everything written so far survive a kill of a mirror's process. Blocks.
    pub fn flush(&self) -> Result<()> {
        self.shared.read(|content| content.store.flush())
    }

    /// Makes everything written so far survive a power loss of a mirror. Blocks.
    pub fn sync(&self) -> Result<()> {
        self.shared.read(|content| content.store.sync())
    }
}

impl Shared {
    pub fn lock_content(&self) -> RecursiveRwLockReadGuard<'_, Content> {
        self.content.read()
    }

    /// Runs `read` and reports any corruption that it finds.
    pub fn read<T, E: Into<LedgerError>>(
        &self,
        read: impl FnOnce(&Content) -> Result<T, E>,
    ) -> Result<T> {
        let content = self.lock_content();
        let result = read(&content).map_err(Into::into);
        result.inspect_err(|error| self.handle_read_error(&content, error))
    }

    /// Runs `read`, and fails the ledger if it cannot load a state.
    pub fn read_or_fail<T>(&self, read: impl FnOnce(&Content) -> Result<T>) -> Result<T> {
        let content = self.lock_content();
        read(&content).inspect_err(|error| {
            if matches!(error, LedgerError::Store(_)) {
                self.report_failure(&content, error);
            }
        })
    }

    /// Runs one `write`, which no checkpoint splits.
    pub fn write<T>(&self, write: impl FnOnce(&Content) -> Result<T>) -> Result<T> {
        self.read(|content| {
            let _gate = content.write_gate.read();
            content.check_not_failed()?;
            content.store.reserve_buffer_space()?;
            // Reported inside the gate, so that no checkpoint captures a partial write.
            write(content).inspect_err(|error| {
                if error.is_corruption() || error.is_interruption() {
                    self.report_failure(content, error);
                }
            })
        })
    }
}

/// Returns the directory of the empty store that stands in for the corrupt one in `directory`.
fn get_placeholder_path(directory: &Path) -> PathBuf {
    directory.with_added_extension("placeholder")
}

pub(crate) fn remove_placeholder(directory: &Path) -> Result<(), StoreError> {
    let path = get_placeholder_path(directory);
    if path.try_exists()? {
        std::fs::remove_dir_all(path)?;
    }
    Ok(())
}
