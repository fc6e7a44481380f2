//! Starts random operations at an uneven rate, without waiting for their answers.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Workload;

/// Arrivals beyond this many unfinished operations are dropped.
const MAX_CONCURRENT_OPERATIONS: usize = 16_384;
/// The first second of each period has three times the rate of the others.
const BURST_PERIOD_SECONDS: u64 = 4;

#[derive(Clone, Copy)]
enum Operation {
    WriteBatch,
    ChangeMembership,
    IssueGrant,
    RevokeGrant,
    ChangeMessage,
    ReadPage,
    ReadHead,
    ListRecords,
    Subscribe,
    WriteTransactions,
    WorkOnTask,
}

impl Workload {
    /// Runs until it is dropped. The rates are the mean numbers of new requests per second.
    pub async fn generate_load(
        self: &Arc<Self>,
        seed: u64,
        write_rate: u32,
        transaction_rate: u32,
        task_rate: u32,
    ) -> Infallible {
        let rates = [
            (Operation::WriteBatch, f64::from(write_rate)),
            (Operation::ChangeMembership, 8.0),
            (Operation::IssueGrant, 3.5),
            (Operation::RevokeGrant, 1.0),
            (Operation::ChangeMessage, 12.0),
            (Operation::ReadPage, 15.0),
            (Operation::ReadHead, 30.0),
            (Operation::ListRecords, 6.0),
            (Operation::Subscribe, 1.5),
            (Operation::WriteTransactions, f64::from(transaction_rate)),
            (Operation::WorkOnTask, f64::from(task_rate)),
        ];
        let total_rate = rates.iter().map(|(_, rate)| rate).sum::<f64>() * self.size.load_factor;
        let (mut rng, mut tasks) = (StdRng::seed_from_u64(!seed), JoinSet::new());
        let (started_at, mut offset) = (Instant::now(), Duration::ZERO);
        loop {
            let multiplier =
                if offset.as_secs().is_multiple_of(BURST_PERIOD_SECONDS) { 2.0 } else { 2.0 / 3.0 };
            let multiplier = multiplier * f64::from(self.load_multiplier.load(Ordering::Relaxed));
            offset += Duration::from_secs_f64(
                (1.0 - rng.random::<f64>()).ln().abs() / (total_rate * multiplier),
            );
            sleep_until(started_at + offset).await;
            while let Some(result) = tasks.try_join_next() {
                result.expect("a client operation panicked");
            }
            let (operation, _) =
                rates.choose_weighted(&mut rng, |(_, rate)| *rate).expect("the rates are positive");
            let operation_rng = StdRng::from_rng(&mut rng);
            if tasks.len() < MAX_CONCURRENT_OPERATIONS {
                tasks.spawn(self.clone().run_operation(*operation, operation_rng));
            }
        }
    }

    /// Returns whether the write lock of `load_gate` is held or awaited.
    pub(super) fn is_load_suspended(&self) -> bool {
        self.load_gate.try_read().is_err()
    }

    async fn run_operation(self: Arc<Self>, operation: Operation, mut rng: StdRng) {
        let Ok(_guard) = self.load_gate.try_read() else { return };
        match operation {
            Operation::WriteBatch => self.write_random_batch(&mut rng).await,
            Operation::WriteTransactions => self.write_random_transactions(&mut rng).await,
            Operation::WorkOnTask => self.work_on_random_task(&mut rng).await,
            Operation::ChangeMembership => self.change_random_membership(&mut rng).await,
            Operation::IssueGrant => self.issue_random_grant(&mut rng).await,
            Operation::RevokeGrant => self.revoke_random_grant(&mut rng).await,
            Operation::ReadPage => self.read_random_page(&mut rng).await,
            Operation::ChangeMessage => self.change_random_message(&mut rng).await,
            Operation::ReadHead => self.read_random_head(&mut rng).await,
            Operation::ListRecords => self.list_random_records(&mut rng).await,
            Operation::Subscribe => self.follow_random_subscription(&mut rng).await,
        }
    }
}
