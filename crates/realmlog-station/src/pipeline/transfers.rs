//! Takes each transfer out of its cycle, and orders it in a proposal of its own once the next station
//! has confirmed its copy of the realm.

use std::sync::Arc;

use realmlog_core::VerifiedEntry;
use realmlog_protocol::{Action, Rejection};

use super::batch_order::UndecidedGuard;
use super::receipts::may_be_repeated;
use super::sequencing::{continue_sequence, sequence_transfer};
use super::{Lookup, Purpose, order_sequence};
use crate::node::Node;
use crate::scheduling::Job;

/// Each list has a transfer, and the events that follow it in its batch and realm.
#[derive(Default)]
pub(super) struct HeldTransfers(Vec<Vec<Job<VerifiedEntry>>>);

impl HeldTransfers {
    pub fn hold_transfer(&mut self, job: Job<VerifiedEntry>) {
        self.0.push(vec![job]);
    }

    /// Returns `job` unless it follows a held transfer.
    pub fn hold_successor(&mut self, job: Job<VerifiedEntry>) -> Option<Job<VerifiedEntry>> {
        let is_predecessor = |jobs: &&mut Vec<Job<VerifiedEntry>>| {
            jobs[0].slot.is_in_batch_of(&job.slot)
                && jobs[0].item.get_event().realm == job.item.get_event().realm
        };
        match self.0.iter_mut().find(is_predecessor) {
            Some(jobs) => jobs.push(job),
            None => return Some(job),
        }
        None
    }

    /// Starts one task for each transfer, which takes its events out of `undecided`.
    pub fn spawn_tasks(self, node: &Arc<Node>, undecided: &mut UndecidedGuard) {
        for jobs in self.0 {
            let undecided = undecided.split_off(jobs.iter().map(|job| job.item.get_event_id()));
            tokio::spawn(order_transfer(node.clone(), jobs, undecided));
        }
    }
}

async fn order_transfer(node: Arc<Node>, jobs: Vec<Job<VerifiedEntry>>, undecided: UndecidedGuard) {
    let entry = &jobs[0].item;
    let Action::RealmTransfer(transfer) = &entry.get_event().action else {
        unreachable!("a held list begins with a transfer")
    };
    let (sequence, _permit) = match node.prepare_transfer(entry, transfer).await {
        Ok(permit) => {
            (sequence_transfer(&node, jobs, permit.confirmed_head, undecided), Some(permit))
        }
        Err(rejection) => {
            let (jobs, lookups) = refuse_transfer(jobs, &rejection);
            (continue_sequence(&node, jobs, lookups, undecided), None)
        }
    };
    order_sequence(node, sequence, Purpose::CarryOver).await
}

/// Turns the transfer into a lookup, and also its successors if the client submits it again.
fn refuse_transfer(
    mut jobs: Vec<Job<VerifiedEntry>>,
    rejection: &Rejection,
) -> (Vec<Job<VerifiedEntry>>, Vec<Job<Lookup>>) {
    let is_repeated = rejection.code.is_retryable() || may_be_repeated(rejection.code);
    let successors = if is_repeated { Vec::new() } else { jobs.split_off(1) };
    let convert = |entry: VerifiedEntry| {
        Lookup::new(entry.get_event(), entry.get_event_id(), rejection.clone())
    };
    (successors, jobs.into_iter().map(|job| job.map_item(convert)).collect())
}
