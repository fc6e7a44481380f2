//! Replicates a proposal, answers its events, and continues with those that had to wait for it.

use std::sync::Arc;

use realmlog_engine::sequencer::{Draft, ProposalToken, ReadyJobs};
use realmlog_protocol::Rejection;

use super::Input;
use super::receipts::{WaitingEvents, answer_events};
use super::sequencing::Sequence;
use super::stage_output::{StageOutput, Step};
use crate::machine::Applied;
use crate::maintenance::TransferPermit;
use crate::node::Node;

/// The input of one proposal.
pub(super) struct Ordering {
    pub draft: Draft,
    /// Whether the first entry is the transfer that `permit` allows. The others then wait for it.
    pub begins_with_transfer: bool,
    /// Kept until the events behind the transfer are decided too.
    pub permit: Option<TransferPermit>,
}

impl Ordering {
    pub fn new(draft: Draft) -> Self {
        Self { draft, begins_with_transfer: false, permit: None }
    }
}

/// A proposal that has been applied or has failed.
pub(super) struct Decision {
    pub token: ProposalToken,
    result: Result<Applied, Rejection>,
    waiting: WaitingEvents,
    permit: Option<TransferPermit>,
}

pub(super) async fn replicate_sequence(node: Arc<Node>, sequence: Box<Sequence>) -> Step {
    let Sequence { token, proposal, priority, waiting, messages, permit } = *sequence;
    let result = node.replicate_encoded(proposal, priority).await;
    drop(messages);
    Step::Conclude(Box::new(Decision { token, result, waiting, permit }))
}

impl Decision {
    pub fn describe_end(&self, node: &Node) -> Input {
        let applied = self.result.as_ref().ok();
        Input::ProposalEnded {
            token: self.token,
            apply_duration: applied.map(|applied| applied.duration),
            admission_time: applied
                .filter(|_| self.token.is_barrier)
                .and_then(|applied| node.compute_admission_time(applied.time)),
        }
    }

    pub fn answer_events(self, node: &Node, output: &mut StageOutput) {
        let Self { token, result, mut waiting, permit } = self;
        // The dependent entries must not overtake one that will be sent again.
        let failure = match &result {
            Ok(applied) => applied.entry_verdicts.iter().find_map(|verdict| {
                verdict.as_ref().err().filter(|error| error.code.is_retryable())
            }),
            Err(failure) => Some(failure),
        };
        if let Some(failure) = failure {
            output.answers.reject_jobs(waiting.dependent_jobs.drain(..), failure);
        }
        let verdicts = result.iter().flat_map(|applied| &applied.entry_verdicts);
        let entries = waiting.take_dependent_jobs(verdicts);
        let receipts =
            answer_events(node, result, waiting, token.keeps_receipts(), &mut output.answers);
        output.push_input(Input::ProposalAnswered { token, receipts });
        if !entries.is_empty() {
            let draft = Draft::new(ReadyJobs::new(entries, Vec::new()));
            output
                .steps
                .push(Step::Assemble(Box::new(Ordering { permit, ..Ordering::new(draft) })));
        }
    }
}
