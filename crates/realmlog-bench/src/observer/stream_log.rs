//! What one subscription delivered, and its comparison with the receipts.

use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use realmlog_protocol::{CircleId, RealmId};

use super::{Observer, ReceiptRecord, ViolationKind, get_id_prefix};
use crate::model::Micros;

/// A commit number and an entry index.
type Position = (u64, u64);

/// A subscription's log, shared by its reader and the final checks.
pub type SharedStreamLog = Arc<Mutex<StreamLog>>;

/// The events that one organization's subscriber received from one realm.
pub struct StreamLog {
    pub organization: usize,
    pub realm: RealmId,
    pub last_error: Option<String>,
    /// The circles that the subscriber may read.
    circle_id_prefixes: HashSet<u32>,
    /// Every event of those circles after `start` and through `end` must have arrived.
    start: Position,
    end: Position,
    /// Each event's position, id prefix and arrival time, in ascending order.
    events: Vec<(Position, u64, Micros)>,
}

impl StreamLog {
    /// Creates the log of a subscription to the events of `circles` after `start`.
    pub fn new(organization: usize, realm: RealmId, circles: &[CircleId], start: Position) -> Self {
        let prefixes = circles.iter().map(|circle| get_id_prefix(circle.as_bytes()) as u32);
        Self {
            organization,
            realm,
            last_error: None,
            circle_id_prefixes: prefixes.collect(),
            start,
            end: start,
            events: Vec::new(),
        }
    }

    /// Records the stream's claim to have sent everything through `position`.
    pub fn record_progress(&mut self, position: Position) {
        self.end = self.end.max(position);
    }

    /// Records an event, and reports one that is out of order or of another circle.
    pub fn record_event(
        &mut self,
        observer: &Observer,
        position: Position,
        event_id_prefix: u64,
        circle: CircleId,
        time: Micros,
    ) {
        if !self.circle_id_prefixes.contains(&(get_id_prefix(circle.as_bytes()) as u32)) {
            self.report(observer, ViolationKind::LeakedBodies, "leaked", position);
        }
        if position <= self.end {
            return self.report(observer, ViolationKind::SequenceGaps, "reordered", position);
        }
        self.end = position;
        self.events.push((position, event_id_prefix, time));
    }

    /// Returns whether the subscription must deliver the event of `receipt`.
    pub fn is_expected(&self, receipt: &ReceiptRecord) -> bool {
        get_position(receipt) > self.start
            && self.circle_id_prefixes.contains(&receipt.circle_id_prefix)
    }

    /// Returns whether the subscription has yet to reach the expected event of `receipt`.
    pub fn is_pending(&self, receipt: &ReceiptRecord) -> bool {
        get_position(receipt) > self.end && self.is_expected(receipt)
    }

    /// Returns when the event of `receipt` arrived.
    pub fn find_arrival_time(&self, receipt: &ReceiptRecord) -> Option<Micros> {
        let index = self.events.binary_search_by_key(&get_position(receipt), |event| event.0);
        let (_, event_id_prefix, time) = self.events[index.ok()?];
        (event_id_prefix == receipt.event_id_prefix).then_some(time)
    }

    /// Reports each expected event of `receipts` that the subscription has passed without delivering it.
    pub fn check_gaps(&self, observer: &Observer, receipts: &[ReceiptRecord]) {
        for receipt in receipts.iter().filter(|receipt| self.is_expected(receipt)) {
            if !self.is_pending(receipt) && self.find_arrival_time(receipt).is_none() {
                let position = get_position(receipt);
                self.report(observer, ViolationKind::SequenceGaps, "skipped", position);
            }
        }
    }

    /// Reports a violation, in which the subscription did `verb` to the event at `position`.
    pub fn report(&self, observer: &Observer, kind: ViolationKind, verb: &str, position: Position) {
        let (Self { organization, realm, .. }, (number, index)) = (self, position);
        observer.report_violation(kind, || {
            format!("the subscription of organization {organization} {verb} event {number}.{index} of realm {realm}")
        });
    }
}

fn get_position(receipt: &ReceiptRecord) -> Position {
    (receipt.commit_number.into(), receipt.entry_index.into())
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;
    use crate::observer::EventClass;

    const CIRCLES: [CircleId; 2] = [CircleId(Hash([1; 32])), CircleId(Hash([2; 32]))];

    /// Commits 1 to 4 hold one event each, and only that of commit 2 is in a circle that the subscriber
    /// may not read. Returns the gaps, leaks and pending events after `delivered_numbers`.
    fn check_stream(delivered_numbers: &[u32]) -> [u64; 3] {
        let get_circle = |number: u32| CIRCLES[usize::from(number == 2)];
        let receipts = [1, 2, 3, 4].map(|number| ReceiptRecord {
            commit_number: number,
            entry_index: 0,
            organization: 0,
            event_id_prefix: number.into(),
            circle_id_prefix: get_id_prefix(get_circle(number).as_bytes()) as u32,
            class: EventClass::Content,
            scheduled_time: 0,
            answer_time: None,
        });
        let (observer, mut log) =
            (Observer::default(), StreamLog::new(0, RealmId::ZERO, &CIRCLES[..1], (0, 0)));
        for &number in delivered_numbers {
            log.record_event(&observer, (number.into(), 0), number.into(), get_circle(number), 0);
        }
        log.check_gaps(&observer, &receipts);
        let violations = observer.get_violations();
        [
            violations.get_count(ViolationKind::SequenceGaps),
            violations.get_count(ViolationKind::LeakedBodies),
            receipts.iter().filter(|receipt| log.is_pending(receipt)).count() as u64,
        ]
    }

    #[test]
    fn skipped_repeated_leaked_and_late_events_are_found() {
        assert_eq!(check_stream(&[1, 3, 4]), [0, 0, 0]);
        assert_eq!(check_stream(&[1, 4]), [1, 0, 0]);
        assert_eq!(check_stream(&[1, 3, 3, 4]), [1, 0, 0]);
        assert_eq!(check_stream(&[1, 2, 3, 4]), [0, 1, 0]);
        assert_eq!(check_stream(&[1]), [0, 0, 2]);
    }
}
