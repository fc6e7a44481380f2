//! What has been seen of one record, and how each read, claim and write changes that.
//!
//! Commands without a worker name may belong to different workers, and a write does not say which
//! read or claim it follows. Their entry therefore records when several could be meant.

use realmlog_protocol::ExpectedVersion;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenVersion {
    pub version: ExpectedVersion,
    pub source: Source,
    /// Reads that no claim or write has followed. Zero in the entry of one worker.
    #[serde(default)]
    read_count: u8,
    #[serde(default)]
    ambiguity: Ambiguity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// A read, with a fingerprint of the value.
    Read(u64),
    /// A later read does not replace it: that would let a late result overwrite another.
    Claim,
    /// A write, or a read or claim whose conflict has been reported.
    Other,
}

/// What a worker may still act on although it is outdated. It never decreases, because that
/// worker can be paused for any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ambiguity {
    #[default]
    None,
    Read,
    Claim,
}

#[derive(Clone, Copy, Debug)]
pub enum Observation {
    Read {
        version: ExpectedVersion,
        fingerprint: u64,
    },
    /// A write with a hold. `extended` is the version of the claim that it continues.
    Claim {
        version: ExpectedVersion,
        extended: Option<ExpectedVersion>,
    },
    Write {
        version: ExpectedVersion,
        expected: ExpectedVersion,
    },
    Conflict {
        expected: ExpectedVersion,
    },
}

impl SeenVersion {
    fn new(version: ExpectedVersion, source: Source) -> Self {
        Self { version, source, read_count: 0, ambiguity: Ambiguity::None }
    }

    /// Returns whether a new claim may follow another read than the latest.
    pub fn is_ambiguous_for_claim(&self) -> bool {
        self.ambiguity != Ambiguity::None
    }

    /// Returns whether a write may follow another read or claim than the latest.
    pub fn is_ambiguous_for_write(&self) -> bool {
        self.ambiguity == Ambiguity::Claim
            || (self.ambiguity == Ambiguity::Read && self.source != Source::Claim)
    }
}

impl Observation {
    /// Returns the new entry of a single worker, whose latest read, claim or write counts.
    pub fn update_own_entry(self, old: Option<SeenVersion>) -> Option<SeenVersion> {
        match self {
            Self::Read { .. } if old.is_some_and(|old| old.source == Source::Claim) => old,
            Self::Read { version, fingerprint } => {
                Some(SeenVersion::new(version, Source::Read(fingerprint)))
            }
            Self::Claim { version, .. } => Some(SeenVersion::new(version, Source::Claim)),
            Self::Write { version, .. } => old.map(|_| SeenVersion::new(version, Source::Other)),
            // The outdated version stays, so that a repeated write fails too.
            Self::Conflict { expected } => Some(SeenVersion::new(expected, Source::Other)),
        }
    }

    /// Returns the new entry of any number of workers. A write's own version is not kept, since
    /// the next write may be another worker's.
    pub fn update_shared_entry(self, old: Option<SeenVersion>) -> Option<SeenVersion> {
        let is_claimed = old.is_some_and(|old| old.source == Source::Claim);
        let (read_count, ambiguity) =
            old.map_or_else(Default::default, |old| (old.read_count, old.ambiguity));
        // A claim or write accounts for one read, but not for one made during the claim.
        let has_other_reader = read_count > u8::from(!is_claimed);
        let (new, read_count, has_outdated_read) = match self {
            Self::Read { fingerprint, .. } => {
                let is_changed = old.is_some_and(|old| old.source != Source::Read(fingerprint));
                let new = self.update_own_entry(old)?;
                (new, read_count.saturating_add(1), read_count > 0 && is_changed)
            }
            Self::Claim { .. } => (self.update_own_entry(old)?, 0, has_other_reader),
            Self::Write { expected, .. } | Self::Conflict { expected } => {
                if old?.version != expected {
                    return old;
                }
                (SeenVersion::new(expected, Source::Other), 0, has_other_reader)
            }
        };
        let added_ambiguity = match self {
            Self::Claim { extended, .. } if is_claimed && extended != Some(old?.version) => {
                Ambiguity::Claim
            }
            _ if has_outdated_read => Ambiguity::Read,
            _ => Ambiguity::None,
        };
        Some(SeenVersion { read_count, ambiguity: ambiguity.max(added_ambiguity), ..new })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy)]
    enum Step {
        Read,
        Claim,
        Write,
    }

    /// A record whose value only a write changes, and workers that share one entry.
    #[derive(Clone, Copy, Default)]
    struct Model {
        version: u64,
        value: u64,
        entry: Option<SeenVersion>,
        /// The index of each worker's next step, and the value that it has seen.
        workers: [(usize, u64); 3],
    }

    impl Model {
        /// Holds end at once. Returns the observation, or `None` if the step is refused as ambiguous.
        fn run_step(&mut self, step: Step, index: usize) -> Option<Observation> {
            let (current, seen) = (ExpectedVersion::Exact(self.version), self.entry);
            match step {
                Step::Read => {
                    self.workers[index].1 = self.value;
                    Some(Observation::Read { version: current, fingerprint: self.value })
                }
                Step::Claim if seen.is_some_and(|seen| seen.is_ambiguous_for_claim()) => None,
                Step::Claim => {
                    if self.workers[index].0 > 0 {
                        assert_eq!(
                            self.workers[index].1, self.value,
                            "an outdated task was claimed"
                        );
                    }
                    (self.version, self.workers[index].1) = (self.version + 1, self.value);
                    let version = ExpectedVersion::Exact(self.version);
                    Some(Observation::Claim { version, extended: None })
                }
                Step::Write if seen?.is_ambiguous_for_write() => None,
                Step::Write if seen?.version != current => {
                    Some(Observation::Conflict { expected: seen?.version })
                }
                Step::Write => {
                    assert_eq!(self.workers[index].1, self.value, "a result was overwritten");
                    (self.version, self.value) = (self.version + 1, self.value + 1);
                    let version = ExpectedVersion::Exact(self.version);
                    Some(Observation::Write { version, expected: current })
                }
            }
        }

        /// Runs every interleaving of `depth` steps, and returns the most writes in any.
        fn explore_schedules(self, script: &[Step], depth: usize) -> u64 {
            let run_worker = |index: usize| {
                let (mut model, step_index) = (self, self.workers[index].0);
                let observation = model.run_step(script[step_index], index);
                model.workers[index].0 = observation.map_or(0, |_| (step_index + 1) % script.len());
                if let Some(observation) = observation {
                    model.entry = observation.update_shared_entry(model.entry);
                }
                model.explore_schedules(script, depth - 1)
            };
            (0..self.workers.len())
                .filter(|_| depth > 0)
                .map(run_worker)
                .max()
                .unwrap_or(self.value)
        }
    }

    #[test]
    fn no_interleaving_of_workers_overwrites_a_result() {
        use Step::{Claim, Read, Write};
        for script in [&[Read, Write][..], &[Claim, Write], &[Read, Claim, Write]] {
            let write_count = Model::default().explore_schedules(script, 12);
            assert_eq!(write_count as usize, 12 / script.len());
        }
    }
}
