//! Remembers the last refusals that this node returned, for `GET /v1/denials`.

use std::collections::VecDeque;

use parking_lot::Mutex;
use realmlog_client::get_current_time;
use realmlog_protocol::{
    EvidenceId, Outcome, Permission, RealmId, Rejection, Submission, Timestamp,
};

const MAX_DENIALS: usize = 1_024;

/// The part of a submission that a denial shows.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub realm: RealmId,
    pub evidence_id: EvidenceId,
    pub permission: Permission,
}

impl From<&Submission> for Attempt {
    fn from(Submission { event, .. }: &Submission) -> Self {
        Self {
            realm: event.realm,
            evidence_id: event.evidence_id,
            permission: event.action.get_permission(),
        }
    }
}

/// Returns the refusals under rules V5 to V9, by index. Earlier failures do not identify the signer.
pub(crate) fn select_denials(outcomes: &[Outcome]) -> Vec<(usize, Rejection)> {
    let select_denial = |(index, outcome): (usize, &Outcome)| match outcome {
        Outcome::Refused(rejection) if rejection.code.get_rule() >= Some(5) => {
            Some((index, rejection.clone()))
        }
        _ => None,
    };
    outcomes.iter().enumerate().filter_map(select_denial).collect()
}

#[derive(Default)]
pub(crate) struct DenialLog(Mutex<VecDeque<(Timestamp, Attempt, Rejection)>>);

impl DenialLog {
    /// Records the result of [`select_denials`] for the request of `attempts`.
    pub fn record_denials(&self, attempts: &[Attempt], new_denials: Vec<(usize, Rejection)>) {
        for (index, rejection) in new_denials {
            let mut denials = self.0.lock();
            denials.truncate(MAX_DENIALS - 1);
            denials.push_front((get_current_time(), attempts[index], rejection));
        }
    }

    /// Returns the denials, newest first.
    pub fn list_denials(&self) -> Vec<(Timestamp, Attempt, Rejection)> {
        self.0.lock().iter().cloned().collect()
    }
}
