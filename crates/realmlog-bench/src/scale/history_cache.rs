//! A generated history in the files of a ledger, which any number of nodes can start from.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use realmlog_core::testing::TestOrganization;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_crypto::sha256;
use realmlog_ledger::{Ledger, LedgerKind, LedgerOptions};
use realmlog_protocol::{Identity, RealmId, decode, encode};
use realmlog_store::disk::Disk;
use realmlog_testkit::Organization;

use crate::clock::get_time;
use crate::model::Micros;
use crate::session::report_progress;
use crate::verify::generator::{Generator, GeneratorOptions, Traffic};
use crate::verify::history::{Batch, Shape};

/// Part of the name of a cached history. Raise it when the generator changes.
const GENERATOR_VERSION: u32 = 2;
/// A station stores no certificates and signs each history page, so this affects only mirrors.
const COMMITS_PER_CERTIFICATE: usize = 10;
const MAX_QUEUED_BATCHES: usize = 64;
const PROGRESS_INTERVAL: Micros = 5_000_000;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const CHECKPOINT_TIMEOUT: Micros = 300_000_000;
/// Written last, so a directory without it is incomplete.
const HEAD_FILE_NAME: &str = "head";
const LEDGER_DIRECTORY_NAME: &str = "ledger";

/// The arguments that determine the history.
#[derive(Clone, Debug, clap::Args)]
pub struct HistoryArguments {
    /// Events in the realm's history, at least those that add its members
    #[arg(long, default_value_t = 30_000_000)]
    events: u64,
    /// Members of the realm. There is one organization per 26.7 members and one circle per 40
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u16).range(80..))]
    members: u16,
    /// Further entries in the revocation log of one member organization
    #[arg(long, default_value_t = 0)]
    revocations: u64,
    /// Keep generated histories here and reuse them. Nodes share the files if this directory is on
    /// the file system of TMPDIR
    #[arg(long, value_name = "DIRECTORY")]
    cache: Option<PathBuf>,
}

/// A complete history on disk.
pub struct CachedHistory {
    pub realm: RealmId,
    pub event_count: u64,
    ledger_directory: PathBuf,
}

impl HistoryArguments {
    /// Describes an uncached history of a realm with one member per 1,000 events, within limits.
    pub fn from_event_count(events: u64) -> Self {
        Self {
            events,
            members: (events / 1000).clamp(80, 8000) as u16,
            revocations: 0,
            cache: None,
        }
    }

    /// Finds or generates a realm of `station` in which `administrator` manages every circle.
    pub async fn prepare_history(
        &self,
        default_directory: &Path,
        station: Arc<Organization>,
        administrator: Identity,
    ) -> Result<CachedHistory> {
        let (arguments, directory) = (self.clone(), default_directory.to_owned());
        let (sender, result) = tokio::sync::oneshot::channel();
        // The thread is detached, so that a signal ends the command without waiting for it.
        std::thread::spawn(move || {
            let _ = sender.send(arguments.load_history(&directory, &station, administrator));
        });
        result.await?
    }

    fn load_history(
        &self,
        default_directory: &Path,
        station: &Organization,
        administrator: Identity,
    ) -> Result<CachedHistory> {
        let key = sha256(&encode(&(
            GENERATOR_VERSION,
            self.get_shape(),
            self.revocations,
            administrator,
        )));
        let name = format!("history-{}-{:.8}", self.events, key.to_string());
        let directory = self.cache.as_deref().unwrap_or(default_directory).join(name);
        let (head_path, ledger_directory) =
            (directory.join(HEAD_FILE_NAME), directory.join(LEDGER_DIRECTORY_NAME));
        if !head_path.exists() {
            create_empty_directory(&ledger_directory)?;
            let head = std::thread::scope(|scope| {
                let (sender, batches) = mpsc::sync_channel(MAX_QUEUED_BATCHES);
                let generator = scope.spawn(|| self.send_batches(station, administrator, sender));
                let head = write_ledger(&ledger_directory, batches, self.events)?;
                generator.join().expect("the generator does not panic").map(|()| head)
            })?;
            fs::write(&head_path, encode(&head))?;
        }
        let (realm, event_count) = decode(&fs::read(head_path)?)?;
        Ok(CachedHistory { realm, event_count, ledger_directory })
    }

    fn get_shape(&self) -> Shape {
        let member_count = usize::from(self.members);
        Shape {
            seed: 1,
            event_count: self.events,
            batch_event_count: 1000,
            organization_count: member_count * 3 / 80,
            member_count,
            circle_count: member_count / 40,
        }
    }

    fn send_batches(
        &self,
        station: &Organization,
        administrator: Identity,
        sender: mpsc::SyncSender<Batch>,
    ) -> Result<()> {
        let station = TestOrganization::from_keys(
            0,
            station.root_key().clone(),
            station.next_root_key().clone(),
            station.secrets().station.to_signing_key(),
            &Arc::default(),
        );
        let options = GeneratorOptions {
            traffic: Traffic::Mixed,
            commits_per_certificate: COMMITS_PER_CERTIFICATE,
            station: Some(station),
        };
        let send_batch = |batch| sender.send(batch).map_err(|_| anyhow!("the writer has failed"));
        let mut generator = Generator::create(self.get_shape(), options)?;
        generator.generate_batches(send_batch)?;
        generator.add_administrator(administrator)?;
        generator.extend_revocation_log(self.revocations)?;
        generator.take_batches().into_iter().try_for_each(send_batch)
    }
}

/// Applies `batches` to a new ledger, and returns their realm and event count.
fn write_ledger(
    directory: &Path,
    batches: mpsc::Receiver<Batch>,
    total_count: u64,
) -> Result<(RealmId, u64)> {
    let options = LedgerOptions {
        maintenance_interval: MAINTENANCE_INTERVAL,
        mirror_checkpoint_interval: CHECKPOINT_INTERVAL,
        ..LedgerOptions::default()
    };
    // A mirror's checkpoint names no Raft position, so a new station can start from it too.
    let ledger = Ledger::open(directory, LedgerKind::Mirror, Arc::default(), Disk::new(), options)?;
    let (mut event_count, mut report_time) = (0, get_time());
    for batch in batches {
        event_count += batch.bodies.len();
        apply_batch(&ledger, batch)?;
        if get_time() >= report_time {
            report_time = get_time() + PROGRESS_INTERVAL;
            report_progress(format!("generated {event_count} of {total_count} events"));
        }
    }
    let deadline = get_time() + CHECKPOINT_TIMEOUT;
    while ledger.get_bytes_since_checkpoint() > 0 {
        ensure!(get_time() < deadline, "cannot write a checkpoint in {}", directory.display());
        std::thread::sleep(MAINTENANCE_INTERVAL);
    }
    let head = ledger.list_heads().pop().context("the history is empty")?;
    Ok((head.realm, head.event_count))
}

fn apply_batch(ledger: &Ledger, Batch { evidence, runs, bodies }: Batch) -> Result<()> {
    let (cache, mut writes) = (ledger.get_evidence_cache(), ledger.begin_batch());
    writes.put_evidence(&evidence)?;
    cache.insert_trusted(&evidence);
    let commits = runs.iter().flat_map(|certified| &certified.run.commits);
    for id in commits.flat_map(|commit| &commit.entries).map(|entry| entry.event.evidence_id) {
        ensure!(cache.contains(&id) || ledger.load_evidence(&id)?, "evidence {id} is missing");
    }
    let mut bodies = bodies.into_iter().map(Some);
    for result in Verifier::new(cache, SignaturePolicy::Trusted).verify_runs(runs) {
        let run = result.map_err(|run| anyhow!("a generated run is invalid: {:?}", run.error))?;
        let realm = run.commits[0].get_header().realm;
        let entry_count = run.commits.iter().map(|commit| commit.get_entries().len()).sum();
        let bodies = bodies.by_ref().take(entry_count).collect();
        let outcome = writes.apply_commits(&realm, run.commits, bodies, Some(run.certificate))?;
        ensure!(outcome.failure.is_none(), "a generated commit is invalid: {:?}", outcome.failure);
    }
    Ok(writes.finish().map(drop)?)
}

fn create_empty_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
}

impl CachedHistory {
    /// Replaces the ledger in `destination`. The manifest and the last segment of each log are copied.
    /// Other files change only by redaction, so they are hard links if possible.
    pub fn install_ledger(&self, destination: &Path) -> Result<()> {
        create_empty_directory(destination)?;
        let mut names_by_extension = BTreeMap::<_, Vec<PathBuf>>::new();
        for entry in fs::read_dir(&self.ledger_directory)? {
            let name = PathBuf::from(entry?.file_name());
            names_by_extension
                .entry(name.extension().map(ToOwned::to_owned))
                .or_default()
                .push(name);
        }
        for names in names_by_extension.values() {
            let last_name = names.iter().max();
            for name in names {
                let (source, target) = (self.ledger_directory.join(name), destination.join(name));
                if Some(name) == last_name || fs::hard_link(&source, &target).is_err() {
                    fs::copy(&source, &target)
                        .with_context(|| format!("cannot write {}", target.display()))?;
                }
            }
        }
        Ok(())
    }
}
