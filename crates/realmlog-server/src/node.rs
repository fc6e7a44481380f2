//! Assembles one node from its components, runs it and shuts it down.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use realmlog_api::{Api, ApiConfig};
use realmlog_archive::Archive;
use realmlog_consensus::{Clock, ConsensusConfig};
use realmlog_core::EvidenceCache;
use realmlog_engine::leader_health::Condition;
use realmlog_federation::{Federation, FederationConfig};
use realmlog_ledger::{
    DiskRevocationArchive, Ledger, LedgerKind, LedgerOptions, Ledgers, StateBudget,
};
use realmlog_station::{Station, StationConfig, StationParts};
use realmlog_store::disk::Disk;
use realmlog_transport::{Transport, TransportConfig};
use tokio::sync::Notify;

use crate::adapters::{FederationAdapter, StationAdapter};
use crate::backup_time::Backups;
use crate::config::NodeConfig;
use crate::data_lock::DataLock;
use crate::expiry::ExpiryCountCache;
use crate::identity::{DirectoryFile, StationSecret};
use crate::listener::{ClientListener, bind_listener};
use crate::operator::{self, Faults};
use crate::peer_contact::PeerContact;
use crate::scrub::Scrubber;
use crate::stalls::Stalls;
use crate::stored_directory::DirectoryLock;
use crate::{display_names, leader_health, sibling_denials, tasks};

/// How long a node that is shutting down keeps answering after it has given up leadership.
const DRAIN_DURATION: Duration = Duration::from_millis(300);
pub(crate) const GOVERNED_DIRECTORY_NAME: &str = "governed";
pub(crate) const MIRROR_DIRECTORY_NAME: &str = "mirror";
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

/// The settings of one run that are not in the configuration file.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Enables fault injection, starting with these faults. It lets tests delay and block links,
    /// skew the clock and lose writes, so it is off unless a test asks for it.
    pub faults: Option<Faults>,
    /// Declares that the data directory was restored from a copy.
    pub is_restored: bool,
}

/// How a run ended.
pub enum Exit {
    /// The node was asked to shut down.
    Stopped,
    /// The node has set its damaged mirror ledger aside. A new process with these options must
    /// rebuild it, so that nothing derived from that ledger stays in memory.
    Restart(RunOptions),
}

/// The components of a running node.
pub(crate) struct Node {
    pub config: NodeConfig,
    /// `None` without fault injection.
    pub faults: Mutex<Option<Faults>>,
    mirror_failed: Arc<Notify>,
    pub started_at: Instant,
    pub disk: Disk,
    pub clock: Clock,
    pub transport: Transport,
    pub ledgers: Ledgers,
    pub archive: Option<Arc<Archive>>,
    pub station: Station,
    pub federation: Federation,
    pub peer_contact: Arc<PeerContact>,
    pub leader_condition: Mutex<Condition>,
    pub scrubber: Arc<Scrubber>,
    pub stalls: Stalls,
    pub expiry_counts: ExpiryCountCache,
    pub directory_lock: DirectoryLock,
    pub backups: Backups,
}

/// Runs a node until `shutdown` resolves, or fails with the error that stopped it.
pub async fn run_node(
    config: NodeConfig,
    options: RunOptions,
    shutdown: impl Future<Output = ()>,
) -> Result<Exit> {
    let secrets = config.identity().load_secrets()?;
    let _data_lock = DataLock::acquire(&config.data_directory)?;
    let transport = create_transport(&config, &secrets.station)?;
    let peer_listener = bind_listener("peer_listen_address", config.peer_listen_address)?;
    let client_listener = ClientListener::bind(&config, &secrets, &transport)?;

    let node = Node::assemble(config, &options, &secrets.station, transport).await?;
    let api = Api::new(ApiConfig {
        station: node.station.clone(),
        ledgers: node.ledgers.clone(),
        node: node.clone(),
        extra_routes: operator::build_router(&node, &secrets.operator_token),
    })
    .context("cannot start the threads for clients")?;
    node.federation.set_reader_probe(api.create_reader_probe());
    sibling_denials::register_handler(&node.transport, api.clone());
    display_names::register_handler(&node.transport, api.clone());
    leader_health::register_survey_handler(&node);
    tasks::spawn_tasks(&node);
    realmlog_ledger::mark_event_loop_thread();
    node.transport.start(peer_listener);
    tokio::spawn(client_listener.serve(api));
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        verifier = realmlog_crypto::get_verifier_backend_name(),
        node = %node.transport.local_node(),
        peer_listen_address = %node.config.peer_listen_address,
        client_listen_address = %node.config.client_listen_address,
        "node started"
    );
    node.run_until(shutdown).await
}

impl Node {
    async fn assemble(
        config: NodeConfig,
        options: &RunOptions,
        secret: &StationSecret,
        transport: Transport,
    ) -> Result<Arc<Self>> {
        let disk =
            if options.faults.is_some() { Disk::with_fault_injection() } else { Disk::new() };
        let clock = Clock::default();
        if let Some(faults) = &options.faults {
            tracing::warn!("fault injection is enabled; never use it in production");
            apply_faults(faults.clone(), &transport, &disk, &clock);
        }
        let consensus = build_consensus_config(&config, options, &disk, &clock);
        // Opening a ledger changes its files, which a move has recorded.
        realmlog_consensus::check_unsealed(&consensus)?;
        let evidence = create_evidence_cache(&config, &disk)?;
        let state_budget = Arc::new(StateBudget::new(crate::memory_limit::read_memory_limit()));
        let open = |name, kind| open_ledger(&config, name, kind, &evidence, &disk, &state_budget);
        let (governed, governed_corruption) = open(GOVERNED_DIRECTORY_NAME, LedgerKind::Governed)?;
        let ledgers =
            Ledgers { governed, mirror: open(MIRROR_DIRECTORY_NAME, LedgerKind::Mirror)?.0 };
        let mirror_failed = watch_mirror(&ledgers.mirror);
        let archive = config.archive.as_ref().map(|archive| {
            archive.open_archive(&config, secret.compute_organization_id(), &ledgers.governed)
        });
        let archive = archive.transpose()?;
        let federation = Federation::new(
            build_federation_config(&config),
            ledgers.clone(),
            evidence,
            transport.clone(),
        )?;
        let station = Station::start(StationParts {
            config: build_station_config(&config, options.is_restored)?,
            consensus,
            keys: secret.to_station_keys(),
            governed_corruption,
            ledgers: ledgers.clone(),
            transport: transport.clone(),
        })
        .await?;
        archive.iter().for_each(|archive| station.set_archive(archive.clone()));
        station.set_transfer_fault(options.faults.as_ref().and_then(|faults| faults.transfer));
        station.set_peer_services(Arc::new(FederationAdapter(federation.clone())));
        let started_at = Instant::now();
        let node = Arc::new(Self {
            config,
            faults: Mutex::new(options.faults.clone()),
            mirror_failed,
            started_at,
            disk,
            clock,
            peer_contact: PeerContact::start(transport.clone(), federation.clone()),
            transport,
            ledgers,
            archive,
            station,
            federation,
            leader_condition: Mutex::default(),
            scrubber: Arc::default(),
            stalls: Stalls::default(),
            expiry_counts: ExpiryCountCache::default(),
            directory_lock: DirectoryLock::default(),
            backups: Backups::default(),
        });
        node.federation
            .start(Arc::new(StationAdapter(node.station.clone(), Arc::downgrade(&node))));
        Ok(node)
    }

    pub fn set_faults(&self, faults: Faults) {
        *self.faults.lock() = Some(faults.clone());
        self.station.set_transfer_fault(faults.transfer);
        apply_faults(faults, &self.transport, &self.disk, &self.clock);
    }

    /// Returns the node's current copy of the consortium directory.
    pub fn export_directory(&self) -> DirectoryFile {
        let directory = self.transport.directory();
        let entries = directory.list_records().into_iter().map(|record| record.entry.clone());
        DirectoryFile {
            consortium_key: directory.consortium_key(),
            entries: entries.collect(),
            roots: directory.list_confirmed_roots(),
        }
    }

    async fn run_until(&self, shutdown: impl Future<Output = ()>) -> Result<Exit> {
        let has_mirror_failed = tokio::select! {
            () = shutdown => false,
            () = self.mirror_failed.notified() => true,
            result = self.station.get_consensus().wait_until_stopped() => {
                result.map(|()| false).context("the replica stopped")?
            }
        };
        tracing::info!("shutting down");
        let _suspension = self.disk.suspend_pacing();
        tokio::time::timeout(SHUTDOWN_TIMEOUT, self.shut_down())
            .await
            .context("the shutdown timed out")?;
        if let Some(failure) = self.ledgers.mirror.get_failure().filter(|_| has_mirror_failed) {
            ensure!(failure.is_corruption, "the mirror ledger failed: {}", failure.reason);
            tracing::error!("the mirror ledger is corrupt; restarting to rebuild it");
            self.ledgers.mirror.set_aside()?;
            return Ok(Exit::Restart(RunOptions {
                // The next process would lack a later change, which this one therefore refuses.
                faults: self.faults.lock().take(),
                is_restored: false,
            }));
        }
        self.ledgers.mirror.sync()?;
        // After a checkpoint, no start can mistake damage for an interrupted write.
        if self.ledgers.mirror.get_bytes_since_checkpoint() > 0
            && let Err(error) = self.ledgers.mirror.begin_checkpoint(Default::default()).write()
        {
            tracing::warn!(%error, "cannot write the mirror's last checkpoint");
        }
        Ok(Exit::Stopped)
    }

    async fn shut_down(&self) {
        let result = match self.hand_over_with_notice(|_| true).await {
            Some(result) => result,
            None => self.station.get_consensus().transfer_leadership().await,
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot transfer leadership");
        }
        tokio::time::sleep(DRAIN_DURATION).await;
        self.federation.shutdown();
        self.station.shutdown().await;
        self.transport.shutdown();
    }
}

fn apply_faults(faults: Faults, transport: &Transport, disk: &Disk, clock: &Clock) {
    transport.set_faults(faults.link);
    disk.set_faults(faults.disk);
    clock.set_offset_ms(faults.clock_offset_ms);
}

fn create_transport(config: &NodeConfig, secret: &StationSecret) -> Result<Transport> {
    let directory = config.identity().load_directory()?;
    let mut entry = directory.find_entry(secret.compute_organization_id())?.clone();
    // The key file and the directory are saved separately, so either may hold the newer identity.
    entry.addresses.content.identity = secret.identity.clone();
    let transport = Transport::new(TransportConfig {
        node_index: config.node_index,
        entry,
        station_key: secret.to_signing_key(),
        consortium_key: directory.parse_consortium_key()?,
        max_tick_interval: config.get_max_tick_interval(),
        core_count: config.get_core_count(),
    })?;
    for statement in directory.roots {
        if let Err(error) = transport.directory().insert_confirmed_root(statement) {
            tracing::warn!(%error, "skipped a stored root statement");
        }
    }
    for entry in directory.entries {
        if let Err(error) = transport.directory().insert_entry(entry) {
            tracing::warn!(%error, "skipped a stored directory entry");
        }
    }
    Ok(transport)
}

/// Opens a ledger. For a corrupt one it returns a substitute and the damage.
fn open_ledger(
    config: &NodeConfig,
    name: &str,
    kind: LedgerKind,
    evidence: &Arc<EvidenceCache>,
    disk: &Disk,
    state_budget: &Arc<StateBudget>,
) -> Result<(Arc<Ledger>, Option<String>)> {
    let directory = config.data_directory.join(name);
    let message_retention = crate::retention::read_initial_period(config);
    let mut options = LedgerOptions {
        message_retention,
        state_budget: state_budget.clone(),
        ..LedgerOptions::default()
    };
    config.storage.fit_ledger_options(&mut options);
    if let Some(seconds) = config.storage.checkpoint_interval_seconds {
        options.mirror_checkpoint_interval =
            options.mirror_checkpoint_interval.min(Duration::from_secs(seconds.0));
    }
    let (ledger, corruption) =
        Ledger::open_or_substitute(&directory, kind, evidence.clone(), disk.clone(), options)
            .with_context(|| format!("cannot open the ledger in {}", directory.display()))?;
    if let Some(corruption) = &corruption {
        tracing::error!(ledger = name, %corruption, "the ledger is corrupt; what it has lost must be fetched again");
    }
    Ok((ledger, corruption))
}

fn watch_mirror(mirror: &Ledger) -> Arc<Notify> {
    let mirror_failed = Arc::new(Notify::new());
    let notifier = mirror_failed.clone();
    mirror.set_failure_handler(Box::new(move |_| notifier.notify_one()));
    mirror_failed
}

fn build_station_config(config: &NodeConfig, is_restored: bool) -> Result<StationConfig> {
    let hosted_realm_limits = config.hosted_realm_limits.clone();
    let mut station = StationConfig { hosted_realm_limits, ..StationConfig::default() };
    station.head_log_path = Some(config.identity().get_head_log_path());
    let (identity_directory, address) = (&config.identity_directory, config.peer_listen_address);
    let site =
        realmlog_station::NodeSite::identify(identity_directory, &config.data_directory, address);
    let mut site = site.context("cannot examine identity_directory and data_directory")?;
    if is_restored {
        site.mark_as_restored().context("cannot write to identity_directory")?;
        crate::retention::mark_as_copy(&config.identity().get_retention_path())?;
    }
    station.site = Some(site);
    if let Some(thread_count) = config.worker_threads {
        station.core_count = thread_count.0 as usize;
    }
    if let Some(rate) = config.person_events_per_second {
        station.person_events_per_second = rate.0 as u32;
    }
    if let Some(realm_count) = config.max_hosted_realms_per_organization {
        station.max_hosted_realms_per_organization = realm_count;
    }
    Ok(station)
}

fn build_consensus_config(
    config: &NodeConfig,
    options: &RunOptions,
    disk: &Disk,
    clock: &Clock,
) -> ConsensusConfig {
    let mut consensus = ConsensusConfig::new(config.raft_directory(), config.node_index);
    consensus.disk = disk.clone();
    consensus.clock = clock.clone();
    consensus.is_restored = options.is_restored;
    consensus.witness_path = Some(config.identity().get_raft_witness_path());
    config.storage.fit_consensus_config(&mut consensus);
    if let Some(byte_count) = config.storage.checkpoint_log_bytes {
        consensus.checkpoint_log_bytes = byte_count.0;
    }
    if let Some(seconds) = config.storage.checkpoint_interval_seconds {
        consensus.checkpoint_interval = Duration::from_secs(seconds.0);
    }
    if let Some(byte_count) = config.storage.reserved_disk_bytes {
        consensus.reserved_disk_bytes = byte_count;
    }
    consensus
}

fn create_evidence_cache(config: &NodeConfig, disk: &Disk) -> Result<Arc<EvidenceCache>> {
    let directory = config.data_directory.join("revocation-index");
    let archive = DiskRevocationArchive::create(&directory, disk.clone())
        .with_context(|| format!("cannot create {}", directory.display()))?;
    Ok(Arc::new(EvidenceCache::with_revocation_archive(Arc::new(archive))))
}

fn build_federation_config(config: &NodeConfig) -> FederationConfig {
    let mut federation = config.federation.clone();
    if let (0, Some(thread_count)) = (federation.replay_thread_count, config.worker_threads) {
        federation.replay_thread_count =
            realmlog_federation::FederationConfig::select_replay_thread_count(
                thread_count.0 as usize,
            );
    }
    federation
}
