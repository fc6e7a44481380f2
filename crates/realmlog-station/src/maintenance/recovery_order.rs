//! Lets a recovery take the commits of the station's latest key before those of earlier ones. A key
//! that was retired after the backup may be stolen, and a mirror keeps the first history that it gets.

use futures::{StreamExt, stream};
use realmlog_protocol::{KeyEpoch, OrganizationId, Rejection};

use super::recovery::MAX_CONCURRENT_PEERS;
use crate::node::Node;

/// A peer that keeps failing must not hold up the others.
const MAX_ATTEMPTS_PER_PEER: usize = 3;

impl Node {
    /// Copies into the mirror what `organizations` hold under the latest key that one of them shows,
    /// if the station had that key only after the state from which it recovers.
    pub(super) async fn recover_latest_key_first(
        &self,
        organizations: &[OrganizationId],
    ) -> Result<(), Rejection> {
        let halt_epoch = self.read_halt_key_epoch()?;
        let next_epoch = KeyEpoch { counter: halt_epoch.counter.saturating_add(1), ..halt_epoch };
        let current_epoch = self.read_state().get_key_epoch();
        let Some(peers) = self.peers.get().filter(|_| current_epoch > Some(next_epoch)) else {
            return Ok(());
        };
        let ask_peer =
            |peer| async move { Some((peer, self.recover_revocations(peer).await.ok()?)) };
        let answers = stream::iter(organizations.to_vec()).map(ask_peer);
        let answers: Vec<_> = answers.buffer_unordered(MAX_CONCURRENT_PEERS).collect().await;
        let epochs = answers.iter().flatten().flat_map(|(_, epochs)| epochs.iter().copied());
        let latest_epoch = epochs.filter(|epoch| Some(*epoch) < current_epoch).max();
        let Some(latest_epoch) = latest_epoch.filter(|epoch| *epoch > halt_epoch) else {
            return Ok(());
        };
        let recover_commits = |peer| async move {
            for _ in 0..MAX_ATTEMPTS_PER_PEER {
                if peers.recover_from_peer(peer, latest_epoch).await.is_some() {
                    return;
                }
            }
        };
        let reachable = Vec::from_iter(answers.into_iter().flatten().map(|(peer, _)| peer));
        stream::iter(reachable).for_each_concurrent(MAX_CONCURRENT_PEERS, recover_commits).await;
        Ok(())
    }
}
