//! Lets a task wait until a realm's state is loaded and has room, without blocking its thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use realmlog_protocol::{Action, Event, ExpectedVersion, RealmId, Timestamp};
use realmlog_store::StoreError;
use tokio::time::{Instant, sleep};

use super::budget::{StateBudget, subtract_buffer_bytes};
use super::loading::estimate_loaded_bytes;
use super::unloading::MIN_IDLE_TIME;
use crate::content::Content;
use crate::error::{LedgerError, Result};
use crate::ledger::{Ledger, LedgerKind, Shared};
use crate::realm::{Realm, ResidentState};

/// A state of this much memory loads in about 0.1 s. Larger ones have a queue of their own.
const MAX_SHORT_LOAD_BYTES: usize = 32 << 20;
/// The time in which the states that were used only once become unloadable.
const OBSERVATION_TIME: Duration = Duration::from_millis(1_500);
/// Covers the checkpoint that changed states need before they are unloaded.
const ROOM_TIMEOUT: Duration = Duration::from_secs(20);
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Why a caller needs a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum StateUse {
    /// To read it, or to apply events that add no item.
    Access,
    /// To apply events that can add a hold or a claim to an existing record, as draining a queue does.
    Hold,
    /// To apply commits that can add other items.
    Growth,
    /// To apply commits that the own station has lost, which may take all the memory that they had.
    Recovery,
}

impl StateUse {
    /// Returns the use of applying `event`.
    pub fn from_event(event: &Event) -> Self {
        let has_key = event.transaction.as_ref().is_some_and(|link| link.idempotency.is_some());
        match event.action {
            _ if has_key => Self::Growth,
            Action::RecordPut { expected: ExpectedVersion::Exact(_), hold_until, .. } => {
                hold_until.map_or(Self::Access, |_| Self::Hold)
            }
            Action::TaskClaim { .. } => Self::Hold,
            Action::MessagePost
            | Action::MessageEdit(_)
            | Action::MemberSetRole { .. }
            | Action::RecordCheck { .. }
            | Action::TaskExtend { .. }
            | Action::TaskRelease { .. }
            | Action::RealmUpgrade { .. }
            | Action::RealmTransfer(_) => Self::Access,
            ref action if action.is_erasure() => Self::Access,
            _ => Self::Growth,
        }
    }
}

impl Content {
    /// Returns the memory of all states up to which a large one of this ledger may be used. Another
    /// station's realms stop before the own ones, and growth before access.
    fn get_memory_limit(&self, state_use: StateUse) -> usize {
        let (limit, mirror_share) =
            (self.states.budget.memory_limit, usize::from(self.kind == LedgerKind::Mirror));
        match state_use {
            StateUse::Access => limit / 16 * (12 - mirror_share),
            StateUse::Hold => subtract_buffer_bytes(limit) / 32 * (23 - 2 * mirror_share),
            // A checkpoint of a changing state needs up to half of its memory again.
            StateUse::Growth => subtract_buffer_bytes(limit) / 16 * (11 - mirror_share),
            StateUse::Recovery => limit / 16 * 12,
        }
    }

    fn needs_preparation(&self, realm: &Realm, state_use: StateUse) -> bool {
        let budget = &self.states.budget;
        let is_needed = match &realm.state {
            ResidentState::Unloaded(unloaded) => unloaded.is_large() || budget.is_above_target(),
            ResidentState::Loaded(_) => {
                state_use != StateUse::Access
                    && realm.has_large_state()
                    && budget.get_used_bytes() > self.get_memory_limit(state_use)
            }
        };
        if !is_needed {
            self.record_state_use(realm);
        }
        is_needed
    }

    fn may_need_preparation(&self) -> bool {
        self.states.large_unloaded_count.load(Relaxed) > 0 || self.states.budget.is_above_target()
    }
}

impl Ledger {
    /// Returns whether an event loop must await [`Self::prepare_state`] before it uses the state of
    /// `realm`. Otherwise that use is quick during the next second.
    #[inline]
    pub fn needs_state_preparation(&self, realm: &RealmId, state_use: StateUse) -> bool {
        let content = self.shared.lock_content();
        content.may_need_preparation()
            && content.inspect_realm(realm, |it| content.needs_preparation(it, state_use))
                == Some(true)
    }

    /// Returns `false` if [`Self::needs_state_preparation`] is now `false` for every realm.
    pub fn may_need_state_preparation(&self) -> bool {
        self.shared.lock_content().may_need_preparation()
    }

    /// Returns whether any realm has a large state, in memory or not.
    pub fn has_any_large_state(&self) -> bool {
        self.shared.lock_content().states.large_count.load(Relaxed) > 0
    }

    /// Returns the time of the head of `realm`, if its state is large.
    pub fn find_large_state_time(&self, realm: &RealmId) -> Option<Timestamp> {
        let read_time = |realm: &Realm| realm.has_large_state().then(|| realm.get_head().timestamp);
        self.shared.lock_content().inspect_realm(realm, read_time)?
    }

    /// Returns whether any large state is unloaded.
    pub fn has_large_unloaded_state(&self) -> bool {
        self.shared.lock_content().states.large_unloaded_count.load(Relaxed) > 0
    }

    /// Returns whether using the state of any of `realms` would read it from disk.
    pub fn has_unloaded_state(&self, realms: impl IntoIterator<Item = RealmId>) -> bool {
        let content = self.shared.lock_content();
        let is_unloaded = |realm: &Realm| {
            content.record_state_use(realm);
            realm.get_loaded_state().is_none()
        };
        (content.states.unloaded_count.load(Relaxed) > 0 || content.states.budget.is_above_target())
            && realms.into_iter().any(|id| content.inspect_realm(&id, is_unloaded) == Some(true))
    }

    /// Makes room for the state of `realm`, and loads it on another thread. An unknown realm needs
    /// neither. The future needs a Tokio runtime.
    pub fn prepare_state(
        &self,
        realm: RealmId,
        state_use: StateUse,
    ) -> impl Future<Output = Result<()>> + Send + use<> {
        Arc::clone(&self.shared).prepare_state(realm, state_use)
    }
}

/// What a realm's state needs of the budget.
#[derive(Clone, Copy)]
struct Demand {
    added_bytes: usize,
    state_bytes: usize,
    /// The most that all states may then use.
    memory_limit: usize,
}

impl Shared {
    async fn prepare_state(self: Arc<Self>, id: RealmId, state_use: StateUse) -> Result<()> {
        let locks = self.lock_content().inspect_realm(&id, |realm| realm.usage.get_load_locks());
        let Some(locks) = locks else { return Ok(()) };
        // Only the first of a realm's tasks joins a queue, and the others share its failure.
        let request_time = Instant::now();
        let mut last_failure_time = locks.task.lock().await;
        if self.needs_measurement(&id) {
            let shared = Arc::clone(&self);
            run_blocking(move || shared.read_or_fail(|it| it.measure_unloaded_state(&id)))
                .await??;
        }
        let Some(demand) = self.estimate_demand(&id, state_use)? else { return Ok(()) };
        let error = LedgerError::InsufficientMemory { realm: id, byte_count: demand.state_bytes };
        if last_failure_time.is_some_and(|time| time > request_time) {
            return Err(error);
        }
        let queues = &self.options.state_budget.load_queues;
        let queue = &queues[usize::from(demand.state_bytes > MAX_SHORT_LOAD_BYTES)];
        let permit = Arc::clone(queue).lock_owned().await;
        if !self.wait_for_room(&id, state_use).await? {
            *last_failure_time = Some(Instant::now());
            return Err(error);
        }
        let load = move || {
            let _permit = permit;
            self.read_or_fail(|content| match content.get_realm(&id) {
                Some(shared) => content.preload_state(&shared),
                None => Ok(()),
            })
        };
        run_blocking(load).await?
    }

    fn needs_measurement(&self, id: &RealmId) -> bool {
        let content = self.lock_content();
        content.inspect_realm(id, |realm| content.needs_measurement(realm)) == Some(true)
    }

    /// Returns `false` if the states that are in use leave no room.
    async fn wait_for_room(&self, id: &RealmId, state_use: StateUse) -> Result<bool> {
        let start_time = Instant::now();
        loop {
            let budget = Arc::clone(&self.options.state_budget);
            let demand = self.estimate_demand(id, state_use)?;
            let Some(demand) = demand.filter(|it| !budget.has_room(*it)) else { return Ok(true) };
            let wait_time = start_time.elapsed();
            if let Some(fits) = run_blocking(move || budget.make_room(demand, wait_time)).await? {
                return Ok(fits);
            }
            sleep(ROOM_POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the state is ready, and fails if it can never be.
    fn estimate_demand(&self, id: &RealmId, state_use: StateUse) -> Result<Option<Demand>> {
        let content = self.lock_content();
        let demand = content.inspect_realm(id, |realm| {
            let (added_bytes, state_bytes) = match &realm.state {
                ResidentState::Unloaded(it) => [estimate_loaded_bytes(it); 2].into(),
                ResidentState::Loaded(_) if content.needs_preparation(realm, state_use) => {
                    (0, realm.usage.get_byte_count())
                }
                ResidentState::Loaded(_) => return None,
            };
            let memory_limit = match realm.has_large_state() {
                true => content.get_memory_limit(state_use),
                false => usize::MAX,
            };
            Some(Demand { added_bytes, state_bytes, memory_limit })
        });
        match demand.flatten() {
            Some(Demand { state_bytes, memory_limit, .. }) if state_bytes > memory_limit => {
                Err(LedgerError::InsufficientMemory { realm: *id, byte_count: state_bytes })
            }
            demand => Ok(demand),
        }
    }
}

impl StateBudget {
    fn has_room(&self, Demand { added_bytes, memory_limit, .. }: Demand) -> bool {
        let max_bytes = self.target_bytes.max(added_bytes + self.get_min_cache_bytes());
        self.get_used_bytes() + added_bytes <= max_bytes.min(memory_limit)
    }

    /// Returns whether `demand` fits, or `None` if more states may become unloadable. Blocks.
    fn make_room(&self, demand: Demand, wait_time: Duration) -> Option<bool> {
        let mut is_final = self.unload_states(demand.added_bytes, MIN_IDLE_TIME);
        let max_bytes = demand.memory_limit - demand.added_bytes;
        if self.get_used_bytes() > max_bytes {
            is_final =
                self.unload_least_recent(max_bytes, 0, |_, idle_time| idle_time < MIN_IDLE_TIME);
        }
        // States that are in use may exceed the target, but not the limit.
        let fits = self.get_used_bytes() <= max_bytes;
        is_final &=
            wait_time >= OBSERVATION_TIME || (fits && demand.added_bytes <= MAX_SHORT_LOAD_BYTES);
        (is_final || self.has_room(demand) || wait_time >= ROOM_TIMEOUT).then_some(fits)
    }
}

async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let result = tokio::task::spawn_blocking(job).await;
    Ok(result.map_err(|error| StoreError::Io(std::io::Error::other(error)))?)
}
