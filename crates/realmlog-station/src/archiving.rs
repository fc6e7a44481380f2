//! Drives the station's archive: every node confirms new volumes, and the leader writes them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use realmlog_archive::{Archive, Round};
use realmlog_consensus::Priority;
use realmlog_protocol::{RealmId, Rejection, reject, require};

use crate::Station;
use crate::errors::convert_consensus_error;
use crate::machine::{Command, StationState};
use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Listing the unsettled realms takes time in proportion to the number of realms.
const UNSETTLED_REALMS_INTERVAL: Duration = Duration::from_secs(5);
/// The interval between rounds while the disk is short, if the configured one is longer.
const URGENT_ROUND_INTERVAL: Duration = Duration::from_secs(10);
/// The same while a writer waits for room.
const AWAITED_ROUND_INTERVAL: Duration = Duration::from_millis(500);

impl Station {
    /// Keeps `archive` current, for as long as the returned future is polled.
    pub async fn run_archiving(self, archive: Arc<Archive>) {
        self.node.maintenance.archive.get_or_init(|| archive.clone());
        tokio::join!(confirm_volumes(&self.node, &archive), write_rounds(&self.node, &archive));
    }
}

async fn confirm_volumes(node: &Node, archive: &Arc<Archive>) {
    loop {
        archive.set_unsettled_realms(node.list_unsettled_realms());
        let listing_time = Instant::now();
        while listing_time.elapsed() < UNSETTLED_REALMS_INTERVAL {
            let is_confirmed = archive.confirm_volumes().await;
            tokio::time::sleep(if is_confirmed { POLL_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}

async fn write_rounds(node: &Node, archive: &Arc<Archive>) {
    let (ledger, options) = (&node.ledgers.governed, archive.get_options());
    let (mut last_round, mut last_failure) = (None::<(Instant, u64)>, None);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if !node.is_leader() {
            (last_round, last_failure) = (None, None);
            archive.set_write_error(None);
            continue;
        }
        let interval = match ledger.is_disk_short() {
            _ if ledger.get_disk_budget().is_room_awaited() => {
                options.interval.min(AWAITED_ROUND_INTERVAL)
            }
            true => options.interval.min(URGENT_ROUND_INTERVAL),
            false => options.interval,
        };
        let start = (Instant::now(), ledger.count_appended_bytes());
        if last_round.is_some_and(|(time, byte_count)| {
            time.elapsed() < interval && start.1.abs_diff(byte_count) < options.round_bytes
        }) {
            continue;
        }
        let failure = node.write_round(archive).await.err().map(|rejection| rejection.message);
        match &failure {
            None => last_round = Some(start),
            Some(error) if last_failure.is_none() => {
                tracing::warn!(error, "archiving failed and will be retried")
            }
            Some(_) => {}
        }
        archive.set_write_error(failure.clone());
        last_failure = failure;
        if last_failure.is_some() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Node {
    async fn write_round(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        require!(
            self.has_machine_version(StationState::ARCHIVE_VERSION)?,
            UpgradeRequired,
            "archiving starts once every node of the station has reported a version that supports it"
        );
        let barrier =
            self.consensus.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
        let key_epoch = self.read_state().check_operational()?.certificate.key_epoch;
        let mut round = Round::new(barrier.time_ms, key_epoch);
        loop {
            self.require_leadership()?;
            archive.set_unsettled_realms(self.list_unsettled_realms());
            let update = archive.prepare_update(&mut round).await;
            let update = update.map_err(|error| reject!(StorageUnavailable, "{error}"))?;
            let Some(update) = update else { return Ok(()) };
            // It must pass on a full disk, which it relieves.
            self.replicate_command(Command::UpdateArchive(Box::new(update)), Priority::High)
                .await?;
        }
    }

    /// Lists, in id order, the realms whose log a transfer or a recovery can still extend.
    fn list_unsettled_realms(&self) -> Vec<RealmId> {
        let ledger = &self.ledgers.governed;
        let mut heads = ledger.list_heads();
        heads.retain(|head| {
            head.station != self.organization
                || self.read_state().is_halted
                || self.read_state().check_realm_complete(ledger, &head.realm).is_err()
        });
        let mut realms = Vec::from_iter(heads.into_iter().map(|head| head.realm));
        realms.sort_unstable();
        realms
    }
}
