//! Starts the generations of the realms that a recovery opens and that may have lost commits.

use std::collections::BTreeSet;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use realmlog_core::RealmState;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection};

use super::GenerationEntry;
use crate::machine::read_assumed_generation;
use crate::node::Node;

const MAX_CONCURRENT_PEERS: usize = 32;

impl Node {
    /// Starts a generation after the given commits of each realm, and has its reachable members store it.
    pub async fn start_generations(
        &self,
        commit_counts: HashMap<RealmId, u64>,
    ) -> Result<(), Rejection> {
        if commit_counts.is_empty() {
            return Ok(());
        }
        let governed = &self.ledgers.governed;
        let members = commit_counts.keys().flat_map(|it| governed.list_current_organizations(it));
        let peers = &BTreeSet::from_iter(members);
        let is_affected = |realm: &RealmId| commit_counts.contains_key(realm);
        // The members remember the earlier generations that the backup lacks. Their word is unsigned.
        let mut first_commits = commit_counts.clone();
        let may_lack_generations = self.may_lack_generations()?;
        let remembered = self.exchange_with_members(peers, is_affected).await?;
        for &GenerationEntry { realm, generation, .. } in &remembered {
            // No recovery keeps a realm without its genesis.
            if (may_lack_generations || self.has_former_station(&realm))
                && generation.is_successor()
                && generation.first_commit > 0
                && let Some(first_commit) = first_commits.get_mut(&realm)
            {
                *first_commit = generation.first_commit.min(*first_commit);
            }
        }
        // Each recovery has a new station key, so repeating this step changes nothing.
        let remembered = remembered.iter().map(|entry| entry.generation).collect();
        let seed = self.choose_generation_seed(remembered).await?;
        let create_entry = |(realm, first_commit)| {
            let generation = read_assumed_generation(&self.ledgers.governed, &realm)
                .create_successor(first_commit, seed);
            GenerationEntry { realm, generation, is_governed: true }
        };
        self.store_generations(&Vec::from_iter(first_commits.into_iter().map(create_entry)))
            .await?;
        self.exchange_with_members(peers, is_affected).await?;
        let realm_count = commit_counts.len();
        tracing::warn!(realm_count, "realms that may have lost commits have a new generation");
        Ok(())
    }

    /// Returns whether the station can have had a key, and so a recovery, between the restored state
    /// and its current key.
    pub fn may_lack_generations(&self) -> Result<bool, Rejection> {
        let halt_epoch = self.read_halt_key_epoch()?;
        let next_epoch = KeyEpoch { counter: halt_epoch.counter.saturating_add(1), ..halt_epoch };
        Ok(self.read_state().get_key_epoch() > Some(next_epoch))
    }

    /// Returns whether another station has governed `realm`, and so can have started a generation.
    fn has_former_station(&self, realm: &RealmId) -> bool {
        let has_other_station = |state: &RealmState| {
            state.list_tenures().iter().any(|(_, station)| *station != self.organization)
        };
        self.ledgers.governed.read_membership(realm, has_other_station) == Some(true)
    }

    /// Exchanges with each of `peers` the generations of its realms for which `is_affected` holds.
    /// A peer that has not reported, or is not in the directory, may fail.
    async fn exchange_with_members(
        &self,
        peers: &BTreeSet<OrganizationId>,
        is_affected: impl Fn(&RealmId) -> bool + Copy,
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let exchange = |peer: OrganizationId| async move {
            let mut realms = self.ledgers.governed.list_realms_of_organization(&peer);
            realms.retain(is_affected);
            let mut result = self.deliver_generations(peer, &realms).await;
            if let Ok(entries) = &mut result {
                entries.retain(|entry| realms.binary_search(&entry.realm).is_ok());
            } else if self.list_unreported_organizations().is_some_and(|it| it.contains(&peer))
                || self.transport.directory().list_organizations().iter().all(|it| it.id != peer)
            {
                return Ok(Vec::new());
            }
            result
        };
        let peers = Vec::from_iter(peers.iter().copied().filter(|peer| *peer != self.organization));
        let exchanges = stream::iter(peers).map(exchange).buffer_unordered(MAX_CONCURRENT_PEERS);
        let results: Vec<_> = exchanges.collect().await;
        Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }
}
