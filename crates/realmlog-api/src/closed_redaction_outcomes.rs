//! Answers `unknown` for a redaction in a closed realm, which the station refuses and still applies.
//!
//! A client of release 0.3.0 repeats an unknown event, and sends no later one meanwhile. So a node
//! that has answered `unknown` refuses the repetition, which has no further effect.

use std::borrow::Cow;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use realmlog_protocol::{Action, ErrorCode, EventId, Outcome, Submission};

/// The size of each of the two sets. A forgotten redaction is `unknown` once more.
const MAX_REDACTIONS: usize = 65_536;

/// The latest redactions that this node has answered with `unknown`, and the ones before them.
#[derive(Default)]
pub(crate) struct AnsweredRedactions(Mutex<(HashSet<EventId>, HashSet<EventId>)>);

/// Returns the index and the id of each redaction in `submissions`.
pub(crate) fn list_redactions(submissions: &[Submission]) -> Vec<(usize, EventId)> {
    let events = submissions.iter().map(|submission| &submission.event).enumerate();
    let redactions = events.filter(|(_, event)| matches!(event.action, Action::MessageRedact(_)));
    redactions.map(|(index, event)| (index, event.compute_id())).collect()
}

/// The redactions of one pipelined connection's unanswered requests, by token.
pub(crate) struct PendingRedactions {
    answered: Arc<AnsweredRedactions>,
    requests: Mutex<HashMap<usize, Vec<(usize, EventId)>>>,
}

impl PendingRedactions {
    pub fn new(answered: Arc<AnsweredRedactions>) -> Self {
        Self { answered, requests: Mutex::default() }
    }

    pub fn add_request(&self, token: usize, submissions: &[Submission]) {
        let redactions = list_redactions(submissions);
        if !redactions.is_empty() {
            self.requests.lock().insert(token, redactions);
        }
    }

    pub fn finish_request<'a>(&self, token: usize, outcomes: &'a [Outcome]) -> Cow<'a, [Outcome]> {
        let (redactions, mut outcomes) = (self.requests.lock().remove(&token), Cow::from(outcomes));
        if let Some(redactions) = redactions {
            self.answered.translate_outcomes(&redactions, outcomes.to_mut());
        }
        outcomes
    }
}

impl AnsweredRedactions {
    /// `redactions` is the result of [`list_redactions`] for the request of `outcomes`.
    pub fn translate_outcomes(&self, redactions: &[(usize, EventId)], outcomes: &mut [Outcome]) {
        for &(index, id) in redactions {
            if let Some(outcome) = outcomes.get_mut(index)
                && let Outcome::Refused(reason) = outcome
                && reason.code == ErrorCode::RealmClosed
                && self.insert_redaction(id)
            {
                *outcome = Outcome::Unknown(reason.clone());
            }
        }
    }

    /// Returns whether `id` is new.
    fn insert_redaction(&self, id: EventId) -> bool {
        let (latest, earlier) = &mut *self.0.lock();
        if latest.len() >= MAX_REDACTIONS {
            *earlier = std::mem::take(latest);
        }
        !earlier.contains(&id) && latest.insert(id)
    }
}
