//! Orders and bounds the resolutions of many objects, so that the first runs of a burst are applied
//! and relayed while the later ones still wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use realmlog_protocol::RealmId;
use realmlog_transport::Link;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::fetch::LARGE_REQUEST_TIMEOUT;
use crate::cache::GenerationalCache;
use crate::wire::EvidenceRequest;

/// Objects of one sender that are requested but not yet stored, at about 1.5 KB each.
const MAX_OBJECTS_PER_SENDER: usize = 2_048;
/// The same for the pages of a replay, which name many of the same objects and are not relayed.
const MAX_OBJECTS_PER_BULK_LINK: usize = 16_384;
const RECENT_REALM_CAPACITY: usize = 256;
const RECENT_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LargeResolutions {
    windows: Mutex<HashMap<Link, Arc<Semaphore>>>,
    miss_times: Mutex<GenerationalCache<RealmId, Instant, RECENT_REALM_CAPACITY>>,
}

impl LargeResolutions {
    /// Waits, in order of arrival, until `requests` fit the window of `sender`. The wait is limited,
    /// because a resolution that includes a long revocation log can take minutes.
    pub(super) async fn reserve_window(
        &self,
        sender: Link,
        requests: &[EvidenceRequest],
    ) -> Option<OwnedSemaphorePermit> {
        let create_window = || Arc::new(Semaphore::new(select_window_size(sender)));
        let window = self.windows.lock().entry(sender).or_insert_with(create_window).clone();
        let permit = window.acquire_many_owned(requests.len().min(MAX_OBJECTS_PER_SENDER) as u32);
        tokio::time::timeout(LARGE_REQUEST_TIMEOUT, permit).await.ok()?.ok()
    }

    pub fn is_any_running(&self) -> bool {
        let windows = self.windows.lock();
        windows
            .iter()
            .any(|(sender, window)| window.available_permits() < select_window_size(*sender))
    }

    /// Notes that a run which the station of `realm` has certified needs a large resolution.
    pub fn record_miss(&self, realm: RealmId) {
        self.miss_times.lock().insert(realm, Instant::now());
    }

    /// Returns whether [`Self::record_miss`] was called for `realm` within `RECENT_DURATION`.
    pub fn has_recent_miss(&self, realm: &RealmId) -> bool {
        self.miss_times.lock().get(realm).is_some_and(|time| time.elapsed() < RECENT_DURATION)
    }
}

fn select_window_size(sender: Link) -> usize {
    if matches!(sender, Link::Bulk(_)) { MAX_OBJECTS_PER_BULK_LINK } else { MAX_OBJECTS_PER_SENDER }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use realmlog_protocol::EvidenceId;

    use super::*;

    #[tokio::test]
    async fn a_full_window_delays_only_its_own_sender() {
        let resolutions = LargeResolutions::default();
        let requests =
            vec![EvidenceRequest::new(EvidenceId::ZERO, None); 2 * MAX_OBJECTS_PER_SENDER];
        let try_reserve = |index| {
            resolutions.reserve_window(Link::Sibling(index), &requests).now_or_never().flatten()
        };
        let permit = try_reserve(0).unwrap();
        assert!(
            resolutions.is_any_running() && try_reserve(0).is_none() && try_reserve(1).is_some()
        );
        drop(permit);
        assert!(!resolutions.is_any_running() && try_reserve(0).is_some());
    }
}
