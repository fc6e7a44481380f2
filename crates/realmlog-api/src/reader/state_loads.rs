//! Repeats a read that has needed an unloaded state once that is loaded, so that no thread waits.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use realmlog_ledger::{Ledger, StateUse};
use realmlog_protocol::{RealmId, reject, require};

use crate::error::Result;

/// Ends a read that needs more states at once than the memory holds.
const LOAD_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) type StateLoad = BoxFuture<'static, realmlog_ledger::Result<()>>;

thread_local! {
    /// `Some` inside [`detect_state_load`].
    static FIRST_LOAD: RefCell<Option<Option<StateLoad>>> = const { RefCell::new(None) };
}

/// Runs `read`. If that has needed an unloaded state, it returns the load instead of the result,
/// which `read` may have based on the failure.
pub(crate) fn detect_state_load<T>(read: impl FnOnce() -> T) -> Result<T, StateLoad> {
    let outer_load = FIRST_LOAD.replace(Some(None));
    let value = read();
    FIRST_LOAD.replace(outer_load).flatten().map_or(Ok(value), Err)
}

/// Fails inside [`detect_state_load`] if the state of `realm` is unloaded.
pub(super) fn require_loaded_state(ledger: &Ledger, realm: RealmId) -> Result<()> {
    FIRST_LOAD.with_borrow_mut(|first_load| match first_load {
        Some(first_load) if ledger.has_unloaded_state([realm]) => {
            first_load
                .get_or_insert_with(|| Box::pin(ledger.prepare_state(realm, StateUse::Access)));
            Err(reject!(ReplicaBehind, "this node is loading the state of realm {realm}").into())
        }
        _ => Ok(()),
    })
}

/// Repeats `attempt`, which returns a result of [`detect_state_load`], after each load.
pub(crate) async fn repeat_after_loads<T, F: Future<Output = Result<Result<T, StateLoad>>>>(
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut first_load_time = None;
    loop {
        match attempt().await? {
            Ok(value) => return Ok(value),
            Err(load) => {
                require!(
                    first_load_time.get_or_insert_with(Instant::now).elapsed() < LOAD_TIMEOUT,
                    StorageUnavailable,
                    "the states that this read needs did not stay in memory within {LOAD_TIMEOUT:?}"
                );
                load.await?
            }
        }
    }
}
