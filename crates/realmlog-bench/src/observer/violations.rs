//! Counts of wrong answers, by kind.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLES_PER_KIND: u64 = 3;

/// A way in which a run broke a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A receipt names a commit that no replica of the station has at the end.
    LostCommits,
    /// Two receipts, or a receipt and a node, disagree about one position.
    ConflictingCommits,
    /// Two nodes disagree about one commit.
    DigestMismatches,
    /// A node applied a commit without its predecessor, or a subscription skipped or repeated an event.
    SequenceGaps,
    /// An invalid event committed, or an event first submitted after its key's revocation committed.
    InvalidEventsAccepted,
    /// An event has two positions, a repeated submission got no receipt, or a log holds entries that no submission explains.
    DuplicateCommits,
    /// An event committed while its station had no majority, or only a minority holds it at the end.
    CommitsWithoutMajority,
    /// A member applied a commit that no replica of the station has at the end.
    UncommittedEventsReportedFinal,
    /// A receipt does not prove its event, or the station did not sign it.
    InvalidReceipts,
    /// A read returned another body than the one submitted, or none.
    WrongBodies,
    /// A reader outside a circle received one of its bodies.
    LeakedBodies,
    /// A listing or a page shows part of a transaction.
    PartialTransactions,
}

/// The violations of a run.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Violations {
    pub counts: BTreeMap<ViolationKind, u64>,
    /// Descriptions of the first few violations of each kind.
    pub examples: Vec<String>,
}

impl Violations {
    /// Adds `count` violations, which may be 0.
    pub fn record(&mut self, kind: ViolationKind, count: u64, describe: impl FnOnce() -> String) {
        if count == 0 {
            return;
        }
        let total = self.counts.entry(kind).or_default();
        if *total < MAX_EXAMPLES_PER_KIND {
            self.examples.push(describe());
        }
        *total += count;
    }

    /// Adds the violations of `other`.
    pub fn merge(&mut self, other: &Self) {
        other
            .counts
            .iter()
            .for_each(|(kind, count)| *self.counts.entry(*kind).or_default() += count);
        self.examples.extend_from_slice(&other.examples);
    }

    /// Returns the number of violations of `kind`.
    pub fn get_count(&self, kind: ViolationKind) -> u64 {
        self.counts.get(&kind).copied().unwrap_or(0)
    }

    /// Returns the number of violations of all kinds.
    pub fn count_all(&self) -> u64 {
        self.counts.values().sum()
    }
}
