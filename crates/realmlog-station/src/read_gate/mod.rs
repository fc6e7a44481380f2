//! The gate for reads: a node answers for a realm only from a state that it knows to be no older
//! than any that it has served. `docs/guarantees.md` states the rule.
//!
//! Raft keeps the realms that the station governs from going back. For every other realm the node
//! keeps a **floor**, the number of commits in the newest state that it has served. The floor is
//! durable before the answer leaves, and a state below it is not served. Each redaction of a closed
//! realm counts as a commit.

mod delegation;
mod floor_file;
mod floors;
mod head_requests;
mod lost_floors;
mod releases;
mod scanned_floors;
mod station_heads;
mod station_time;
mod tenures;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use parking_lot::{Mutex, RwLock};
use realmlog_consensus::{ConsensusConfig, is_log_left_open};
use realmlog_core::RealmState;
use realmlog_ledger::{Ledger, LedgerKind, RealmHead, RedactionChain};
use realmlog_protocol::{OrganizationId, RealmId, Rejection, reject, require};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use self::floor_file::{FloorFile, FloorRecord, Header};
use self::floors::{Floors, SyncProgress};
use self::head_requests::HeadRequests;
use self::lost_floors::StationReports;
use self::releases::Releases;
use self::tenures::PendingTenures;
use crate::Station;
use crate::machine::RealmPhase;
use crate::node::Node;

/// How long a read waits for its realm to pass the gate.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long after the gate has opened a list of realms waits for all of them. One unreachable or
/// dishonest station must not hide the realms of the others for longer.
const MAX_LIST_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
struct GateState {
    /// Whether `floors` has been judged for the replica's current Raft id.
    is_open: bool,
    /// Until when a list of realms waits. `None` once every realm has passed the gate.
    list_deadline: Option<Instant>,
    floors: Floors,
    /// Empty while `floors` is complete.
    reports: StationReports,
    releases: Releases,
}

impl GateState {
    fn check_open(&self) -> Result<(), Rejection> {
        require!(self.is_open, ReplicaBehind, "this node has not yet joined its station");
        Ok(())
    }
}

pub(crate) struct ReadGate {
    state: RwLock<GateState>,
    /// Locked for a whole sync, and before `state`.
    file: Mutex<FloorFile>,
    /// Whether there was no file of floors, and no unclean stop.
    is_first_start: bool,
    sync_requested: Notify,
    sync_progress: watch::Sender<SyncProgress>,
    /// The organizations whose calls for this station's heads are in progress.
    callers: Mutex<HashSet<OrganizationId>>,
    head_requests: HeadRequests,
    pending_tenures: PendingTenures,
    /// The realms whose scanned floor has refused a read since their station was last asked.
    unreached_scanned_floors: Mutex<HashSet<RealmId>>,
    scanned_floor_unreached: Notify,
}

impl ReadGate {
    /// Loads the floors. Call it before the replica starts, which may make its disk look intact.
    pub fn load(config: &ConsensusConfig) -> io::Result<Self> {
        config.disk.create_directory(&config.directory)?;
        let mut file = FloorFile::new(&config.directory, config.disk.clone());
        let content = file.load_floors()?;
        // A build without floors that was killed may have lost commits that it had served.
        let is_first_start = content.is_none() && !is_log_left_open(&config.directory)?;
        if content.is_none() {
            file.replace_floors(Header::default(), &[])?;
        }
        let (header, records) = content.unwrap_or_default();
        let state = GateState { floors: Floors::new(header, records), ..GateState::default() };
        Ok(Self {
            state: RwLock::new(state),
            file: Mutex::new(file),
            is_first_start,
            sync_requested: Default::default(),
            sync_progress: Default::default(),
            callers: Default::default(),
            head_requests: Default::default(),
            pending_tenures: Default::default(),
            unreached_scanned_floors: Default::default(),
            scanned_floor_unreached: Default::default(),
        })
    }

    fn open(&self) {
        let state = &mut *self.state.write();
        (state.is_open, state.list_deadline) = (true, Some(Instant::now() + MAX_LIST_DELAY));
    }
}

pub(crate) fn start_read_gate(node: &Arc<Node>, tasks: &mut JoinSet<()>) {
    station_heads::register_heads_handler(node);
    station_time::register_time_handler(node);
    delegation::register_delegation_handler(node);
    tasks.spawn(delegation::supervise_delegation(node.clone()));
    tasks.spawn(tenures::replicate_tenures(node.clone()));
    tasks.spawn(floors::run_floor_syncs(node.clone()));
    tasks.spawn(scanned_floors::follow_scanned_floors(node.clone()));
    tasks.spawn(lost_floors::supervise_floors(node.clone()));
}

/// A state that has passed the gate.
struct ReadableState<'a> {
    ledger: &'a Ledger,
    head: RealmHead,
    /// False if Raft keeps the state from going back.
    needs_floor: bool,
}

impl Node {
    /// Returns `None` if this node has never served `realm` and does not hold it.
    fn check_readable(&self, realm: &RealmId) -> Result<Option<ReadableState<'_>>, Rejection> {
        let state = self.check_floor(realm)?;
        if let Some(state) = state.as_ref().filter(|state| state.needs_floor) {
            self.check_generation(&state.head)?;
        }
        Ok(state)
    }

    fn check_generation(&self, head: &RealmHead) -> Result<(), Rejection> {
        let floor = self.read_gate.state.read().floors.get_commit_count(&head.realm);
        self.check_generation_known(head, floor.unwrap_or(0))
    }

    /// Waits up to 3 s until this node's state of `realm` can be the basis of an acceptance: it passes the
    /// gate, or it ends with a transfer to this station. The generation must be known in both cases,
    /// because the next station passes it on to later members.
    pub(crate) async fn wait_for_transferable_state(
        &self,
        realm: &RealmId,
    ) -> Result<(), Rejection> {
        let is_transferred_here = |state: &RealmState| {
            state.needs_handoff()
                && state.get_settings().is_some_and(|it| it.station == self.organization)
        };
        wait_until_ok(|| {
            let ledger = self.ledgers.select_ledger(realm);
            if ledger.and_then(|ledger| ledger.read_partial_state(realm, is_transferred_here))
                != Some(true)
            {
                self.check_floor(realm)?;
            }
            self.ledgers.get_head(realm).map_or(Ok(()), |head| self.check_generation(&head))
        })
        .await
    }

    /// Like [`Self::check_readable`], without regard to the realm's generation.
    fn check_floor(&self, realm: &RealmId) -> Result<Option<ReadableState<'_>>, Rejection> {
        let ledger = self.ledgers.select_ledger(realm);
        let head = ledger.and_then(|ledger| ledger.get_head(realm));
        let commit_count = head.map_or(0, |head| self.compute_floor(&head));
        let is_own = head.is_some_and(|head| head.station == self.organization);
        // Read after the head, because a release sets its floor before it drops the realm.
        let state = self.read_state();
        if let Some(ledger) =
            ledger.filter(|ledger| is_own && ledger.get_kind() == LedgerKind::Governed)
        {
            let result = state.check_realm_complete(ledger, realm);
            result.map_err(|rejection| reject!(ReplicaBehind, "{}", rejection.message))?;
            return Ok(head.map(|head| ReadableState { ledger, head, needs_floor: false }));
        }
        // The mirror may hold commits that the recovery will not choose.
        let opening = state.openings.realms.get(realm);
        require!(
            opening.is_none_or(|opening| opening.phase == RealmPhase::Departed)
                && (state.recovery.is_none() || (head.is_some() && !is_own)),
            ReplicaBehind,
            "the station is recovering, and realm {realm} may be among those that it has lost"
        );
        let released_count = state.incomplete_realms.get(realm).copied().unwrap_or(0);
        drop(state);
        let required_count = self.find_required_count(realm, head)?.max(released_count);
        if commit_count < required_count
            && let Some((head, peers)) = head.zip(self.peers.get())
        {
            let count = required_count - (head.number + 1);
            let hash = self.read_gate.state.read().floors.get_redaction_hash(realm);
            peers.request_lost_redactions(*realm, RedactionChain { count, hash });
        }
        require!(
            commit_count >= required_count,
            ReplicaBehind,
            "this node is fetching realm {realm} again, and may have served a later state of it"
        );
        Ok(ledger.zip(head).map(|(ledger, head)| ReadableState { ledger, head, needs_floor: true }))
    }

    /// Fails with `replica_behind` if this node may have had `realm` and lost it.
    pub(crate) fn check_absence(&self, realm: &RealmId) -> Result<(), Rejection> {
        self.check_floor(realm).map(drop)
    }

    /// Returns a commit count that no state served by this node exceeds.
    fn find_required_count(
        &self,
        realm: &RealmId,
        head: Option<RealmHead>,
    ) -> Result<u64, Rejection> {
        let state = self.read_gate.state.read();
        state.check_open()?;
        let floor = state.floors.get_commit_count(realm);
        let floor =
            floor.or(state.floors.get_header().is_complete.then_some(0)).or_else(|| match head {
                Some(head) => state
                    .reports
                    .get_commit_count(&head)
                    .or_else(|| {
                        state
                            .reports
                            .find_successor_count(&head)
                            .filter(|_| self.has_left_realm(realm))
                    })
                    .map(|count| count.max(self.get_tenure_start(realm))),
                None => state.reports.excludes_realm(realm).then_some(0),
            });
        floor.ok_or_else(|| {
            reject!(
                ReplicaBehind,
                "this node's disk was empty or restored, and no station has yet confirmed its state of realm {realm}"
            )
        })
    }

    /// Returns the floor that this node's state of the realm of `head` reaches.
    fn compute_floor(&self, head: &RealmHead) -> u64 {
        let ledger = self.ledgers.select_ledger(&head.realm);
        head.number + 1 + ledger.map_or(0, |ledger| ledger.get_closed_redactions(&head.realm).count)
    }

    fn build_floor_record(&self, head: &RealmHead) -> FloorRecord {
        let floor = self.compute_floor(head);
        // Read last, so it is shorter only if it omits redactions that version 0.2 has stored.
        let chain = self.ledgers.mirror.get_redaction_chain(&head.realm);
        match head.number + 1 + chain.count {
            chain_floor if chain_floor >= floor => (head.realm, chain_floor, chain.hash),
            _ => (head.realm, floor, Default::default()),
        }
    }

    /// Makes the current state of `realm` its floor. Returns the sync that makes it durable.
    fn raise_floor(&self, realm: &RealmId) -> Result<u64, Rejection> {
        let Some(ReadableState { head, needs_floor, .. }) = self.check_readable(realm)? else {
            return Ok(0);
        };
        if !needs_floor {
            // A read can see a commit before the batch that applies it has ended.
            self.generations.head_log.raise_counts([(*realm, head.number + 1)]);
            return Ok(0);
        }
        let floor = self.build_floor_record(&head);
        Ok(self.read_gate.state.write().floors.raise_floor(floor))
    }

    /// Raises the floors of those of `realms` that pass the gate, and does not wait for the sync.
    pub(crate) fn save_floors(&self, realms: impl IntoIterator<Item = RealmId>) {
        let sync_numbers = realms.into_iter().filter_map(|realm| self.raise_floor(&realm).ok());
        if sync_numbers.max() > Some(0) {
            self.read_gate.sync_requested.notify_one();
        }
    }

    pub(crate) fn is_gate_open(&self) -> bool {
        self.read_gate.state.read().is_open
    }

    /// Returns whether the ledgers are known to hold every realm as far as this node has had it.
    pub(crate) fn has_all_realms(&self) -> bool {
        let state = self.read_gate.state.read();
        state.is_open
            && state.floors.get_header().is_complete
            && state.floors.list_floors().all(|floor| self.has_reached_floor(floor))
    }

    fn has_reached_floor(&self, (realm, commit_count, _): FloorRecord) -> bool {
        self.ledgers.get_head(&realm).is_some_and(|head| self.compute_floor(&head) >= commit_count)
    }

    /// Fails while a list of realms could lack one that is being fetched again.
    fn check_list_readable(&self) -> Result<(), Rejection> {
        let state = self.read_gate.state.read();
        state.check_open()?;
        if state.list_deadline.is_none_or(|deadline| Instant::now() >= deadline) {
            return Ok(());
        }
        require!(
            self.has_reached_all_floors(&state),
            ReplicaBehind,
            "this node has restarted and is still fetching or confirming realms"
        );
        drop(state);
        self.read_gate.state.write().list_deadline = None;
        Ok(())
    }

    fn has_reached_all_floors(&self, state: &GateState) -> bool {
        (state.floors.get_header().is_complete || state.reports.lack_only_left_realms())
            && state.floors.list_floors().all(|floor| self.has_reached_floor(floor))
    }
}

async fn wait_until_ok(check: impl Fn() -> Result<(), Rejection>) -> Result<(), Rejection> {
    let deadline = Instant::now() + READ_TIMEOUT;
    loop {
        match check() {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

/// The gate for reads. Call [`Station::read_authority`] first, which makes governed realms current.
impl Station {
    /// Returns the ledger from which `realm` may be served, or `None` if the realm is unknown.
    /// Fails with `replica_behind` if this node may have served a later state.
    pub fn select_readable_ledger(&self, realm: &RealmId) -> Result<Option<&Ledger>, Rejection> {
        Ok(self.node.check_readable(realm)?.map(|state| state.ledger))
    }

    /// Waits up to 3 s until `realm` passes the gate, or until a list of realms may be served if it
    /// is `None`.
    pub async fn wait_until_readable(&self, realm: Option<&RealmId>) -> Result<(), Rejection> {
        wait_until_ok(|| match realm {
            Some(realm) => self.node.check_readable(realm).map(drop),
            None => self.node.check_list_readable(),
        })
        .await
    }

    /// Fails with `replica_behind` if this node is still fetching `realm`, and so may not know its station.
    pub async fn wait_for_transferable_state(&self, realm: &RealmId) -> Result<(), Rejection> {
        self.node.wait_for_transferable_state(realm).await
    }

    /// Returns whether this node may have served a realm, or a state of one, that it now lacks.
    pub fn may_lack_realms(&self) -> bool {
        let node = &self.node;
        let is_recovering = node.read_state().recovery.is_some();
        is_recovering
            || !node.list_closed_realms().is_empty()
            || !node.list_unmirrored_releases().is_empty()
            || !node.has_reached_all_floors(&node.read_gate.state.read())
    }

    /// Lists the realms that this node has served and of which it now lacks commits.
    pub fn list_realms_below_floor(&self) -> Vec<RealmId> {
        let mut realms = self.node.list_unmirrored_releases();
        let state = self.node.read_gate.state.read();
        let floors =
            state.floors.list_floors().filter(|floor| !self.node.has_reached_floor(*floor));
        realms.extend(floors.map(|(realm, ..)| realm));
        realms.sort_unstable();
        realms.dedup();
        realms
    }

    /// Returns whether the copy of `realm` ends before this organization's removal, and can never reach
    /// it. Such a copy is not served, and no list waits for it.
    pub fn has_left_prefix(&self, realm: &RealmId) -> bool {
        self.node.read_gate.state.read().reports.left_prefixes.contains_key(realm)
    }

    /// Lists the left prefixes that have grown since they were judged, as after a new invitation.
    pub fn list_extended_prefixes(&self) -> Vec<RealmId> {
        let mut prefixes = self.node.read_gate.state.read().reports.left_prefixes.clone();
        prefixes.retain(|realm, number| {
            self.node.ledgers.get_head(realm).is_some_and(|head| head.number != *number)
        });
        prefixes.into_keys().collect()
    }

    /// Returns a count that rises before a realm with a member here leaves the governed ledger.
    pub fn count_releases(&self) -> u64 {
        self.node.read_gate.state.read().releases.count
    }

    /// Returns whether this node serves every realm that it stores, has a floor for, or that a station
    /// has reported, except those that the mirror policy refuses. A silent station can govern others.
    pub fn has_all_known_realms(&self) -> bool {
        let node = &self.node;
        let is_recovering = node.read_state().recovery.is_some();
        let has_closed_realm = !node.list_closed_realms().is_empty()
            || !node.list_unmirrored_releases().is_empty()
            || (is_recovering && !self.list_unreadable_realms().is_empty());
        let state = node.read_gate.state.read();
        !has_closed_realm
            && (state.floors.get_header().is_complete || state.reports.has_all_known_realms)
            && state.floors.list_floors().all(|floor| node.has_reached_floor(floor))
    }

    /// Lists the other organizations that have not reported their heads since the floors were lost.
    pub fn list_unreported_stations(&self) -> Vec<realmlog_protocol::OrganizationId> {
        let mut stations = self.list_other_organizations();
        let state = self.node.read_gate.state.read();
        stations
            .retain(|id| !state.floors.get_header().is_complete && !state.reports.has_report(id));
        stations
    }

    /// Returns once this node can never again serve a state of `realms` before the current one.
    /// Call it after reading and before answering. Concurrent calls share one fsync.
    pub async fn record_served(&self, realms: &[RealmId]) -> Result<(), Rejection> {
        // Nothing has been read from a realm that does not pass the gate.
        let sync_numbers = realms.iter().filter_map(|realm| self.node.raise_floor(realm).ok());
        tokio::select! {
            biased;
            result = self.node.wait_for_floor_sync(sync_numbers.max().unwrap_or(0)) => result,
            true = self.node.delegate_floors(realms) => Ok(()),
        }
    }

    /// Makes this node's state of `realm` its floor, although it may have served a later one.
    /// Returns that state's commit number. It is the operator's remedy for a station that is gone.
    pub async fn accept_state(&self, realm: RealmId) -> Result<u64, Rejection> {
        let node = &self.node;
        node.wait_for_authority().await?;
        wait_until_ok(|| node.read_gate.state.read().check_open()).await?;
        let head = node.ledgers.get_head(&realm);
        let head =
            head.ok_or_else(|| reject!(UnknownRealm, "this node has no commit of realm {realm}"))?;
        let floor = node.build_floor_record(&head);
        let sync_number = {
            let floors = &mut node.read_gate.state.write().floors;
            if floors.get_scanned_count(&realm) > 0 {
                floors.replace_scanned_floor(realm, head.number + 1);
            }
            floors.replace_floor(floor)
        };
        node.wait_for_floor_sync(sync_number).await?;
        node.check_readable(&realm).map(|_| head.number)
    }

    /// Lists the realms that this node holds or has served, and that do not pass the gate.
    pub fn list_unreadable_realms(&self) -> Vec<(RealmId, Rejection)> {
        let node = &self.node;
        let mut realms =
            HashSet::from_iter(node.ledgers.list_heads().iter().map(|head| head.realm));
        realms.extend(node.read_gate.state.read().floors.list_floors().map(|(realm, ..)| realm));
        let find_reason = |realm| {
            // Judging the generation of every realm would load all their states.
            let check_generation = |state: Option<ReadableState<'_>>| {
                let head = state.map(|state| state.head);
                let head = head.filter(|head| node.is_awaiting_generation(head));
                head.map_or(Ok(()), |head| node.check_generation(&head))
            };
            Some((realm, node.check_floor(&realm).and_then(check_generation).err()?))
        };
        realms.into_iter().filter_map(find_reason).collect()
    }
}
