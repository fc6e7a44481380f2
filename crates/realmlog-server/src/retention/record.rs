//! The replicated record that decides the retention of all of a station's nodes.
//!
//! A node's configuration only proposes a period. The longest proposal applies, and the start moves to
//! the present whenever the record cannot show that retention has been in force since then.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_ledger::RetentionPolicy;
use realmlog_protocol::{KeyEpoch, Timestamp};
use realmlog_transport::NodeIndex;

use super::clock_gaps::ClockGaps;
use super::{MAX_RECORD_AGE_MS, MIN_CLOCK_STEP_MS};

/// Bounds on [`Decision::compute_validity_ms`].
const MIN_VALIDITY_MS: u64 = 30 * 60_000;
const MAX_VALIDITY_MS: u64 = 24 * 3_600_000;

/// What one node's `node.toml` says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Proposal {
    /// `storage.message_retention` in milliseconds.
    Period(u64),
    /// Only `default_message_retention`, in milliseconds.
    Default(u64),
    /// A joined node without either key accepts its siblings' period.
    Follow,
    /// The first node without either key keeps all messages.
    Unlimited,
}

impl Proposal {
    pub fn get_period_ms(self) -> Option<u64> {
        match self {
            Self::Period(period_ms) | Self::Default(period_ms) => Some(period_ms),
            Self::Follow | Self::Unlimited => None,
        }
    }
}

/// The station's period and start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Decision {
    /// `None` while retention is off.
    pub period_ms: Option<u64>,
    pub start_time: Timestamp,
    /// The last time at which a running station has confirmed it.
    pub renewal_time: Timestamp,
    /// The shortest period that any node has proposed. It explains bodies that are erased.
    pub min_period_ms: Option<u64>,
    /// Orders the decisions of all histories. It is 0 before the first one.
    pub revision: Timestamp,
    /// The steps of the clocks, and the intervals between two renewals that exceeded the validity.
    pub gaps: ClockGaps,
    /// The station's nodes. A later decision needs a majority of them.
    pub members: BTreeSet<NodeIndex>,
}

impl Decision {
    /// Returns how long after `renewal_time` the clocks are believed. Beyond that, a downtime cannot be
    /// told from clocks that are ahead.
    fn compute_validity_ms(&self) -> u64 {
        (self.period_ms.unwrap_or(0) / 2).clamp(MIN_VALIDITY_MS, MAX_VALIDITY_MS)
    }

    /// Returns by how much the gaps postpone the messages that expire at `time`.
    pub fn compute_delay_ms(&self, time: Timestamp) -> u64 {
        self.period_ms.map_or(0, |period_ms| self.gaps.compute_delay_ms(time, period_ms))
    }

    fn add_min_period(&mut self, period_ms: Option<u64>) {
        self.min_period_ms = self.min_period_ms.into_iter().chain(period_ms).min();
    }
}

/// Where the decision of a record that still collects proposals comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origin {
    /// The station has never had a record.
    Empty,
    /// The record of release 0.3.0, which bound only the nodes with a period or a default.
    EarlierFormat,
    /// A backup, an archive or a copy of `identity/`, which may lack later changes.
    Copy,
    /// A node has held it in its own `identity/` until the recovery. It counts as a copy unless a majority
    /// of the decision's members has kept such a file, since that node may have been down.
    Original,
}

/// An item of a log of annotations, of which the last counts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetentionRecord {
    pub decision: Decision,
    pub proposals: BTreeMap<NodeIndex, Proposal>,
    /// Present until each member has proposed, in the first record and after a recovery. Nothing
    /// expires meanwhile.
    pub pending_origin: Option<Origin>,
    /// The key epoch of the last recovery that the record accounts for.
    pub recovery_epoch: KeyEpoch,
    /// The nodes that have had an [`Origin::Original`] file since `pending_origin` was set.
    original_holders: BTreeSet<NodeIndex>,
}

/// What one node contributes to the record.
pub(crate) struct NodeInput<'a> {
    pub index: NodeIndex,
    pub proposal: Proposal,
    /// The decision in its identity directory, or else in a record of the earlier format.
    pub saved: Option<(Decision, Origin)>,
    pub members: &'a [NodeIndex],
    pub recovery_epoch: KeyEpoch,
    /// Bounds on the present time by a majority's clocks.
    pub min_time: Timestamp,
    pub max_time: Timestamp,
    /// The time that the clocks would show without the forward steps that this node has just measured.
    pub unstepped_time: Option<Timestamp>,
    /// An upper bound on the clocks, if this node has just measured a backward step of them.
    pub corrected_time: Option<Timestamp>,
}

impl RetentionRecord {
    /// Returns the predecessor of a station's first record.
    pub fn create_initial() -> Self {
        Self {
            decision: Decision::default(),
            proposals: BTreeMap::new(),
            pending_origin: Some(Origin::Empty),
            recovery_epoch: KeyEpoch::default(),
            original_holders: BTreeSet::new(),
        }
    }

    /// Returns the record that reflects `node`.
    pub fn apply_input(&self, node: &NodeInput) -> Self {
        let mut next = self.clone();
        if next.recovery_epoch != node.recovery_epoch {
            next.proposals.clear();
            next.original_holders.clear();
            (next.pending_origin, next.recovery_epoch) = (Some(Origin::Copy), node.recovery_epoch);
        }
        if let Some((saved, origin)) = node.saved.clone().filter(|_| next.pending_origin.is_some())
        {
            next.original_holders.extend((origin == Origin::Original).then_some(node.index));
            next.adopt_saved_decision(saved, origin);
        }
        next.proposals.retain(|index, _| node.members.contains(index));
        let previous_proposal = next.proposals.insert(node.index, node.proposal);
        next.decision.add_min_period(node.proposal.get_period_ms());
        if next.pending_origin.is_none() || next.list_awaited_nodes(node.members).is_empty() {
            next.decide(node, previous_proposal);
        }
        next
    }

    fn adopt_saved_decision(&mut self, saved: Decision, origin: Origin) {
        if saved.revision > self.decision.revision
            || (saved.revision == self.decision.revision && origin == Origin::Original)
        {
            let min_period_ms = std::mem::replace(&mut self.decision, saved).min_period_ms;
            self.decision.add_min_period(min_period_ms);
            self.pending_origin = Some(origin);
        }
    }

    fn decide(&mut self, node: &NodeInput, previous_proposal: Option<Proposal>) {
        let previous = self.decision.clone();
        let holders = std::mem::take(&mut self.original_holders);
        let has_majority =
            2 * holders.intersection(&previous.members).count() > previous.members.len();
        let origin = match self.pending_origin.take() {
            Some(Origin::Original) if !has_majority => Some(Origin::Copy),
            origin => origin,
        };
        let is_proposal_new = previous_proposal != Some(node.proposal);
        // Only a complete record shows whether an operator has removed a node's last key.
        let is_key_removed = node.proposal == Proposal::Follow
            && previous_proposal.is_some_and(|it| it.get_period_ms().is_some());
        let may_be_turned_off =
            is_key_removed || (origin.is_some() && self.has_proposal(Proposal::Follow));
        let period_ms = self.select_period_ms(match origin {
            _ if may_be_turned_off => None,
            Some(Origin::Empty) => Some(0),
            Some(Origin::Copy) => None,
            _ => previous.period_ms,
        });
        // The record covers the time up to its renewal, such as that by a sibling after the same step.
        let step_start = (node.unstepped_time.map(|time| time.max(previous.renewal_time)))
            .filter(|time| time + MIN_CLOCK_STEP_MS / 2 < node.min_time);
        let corrected_time =
            node.corrected_time.filter(|time| time + MIN_CLOCK_STEP_MS / 2 < previous.renewal_time);
        let unstepped_time = step_start.unwrap_or(node.min_time);
        let age_ms = unstepped_time.saturating_sub(previous.renewal_time);
        let validity_ms = previous.compute_validity_ms();
        let has_gap = age_ms > validity_ms;
        // A smaller step back keeps the start, because no gap may record its reversal.
        let is_clock_set_back =
            previous.start_time.max(previous.renewal_time) > node.max_time + validity_ms;
        // Only a restored record can have missed a change during a gap.
        let is_start_known = previous.period_ms.is_some()
            && (origin.is_none() || !(has_gap || is_clock_set_back))
            && match origin {
                Some(Origin::Empty | Origin::Copy) => false,
                Some(Origin::EarlierFormat) => !self.has_proposal(Proposal::Follow),
                // Only an edited setting shortens the period at once, and no node's removal.
                Some(Origin::Original) => period_ms >= previous.period_ms,
                None => {
                    period_ms >= previous.period_ms
                        || (is_proposal_new
                            && period_ms.map(Proposal::Period) == Some(node.proposal))
                }
            };
        let members = BTreeSet::from_iter(node.members.iter().copied());
        let is_renewal_due = period_ms.is_some()
            && (age_ms > validity_ms / 2
                || is_clock_set_back
                || corrected_time.is_some()
                || step_start.is_some()
                || members != previous.members);
        if origin.is_none() && period_ms == previous.period_ms && !is_renewal_due {
            return;
        }
        let decision = &mut self.decision;
        (decision.period_ms, decision.renewal_time) = (period_ms, node.min_time);
        decision.members = members;
        decision.revision = node.min_time.max(previous.revision + 1);
        let Some(period_ms) = period_ms.filter(|_| is_start_known) else {
            (decision.start_time, decision.gaps) = (node.max_time, ClockGaps::default());
            return;
        };
        if is_clock_set_back {
            decision.start_time = previous.start_time.min(node.max_time);
        }
        if let Some(time) = corrected_time.or(is_clock_set_back.then_some(node.max_time)) {
            decision.gaps.truncate_gaps(time);
        }
        if has_gap {
            // A node computes the delay for a time that is up to `MAX_RECORD_AGE_MS` ahead.
            let gap = previous.renewal_time..unstepped_time + MAX_RECORD_AGE_MS;
            decision.gaps.add_gap(gap, validity_ms);
        }
        if let Some(start) = step_start {
            decision.gaps.add_step(start..node.min_time + MAX_RECORD_AGE_MS);
        }
        decision.gaps.remove_expired_gaps(node.min_time, period_ms);
    }

    /// Defaults are copies that no operator may have seen, so they only lengthen `previous_period_ms`.
    fn select_period_ms(&self, previous_period_ms: Option<u64>) -> Option<u64> {
        let proposals = self.proposals.values();
        let settings = proposals.clone().filter(|it| matches!(it, Proposal::Period(_)));
        match settings.filter_map(|it| it.get_period_ms()).max() {
            _ if self.has_proposal(Proposal::Unlimited) => None,
            Some(period_ms) => Some(period_ms),
            None => Some(
                proposals.filter_map(|it| it.get_period_ms()).fold(previous_period_ms?, u64::max),
            ),
        }
    }

    fn has_proposal(&self, proposal: Proposal) -> bool {
        self.proposals.values().any(|it| *it == proposal)
    }

    /// Lists those of `members` that have no proposal.
    pub fn list_awaited_nodes(&self, members: &[NodeIndex]) -> Vec<NodeIndex> {
        members.iter().copied().filter(|index| !self.proposals.contains_key(index)).collect()
    }

    /// Returns the policy of every node. The node has seen no later record by `max_time`.
    pub fn build_policy(&self, max_time: Timestamp) -> RetentionPolicy {
        let Decision { period_ms, start_time, renewal_time, min_period_ms, .. } = self.decision;
        let max_time = max_time.min(renewal_time + self.decision.compute_validity_ms());
        let max_time = max_time.saturating_sub(self.decision.compute_delay_ms(max_time));
        let policy = RetentionPolicy { period_ms, start_time, min_period_ms, max_time };
        if self.pending_origin.is_some() { policy.suspend() } else { policy }
    }
}

#[cfg(test)]
mod tests {
    use super::Proposal::{Default, Follow, Period, Unlimited};
    use super::*;

    const DAY_MS: u64 = 24 * 3_600_000;

    /// A station whose clock advances by 100 ms before each input.
    struct Station {
        record: RetentionRecord,
        members: Vec<NodeIndex>,
        recovery_epoch: KeyEpoch,
        saved: Option<(Decision, Origin)>,
        time: Timestamp,
        unstepped_time: Option<Timestamp>,
        corrected_time: Option<Timestamp>,
    }

    impl Station {
        fn upgrade(earlier_decision: Option<Decision>, proposals: &[Proposal]) -> Self {
            let mut station = Self {
                record: RetentionRecord::create_initial(),
                members: (0..proposals.len() as NodeIndex).collect(),
                recovery_epoch: KeyEpoch::default(),
                saved: earlier_decision.map(|decision| (decision, Origin::EarlierFormat)),
                time: 0,
                unstepped_time: None,
                corrected_time: None,
            };
            for (index, proposal) in (0..).zip(proposals) {
                assert_eq!(station.record.build_policy(u64::MAX).compute_cutoff(u64::MAX), 0);
                station.propose(index, *proposal);
            }
            station
        }

        fn start(proposals: &[Proposal]) -> Self {
            Self::upgrade(None, proposals)
        }

        fn propose(&mut self, index: NodeIndex, proposal: Proposal) -> Option<(u64, Timestamp)> {
            self.time += 100;
            let Self { recovery_epoch, time, ref members, .. } = *self;
            let saved = self.saved.clone();
            let (min_time, max_time) = (time, time);
            let unstepped_time = self.unstepped_time.take();
            let input = NodeInput {
                index,
                proposal,
                saved,
                members,
                recovery_epoch,
                min_time,
                max_time,
                unstepped_time,
                corrected_time: self.corrected_time.take(),
            };
            self.record = self.record.apply_input(&input);
            assert_eq!(
                self.record.apply_input(&input),
                self.record,
                "a repetition changes nothing"
            );
            self.get_period_and_start()
        }

        /// Advances the clock by `step_ms` `step_count` times, and returns the last cutoff.
        fn advance_clock(&mut self, step_count: u64, step_ms: u64) -> Timestamp {
            for _ in 0..step_count {
                self.time += step_ms - 100;
                self.propose(0, self.record.proposals[&0]);
            }
            self.record.build_policy(self.time + MAX_RECORD_AGE_MS).compute_cutoff(self.time)
        }

        fn get_period_and_start(&self) -> Option<(u64, Timestamp)> {
            let policy = self.record.build_policy(u64::MAX);
            Some((policy.period_ms?, policy.start_time)).filter(|_| !policy.is_suspended())
        }
    }

    #[test]
    fn longest_proposal_applies_to_all_nodes() {
        for (proposals, expected) in [
            (&[Period(5), Period(90)][..], Some((90, 200))),
            (&[Period(5), Follow, Default(90)], Some((5, 300))),
            (&[Unlimited, Period(5)], None),
            (&[Unlimited, Default(5)], None),
            (&[Default(5), Default(9)], Some((9, 200))),
            (&[Default(5), Follow], None),
        ] {
            assert_eq!(Station::start(proposals).get_period_and_start(), expected, "{proposals:?}");
        }
    }

    #[test]
    fn edited_period_keeps_the_start_until_retention_is_turned_off() {
        let mut station = Station::start(&[Period(30), Period(30)]);
        assert_eq!(station.propose(0, Period(5)), Some((30, 200)));
        assert_eq!(station.propose(1, Period(5)), Some((5, 200)));
        assert_eq!(station.propose(1, Period(90)), Some((90, 200)));
        assert_eq!(station.propose(0, Unlimited), None);
        assert_eq!(station.propose(0, Period(90)), Some((90, 700)));
    }

    #[test]
    fn removal_of_a_node_expires_nothing_early() {
        let mut station = Station::start(&[Period(90), Default(5)]);
        station.members = vec![1];
        assert_eq!(station.propose(1, Default(5)), Some((90, 200)));
        assert_eq!(station.propose(1, Default(95)), Some((95, 200)));

        let mut station = Station::start(&[Period(90), Period(5)]);
        station.members = vec![1];
        assert_eq!(station.propose(1, Period(5)), Some((5, 300)));

        let mut station = Station::start(&[Period(90), Period(5)]);
        assert_eq!(station.propose(0, Default(90)), Some((5, 300)), "node 0 is replaced");

        let mut station = Station::start(&[Unlimited, Default(5)]);
        station.members = vec![1];
        assert_eq!(station.propose(1, Default(5)), None);
    }

    #[test]
    fn recovery_keeps_the_start_only_with_an_original_identity_directory() {
        let backup = Station::start(&[Period(30), Default(30)]).record;
        let later = Decision { start_time: 900, revision: 900, ..backup.decision.clone() };
        let earlier = Decision { revision: 1, ..backup.decision.clone() };
        for (saved, expected_start) in [
            (None, 1200),
            (Some((backup.decision.clone(), Origin::Copy)), 1200),
            (Some((later.clone(), Origin::Copy)), 1200),
            (Some((earlier, Origin::Original)), 1200),
            (Some((backup.decision.clone(), Origin::Original)), 200),
            (Some((later, Origin::Original)), 900),
        ] {
            let mut station = Station::start(&[Period(30), Default(30)]);
            (station.recovery_epoch.counter, station.time, station.saved) =
                (2, 1000, saved.clone());
            assert_eq!(station.propose(1, Default(30)), None, "node 0 has not proposed");
            assert_eq!(station.propose(0, Period(90)), Some((90, expected_start)), "{saved:?}");
        }
    }

    #[test]
    fn originals_of_a_minority_count_as_copies() {
        for (holder_count, expected_start) in [(0, 1300), (1, 1300), (2, 300), (3, 300)] {
            let mut station = Station::start(&[Period(30); 3]);
            let original = (station.record.decision.clone(), Origin::Original);
            (station.recovery_epoch.counter, station.time) = (2, 1000);
            for index in 0..3 {
                station.saved = Some(original.clone()).filter(|_| index < holder_count);
                station.propose(index, Period(30));
            }
            assert_eq!(station.get_period_and_start(), Some((30, expected_start)));
        }
    }

    #[test]
    fn only_an_edit_turns_retention_off() {
        let mut station = Station::start(&[Period(30), Follow, Follow]);
        assert_eq!(station.propose(0, Default(30)), Some((30, 300)), "node 0 is replaced");
        station.members = vec![1, 2];
        assert_eq!(station.propose(1, Follow), Some((30, 300)), "node 0 is removed");
        assert_eq!(station.propose(1, Period(30)), Some((30, 300)));
        assert_eq!(station.propose(1, Follow), None);
        assert_eq!(station.propose(2, Follow), None);
    }

    #[test]
    fn measured_steps_add_to_no_age() {
        for step_ms in [MIN_CLOCK_STEP_MS, DAY_MS / 2, 3 * DAY_MS] {
            let mut station = Station::start(&[Period(90 * DAY_MS)]);
            let cutoff = station.advance_clock(200, DAY_MS);
            for step_count in 1..4 {
                station.unstepped_time = Some(station.time + 100);
                assert!(station.advance_clock(1, step_ms + 100) <= cutoff + step_count * 100);
            }
            assert_eq!(station.advance_clock(91, DAY_MS), station.time + 1 - 90 * DAY_MS);
        }
    }

    #[test]
    fn corrected_step_hides_no_later_step_and_postpones_nothing_once_measured() {
        for is_measured in [false, true] {
            let mut station = Station::start(&[Period(90 * DAY_MS)]);
            let (cutoff, time) = (station.advance_clock(200, DAY_MS), station.time);
            for step_ms in [DAY_MS / 8, DAY_MS / 2] {
                station.unstepped_time = Some(station.time + 100);
                assert!(station.advance_clock(1, step_ms) <= cutoff + 200);
                station.time = time + 100;
                station.corrected_time = is_measured.then_some(time + 200);
                let corrected_cutoff = station.advance_clock(1, 100);
                assert!(corrected_cutoff <= cutoff + 200);
                assert!(!is_measured || corrected_cutoff >= cutoff - MAX_RECORD_AGE_MS);
            }
        }
    }

    #[test]
    fn recovery_from_copies_applies_no_default() {
        let mut station = Station::start(&[Period(30), Default(30)]);
        (station.recovery_epoch.counter, station.members) = (2, vec![1]);
        assert_eq!(station.propose(1, Default(30)), None);
        assert_eq!(station.record.pending_origin, None);
    }

    #[test]
    fn upgrade_keeps_the_start_only_if_it_has_bound_every_node() {
        let earlier = Some(Decision {
            period_ms: Some(30),
            start_time: 7,
            revision: 7,
            ..Decision::default()
        });
        let upgrade =
            |proposals| Station::upgrade(earlier.clone(), proposals).get_period_and_start();
        assert_eq!(upgrade(&[Period(30), Default(30)]), Some((30, 7)));
        assert_eq!(upgrade(&[Period(30), Follow]), Some((30, 200)));
    }

    #[test]
    fn time_beyond_the_validity_expires_nothing() {
        let period = Period(90 * DAY_MS);
        let mut station = Station::start(&[period]);
        for _ in 0..200 {
            station.time += DAY_MS * 3 / 5;
            assert_eq!(station.propose(0, period), Some((90 * DAY_MS, 100)));
        }
        let policy = station.record.build_policy(u64::MAX);
        assert_eq!(policy.compute_cutoff(u64::MAX), policy.compute_cutoff(station.time + DAY_MS));
        let cutoff = station.advance_clock(0, 0);
        assert_eq!(station.advance_clock(1, DAY_MS + 1), cutoff);
        assert_eq!(station.advance_clock(89, DAY_MS), cutoff + 89 * DAY_MS);
        assert_eq!(station.advance_clock(2, DAY_MS), station.time + 1 - 90 * DAY_MS);
        assert_eq!(station.record.decision.gaps, ClockGaps::default());
    }

    #[test]
    fn recurring_downtime_postpones_expiry_by_at_most_its_length() {
        let mut station = Station::start(&[Period(90 * DAY_MS)]);
        for _ in 0..100 {
            let cutoff = station.advance_clock(4, DAY_MS);
            assert!(
                (90 * DAY_MS..160 * DAY_MS).contains(&(station.time + 1 - cutoff)) || cutoff == 0
            );
            station.advance_clock(1, 3 * DAY_MS);
        }
        assert!(station.advance_clock(0, 0) > 540 * DAY_MS);
    }

    #[test]
    fn corrected_clock_neither_stops_nor_advances_expiry() {
        for wrong_time in [DAY_MS, 900 * DAY_MS] {
            let mut station = Station::start(&[Period(90 * DAY_MS)]);
            let (cutoff, time) = (station.advance_clock(200, DAY_MS), station.time);
            for time in [wrong_time, time] {
                station.time = time;
                assert!(station.advance_clock(1, 100) <= cutoff + 200, "{wrong_time}");
            }
            assert_eq!(station.advance_clock(91, DAY_MS), station.time + 1 - 90 * DAY_MS);
        }
    }

    #[test]
    fn start_of_a_wrong_clock_moves_back_to_the_present() {
        let mut station = Station::start(&[Unlimited]);
        station.time = 365 * DAY_MS;
        station.propose(0, Period(5));
        station.time = 1000;
        assert_eq!(station.propose(0, Period(5)), Some((5, 1100)));
    }

    #[test]
    fn recovery_beyond_the_validity_moves_the_start() {
        let mut station = Station::start(&[Period(30)]);
        station.saved = Some((station.record.decision.clone(), Origin::Original));
        (station.recovery_epoch.counter, station.time) = (2, DAY_MS);
        assert_eq!(station.propose(0, Period(30)), Some((30, station.time)));
    }
}
