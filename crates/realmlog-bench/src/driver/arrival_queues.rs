//! Divides the arrival process among the generator's threads.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Draw, Generator};
use crate::model::arrivals::{Arrival, ArrivalProcess, compute_rank_epoch};
use crate::model::{Micros, Model};

/// One run of the arrival process. Whichever worker is furthest ahead advances it for all.
pub(super) struct ArrivalQueues {
    model: Arc<Model>,
    shard_workers: Arc<Vec<Vec<usize>>>,
    process: Mutex<ArrivalProcess>,
    /// By worker. A queue holds only what is due and that worker has not yet taken.
    queues: Vec<Mutex<VecDeque<Arrival>>>,
}

impl ArrivalQueues {
    pub fn new(generator: &Generator) -> Arc<Self> {
        let model = generator.driver.model.clone();
        Arc::new(Self {
            process: Mutex::new(ArrivalProcess::new(model.clone())),
            model,
            shard_workers: generator.shard_workers.clone(),
            queues: generator.workers.iter().map(|_| Mutex::default()).collect(),
        })
    }

    /// Takes a worker's arrivals before `end` of a schedule that started at `start_time`.
    pub fn take_draws(&self, worker_index: usize, end: Micros, start_time: Micros) -> Vec<Draw> {
        self.process.lock().advance_to(end, |arrival| {
            let workers = &self.shard_workers[arrival.organization];
            if let Some(shard) = (arrival.seed as usize).checked_rem(workers.len()) {
                self.queues[workers[shard]].lock().push_back(arrival);
            }
        });
        let mut queue = self.queues[worker_index].lock();
        let arrivals = std::iter::from_fn(|| queue.pop_front_if(|arrival| arrival.time <= end));
        arrivals
            .map(|arrival| {
                Draw::from_arrival(
                    arrival,
                    start_time,
                    compute_rank_epoch(&self.model, arrival.time),
                )
            })
            .collect()
    }

    /// Returns the fraction of the shards that a worker has.
    pub fn compute_share(&self, worker_index: usize) -> f64 {
        let workers = self.shard_workers.iter().flatten();
        workers.clone().filter(|worker| **worker == worker_index).count() as f64
            / workers.count() as f64
    }
}
