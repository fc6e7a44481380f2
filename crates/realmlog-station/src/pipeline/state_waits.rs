//! Takes the entries of a realm out of their cycle while its state is loaded or lacks room, so that
//! other realms do not wait for that.

mod siblings;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use realmlog_core::VerifiedEntry;
use realmlog_engine::sequencer::{Draft, Job, ReadyJobs, Sender};
use realmlog_ledger::StateUse;
use realmlog_protocol::{RealmId, reject};
use tokio::time::timeout;

pub(crate) use self::siblings::{SiblingStates, register_state_handler};
use super::ordering::Ordering;
use super::stage_output::{StageOutput, Step};
use crate::errors::convert_ledger_error;
use crate::node::Node;

/// After this long, the entries of a shared message are answered as `unknown`.
const MAX_SHARED_WAIT: Duration = Duration::from_millis(100);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Wait {
    realm: RealmId,
    state_use: StateUse,
    /// Whether the entries may be in one message with other realms', whose receipts they would delay.
    is_shared: bool,
}

/// Removes the `jobs` that need a state which is not ready, and orders them once it is. A request's
/// entries of one realm stay together.
pub(super) fn defer_unready_realms(
    node: &Arc<Node>,
    jobs: &mut Vec<Job<VerifiedEntry>>,
    output: &mut StageOutput,
) {
    let ledger = &node.ledgers.governed;
    if !ledger.may_need_state_preparation() && !ledger.has_any_large_state() {
        return;
    }
    let get_key = |job: &Job<VerifiedEntry>| (job.slot.get_batch_id(), job.item.get_event().realm);
    let mut state_uses = HashMap::default();
    for job in jobs.iter() {
        let state_use = state_uses.entry(get_key(job)).or_insert(StateUse::Access);
        *state_use = StateUse::from_event(job.item.get_event()).max(*state_use);
    }
    let requested_realms =
        HashSet::from_iter(jobs.iter().map(|job| (job.slot.get_sender(), get_key(job).1)));
    let (mut verdicts, mut groups) = (HashMap::default(), BTreeMap::<_, Vec<_>>::new());
    for job in std::mem::take(jobs) {
        let key @ (_, realm) = get_key(&job);
        let state_use = state_uses[&key];
        let is_unready = || {
            ledger.needs_state_preparation(&realm, state_use)
                || siblings::may_lack_state(node, &realm, job.item.get_entry().admission.time)
        };
        if !*verdicts.entry((realm, state_use)).or_insert_with(is_unready) {
            jobs.push(job);
            continue;
        }
        let sender = job.slot.get_sender();
        let is_shared = matches!(sender, Sender::Peer(_))
            && requested_realms.iter().any(|other| other.0 == sender && other.1 != realm);
        groups.entry(Wait { realm, state_use, is_shared }).or_default().push(job);
    }
    for (wait, jobs) in groups {
        output.push_wait(wait_for_state(node.clone(), wait, jobs));
    }
}

async fn wait_for_state(node: Arc<Node>, wait: Wait, jobs: Vec<Job<VerifiedEntry>>) -> Step {
    let Wait { realm, state_use, is_shared } = wait;
    let mut preparation = Box::pin(async move {
        let load = node.ledgers.governed.prepare_state(realm, state_use);
        tokio::join!(load, siblings::wait_for_siblings(&node, realm)).0
    });
    let result = match is_shared {
        true => timeout(MAX_SHARED_WAIT, &mut preparation).await,
        false => Ok(preparation.as_mut().await),
    };
    let mut output = StageOutput::default();
    let rejection = match result {
        Ok(Ok(())) => {
            let draft = Draft::new(ReadyJobs::new(jobs, Vec::new()));
            return Step::Assemble(Box::new(Ordering::new(draft)));
        }
        Ok(Err(error)) => convert_ledger_error(error),
        Err(_) => {
            output.push_wait(preparation.map(|_| Step::Output(StageOutput::default())));
            reject!(StationUnavailable, "the station is loading the state of realm {realm}")
        }
    };
    output.answers.reject_jobs(jobs, &rejection);
    Step::Output(output)
}
