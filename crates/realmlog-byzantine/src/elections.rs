//! Repeats a step that needs one unbroken session, if an election at `alpha` has interrupted it.
//! A machine that is short of CPU time causes such elections.

use anyhow::{Error, Result};
use realmlog_testkit::Organization;

use crate::harness::{Harness, derive_seed};
use crate::observer::Violation;

const MAX_ATTEMPT_COUNT: usize = 3;

impl Harness {
    /// Calls `attempt` again only if it overlaps an election and its failure is not a safety violation.
    pub async fn repeat_after_election(
        &self,
        attempt: impl AsyncFn(usize) -> Result<()>,
    ) -> Result<()> {
        for index in 1..MAX_ATTEMPT_COUNT {
            let election_count = self.count_elections()?;
            let Err(error) = attempt(index).await else { return Ok(()) };
            if is_safety_violation(&error) {
                return Err(error);
            }
            self.alpha.wait_for_leader().await?;
            if self.count_elections()? == election_count {
                return Err(error);
            }
            eprintln!("repeating a step that an election interrupted: {error:#}");
        }
        attempt(MAX_ATTEMPT_COUNT).await
    }

    /// Runs `scenario` with a seed against `single_node`, where it gets one attempt, and against `alpha`.
    pub async fn run_on_both_sizes(
        &self,
        single_node: &Organization,
        seed: u64,
        scenario: impl AsyncFn(&Self, &Organization, u64) -> Result<()>,
    ) -> Result<()> {
        let at_alpha = self.repeat_after_election(async |index| {
            scenario(self, &self.alpha, derive_seed(seed, &format!("attempt {index}"))).await
        });
        tokio::try_join!(scenario(self, single_node, seed), at_alpha).map(drop)
    }

    /// Reads the logs, because a leader that loses and regains its majority keeps its term.
    fn count_elections(&self) -> Result<usize> {
        let logs = self.alpha.nodes().iter().map(|node| std::fs::read(node.log_path()));
        logs.map(|log| Ok(String::from_utf8_lossy(&log?).matches("role=Leader").count())).sum()
    }
}

/// An election can delay a realm. It explains no other violation.
fn is_safety_violation(error: &Error) -> bool {
    error.downcast_ref::<Violation>().is_some_and(|violation| *violation != Violation::RealmStalled)
}
