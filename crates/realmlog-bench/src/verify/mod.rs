//! `realmlog bench verify`: the whole check on one core, without network or disk.

mod checker;
pub(crate) mod generator;
pub(crate) mod history;

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use self::checker::StageCosts;
use self::history::{EncodedHistory, Shape};

/// Measure decoding, rules V1 to V9, the reducer and the state digest on one core.
#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// Minimum number of single-event commits, including about 36,000 that set up the realm.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    pub events: u64,
    /// Events whose signatures are verified together, rounded up to a multiple of 4. The default is the most that live intake takes.
    #[arg(long, default_value_t = 448, value_parser = clap::value_parser!(u32).range(1..))]
    pub batch_events: u32,
    /// Seed of the generated history.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Read the history from this file, or generate and save it there if the file does not exist.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

/// The result of one pass over the history. Rates and costs are in thread CPU time.
#[derive(Debug, Serialize)]
pub struct Report {
    backend: &'static str,
    event_count: u64,
    evidence_object_count: usize,
    events_per_second: f64,
    microseconds_per_event: StageCosts,
}

/// Generates or loads the history and checks it. Any wrong verdict or digest is an error.
pub fn run(arguments: &Arguments) -> Result<Report> {
    let shape = Shape {
        seed: arguments.seed,
        event_count: arguments.events,
        batch_event_count: arguments.batch_events as usize,
        organization_count: 300,
        member_count: 8000,
        circle_count: 200,
    };
    let history = match &arguments.history {
        Some(path) if path.exists() => EncodedHistory::load(path, &shape)?,
        path => {
            eprintln!("generating a history of {} signed events", shape.event_count);
            let history = generator::generate_history(shape)?;
            path.iter().try_for_each(|path| history.save(path, &shape))?;
            history
        }
    };
    checker::check_history(&history)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { event_count, events_per_second, backend, .. } = self;
        write!(formatter, "{event_count} events at {events_per_second:.0} events/s ({backend})")?;
        for (stage, cost) in &self.microseconds_per_event {
            write!(formatter, "\n  {stage:16}{cost:6.2} µs per event")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_small_history() -> EncodedHistory {
        let shape = Shape {
            seed: 1,
            event_count: 3001,
            batch_event_count: 64,
            organization_count: 3,
            member_count: 30,
            circle_count: 10,
        };
        generator::generate_history(shape).unwrap()
    }

    #[test]
    fn generated_history_passes_the_check() {
        assert_eq!(checker::check_history(&generate_small_history()).unwrap().event_count, 3001);
    }

    #[test]
    fn truncated_history_or_altered_body_is_an_error() {
        let mut history = generate_small_history();
        history.batches.pop();
        assert!(checker::check_history(&history).unwrap_err().to_string().contains("state digest"));
        *history.batches.last_mut().unwrap().last_mut().unwrap() ^= 1;
        assert!(checker::check_history(&history).unwrap_err().to_string().contains("body"));
    }
}
