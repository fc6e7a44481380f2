//! Holds a request back while the events that it redacts are fetched from the archive, so that
//! neither a cycle waits for them nor the client has to retry.

use std::sync::Arc;
use std::time::Duration;

use realmlog_engine::sequencer::{Job, Request, Work};
use realmlog_ledger::{StateUse, detect_pending_fetch};
use realmlog_protocol::{Action, Event};
use tokio::time::sleep;

use super::Input;
use super::driver::read_clock;
use super::stage_output::{StageOutput, Step};
use crate::node::Node;

/// An older request enters a cycle, which answers `unknown` from its first unfetched target on.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Half of the fetches that a ledger allows at once.
const MAX_PENDING_FETCHES: usize = 8;

/// Removes the requests with a target that is being fetched, and queues them again later.
pub(super) fn defer_redactions(
    node: &Arc<Node>,
    requests: &mut Vec<Request>,
    output: &mut StageOutput,
) {
    let is_deferred =
        |request: &mut Request| request.jobs.iter().any(|job| is_target_pending(node, job));
    for request in requests.extract_if(.., is_deferred) {
        output.push_wait(wait_for_targets(node.clone(), request));
    }
}

async fn wait_for_targets(node: Arc<Node>, mut request: Request) -> Step {
    let mut first_index = Some(0);
    while let Some(start) = first_index {
        sleep(POLL_INTERVAL).await;
        let job_node = node.clone();
        let find_pending = move || {
            let indexes = start..request.jobs.len();
            let pending =
                indexes.filter(|index| is_target_pending(&job_node, &request.jobs[*index]));
            // `min` consumes the iterator, which starts the later fetches too.
            let first_index = pending.take(MAX_PENDING_FETCHES).min();
            (request, first_index)
        };
        (request, first_index) = node.workers.run_job(true, find_pending).await;
    }
    Step::Input(Input::Requeue(request))
}

/// Starts the fetch, if `job` is a redaction that needs one.
fn is_target_pending(node: &Node, job: &Job<Work>) -> bool {
    let event: &Event = match &job.item {
        Work::Bare(event) => event,
        Work::Admitted(entry) => &entry[0].event,
        Work::Verified(_) | Work::Lookup(_) => return false,
    };
    let Action::MessageRedact(message) = &event.action else { return false };
    let ledger = &node.ledgers.governed;
    job.slot.get_age(read_clock()) < MAX_REQUEST_AGE
        && ledger.count_remote_commits(&event.realm) > 0
        && !ledger.needs_state_preparation(&event.realm, StateUse::Access)
        && detect_pending_fetch(|| {
            ledger.check_redaction_target(&event.realm, event.circle, message)
        })
        .1
}
