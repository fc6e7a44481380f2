//! Tells from successive reads of the archive's lease whether another process still renews it.

use std::time::{Duration, Instant};

use realmlog_archive::Lease;

pub(super) const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Added to two renewal intervals, for an election at the writer.
const ELECTION_DURATION: Duration = Duration::from_secs(3);
/// A former leader of this station can still complete one write, which makes two values.
const RUNNING_VALUE_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LeaseState {
    /// No other process has renewed it for longer than a running one would need.
    Silent,
    Undecided,
    /// Another process keeps renewing it.
    Running,
}

#[derive(Default)]
pub(super) struct LeaseObserver {
    /// The last lease of another writer, and when this node first read it.
    last: Option<(Lease, Instant)>,
    /// The successive values of that writer.
    value_count: u32,
}

impl LeaseObserver {
    pub fn observe_lease(
        &mut self,
        lease: Option<Lease>,
        own_writer: u32,
        now: Instant,
    ) -> LeaseState {
        let Some(lease) = lease.filter(|lease| lease.writer != own_writer) else {
            *self = Self::default();
            return LeaseState::Silent;
        };
        let first_read_at = match self.last {
            Some((last, first_read_at)) if last == lease => first_read_at,
            last => {
                let is_same_writer = last.is_some_and(|(last, _)| last.writer == lease.writer);
                self.value_count = if is_same_writer { self.value_count + 1 } else { 1 };
                now
            }
        };
        self.last = Some((lease, first_read_at));
        let interval = Duration::from_millis(lease.interval_ms.into()).min(MAX_RENEWAL_INTERVAL);
        if now - first_read_at >= 2 * interval + ELECTION_DURATION {
            self.forget_renewals();
            return LeaseState::Silent;
        }
        if self.is_writer_running() { LeaseState::Running } else { LeaseState::Undecided }
    }

    pub fn is_writer_running(&self) -> bool {
        self.value_count >= RUNNING_VALUE_COUNT
    }

    /// Call it when the renewals so far may have been those of this station's former leader.
    pub fn forget_renewals(&mut self) {
        self.value_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::LeaseState::{Running, Silent, Undecided};
    use super::*;

    #[test]
    fn only_repeated_renewals_of_one_other_writer_count_as_running() {
        // Each read has its second, and the lease's writer and nonce. This node's writer is 5.
        type Read = (u64, Option<(u32, u32)>, LeaseState);
        let scenarios: [&[Read]; 4] = [
            &[(0, None, Silent), (1, Some((5, 1)), Silent), (2, Some((5, 2)), Silent)],
            &[
                (0, Some((4, 1)), Undecided),
                (4, Some((4, 1)), Undecided),
                (5, Some((4, 1)), Silent),
            ],
            &[
                (0, Some((4, 1)), Undecided),
                (1, Some((4, 2)), Undecided),
                (2, Some((4, 3)), Running),
                (6, Some((4, 3)), Running),
                (7, Some((4, 3)), Silent),
            ],
            &[
                (0, Some((4, 1)), Undecided),
                (1, Some((4, 2)), Undecided),
                (2, Some((6, 3)), Undecided),
                (3, Some((5, 4)), Silent),
                (4, Some((6, 5)), Undecided),
                (5, Some((6, 6)), Undecided),
            ],
        ];
        for (index, reads) in scenarios.into_iter().enumerate() {
            let (mut observer, start) = (LeaseObserver::default(), Instant::now());
            for &(second, lease, expected) in reads {
                let lease = lease.map(|(writer, nonce)| Lease {
                    holder: Default::default(),
                    nonce,
                    writer,
                    interval_ms: 1000,
                });
                let state = observer.observe_lease(lease, 5, start + Duration::from_secs(second));
                assert_eq!(state, expected, "scenario {index}, second {second}");
            }
        }
    }
}
