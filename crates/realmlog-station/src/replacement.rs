//! Keeps a station that a later key has replaced from answering reads and admitting events.
//!
//! A node that has not been running asks other organizations and the archive first. The leader replicates
//! a peer's proof, so that it reaches the followers and outlasts elections and restarts.
//! `journal/bugs/replaced-station-serves-clients.md` shows what no check can close.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::SliceRandom;
use realmlog_consensus::Priority;
use realmlog_protocol::{KeyEpoch, Rejection, encode, reject};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Station;
use crate::errors::convert_ledger_error;
use crate::leader_requests::LeaderRequest;
use crate::machine::{Command, RecordKey, StationState};
use crate::node::Node;
use crate::peer_queries::run_peer_queries;

/// The longest that silent peers or a silent archive delay a node's answers.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// The same once the archive's lease names a later key, which includes an election.
const PROOF_TIMEOUT: Duration = Duration::from_secs(15);
/// A node that has not run for this long checks again. A shorter pause can be a delay of the scheduler.
const MAX_PAUSE: Duration = Duration::from_secs(3);
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The peers whose acceptance ends a check. A recovery informs every node that its operator does not skip.
const ACCEPTANCE_COUNT: usize = 3;

/// The time until which the last check holds, or `None` if this node makes no checks.
#[derive(Default)]
pub(crate) struct ReplacementCheck(watch::Sender<Option<Instant>>);

impl ReplacementCheck {
    pub fn is_current(&self) -> bool {
        is_valid(&self.0.borrow())
    }

    pub async fn wait_until_current(&self) {
        if !self.is_current() {
            let _ = self.0.subscribe().wait_for(is_valid).await;
        }
    }
}

fn is_valid(deadline: &Option<Instant>) -> bool {
    deadline.is_none_or(|deadline| Instant::now() < deadline)
}

impl Station {
    /// Holds back reads and admissions, now and after each pause of the process, until the returned future
    /// has checked for a replacement. Call it after [`Self::set_archive`].
    pub fn run_replacement_checks(self) -> impl Future<Output = ()> {
        self.node.replacement_check.0.send_replace(Some(Instant::now()));
        async move {
            tokio::join!(repeat_checks(&self.node), replicate_retirement(&self.node));
        }
    }
}

async fn repeat_checks(node: &Node) {
    loop {
        let now = Instant::now();
        let is_current = node.replacement_check.is_current();
        if !is_current {
            let _ = tokio::join!(timeout(CHECK_TIMEOUT, probe_peers(node)), check_archive(node));
        }
        // A pause since `now` must not be covered.
        let start_time = if is_current { now } else { Instant::now() };
        node.replacement_check.0.send_replace(Some(start_time + MAX_PAUSE));
        sleep(TICK_INTERVAL).await;
    }
}

/// Returns once a peer has shown a later key, or enough peers have accepted this node's.
async fn probe_peers(node: &Node) {
    let directory = node.transport.directory();
    let records = directory.list_organizations();
    let others = records.iter().filter(|it| it.id != node.organization && !it.is_withdrawn());
    let mut peers = Vec::from_iter(others.flat_map(|record| directory.list_nodes(&record.id)));
    peers.shuffle(&mut rand::rng());
    let probes = peers.into_iter().map(|peer| node.transport.probe_acceptance(peer));
    let (mut results, mut acceptance_count) = (pin!(run_peer_queries(probes.collect())), 0);
    while acceptance_count < ACCEPTANCE_COUNT
        && node.transport.find_unknown_own_epoch(KeyEpoch::default()).is_none()
        && let Some(is_accepted) = results.next().await
    {
        acceptance_count += usize::from(is_accepted);
    }
}

/// Halts the station if a later recovery holds the archive's lease and has written a volume.
async fn check_archive(node: &Node) {
    let Some(archive) = node.maintenance.archive.get() else { return };
    let Ok(Ok(Some(lease))) = timeout(CHECK_TIMEOUT, archive.read_lease()).await else { return };
    if lease.holder <= node.get_installed_epoch() {
        return;
    }
    let halt_station = async || {
        node.wait_for_barrier().await?;
        let mode = *node.shared_state.mode.borrow();
        if !mode.is_whole() {
            return Ok(());
        }
        let Some(proof) = node.find_rollback_proof(archive).await? else { return Ok(()) };
        node.wait_for_barrier().await?;
        if node.find_rollback_proof(archive).await?.as_ref() == Some(&proof) {
            tracing::error!(%proof, "the station has been replaced; halting");
            node.call_leader::<()>(LeaderRequest::Halt { max_key_epoch: mode.key_epoch }).await?;
        }
        Ok::<_, Rejection>(())
    };
    let repeat_attempts = async {
        while halt_station().await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
    };
    let _ = timeout(PROOF_TIMEOUT, repeat_attempts).await;
}

/// Replicates the later key that a peer has shown to this node, once this node leads.
async fn replicate_retirement(node: &Arc<Node>) {
    let mut shown_epochs = node.transport.watch_shown_own_epoch();
    let _ = shown_epochs.wait_for(|key_epoch| *key_epoch > KeyEpoch::default()).await;
    loop {
        if let Err(rejection) = node.put_retirement().await {
            tracing::debug!(%rejection, "cannot replicate the retirement of this station's key");
        }
        let _ = timeout(TICK_INTERVAL, shown_epochs.changed()).await;
    }
}

impl Node {
    /// Calls [`Self::check_key_not_replaced`] once the check after a start or a pause has ended.
    pub async fn wait_for_replacement_check(&self) -> Result<(), Rejection> {
        self.replacement_check.wait_until_current().await;
        self.check_key_not_replaced(&self.read_state())
    }

    /// Fails if a peer has shown a later key of this organization that no node of this station has.
    pub fn check_key_not_replaced(&self, state: &StationState) -> Result<(), Rejection> {
        let retirement = state.read_retirement(&self.ledgers.governed);
        // Any new key ends the record, since a stolen root can certify an epoch that no later key exceeds.
        let replicated_epoch = (retirement.map_err(convert_ledger_error)?)
            .filter(|(own_epoch, _)| *own_epoch == self.get_installed_epoch())
            .map_or(KeyEpoch::default(), |(_, later_epoch)| later_epoch);
        let Some(key_epoch) = self.transport.find_unknown_own_epoch(replicated_epoch) else {
            return Ok(());
        };
        Err(reject!(
            AuthorityUnavailable,
            "key_epoch {key_epoch} has retired this station's key, so the station has been replaced or has lost data; unless another one runs, use `realmlog station recover`"
        ))
    }

    fn get_installed_epoch(&self) -> KeyEpoch {
        self.keys.get_newest_identity().certificate.key_epoch
    }

    async fn put_retirement(&self) -> Result<(), Rejection> {
        let own_epoch = self.get_installed_epoch();
        let Some(later_epoch) = self.transport.find_unknown_own_epoch(KeyEpoch::default()) else {
            return Ok(());
        };
        let stored = self.read_state().read_retirement(&self.ledgers.governed);
        if !self.is_leader()
            || stored.map_err(convert_ledger_error)? == Some((own_epoch, later_epoch))
            || !self.has_machine_version(StationState::RELEASE_0_4_VERSION)?
        {
            return Ok(());
        }
        let records = vec![(RecordKey::Retirement, encode(&(own_epoch, later_epoch)).into())];
        self.replicate_command(Command::PutRecords(records), Priority::High).await?;
        tracing::error!(%later_epoch, "a peer has shown a later key; replicated the retirement of this station's key");
        Ok(())
    }
}
