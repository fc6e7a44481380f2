//! Schedules the successions of a recovery, and those that replace a stored generation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use realmlog_consensus::Priority;
use realmlog_protocol::{Generation, OrganizationId, RealmId, Rejection, require};

use crate::machine::{
    Command, ScheduledSuccession, StationState, SuccessionUpdate, list_stored_generations,
    read_assumed_generation, read_scheduled_generation,
};
use crate::node::Node;

const MAX_CONCURRENT_PEERS: usize = 32;
const MAX_REALMS_PER_PROPOSAL: usize = 4_096;
const CONVERSION_INTERVAL: Duration = Duration::from_secs(5);

/// Has the leader schedule each stored generation as a succession, once all members decode one.
pub(super) async fn convert_stored_generations(node: Arc<Node>) {
    loop {
        tokio::time::sleep(CONVERSION_INTERVAL).await;
        if node.is_leader()
            && node.has_succession_support()
            && let Err(rejection) =
                node.propose_successions(&node.list_convertible_generations()).await
        {
            tracing::debug!(%rejection, "cannot schedule the successions of stored generations");
        }
    }
}

impl Node {
    /// Returns whether every replica decodes a succession.
    pub fn has_succession_support(&self) -> bool {
        self.has_machine_version(StationState::SUCCESSION_VERSION) == Ok(true)
    }

    /// Returns whether every node of `organization` is known to decode a succession.
    pub fn has_peer_succession_support(&self, organization: &OrganizationId) -> bool {
        self.peers.get().is_some_and(|peers| peers.has_succession_support(organization))
    }

    /// Makes the commit after the given count of each realm start a generation. Only the leader calls it.
    pub async fn schedule_successions(
        &self,
        mut commit_counts: HashMap<RealmId, u64>,
    ) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        // A closed realm reuses no number, and no commit would carry a new offset to its members.
        commit_counts.retain(|realm, _| {
            governed.get_generation(realm).is_none() || governed.is_closed(realm) != Some(true)
        });
        if commit_counts.is_empty() {
            return Ok(());
        }
        require!(
            self.has_succession_support(),
            UpgradeRequired,
            "a realm can open after a loss only once every node of the station runs this version"
        );
        let mut first_commits = commit_counts.clone();
        let stored = self.include_stored_generations(&mut first_commits).await;
        // Each recovery has a new station key, so repeating this step changes nothing.
        let seed = self.choose_generation_seed(stored).await?;
        let create_succession = |(realm, commit_count): (&RealmId, &u64)| {
            let previous = read_assumed_generation(&self.ledgers.governed, realm);
            let generation = previous.create_successor(first_commits[realm], seed);
            (*realm, ScheduledSuccession { generation, commit_count: Some(*commit_count) })
        };
        let successions = Vec::from_iter(commit_counts.iter().map(create_succession));
        self.propose_successions(&successions).await?;
        let realm_count = successions.len();
        tracing::warn!(realm_count, "realms that may have lost commits have a new generation");
        Ok(())
    }

    async fn propose_successions(
        &self,
        successions: &[(RealmId, ScheduledSuccession)],
    ) -> Result<(), Rejection> {
        for chunk in successions.chunks(MAX_REALMS_PER_PROPOSAL) {
            let command = Command::UpdateSuccessions(SuccessionUpdate::Schedule(chunk.to_vec()));
            self.replicate_command(command, Priority::High).await?;
        }
        Ok(())
    }

    /// Lowers `first_commits` to the generations that version 0.3.0 stored beside the imported commits,
    /// and returns those generations. If no source of a realm's imported commits answers, all of them
    /// count as reused.
    async fn include_stored_generations(
        &self,
        first_commits: &mut HashMap<RealmId, u64>,
    ) -> Vec<Generation> {
        let mut realms_by_peer = BTreeMap::<OrganizationId, Vec<RealmId>>::new();
        let mut unconfirmed_counts = HashMap::default();
        for (&realm, &commit_count) in &*first_commits {
            if self.ledgers.governed.get_generation(&realm).is_some() {
                continue;
            }
            let (mut peers, restored_count) = self.list_generation_sources(&realm);
            peers.remove(&self.organization);
            if !peers.is_empty() && restored_count < commit_count {
                unconfirmed_counts.insert(realm, restored_count.max(1));
            }
            peers.into_iter().for_each(|peer| realms_by_peer.entry(peer).or_default().push(realm));
        }
        let ask_peer = async |(peer, realms): (OrganizationId, Vec<RealmId>)| {
            Some((self.exchange_generations(peer, &realms).await.ok()?, HashSet::from_iter(realms)))
        };
        let answers = stream::iter(Vec::from_iter(realms_by_peer.into_iter().map(ask_peer)));
        let answers: Vec<_> = answers.buffer_unordered(MAX_CONCURRENT_PEERS).collect().await;
        let mut stored = Vec::new();
        for (entries, realms) in answers.into_iter().flatten() {
            realms.iter().for_each(|realm| _ = unconfirmed_counts.remove(realm));
            let entries = entries.into_iter().filter(|entry| realms.contains(&entry.realm));
            // No recovery keeps a realm without its genesis.
            stored.extend(
                entries.filter(|it| it.generation.is_successor() && it.generation.first_commit > 0),
            );
        }
        let limits = stored.iter().map(|entry| (entry.realm, entry.generation.first_commit));
        for (realm, limit) in limits.chain(unconfirmed_counts) {
            first_commits.entry(realm).and_modify(|number| *number = limit.min(*number));
        }
        stored.into_iter().map(|entry| entry.generation).collect()
    }

    /// Returns the organizations that have reported `realm`, and the length of its restored log.
    fn list_generation_sources(&self, realm: &RealmId) -> (BTreeSet<OrganizationId>, u64) {
        let members = self.ledgers.governed.list_current_organizations(realm);
        let state = self.read_state();
        let reporters = state.recovery.as_ref().map(|recovery| &recovery.reported_organizations);
        let has_reported = |member: &_| reporters.is_none_or(|all| all.contains(member));
        let mut peers = BTreeSet::from_iter(members.into_iter().filter(has_reported));
        let opening = state.openings.realms.get(realm);
        peers.extend(opening.iter().flat_map(|it| &it.claims).flat_map(|claim| &claim.holders));
        (peers, opening.map_or(u64::MAX, |opening| opening.restored_count))
    }

    fn list_convertible_generations(&self) -> Vec<(RealmId, ScheduledSuccession)> {
        let governed = &self.ledgers.governed;
        let mut stored = list_stored_generations(governed);
        stored.retain(|(realm, generation)| {
            governed.is_governed_by(realm, &self.organization)
                && governed.get_generation(realm).is_none()
                && read_scheduled_generation(governed, realm).is_none()
                && generation.is_successor()
                && self.read_state().check_realm_complete(governed, realm).is_ok()
                && (governed.list_current_organizations(realm).iter())
                    .all(|member| self.has_peer_succession_support(member))
        });
        let schedule =
            |(realm, generation)| (realm, ScheduledSuccession { generation, commit_count: None });
        stored.into_iter().map(schedule).collect()
    }
}
