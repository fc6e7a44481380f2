//! What a stage leaves for the driver, from any thread.

use futures::future::BoxFuture;
use realmlog_engine::sequencer::Answers;

use super::Input;
use super::ordering::{Decision, Ordering};
use super::sequencing::Sequence;

/// The next thing that the driver does for some events.
#[allow(
    clippy::large_enum_variant,
    reason = "most steps are inputs, and a box would allocate for each"
)]
pub(super) enum Step {
    Input(Input),
    /// Waits for another organization, the archive or a timer, while the tick goes on.
    Wait(BoxFuture<'static, Step>),
    Assemble(Box<Ordering>),
    Replicate(Box<Sequence>),
    Conclude(Box<Decision>),
    Output(StageOutput),
}

#[derive(Default)]
pub(super) struct StageOutput {
    pub answers: Answers,
    pub steps: Vec<Step>,
}

impl StageOutput {
    pub fn push_input(&mut self, input: Input) {
        self.steps.push(Step::Input(input));
    }

    pub fn push_wait(&mut self, future: impl Future<Output = Step> + Send + 'static) {
        self.steps.push(Step::Wait(Box::pin(future)));
    }
}

impl Step {
    /// Returns the step that delivers what `answer` adds.
    pub fn from_answers(answer: impl FnOnce(&mut Answers)) -> Self {
        let mut answers = Answers::default();
        answer(&mut answers);
        Self::Input(Input::Answers(answers))
    }
}
