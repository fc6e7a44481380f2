//! Keeps asking for lost commits that a member has dropped. Several members may each hold a part of
//! them, and a node that holds them can return at any time, also after the recovery has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use realmlog_consensus::Priority;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, decode, require};
use realmlog_transport::{Link, NodeId};
use tokio::time::sleep;

use super::importer::Importer;
use super::recovery::MAX_CONCURRENT_PEERS;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, MarkKind, RealmMark, RecordKey, StationState};
use crate::node::Node;

const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// Repeats [`Node::recover_awaited_commits`] in a station whose recovery has ended.
pub(super) async fn poll_awaited_commits(node: Arc<Node>) {
    let (mut mode, mut health) =
        (node.shared_state.mode.subscribe(), node.consensus.watch_health());
    let mut retry_delay = MIN_RETRY_DELAY;
    loop {
        let is_due = mode.borrow_and_update().is_whole()
            && health.borrow_and_update().is_leader()
            && !(node.list_awaited_realms().is_empty()
                && node.list_realms_awaiting_import().is_empty());
        if is_due && let Err(rejection) = node.recover_awaited_commits().await {
            tracing::warn!(%rejection, "cannot import awaited commits");
        }
        retry_delay = tokio::select! {
            _ = mode.changed() => MIN_RETRY_DELAY,
            _ = health.changed() => MIN_RETRY_DELAY,
            () = sleep(retry_delay), if is_due => MAX_RETRY_DELAY.min(2 * retry_delay),
        };
    }
}

impl Node {
    /// Returns whether `realm` is closed only because it is being imported again after its release.
    pub(super) fn is_importing_released_realm(&self, realm: &RealmId) -> bool {
        let commit_count = self.read_state().incomplete_realms.get(realm).copied();
        !MarkKind::Awaited.has_mark(&self.ledgers.governed, realm)
            && commit_count.is_some_and(|count| {
                let value =
                    RecordKey::for_released_realm(*realm).read_value(&self.ledgers.governed);
                matches!(value, Ok(Some(value)) if value[..] == count.to_le_bytes())
            })
    }

    /// Lists the realms that stay closed after a recovery, until an import has reached their known commits.
    pub fn list_realms_awaiting_import(&self) -> Vec<RealmId> {
        let (governed, incomplete_realms) =
            (&self.ledgers.governed, self.read_state().incomplete_realms.clone());
        let is_awaiting = |(realm, min_number): &(&RealmId, &u64)| {
            governed.get_head(realm).is_some_and(|head| head.number < **min_number)
        };
        let mut realms = MarkKind::Awaited.list_realms(governed);
        // A released realm has no head either, and awaits only commits after its release.
        let exceeds_release = |realm: &RealmId| {
            incomplete_realms.get(realm).is_none_or(|commit_count| {
                !self.read_claimed_number(*realm).is_ok_and(|number| number < Some(*commit_count))
            })
        };
        realms.retain(|realm| governed.get_head(realm).is_none() && exceeds_release(realm));
        realms.extend(incomplete_realms.iter().filter(is_awaiting).map(|(realm, _)| *realm));
        realms
    }

    /// Closes `realm` until it has been imported through `last_number`, so that `peer` can count as
    /// reported and its other realms can go on.
    pub(super) async fn await_dropped_commits(
        &self,
        peer: OrganizationId,
        realm: RealmId,
        last_number: u64,
    ) -> Result<(), Rejection> {
        if self.ledgers.governed.get_commit_count(&realm) > last_number
            || self.is_claim_dismissed(peer, realm)?
        {
            return Ok(());
        }
        self.mark_awaited_realm(realm).await?;
        if self.find_awaited_number(realm)? >= Some(last_number) {
            return Ok(());
        }
        tracing::error!(%peer, %realm, last_number, "a member has dropped commits that this station has lost");
        require!(
            self.has_machine_version(StationState::ARCHIVE_VERSION)?,
            StationUnavailable,
            "organization {peer} has dropped the lost commits of realm {realm}"
        );
        let command = Command::AwaitCommits { realm, last_number };
        self.replicate_command(command, Priority::High).await.map(drop)
    }

    /// Returns the commit that an import of `realm` must reach.
    pub(super) fn find_awaited_number(&self, realm: RealmId) -> Result<Option<u64>, Rejection> {
        let claimed_number = self.read_claimed_number(realm)?;
        Ok(claimed_number.max(self.read_state().incomplete_realms.get(&realm).copied()))
    }

    /// Reads [`RecordKey::AwaitedCommit`].
    fn read_claimed_number(&self, realm: RealmId) -> Result<Option<u64>, Rejection> {
        let value = RecordKey::AwaitedCommit(realm).read_value(&self.ledgers.governed);
        value.map_err(convert_ledger_error)?.map(|value| decode(&value)).transpose()
    }

    /// Lists the realms that wait for lost commits which a member has dropped.
    pub fn list_realms_awaiting_commits(&self) -> Vec<RealmId> {
        let mut realms = self.list_realms_awaiting_import();
        realms.retain(|realm| !self.is_importing_released_realm(realm));
        // Read again, because the end of an import also makes that condition false.
        let remaining_realms = BTreeSet::from_iter(self.list_realms_awaiting_import());
        realms.retain(|realm| remaining_realms.contains(realm));
        realms
    }

    /// Returns whether a realm has returned in lost commits, and the station holds nothing of it.
    pub fn is_awaiting_released_realm(&self) -> bool {
        let governed = &self.ledgers.governed;
        MarkKind::Awaited.list_realms(governed).iter().any(|realm| {
            governed.get_head(realm).is_none()
                && self.read_state().incomplete_realms.contains_key(realm)
        })
    }

    /// Also lists the realms whose import has ended since they were marked.
    fn list_awaited_realms(&self) -> BTreeSet<RealmId> {
        let marked_realms = MarkKind::Awaited.list_realms(&self.ledgers.governed);
        let mut realms = self.list_realms_awaiting_commits();
        // A transfer's job ends an import that a recovery has found, or an earlier build has begun.
        realms.retain(|realm| !self.has_incoming_transfer(realm));
        marked_realms.into_iter().chain(realms).collect()
    }

    /// Returns the lowest key epoch that can have certified the awaited commits of `realm`. The mark
    /// keeps it, because a later recovery raises the epoch of the halt.
    pub(super) async fn mark_awaited_realm(&self, realm: RealmId) -> Result<KeyEpoch, Rejection> {
        if let Some(RealmMark::Awaited(key_epoch)) =
            MarkKind::Awaited.read_mark(&self.ledgers.governed, &realm)
        {
            return Ok(key_epoch);
        }
        let key_epoch = self.read_halt_key_epoch()?;
        if self.has_machine_version(StationState::INTEGRITY_VERSION)? {
            self.add_marks(RealmMark::Awaited(key_epoch), &[realm]).await?;
        }
        Ok(key_epoch)
    }

    /// Asks every node of the members again, and opens the realms that are then whole.
    pub(super) async fn recover_awaited_commits(&self) -> Result<(), Rejection> {
        self.refill_returning_mirrors().await;
        let mut realms_by_epoch = BTreeMap::<_, Vec<_>>::new();
        for realm in self.list_awaited_realms() {
            realms_by_epoch.entry(self.mark_awaited_realm(realm).await?).or_default().push(realm);
        }
        let mut result = Ok(());
        for (key_epoch, realms) in realms_by_epoch {
            let reporters = self.pull_awaited_commits(key_epoch, &realms).await;
            for realm in realms {
                result = result.and(self.import_awaited_commits(realm, &reporters).await);
            }
        }
        result
    }

    /// Pulls each returning realm whose import another leader has begun, and whose transfer this
    /// node's mirror lacks. Catch-up ignores a realm while its import ends in an own tenure.
    /// Deletes those that have not returned.
    async fn refill_returning_mirrors(&self) {
        let key_epoch = self.read_state().get_key_epoch();
        let Some((peers, key_epoch)) = self.peers.get().zip(key_epoch) else { return };
        let mut realms = self.list_realms_awaiting_import();
        realms.retain(|realm| {
            self.is_importing_released_realm(realm)
                && !self.has_incoming_transfer(realm)
                && !self.ledgers.governed.has_incoming_copy(realm)
        });
        if realms.is_empty() {
            return;
        }
        let directory = self.transport.directory();
        let mut ids = Vec::from_iter(directory.list_organizations().iter().map(|peer| peer.id));
        ids.retain(|id| *id != self.organization);
        let nodes = Vec::from_iter(ids.iter().flat_map(|id| directory.list_nodes(id)));
        let pull = |node: NodeId| {
            let claims = peers.recover_from_node(node, key_epoch, Some(realms.clone()));
            claims.map(move |claims| (node, claims))
        };
        let pulls = stream::iter(nodes).map(pull).buffer_unordered(MAX_CONCURRENT_PEERS);
        let mut reporters = BTreeSet::from_iter(ids);
        for (node, claims) in pulls.collect::<Vec<_>>().await {
            if claims.is_none_or(|claims| !claims.is_empty()) {
                reporters.remove(&node.organization);
            }
        }
        for realm in realms {
            if let Err(rejection) = self.discard_unreturned_realm(realm, &reporters).await {
                tracing::warn!(%realm, %rejection, "cannot delete the start of a released realm");
            }
        }
    }

    fn has_incoming_transfer(&self, realm: &RealmId) -> bool {
        self.ledgers.mirror.get_head(realm).is_some_and(|head| self.is_incoming_transfer(&head))
    }

    /// Repeats while the mirror grows, because one node's commits can follow another's. Returns the
    /// organizations whose every node has answered.
    async fn pull_awaited_commits(
        &self,
        min_key_epoch: KeyEpoch,
        realms: &[RealmId],
    ) -> BTreeSet<OrganizationId> {
        let Some(peers) = self.peers.get() else { return BTreeSet::new() };
        let (directory, mirror) = (self.transport.directory(), &self.ledgers.mirror);
        let count_commits =
            || realms.iter().map(|realm| mirror.get_commit_count(realm)).sum::<u64>();
        let pull_commits = |peer: OrganizationId| async move {
            let mut has_all_reports = true;
            for node in directory.list_nodes(&peer) {
                let heads = peers.recover_from_node(node, min_key_epoch, Some(realms.to_vec()));
                let heads = heads.await;
                has_all_reports &= heads.is_some();
                for (realm, number) in heads.into_iter().flatten() {
                    if mirror.get_commit_count(&realm) <= number {
                        has_all_reports &=
                            self.await_dropped_commits(peer, realm, number).await.is_ok();
                    }
                }
            }
            has_all_reports.then_some(peer)
        };
        loop {
            let commit_count = count_commits();
            // Any organization can have joined in the lost commits.
            let mut ids = Vec::from_iter(directory.list_organizations().iter().map(|peer| peer.id));
            ids.retain(|id| *id != self.organization);
            let pulls = stream::iter(ids).map(pull_commits).buffer_unordered(MAX_CONCURRENT_PEERS);
            let reporters: Vec<_> = pulls.collect().await;
            if count_commits() == commit_count {
                return reporters.into_iter().flatten().collect();
            }
        }
    }

    pub(super) async fn import_awaited_commits(
        &self,
        realm: RealmId,
        reporters: &BTreeSet<OrganizationId>,
    ) -> Result<(), Rejection> {
        let governed = &self.ledgers.governed;
        let is_awaiting = || self.list_realms_awaiting_commits().contains(&realm);
        let is_partly_imported = governed.get_head(&realm).is_some()
            && self.read_state().incomplete_realms.contains_key(&realm);
        // A member that answers late can hold commits beyond the awaited one.
        if is_awaiting() || is_partly_imported {
            let is_realm = |head: &realmlog_ledger::RealmHead| head.realm == realm;
            for head in self.list_mirrors_ahead(is_realm).into_iter().filter(is_realm) {
                self.recover_own_frontier(&realm).await?;
                Importer::new(self)
                    .import_from_mirror(head, self.select_body_policy(&head)?, false)
                    .await?;
            }
            if is_awaiting() {
                return Ok(());
            }
        }
        let is_incomplete = self.read_state().incomplete_realms.contains_key(&realm);
        if let Some(head) = governed.get_head(&realm).filter(|_| is_incomplete) {
            // Otherwise the recovery starts the generation when it opens the realm.
            let is_opening = {
                let state = self.read_state();
                state.check_operational().is_ok()
                    && state.check_recovery_allows(governed, &realm).is_ok()
            };
            if is_opening && head.station == self.organization {
                let mut members = BTreeSet::from_iter(governed.list_current_organizations(&realm));
                let directory = self.transport.directory();
                members.retain(|id| *id != self.organization && !directory.is_peer_withdrawn(id));
                for member in &members {
                    require!(
                        reporters.contains(member),
                        StationUnavailable,
                        "a node of organization {member} has not reported its head of realm {realm}"
                    );
                    for node in self.transport.directory().list_nodes(member) {
                        self.complete_bodies(Link::Bulk(node), realm).await?;
                        self.recover_closed_redactions(node, &[realm]).await?;
                    }
                }
                let commit_counts = [(realm, head.number + 1)].into_iter().collect();
                self.start_generations(commit_counts, &members, &[]).await?;
            }
            if !self.is_awaiting_archive(&realm) {
                self.replicate_command(Command::CompleteImport(realm), Priority::High).await?;
            }
            tracing::info!(%realm, "the station has recovered the commits that it awaited");
        }
        if MarkKind::Awaited.has_mark(governed, &realm) {
            let command = Command::RemoveRealmMarks(MarkKind::Awaited, vec![realm]);
            self.replicate_command(command, Priority::High).await?;
            self.maintenance.request_work();
        }
        Ok(())
    }
}
