//! Decides when a recovering station opens a realm. `docs/station-operations.md` lists the proofs.
//!
//! No realm takes a commit at a position that clients may know from a lost history, unless its
//! station and all its member organizations have stored a new generation.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use futures::{StreamExt, stream};
use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_protocol::{KeyEpoch, OrganizationId, RealmId, Rejection, require};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::GenerationEntry;
use super::loss_proofs::{CALL_TIMEOUT, RETRY_DELAY};
use crate::Station;
use crate::leader_requests::LeaderRequest;
use crate::machine::{
    ANY_REALM, Command, MarkKind, RealmMark, Recovery, RecoveryProgress, StationState,
    read_assumed_generation,
};
use crate::node::Node;

/// How long the end of a recovery waits for the head log of a sibling before it does without any.
const HEAD_LOG_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_PEERS: usize = 32;
const MAX_MARKS_PER_PROPOSAL: usize = 4_096;

/// The realms that an operator opens although an unreported node may hold later commits of them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Reopening {
    /// They also open without members that are not in the directory, and without the absent nodes
    /// of a member whose other nodes have reported.
    pub realms: Vec<RealmId>,
    /// Whether to open every realm all of whose known members have reported.
    pub includes_all_reported: bool,
}

impl Station {
    /// Opens the realms of `reopening` in a recovering station that signs again.
    pub async fn reopen_realms(&self, reopening: Reopening) -> Result<(), Rejection> {
        self.node.call_leader(LeaderRequest::ReopenRealms(reopening)).await
    }
}

impl Node {
    /// Commits `progress`, after it has protected the tokens of the realms that this opens.
    pub async fn advance_recovery(&self, progress: RecoveryProgress) -> Result<(), Rejection> {
        let _guard = self.generations.resumption_lock.lock().await;
        self.require_adopted_archive()?;
        let Some(before) = self.read_state().recovery.clone() else { return Ok(()) };
        let is_report = matches!(progress, RecoveryProgress::OrganizationReported(_));
        if before.is_authority_restored || !is_report {
            self.require_generation_version()?;
            // A node that leads has applied every earlier step, also one that it had abandoned.
            self.require_leadership()?;
            let after = before.clone().advance(progress);
            let deadline =
                Instant::now() + if after.is_none() { HEAD_LOG_TIMEOUT } else { CALL_TIMEOUT };
            if !before.is_authority_restored {
                self.prepare_signing(after.is_some(), deadline).await?;
            }
            self.open_realms(&before, after.as_ref(), &Reopening::default(), deadline).await?;
        }
        self.replicate_command(Command::AdvanceRecovery(progress), Priority::High).await.map(drop)
    }

    /// Opens the realms of `reopening`, and those that need no further report.
    pub async fn reopen_realms(&self, reopening: &Reopening) -> Result<(), Rejection> {
        let _guard = self.generations.resumption_lock.lock().await;
        let recovery = self.read_state().recovery.clone();
        let Some(recovery) = recovery.filter(|recovery| recovery.is_authority_restored) else {
            return Ok(());
        };
        self.require_leadership()?;
        self.open_realms(&recovery, Some(&recovery), reopening, Instant::now() + CALL_TIMEOUT).await
    }

    /// Opens the realms of which no unreported organization can hold later commits.
    pub async fn reopen_recovered_realms(&self) -> Result<(), Rejection> {
        let includes_all_reported = self.has_received_all_reports();
        self.reopen_realms(&Reopening { realms: Vec::new(), includes_all_reported }).await
    }

    /// Records what may be lost before the station signs again. Without `is_skip`, the operator has
    /// accepted no loss, so this fails if revocations are known to be lost.
    async fn prepare_signing(&self, is_skip: bool, deadline: Instant) -> Result<(), Rejection> {
        let lost_count = self.count_lost_revocations(deadline).await;
        self.set_lost_revocation_count(lost_count.unwrap_or(0));
        require!(
            is_skip || lost_count.unwrap_or(0) == 0,
            AuthorityUnavailable,
            "{} revocations have reached neither a peer nor the archive",
            lost_count.unwrap_or(0)
        );
        // A restored backup enables the version only once every replica has answered.
        let version_deadline = Instant::now() + CALL_TIMEOUT;
        while !self.has_machine_version(StationState::INTEGRITY_VERSION)? {
            if Instant::now() >= version_deadline {
                require!(
                    !is_skip,
                    UpgradeRequired,
                    "a recovery can skip organizations or revocations only once every node of the station runs this version"
                );
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
        let lost_realms = self.list_lost_realms(deadline).await.unwrap_or(vec![ANY_REALM]);
        let head_number = self.read_state().control.get_head().map(|head| head.header.number);
        self.add_marks(RealmMark::Lost(head_number.map_or(0, |number| number + 1)), &lost_realms)
            .await?;
        if is_skip {
            let control_realm = [self.organization.derive_control_realm()];
            if lost_count != Some(0) {
                self.add_marks(RealmMark::UnprovenRevocations, &control_realm).await?;
            }
            self.add_marks(RealmMark::Open, &control_realm).await?;
        }
        Ok(())
    }

    pub async fn add_marks(&self, mark: RealmMark, realms: &[RealmId]) -> Result<(), Rejection> {
        for realms in realms.chunks(MAX_MARKS_PER_PROPOSAL) {
            let command = Command::AddRealmMarks(mark, realms.to_vec());
            self.replicate_command(command, Priority::High).await?;
        }
        Ok(())
    }

    /// Proposes nothing if none of `realms` has a mark of `kind`.
    pub async fn remove_marks(
        &self,
        kind: MarkKind,
        mut realms: Vec<RealmId>,
    ) -> Result<(), Rejection> {
        realms.retain(|realm| kind.has_mark(&self.ledgers.governed, realm));
        for realms in realms.chunks(MAX_MARKS_PER_PROPOSAL) {
            let command = Command::RemoveRealmMarks(kind, realms.to_vec());
            self.replicate_command(command, Priority::High).await?;
        }
        Ok(())
    }

    /// Prepares the realms that may open once the recovery is `after`, which is `None` at its end.
    async fn open_realms(
        &self,
        before: &Recovery,
        after: Option<&Recovery>,
        reopening: &Reopening,
        deadline: Instant,
    ) -> Result<(), Rejection> {
        let (governed, control_realm) =
            (&self.ledgers.governed, self.organization.derive_control_realm());
        // An earlier build has begun to sign without marks.
        let needs_marks = after.is_some() && MarkKind::Open.has_mark(governed, &control_realm);
        let mut peers = after.unwrap_or(before).reported_organizations.clone();
        let late_peers = Vec::from_iter(peers.difference(&before.reported_organizations).copied());
        // The reporters are listed first, so that the deferred heads include those of their reports.
        peers.extend(self.list_partial_reporters().into_iter().filter(|_| needs_marks));
        let deferred_heads = if needs_marks { self.list_deferred_heads() } else { Vec::new() };
        let partial_peers =
            BTreeSet::from_iter(self.list_absent_nodes().iter().map(|node| node.organization));
        let is_listed = |realm: &RealmId| needs_marks && reopening.realms.contains(realm);
        let has_reported = |realm: &RealmId, member: &OrganizationId| {
            peers.contains(member)
                || (needs_marks && self.transport.directory().is_peer_withdrawn(member))
                || (is_listed(realm)
                    && (partial_peers.contains(member)
                        || self.transport.directory().get_organization(member).is_none()))
        };
        let deferred_heads = deferred_heads.iter().filter(|head| {
            !is_listed(&head.realm) || governed.has_current_organization(&head.realm, &head.peer)
        });
        let deferred_realms = BTreeSet::from_iter(deferred_heads.map(|head| head.realm));
        let awaiting_realms = self.list_realms_awaiting_import();
        let mut heads = governed.list_heads();
        heads.retain(|head| !deferred_realms.contains(&head.realm));
        heads.retain(|head| {
            let realm = &head.realm;
            let has_all_reports = || {
                let members = governed.list_current_organizations(realm);
                members.iter().all(|member| has_reported(realm, member))
            };
            head.station == self.organization
                && !awaiting_realms.contains(realm)
                && !(before.is_authority_restored
                    && before.check_realm_open(governed, &control_realm, realm).is_ok())
                && (after.is_none() || has_all_reports())
                && !(needs_marks && self.read_state().incomplete_realms.contains_key(realm))
        });
        let mut commit_counts: HashMap<_, _> =
            heads.iter().map(|head| (head.realm, head.number + 1)).collect();
        self.remove_intact_realms(&mut commit_counts, deadline).await;
        // The head logs also prove that an intact realm had no generation.
        let intact_realms = heads.iter().map(|head| head.realm);
        let intact_realms =
            intact_realms.filter(|realm| !commit_counts.contains_key(realm)).collect();
        self.remove_marks(MarkKind::UnknownGeneration, intact_realms).await?;

        let mut realms = BTreeSet::from_iter(heads.iter().map(|head| head.realm));
        if needs_marks && !reopening.includes_all_reported {
            // An unreported organization may have joined in the lost commits, or hold a revocation.
            let has_revocations = !MarkKind::UnprovenRevocations.has_mark(governed, &control_realm);
            realms.retain(|realm| {
                is_listed(realm) || (has_revocations && !commit_counts.contains_key(realm))
            });
            commit_counts.retain(|realm, _| realms.contains(realm));
        }
        peers.extend(partial_peers.into_iter().filter(|_| !reopening.realms.is_empty()));
        self.start_generations(commit_counts, &peers, &late_peers).await?;
        match needs_marks {
            true => self.add_marks(RealmMark::Open, &Vec::from_iter(realms)).await,
            false => Ok(()),
        }
    }

    /// Starts a generation after the given commits of each realm, and has its members among `peers`
    /// store it. Those in `late_peers` also get the generations of the realms that are already open.
    pub async fn start_generations(
        &self,
        commit_counts: HashMap<RealmId, u64>,
        peers: &BTreeSet<OrganizationId>,
        late_peers: &[OrganizationId],
    ) -> Result<(), Rejection> {
        if commit_counts.is_empty() && late_peers.is_empty() {
            return Ok(());
        }
        let is_affected = |peer: &OrganizationId, realm: &RealmId| {
            commit_counts.contains_key(realm)
                || (late_peers.contains(peer) && !self.get_generation(realm).is_original())
        };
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
        if !commit_counts.is_empty() {
            let realm_count = commit_counts.len();
            tracing::warn!(realm_count, "realms that may have lost commits have a new generation");
        }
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
    /// A peer that fails counts as unreported, so it can be skipped, and gets them with its next report.
    async fn exchange_with_members(
        &self,
        peers: &BTreeSet<OrganizationId>,
        is_affected: impl Fn(&OrganizationId, &RealmId) -> bool + Copy,
    ) -> Result<Vec<GenerationEntry>, Rejection> {
        let exchange = |peer: OrganizationId| async move {
            let mut realms = self.ledgers.governed.list_realms_of_organization(&peer);
            realms.retain(|realm| is_affected(&peer, realm));
            let mut result = self.deliver_generations(peer, &realms).await;
            if let Ok(entries) = &mut result {
                entries.retain(|entry| realms.binary_search(&entry.realm).is_ok());
            } else {
                self.revert_report(peer).await?;
            }
            result
        };
        let peers = Vec::from_iter(peers.iter().copied().filter(|peer| *peer != self.organization));
        let exchanges = stream::iter(peers).map(exchange).buffer_unordered(MAX_CONCURRENT_PEERS);
        let results: Vec<_> = exchanges.collect().await;
        Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// Counts `peer` as unreported again. Returns `false` if the recovery does not allow that.
    pub async fn revert_report(&self, peer: OrganizationId) -> Result<bool, Rejection> {
        // In a recovery without marks, an unreported member would close realms that are open.
        let can_revert_report = !self.shared_state.mode.borrow().is_operational
            || MarkKind::Open
                .has_mark(&self.ledgers.governed, &self.organization.derive_control_realm());
        if can_revert_report {
            self.record_reverted_report(peer);
            let progress = RecoveryProgress::OrganizationLost(peer);
            self.replicate_command(Command::AdvanceRecovery(progress), Priority::High).await?;
        }
        Ok(can_revert_report)
    }
}
