//! The outcomes that a stage has decided, and how a failure becomes an outcome.

use realmlog_protocol::{ErrorCode, OVERTAKEN_MESSAGE, Outcome, Rejection, reject};

use super::{Job, Slot};

/// Outcomes on their way to the [`super::Sequencer`], which completes their requests.
#[derive(Default)]
pub struct Answers(pub(super) Vec<(Slot, Outcome)>);

impl Answers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn reserve(&mut self, answer_count: usize) {
        self.0.reserve(answer_count);
    }

    pub fn add_outcome(&mut self, slot: Slot, outcome: Outcome) {
        self.0.push((slot, outcome));
    }

    /// Answers `unknown`, whatever the code of `rejection`. A refusal needs a [`super::Lookup`],
    /// which searches the log first, or [`Self::refuse_copy`].
    pub fn reject_slot(&mut self, slot: Slot, rejection: Rejection) {
        self.add_outcome(slot, Outcome::Unknown(make_retryable(rejection)));
    }

    /// Answers every job `unknown`, with `rejection` as the reason.
    pub fn reject_jobs<Stage>(
        &mut self,
        jobs: impl IntoIterator<Item = Job<Stage>>,
        rejection: &Rejection,
    ) {
        jobs.into_iter().for_each(|job| self.reject_slot(job.slot, rejection.clone()));
    }

    /// Refuses without a search of the log, because this copy is invalid or cannot be routed.
    pub fn refuse_copy(&mut self, slot: Slot, verdict: Rejection) {
        self.add_outcome(slot, convert_to_outcome(verdict));
    }
}

/// Gives a retryable code to a failure that is no verdict on an event, such as that of its proposal.
pub fn make_retryable(failure: Rejection) -> Rejection {
    if failure.code.is_retryable() { failure } else { reject!(Internal, "{failure}") }
}

/// Converts a verdict on one event. A transient one is `unknown`, which tells the client to submit the same bytes again.
pub fn convert_to_outcome(rejection: Rejection) -> Outcome {
    match rejection.code.is_retryable() {
        true => Outcome::Unknown(rejection),
        false => Outcome::Refused(rejection),
    }
}

/// Refuses an event that would commit behind the events that follow it in its batch.
pub fn build_overtaken_rejection() -> Rejection {
    Rejection::new(ErrorCode::VersionConflict, OVERTAKEN_MESSAGE)
}

/// Returns the outcome of a submission of which an earlier attempt went unanswered. That attempt
/// may still commit, so a refusal of the later one proves nothing.
pub fn weaken_refusal(outcome: Outcome) -> Outcome {
    let rejection = match outcome {
        // This node's attempts have the same events, so each gets this refusal.
        Outcome::Refused(rejection) if rejection.message != OVERTAKEN_MESSAGE => rejection,
        // This code tells the client that its copy has gone nowhere.
        Outcome::Unknown(rejection) if rejection.code == ErrorCode::UnknownRealm => rejection,
        certain => return certain,
    };
    Outcome::Unknown(reject!(
        Timeout,
        "one attempt went unanswered, and the next was refused with {rejection}"
    ))
}
