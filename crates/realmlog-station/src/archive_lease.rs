//! Keeps a restored copy of a station, such as a trial restore, from changing the archive of the station
//! that still runs. Each leader renews a lease there, and a recovered station yields to an earlier one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use realmlog_archive::{Archive, Lease};
use realmlog_protocol::{KeyEpoch, Rejection, reject};
use tokio::time::sleep;

use crate::errors::{convert_archive_error, convert_ledger_error};
use crate::machine::read_last_recovery;
use crate::node::Node;

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Added to two renewal intervals, for an election at the holder.
const ELECTION_DURATION: Duration = Duration::from_secs(3);
/// Replaces that timeout once the holder has been seen running, so that its restart frees nothing.
const RUNNING_HOLDER_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The last lease that this node has read.
#[derive(Default)]
pub(crate) struct LeaseObserver(Mutex<Option<Observation>>);

#[derive(Clone, Copy)]
struct Observation {
    lease: Lease,
    first_read_at: Instant,
    /// This station's holder at the last read.
    own_holder: KeyEpoch,
    /// Whether an earlier station has written it between two reads with that holder.
    is_holder_running: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LeaseState {
    Available,
    /// An earlier station has held it, and may still run.
    Undecided,
    Held,
}

impl LeaseObserver {
    fn observe_lease(
        &self,
        lease: Option<Lease>,
        own_holder: KeyEpoch,
        now: Instant,
    ) -> LeaseState {
        let mut last = self.0.lock();
        let Some(lease) = lease else { return LeaseState::Available };
        let is_foreign = lease.holder < own_holder;
        let observation = last.filter(|last| last.lease == lease).unwrap_or(Observation {
            lease,
            first_read_at: now,
            own_holder,
            is_holder_running: is_foreign && last.is_some_and(|last| last.own_holder == own_holder),
        });
        *last = Some(Observation { own_holder, ..observation });
        let age = now - observation.first_read_at;
        let interval = Duration::from_millis(lease.interval_ms.into()).min(MAX_RENEWAL_INTERVAL);
        match observation.is_holder_running {
            true if age < RUNNING_HOLDER_TIMEOUT => LeaseState::Held,
            false if is_foreign && age < 2 * interval + ELECTION_DURATION => LeaseState::Undecided,
            _ => LeaseState::Available,
        }
    }
}

impl Node {
    /// Fails if an earlier station still uses `archive`. After a recovery, that takes up to 13 s to learn.
    pub async fn require_archive_lease(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        let holder = self.read_lease_holder()?;
        while holder != KeyEpoch::default() {
            match self.read_lease_state(archive, holder).await? {
                LeaseState::Available => break,
                LeaseState::Undecided => sleep(POLL_INTERVAL).await,
                LeaseState::Held => {
                    return Err(reject!(
                        StorageUnavailable,
                        "the station from before this recovery still runs and uses the archive, so this one only reads it; stop that station, or give a trial restore a copy of the archive"
                    ));
                }
            }
        }
        Ok(())
    }

    /// Renews the lease while this node leads. Without a leader it watches the lease, which shortens
    /// the wait after a recovery.
    pub async fn renew_archive_lease(&self, archive: &Arc<Archive>) {
        let interval = archive.get_options().interval;
        let interval = interval.clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL);
        let renew_lease = async || {
            if self.consensus.get_health().leader.is_none() {
                self.read_lease_state(archive, KeyEpoch::default()).await?;
            } else if self.is_leader() && !self.read_state().is_halted {
                let holder = self.read_lease_holder()?;
                self.require_archive_lease(archive).await?;
                let time = self.consensus.compute_time_bounds().map_or(0, |bounds| *bounds.end());
                let lease = Lease { holder, time, interval_ms: interval.as_millis() as u32 };
                archive.write_lease(lease).await.map_err(convert_archive_error)?;
            }
            Ok::<_, Rejection>(())
        };
        loop {
            // The rounds report what is wrong with the archive.
            if let Err(rejection) = renew_lease().await {
                tracing::debug!(%rejection, "cannot renew the archive's lease");
            }
            sleep(interval).await;
        }
    }

    async fn read_lease_state(
        &self,
        archive: &Arc<Archive>,
        own_holder: KeyEpoch,
    ) -> Result<LeaseState, Rejection> {
        let lease = archive.read_lease().await.map_err(convert_archive_error)?;
        Ok(self.maintenance.lease_observer.observe_lease(lease, own_holder, Instant::now()))
    }

    pub fn read_lease_holder(&self) -> Result<KeyEpoch, Rejection> {
        let state = self.read_state();
        let recovery_epoch = state.recovery.as_ref().and(state.get_key_epoch());
        drop(state);
        let last = read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        Ok(recovery_epoch.or(last.map(|(key_epoch, _)| key_epoch)).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::LeaseState::{Available, Held, Undecided};
    use super::*;

    #[test]
    fn station_yields_only_to_an_earlier_one_that_renews_the_lease() {
        let create_epoch = |counter| KeyEpoch { root_generation: 0, counter };
        // Each read has its second, and the lease's holder and time. This station's holder is 5.
        type Read = (u64, Option<(u32, u64)>, LeaseState);
        let scenarios: [&[Read]; 4] = [
            &[(0, None, Available), (1, Some((5, 1)), Available), (2, Some((6, 2)), Available)],
            &[
                (0, Some((4, 1)), Undecided),
                (4, Some((4, 1)), Undecided),
                (5, Some((4, 1)), Available),
            ],
            &[
                (0, Some((4, 1)), Undecided),
                (1, Some((4, 2)), Held),
                (600, Some((4, 2)), Held),
                (601, Some((4, 2)), Available),
            ],
            &[(0, Some((5, 1)), Available), (1, Some((4, 2)), Held)],
        ];
        for (index, reads) in scenarios.into_iter().enumerate() {
            let (observer, start) = (LeaseObserver::default(), Instant::now());
            for &(second, lease, expected) in reads {
                let lease = lease.map(|(counter, time)| Lease {
                    holder: create_epoch(counter),
                    time,
                    interval_ms: 1000,
                });
                let now = start + Duration::from_secs(second);
                let state = observer.observe_lease(lease, create_epoch(5), now);
                assert_eq!(state, expected, "scenario {index}, second {second}");
            }
        }
    }
}
