//! The targets to which this node relays.
//!
//! A station sends each run either to a relay or to its targets, so a target that is withdrawn must
//! still get the runs that the relay has received. Without them it would have to pull.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use realmlog_protocol::{OrganizationId, RealmId};

const MAX_REALMS_PER_STATION: usize = 1_024;
/// By then a target has pulled what it lacks.
const MAX_WITHDRAWAL_DURATION: Duration = Duration::from_secs(10);

/// A position in the intake: the number of frames that peers had pushed, and the time.
#[derive(Clone, Copy)]
pub(super) struct IntakePosition {
    pub push_count: u64,
    pub time: Instant,
}

#[derive(Default)]
struct Duty {
    /// Sorted.
    targets: Vec<OrganizationId>,
    withdrawn_targets: Vec<(OrganizationId, IntakePosition)>,
}

impl Duty {
    fn replace_targets(&mut self, targets: Vec<OrganizationId>, received: IntakePosition) {
        let former = std::mem::replace(&mut self.targets, targets);
        self.withdrawn_targets.extend(former.into_iter().map(|target| (target, received)));
        self.withdrawn_targets.retain(|(target, _)| self.targets.binary_search(target).is_err());
    }
}

#[derive(Default)]
pub(super) struct RelayDuties {
    by_station: HashMap<OrganizationId, HashMap<RealmId, Duty>>,
    has_withdrawals: bool,
}

impl RelayDuties {
    pub fn is_empty(&self) -> bool {
        self.by_station.is_empty()
    }

    pub fn has_station(&self, station: &OrganizationId) -> bool {
        self.by_station.contains_key(station)
    }

    /// Replaces the targets of `realm`, by a message that follows the pushes `received` so far.
    pub fn assign_targets(
        &mut self,
        station: OrganizationId,
        realm: RealmId,
        mut targets: Vec<OrganizationId>,
        received: IntakePosition,
    ) {
        targets.sort_unstable();
        targets.dedup();
        targets.shrink_to_fit();
        let duties = self.by_station.entry(station).or_default();
        if duties.len() < MAX_REALMS_PER_STATION || duties.contains_key(&realm) {
            duties.entry(realm).or_default().replace_targets(targets, received);
        }
        self.has_withdrawals = true;
    }

    /// Withdraws every target of `station`, whose session has ended.
    pub fn withdraw_station(&mut self, station: &OrganizationId, received: IntakePosition) {
        for duty in self.by_station.get_mut(station).into_iter().flat_map(HashMap::values_mut) {
            duty.replace_targets(Vec::new(), received);
            self.has_withdrawals = true;
        }
    }

    /// Forgets the withdrawn targets that have got all their runs once the intake has reached `processed`.
    /// `is_pending` tells whether a realm has runs of its station that are not applied yet. Returns
    /// the stations that are left without a duty.
    pub fn complete_withdrawals(
        &mut self,
        processed: IntakePosition,
        is_pending: impl Fn(OrganizationId, &RealmId) -> bool,
    ) -> Vec<OrganizationId> {
        if !std::mem::take(&mut self.has_withdrawals) {
            return Vec::new();
        }
        for (station, duties) in &mut self.by_station {
            duties.retain(|realm, duty| {
                let is_pending = !duty.withdrawn_targets.is_empty() && is_pending(*station, realm);
                duty.withdrawn_targets.retain(|(_, received)| {
                    (is_pending || processed.push_count < received.push_count)
                        && processed.time < received.time + MAX_WITHDRAWAL_DURATION
                });
                self.has_withdrawals |= !duty.withdrawn_targets.is_empty();
                !duty.targets.is_empty() || !duty.withdrawn_targets.is_empty()
            });
        }
        let ended = self.by_station.extract_if(|_, duties| duties.is_empty());
        ended.map(|(station, _)| station).collect()
    }

    /// Returns `None` unless this node relays `realm` for `station`.
    pub fn list_targets(
        &self,
        station: &OrganizationId,
        realm: &RealmId,
    ) -> Option<impl Iterator<Item = &OrganizationId>> {
        let duty = self.by_station.get(station)?.get(realm)?;
        Some(duty.targets.iter().chain(duty.withdrawn_targets.iter().map(|(target, _)| target)))
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    #[test]
    fn a_withdrawn_target_gets_the_runs_received_before_and_no_later_ones() {
        let [station, first, second] = [0, 1, 2].map(|byte| OrganizationId(Hash([byte; 32])));
        let (mut duties, realm, start) = (RelayDuties::default(), RealmId::ZERO, Instant::now());
        let at = |push_count, seconds| IntakePosition {
            push_count,
            time: start + Duration::from_secs(seconds),
        };
        let count_targets =
            |duties: &RelayDuties| duties.list_targets(&station, &realm).map(Iterator::count);
        duties.assign_targets(station, realm, vec![second, first, second], at(0, 0));
        duties.assign_targets(station, realm, vec![second], at(5, 0));
        for (processed, is_pending, expected) in
            [(at(4, 0), false, 2), (at(5, 0), true, 2), (at(5, 0), false, 1)]
        {
            assert_eq!(duties.complete_withdrawals(processed, |_, _| is_pending), []);
            assert_eq!(count_targets(&duties), Some(expected));
        }

        duties.withdraw_station(&station, at(9, 1));
        assert_eq!(duties.complete_withdrawals(at(9, 10), |_, _| true), []);
        assert_eq!(duties.complete_withdrawals(at(9, 11), |_, _| true), [station]);
        assert!(duties.is_empty());
    }
}
