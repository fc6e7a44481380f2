//! A station can rotate its key after a rollback that it has not noticed. A later recovery therefore
//! takes the retired key's commits, until the archive and every organization have shown that they hold
//! none beyond the station's.
//! That key still halts nothing, so that a rotation ends a thief's power over a running station.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use realmlog_archive::Catalog;
use realmlog_consensus::Priority;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, encode, require};
use realmlog_transport::NodeId;
use tokio::time::timeout;

use crate::errors::{convert_archive_error, convert_ledger_error};
use crate::machine::{
    Command, RecordKey, StationState, read_last_recovery, read_unchecked_key_epoch,
};
use crate::maintenance::repeat_on_change;
use crate::node::Node;

/// The longest that the archive and silent partners delay a rotation.
const ROTATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for an organization that shares no known realm with the station.
const NON_PARTNER_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) async fn run_key_checks(node: Arc<Node>) {
    // The nodes that have shown no lost commit, and the station's key epoch at that time.
    let progress = &Mutex::new((None, BTreeSet::new()));
    let check_sources = |node: Arc<Node>| async move {
        let unchecked_epoch = node.read_unchecked_key_epoch()?;
        if !node.is_leader() || !node.is_whole() || unchecked_epoch.is_none() {
            return Ok(());
        }
        let recovery = read_last_recovery(&node.ledgers.governed).map_err(convert_ledger_error)?;
        // That recovery has asked every organization, and has settled their claims.
        if recovery.map(|(key_epoch, _)| key_epoch) > unchecked_epoch {
            return node.put_unchecked_key_epoch(None).await;
        }
        let key_epoch = node.read_state().get_key_epoch();
        let (checked_epoch, mut checked_nodes) = std::mem::take(&mut *progress.lock());
        checked_nodes.retain(|_| checked_epoch == key_epoch);
        let result = node.check_peer_heads(&node.list_peer_ids(), &mut checked_nodes).await;
        *progress.lock() = (key_epoch, checked_nodes);
        result?;
        node.check_archived_commits(unchecked_epoch.unwrap_or_default()).await?;
        node.put_unchecked_key_epoch(None).await
    };
    repeat_on_change(node, "check of a retired key", check_sources).await
}

impl Node {
    /// Call it on the leader before it commits a new key.
    pub(in crate::maintenance) async fn prepare_rotation(&self) -> Result<(), Rejection> {
        let key_epoch = self.read_state().get_key_epoch();
        if !self.is_whole()
            || !self.has_machine_version(StationState::RELEASE_0_4_VERSION)?
            || self.read_unchecked_key_epoch()?.is_some()
        {
            return Ok(());
        }
        // An organization can have joined its first realm in the lost history.
        let is_partner = |id: &_| !self.ledgers.list_realms_of_organization(id).is_empty();
        let (partners, others): (Vec<_>, Vec<_>) =
            self.list_peer_ids().into_iter().partition(is_partner);
        let check_peers = |peers: Vec<OrganizationId>| async move {
            self.check_peer_heads(&peers, &mut BTreeSet::new()).await
        };
        let results = tokio::join!(
            timeout(ROTATION_TIMEOUT, check_peers(partners)),
            timeout(NON_PARTNER_TIMEOUT, check_peers(others)),
            timeout(ROTATION_TIMEOUT, self.check_archived_commits(key_epoch.unwrap_or_default())),
        );
        match results {
            (Ok(Ok(())), Ok(Ok(())), Ok(Ok(()))) => Ok(()),
            _ => self.put_unchecked_key_epoch(key_epoch).await,
        }
    }

    /// Lists the other organizations of the directory that are not withdrawn.
    fn list_peer_ids(&self) -> Vec<OrganizationId> {
        let directory = self.transport.directory();
        let mut peers = Vec::from_iter(directory.list_organizations().iter().map(|it| it.id));
        peers.retain(|id| *id != self.organization && !directory.is_peer_withdrawn(id));
        peers
    }

    /// Fails unless the station has all that its archive holds of `min_key_epoch` and later ones.
    async fn check_archived_commits(&self, min_key_epoch: KeyEpoch) -> Result<(), Rejection> {
        let Some(archive) = self.maintenance.archive.get() else {
            let volume_count = Catalog::read(&self.ledgers.governed).volume_count;
            require!(volume_count == 0, StorageUnavailable, "node.toml has no [archive] table");
            return Ok(());
        };
        let has_lost_data = archive.has_lost_data(min_key_epoch, self.list_moved_realms()).await;
        require!(
            !has_lost_data.map_err(convert_archive_error)?,
            ReplicaBehind,
            "the archive has data of key epoch {min_key_epoch} or later that this station lacks; `realmlog station recover` takes it back"
        );
        Ok(())
    }

    fn is_whole(&self) -> bool {
        self.shared_state.mode.borrow().is_whole()
    }

    fn read_unchecked_key_epoch(&self) -> Result<Option<KeyEpoch>, Rejection> {
        read_unchecked_key_epoch(&self.ledgers.governed).map_err(convert_ledger_error)
    }

    async fn put_unchecked_key_epoch(&self, key_epoch: Option<KeyEpoch>) -> Result<(), Rejection> {
        let record = (RecordKey::UncheckedKeyEpoch, encode(&key_epoch).into());
        self.replicate_command(Command::PutRecords(vec![record]), Priority::High).await.map(drop)
    }

    /// Fails unless each node of `peers` is in `checked_nodes`, or lists no commit that the station
    /// lacks and is then added.
    async fn check_peer_heads(
        &self,
        peers: &[OrganizationId],
        checked_nodes: &mut BTreeSet<NodeId>,
    ) -> Result<(), Rejection> {
        let directory = self.transport.directory();
        let mut nodes = Vec::from_iter(peers.iter().flat_map(|id| directory.list_nodes(id)));
        nodes.retain(|node| !checked_nodes.contains(node));
        let check_node = async |node: NodeId| {
            let heads =
                self.get_peers()?.fetch_mirrored_heads(self.select_report_link(node)).await?;
            let check_head = |(realm, number): (RealmId, u64)| {
                require!(
                    number < self.count_final_commits(&realm)?,
                    ReplicaBehind,
                    "node {node} lists commit {number} of realm {realm}, which this station lacks; `realmlog station recover` takes it back"
                );
                Ok(())
            };
            heads.into_iter().try_for_each(check_head).map(|()| node)
        };
        let results: Vec<Result<_, Rejection>> = join_all(nodes.into_iter().map(check_node)).await;
        checked_nodes.extend(results.iter().flatten());
        results.into_iter().try_for_each(|result| result.map(drop))
    }
}
