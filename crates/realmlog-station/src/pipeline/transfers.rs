//! Takes each transfer out of its cycle, and orders it in a proposal of its own once the next station
//! has confirmed its copy of the realm.

use std::sync::Arc;

use realmlog_core::VerifiedEntry;
use realmlog_engine::sequencer::{Draft, Job, Lookup, ReadyJobs};
use realmlog_protocol::{Action, Rejection};

use super::ordering::Ordering;
use super::receipts::may_be_repeated;
use super::stage_output::{StageOutput, Step};
use crate::node::Node;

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

    pub fn start_transfers(self, node: &Arc<Node>, output: &mut StageOutput) {
        self.0.into_iter().for_each(|jobs| output.push_wait(prepare_ordering(node.clone(), jobs)));
    }
}

async fn prepare_ordering(node: Arc<Node>, jobs: Vec<Job<VerifiedEntry>>) -> Step {
    let entry = &jobs[0].item;
    let Action::RealmTransfer(transfer) = &entry.get_event().action else {
        unreachable!("a held list begins with a transfer")
    };
    Step::Assemble(Box::new(match node.prepare_transfer(entry, transfer).await {
        Ok(permit) => Ordering {
            draft: Draft::new(ReadyJobs::new(jobs, Vec::new())),
            begins_with_transfer: true,
            permit: Some(permit),
        },
        Err(rejection) => Ordering::new(Draft::new(refuse_transfer(jobs, &rejection))),
    }))
}

/// Turns the transfer into a lookup, and also its successors if the client submits it again.
fn refuse_transfer(mut jobs: Vec<Job<VerifiedEntry>>, rejection: &Rejection) -> ReadyJobs {
    let is_repeated = rejection.code.is_retryable() || may_be_repeated(rejection.code);
    let entries = if is_repeated { Vec::new() } else { jobs.split_off(1) };
    let convert = |entry| Lookup::from_entry(&entry, rejection.clone());
    ReadyJobs::new(entries, jobs.into_iter().map(|job| job.map_item(convert)).collect())
}
