//! What has been seen of one record, and how each read, claim and write changes that.
//!
//! The commands under one process may belong to different workers, and a write does not say which
//! read or claim it follows. That process's entry therefore records when several could be meant.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::ExpectedVersion;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SeenVersion {
    pub version: ExpectedVersion,
    pub source: Source,
    /// Reads that no claim or write has followed. A single worker has at most one.
    read_count: u8,
    /// Whether a worker may still act on an outdated read. It can be paused for any time.
    has_outdated_read: bool,
    /// The same for a claim.
    has_outdated_claim: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Source {
    /// A read, with a fingerprint of the value.
    Read(u64),
    /// A later read does not replace it: that would let a late result overwrite another.
    Claim,
    /// A write, or a read or claim whose conflict has been reported.
    Other,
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
        is_explicit: bool,
    },
    /// `is_explicit` means that the caller passed `expected`, so it may have read nothing.
    Write {
        version: ExpectedVersion,
        expected: ExpectedVersion,
        is_explicit: bool,
    },
    Conflict {
        expected: ExpectedVersion,
        is_explicit: bool,
    },
    /// A command was refused as ambiguous.
    Refusal,
}

impl SeenVersion {
    fn new(version: ExpectedVersion, source: Source) -> Self {
        let read_count = matches!(source, Source::Read(_)).into();
        Self { version, source, read_count, has_outdated_read: false, has_outdated_claim: false }
    }

    /// Returns whether a new claim may follow another read than the latest.
    pub fn is_ambiguous_for_claim(&self) -> bool {
        self.has_outdated_read
    }

    /// Returns whether a write may follow another read or claim than the latest.
    pub fn is_ambiguous_for_write(&self) -> bool {
        self.has_outdated_claim || (self.has_outdated_read && self.source != Source::Claim)
    }
}

impl Observation {
    /// Returns the new entry of a single worker, whose latest read, claim or write counts.
    pub fn update_own_entry(self, old: Option<SeenVersion>) -> Option<SeenVersion> {
        match self {
            Self::Read { .. }
                if old.is_some_and(|old| old.source == Source::Claim || old.has_outdated_claim) =>
            {
                old
            }
            Self::Read { version, fingerprint } => {
                Some(SeenVersion::new(version, Source::Read(fingerprint)))
            }
            Self::Claim { version, .. } => Some(SeenVersion::new(version, Source::Claim)),
            Self::Write { version, .. } => old.map(|_| SeenVersion::new(version, Source::Other)),
            // The outdated version stays, so that a repeated write fails too.
            Self::Conflict { expected, .. } => Some(SeenVersion::new(expected, Source::Other)),
            // The next read replaces the entry, as after a conflict.
            Self::Refusal => old.map(|old| SeenVersion {
                has_outdated_read: true,
                ..SeenVersion::new(old.version, Source::Other)
            }),
        }
    }

    /// Returns the new entry of any number of workers. A write's own version is not kept, since
    /// the next write may be another worker's.
    pub fn update_shared_entry(self, old: Option<SeenVersion>) -> Option<SeenVersion> {
        let Some(old) = old else {
            return self.update_own_entry(None).filter(|_| !matches!(self, Self::Conflict { .. }));
        };
        let is_claimed = old.source == Source::Claim;
        // A claim or write accounts for one read, but not for one made during the claim.
        let has_other_reader =
            |is_explicit: bool| old.read_count > u8::from(!is_claimed && !is_explicit);
        let mut new = old;
        match self {
            Self::Read { version, fingerprint } => {
                if !is_claimed {
                    (new.version, new.source) = (version, Source::Read(fingerprint));
                }
                new.read_count = old.read_count.saturating_add(1);
                new.has_outdated_read |=
                    old.read_count > 0 && old.source != Source::Read(fingerprint);
            }
            Self::Claim { version, extended, is_explicit } => {
                (new.version, new.source, new.read_count) = (version, Source::Claim, 0);
                new.has_outdated_read |= has_other_reader(is_explicit);
                new.has_outdated_claim |=
                    is_claimed && (is_explicit || extended != Some(old.version));
            }
            Self::Write { expected, is_explicit: false, .. }
            | Self::Conflict { expected, is_explicit: false }
                if expected == old.version =>
            {
                (new.source, new.read_count) = (Source::Other, 0);
                new.has_outdated_read |= has_other_reader(false);
                new.has_outdated_claim |= is_claimed && has_other_reader(false);
            }
            Self::Write { .. } | Self::Conflict { .. } | Self::Refusal => {}
        }
        Some(new)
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
                    Some(Observation::Claim { version, extended: None, is_explicit: false })
                }
                Step::Write if seen?.is_ambiguous_for_write() => None,
                Step::Write if seen?.version != current => {
                    Some(Observation::Conflict { expected: seen?.version, is_explicit: false })
                }
                Step::Write => {
                    assert_eq!(self.workers[index].1, self.value, "a result was overwritten");
                    (self.version, self.value) = (self.version + 1, self.value + 1);
                    let version = ExpectedVersion::Exact(self.version);
                    Some(Observation::Write { version, expected: current, is_explicit: false })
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
