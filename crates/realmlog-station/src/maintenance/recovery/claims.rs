//! Turns the heads that a node lists into replicated claims, and prefetches the best into the mirror.
//! No commit is imported here.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_ledger::{CertifiedCommit, CommitId, Fork, UnconfirmedTakeover};
use realmlog_protocol::{
    ErrorCode, KeyEpoch, KeyStanding, OrganizationId, RealmId, Rejection, require,
};
use realmlog_transport::Link;

use super::MAX_CONCURRENT_REALMS;
use super::decision::{Settlement, settle_claims};
use super::local_log::list_tenures;
use super::partial_reports::{RealmFailure, RealmFailures};
use crate::machine::{Claim, Command, OpeningUpdate, RealmPhase, StationState};
use crate::maintenance::transfer_records::SignedLeaf;
use crate::node::Node;

/// Limits the requests that an unsigned head can cause.
const MAX_DAMAGED_COMMITS: u64 = 1 << 20;

/// One node's copy of one realm.
#[derive(Clone, Copy)]
struct Source {
    link: Link,
    organization: OrganizationId,
    realm: RealmId,
    /// Own keys below it have certified nothing that the station has lost.
    min_key_epoch: KeyEpoch,
}

impl Node {
    pub(in crate::maintenance) async fn update_openings(
        &self,
        update: OpeningUpdate,
    ) -> Result<(), Rejection> {
        require!(
            self.has_machine_version(StationState::RELEASE_0_4_VERSION)?,
            StationUnavailable,
            "a recovery continues once every node of the station runs this version"
        );
        self.replicate_command(Command::UpdateOpenings(update), Priority::High).await?;
        self.maintenance.request_work();
        Ok(())
    }

    /// Collects the claims of the node at `link`, which belongs to `organization`, for `realms` or
    /// for all. Returns the realms that have failed, unless the node has stopped answering.
    pub(super) async fn collect_claims(
        &self,
        organization: OrganizationId,
        link: Link,
        realms: Option<&BTreeSet<RealmId>>,
    ) -> Result<RealmFailures, Rejection> {
        let mut heads = self.get_peers()?.fetch_mirrored_heads(link).await?;
        heads.retain(|(realm, _)| realms.is_none_or(|realms| realms.contains(realm)));
        // The station may have learned of `organization` only after it had halted.
        let unchecked_epoch = self.find_unchecked_epoch(&organization)?;
        let collect = |(realm, number)| async move {
            let min_key_epoch = self.find_min_key_epoch(&realm)?;
            let min_key_epoch = unchecked_epoch.map_or(min_key_epoch, |it| it.min(min_key_epoch));
            let source = Source { link, organization, realm, min_key_epoch };
            let rejection = match self.collect_claim(source, number).await {
                Err(rejection) if rejection.code == ErrorCode::ReplicaBehind => rejection,
                result => return result.map(|()| None),
            };
            if self.is_head_abandoned(&realm, number) {
                return Ok(None);
            }
            match self.collect_intact_prefix(source, number).await {
                Ok(()) | Err(Rejection { code: ErrorCode::ReplicaBehind, .. }) => {
                    Ok(Some((realm, RealmFailure { unsent_head: Some(number), rejection })))
                }
                Err(rejection) => Err(rejection),
            }
        };
        let results = stream::iter(heads).map(collect).buffer_unordered(MAX_CONCURRENT_REALMS);
        let results: Vec<_> = results.collect().await;
        results.into_iter().filter_map(Result::transpose).collect()
    }

    /// Collects the claim of the last commit that `source` can send, unless that is `head_number`.
    async fn collect_intact_prefix(
        &self,
        source: Source,
        head_number: u64,
    ) -> Result<(), Rejection> {
        let peers = self.get_peers()?;
        let can_send = |number| async move {
            match peers.fetch_certified_commit(source.link, source.realm, number).await {
                Err(Rejection { code: ErrorCode::ReplicaBehind, .. }) => Ok(false),
                result => result.map(|_| true),
            }
        };
        // The search starts at the head, because the node may have dropped its first commits.
        let (mut number, mut failed_number, mut distance) = (head_number, head_number, 1_u64);
        while !can_send(number).await? {
            if number == 0 || distance > MAX_DAMAGED_COMMITS {
                return Ok(());
            }
            failed_number = number;
            number = head_number.saturating_sub(distance);
            distance *= 2;
        }
        while failed_number - number > 1 {
            let middle = number.midpoint(failed_number);
            match can_send(middle).await? {
                true => number = middle,
                false => failed_number = middle,
            }
        }
        if number == head_number { Ok(()) } else { self.collect_claim(source, number).await }
    }

    /// The admissions of the local log do not raise it, since they may follow a claim's fork.
    fn find_min_key_epoch(&self, realm: &RealmId) -> Result<KeyEpoch, Rejection> {
        let stored = self.read_state().openings.realms.get(realm).map(|it| it.min_key_epoch);
        stored.map_or_else(|| self.read_halt_key_epoch(), Ok)
    }

    async fn collect_claim(&self, source: Source, number: u64) -> Result<(), Rejection> {
        let Source { link, realm, min_key_epoch, .. } = source;
        let peers = self.get_peers()?;
        let head = match peers.fetch_certified_commit(link, realm, number).await {
            // A node that is recovering too cannot certify a commit, and may wait for this station.
            Err(Rejection { code: ErrorCode::ReplicaBehind, .. })
                if !self.can_head_be_claim(source, number).await? =>
            {
                return Ok(());
            }
            head => head?,
        };
        let claim = self.build_claim(source, &head).await?;
        let _guard = self.maintenance.recovery.lock_realm(realm).await;
        let opening = self.get_opening(&realm);
        let read_hash = self.read_ledgers(move |it| it.governed.read_commit_hash(&realm, number));
        if read_hash.await? == Some(head.id.hash) {
            // Its key can decide against a conflicting claim.
            let is_relevant = |claim: &Claim| {
                opening.is_some_and(|opening| {
                    opening.phase == RealmPhase::Collecting
                        && claim.key_epoch > opening.restored_epoch
                })
            };
            return self.add_claims(realm, claim.filter(is_relevant)).await;
        }
        let released_count = self.find_released_count(&realm)?;
        if Some(number) < released_count {
            return self.compare_released_commit(source, head.id, released_count).await;
        }
        self.add_mirrored_claim(realm, None).await?;
        // A reopened realm must close before it takes a commit. A released one may be on another branch.
        if opening.is_some() {
            self.add_claims(realm, claim.clone()).await?;
        }
        if self.get_opening(&realm).is_none() && self.is_governed_by_own_station(&realm) {
            return peers.answer_conflicting_claim(link, realm, number, min_key_epoch).await;
        }
        let known = self.get_opening(&realm).and_then(|it| it.find_claim(&head.id).cloned());
        if known.is_some_and(|claim| claim.is_dropped) {
            return Ok(());
        }
        // Each holder is asked, since an earlier one may have hidden the start of the fork.
        let is_settled = self.is_fork_settled(realm, &head.id).await?;
        match peers.find_fork(link, realm, head.id).await {
            Ok(Some(fork)) => {
                if !self.collect_fork(source, fork, head.id, claim.clone()).await? {
                    return Ok(());
                }
            }
            _ if is_settled => return Ok(()),
            Ok(None) if released_count.is_none() => self.add_claims(realm, claim.clone()).await?,
            Ok(None) => {}
            Err(rejection) => return Err(rejection),
        }
        let result = peers.copy_lost_commits(link, realm, number, min_key_epoch).await;
        if let Some(released_count) = released_count
            && (self.ledgers.mirror.get_commit_count(&realm) <= released_count
                || self.does_mirror_extend(realm).await?)
        {
            self.add_claims(realm, claim).await?;
        }
        self.add_mirrored_claim(realm, Some(source.organization)).await?;
        match result? {
            Some(takeover) => self.add_takeover_claim(source, takeover).await,
            None => Ok(()),
        }
    }

    /// Keeps the realm closed until the mirror has `takeover`. The report still counts, because the
    /// station that has to confirm a transfer may be waiting for this one to sign.
    async fn add_takeover_claim(
        &self,
        Source { organization, realm, .. }: Source,
        UnconfirmedTakeover { commit, acceptance_epoch }: UnconfirmedTakeover,
    ) -> Result<(), Rejection> {
        if self.get_opening(&realm).is_none() && self.is_later_acceptance(acceptance_epoch)? {
            return Ok(());
        }
        let holders = BTreeSet::from([organization]);
        let claim = Claim { is_takeover: true, holders, ..Claim::new(commit, acceptance_epoch) };
        self.add_claims(realm, [claim]).await
    }

    /// Returns `false` if commit `number` is in a released log, is the transfer from `source` to this
    /// station, or is irreplaceable in the local log. A longer local log is not enough: a shorter branch
    /// under a later key outranks it.
    async fn can_head_be_claim(&self, source: Source, number: u64) -> Result<bool, Rejection> {
        let Source { link, realm, organization, .. } = source;
        if Some(number) < self.find_released_count(&realm)? {
            return Ok(false);
        }
        let is_takeover = |pair: &[(u64, OrganizationId)]| {
            pair[0].1 == organization
                && (pair[1].0.checked_sub(1), pair[1].1) == (Some(number), self.organization)
        };
        for ledger in [&self.ledgers.governed, &self.ledgers.mirror] {
            if !list_tenures(ledger, &realm).windows(2).any(is_takeover) {
                continue;
            }
            // The source can hold another branch of the same length.
            let source_hash = self.get_peers()?.fetch_commit_hash(link, realm, number).await?;
            let ledger = ledger.clone();
            let read_hash = self.read_ledgers(move |_| ledger.read_commit_hash(&realm, number));
            if read_hash.await? == Some(source_hash) {
                return Ok(false);
            }
        }
        Ok(!self.is_head_irreplaceable(source, number).await?)
    }

    /// Returns whether the local log has commit `number` of `source`, and that commit is final or
    /// precedes a transfer. A conflicting claim then cannot replace it, whatever key has certified it.
    async fn is_head_irreplaceable(&self, source: Source, number: u64) -> Result<bool, Rejection> {
        let Source { link, realm, .. } = source;
        let local_hash = {
            let _guard = self.maintenance.recovery.lock_realm(realm).await;
            let (log, _) = self.read_local_log(realm, &[]).await?;
            let ledger = if number < log.final_count {
                self.ledgers.governed.clone()
            } else if Some(number) <= log.last_transfer_number {
                // The next leader's mirror may lack the transfer.
                self.add_mirrored_claim(realm, None).await?;
                self.ledgers.mirror.clone()
            } else {
                return Ok(false);
            };
            self.read_ledgers(move |_| ledger.read_commit_hash(&realm, number)).await?
        };
        let source_hash = self.get_peers()?.fetch_commit_hash(link, realm, number).await;
        Ok(source_hash.is_ok_and(|hash| Some(hash) == local_hash))
    }

    /// Returns `None` unless an own key that can have signed lost data has certified `commit`.
    async fn build_claim(
        &self,
        source: Source,
        commit: &CertifiedCommit,
    ) -> Result<Option<Claim>, Rejection> {
        let key = &commit.certifier;
        if key.organization != self.organization || self.judge_key(key) == KeyStanding::Conflicting
        {
            return Ok(None);
        }
        self.halt_on_reused_key_epoch(key).await?;
        let holders = BTreeSet::from([source.organization]);
        let claim = Claim { holders, ..Claim::new(commit.id, key.key_epoch) };
        Ok((key.key_epoch >= source.min_key_epoch).then_some(claim))
    }

    /// Proposes nothing if the opening has all that `claims` say.
    pub(in crate::maintenance) async fn add_claims(
        &self,
        realm: RealmId,
        claims: impl IntoIterator<Item = Claim>,
    ) -> Result<(), Rejection> {
        let (opening, mut claims) = (self.get_opening(&realm), Vec::from_iter(claims));
        claims.retain(|claim| {
            let known = opening.as_ref().and_then(|opening| opening.find_claim(&claim.commit));
            known.is_none_or(|known| known.merge(claim) != *known)
        });
        if claims.is_empty() {
            return Ok(());
        }
        self.update_openings(OpeningUpdate::AddClaims(realm, claims)).await
    }

    /// Replicates the claim that the mirror holds, and the revocations that its admissions prove.
    /// `holder` has just sent its commits. The caller holds the realm's lock.
    pub(super) async fn add_mirrored_claim(
        &self,
        realm: RealmId,
        holder: Option<OrganizationId>,
    ) -> Result<(), Rejection> {
        let Some(mut claim) = self.read_mirrored_claim(realm).await? else { return Ok(()) };
        let opening = self.get_opening(&realm);
        if opening.is_none() && claim.is_takeover && self.is_later_acceptance(claim.key_epoch)? {
            return Ok(());
        }
        let read_frontier = |state: &RealmState| state.get_frontier(&self.organization).copied();
        if let Some(frontier) =
            self.ledgers.mirror.read_partial_state(&realm, read_frontier).flatten()
        {
            self.recover_checkpoint(&frontier.checkpoint).await?;
        }
        if claim.is_takeover || opening.is_none_or(|it| it.find_claim(&claim.commit).is_none()) {
            claim.holders.extend(holder);
        }
        self.add_claims(realm, [claim]).await
    }

    /// Returns whether `commit` is a claim whose known fork makes its commits unnecessary.
    async fn is_fork_settled(&self, realm: RealmId, commit: &CommitId) -> Result<bool, Rejection> {
        let Some(opening) = self.get_opening(&realm) else { return Ok(false) };
        let Some(claim) = opening.find_claim(commit) else { return Ok(false) };
        let (log, _) = self.read_local_log(realm, &opening.claims).await?;
        let is_missing = matches!(settle_claims(&opening, &log), Settlement::Missing(it) if it.commit == *commit);
        Ok(claim.fork.is_some_and(|it| log.conflicts_with(&it)) && !is_missing)
    }

    /// Replicates the claim of a log that ends with `head` and conflicts with the leader's. Returns
    /// `true` if it outranks the mirror's, which is then empty. The mirror may be a former station's
    /// other branch, which has made no claim and no opening.
    async fn collect_fork(
        &self,
        source: Source,
        fork: Fork,
        head: CommitId,
        head_claim: Option<Claim>,
    ) -> Result<bool, Rejection> {
        let (Source { link, realm, min_key_epoch, .. }, peers) = (source, self.get_peers()?);
        for checkpoint in fork.checkpoints.iter().filter(|it| it.revocation_count > 0) {
            self.recover_checkpoint(checkpoint).await?;
        }
        let claim = match &fork.last_own_commit {
            Some(commit) => self.build_claim(source, commit).await?,
            None => None,
        };
        let (number, opening) = (fork.first_commit.number, self.get_opening(&realm));
        // Without an opening, the station has lost none of its final commits.
        let is_late = opening.is_none() && number < self.count_final_commits(&realm)?;
        // The head's certificate counts also if `source` has not sent the chain to it.
        let is_unchained = claim.as_ref().is_none_or(|claim| claim.commit != head);
        self.add_claims(realm, head_claim.filter(|_| is_unchained && !is_late)).await?;
        let Some(claim) = claim.filter(|_| !is_late) else {
            peers.answer_conflicting_claim(link, realm, head.number, min_key_epoch).await?;
            return Ok(false);
        };
        let mut claim =
            Claim { fork: Some(fork.first_commit), last_transfer: fork.last_transfer, ..claim };
        // The claims in the mirror get their fork too, so that their holders need not answer again.
        let mut claims = opening.map(|opening| opening.claims).unwrap_or_default();
        let known_fork = claims.iter().find(|it| it.commit == claim.commit).and_then(|it| it.fork);
        claims.push(claim.clone());
        let (log, _) = self.read_local_log(realm, &claims).await?;
        if known_fork.is_some_and(|it| it.number < number && log.conflicts_with(&it)) {
            claim.fork = known_fork;
        }
        let local_fork = log.hashes.get(&number).map(|hash| CommitId { number, hash: *hash });
        claims.retain(|it| {
            it.commit.number >= number.max(log.final_count)
                && log.contains(&it.commit)
                && it.fork.is_none_or(|known| known.number > number || !log.contains(&known))
        });
        claims.iter_mut().for_each(|claim| claim.fork = local_fork);
        self.add_claims(realm, claims.into_iter().chain([claim.clone()])).await?;

        let Some(opening) = self.get_opening(&realm) else { return Ok(false) };
        let (log, _) = self.read_local_log(realm, &opening.claims).await?;
        let is_best = number >= log.final_count
            && matches!(settle_claims(&opening, &log), Settlement::Missing(it) if it.commit == claim.commit);
        if is_best {
            tracing::info!(%realm, number, "a better claim replaces the prefetched commits");
            peers.drop_outranked_mirror(link, realm, claim.commit).await?;
        }
        Ok(is_best)
    }

    /// Handles a head in a tenure that the station has released, and so has not lost.
    async fn compare_released_commit(
        &self,
        Source { link, realm, min_key_epoch, .. }: Source,
        commit: CommitId,
        released_count: Option<u64>,
    ) -> Result<(), Rejection> {
        let peers = self.get_peers()?;
        if self.has_signature_record(SignedLeaf::TransferCommit(commit.hash))? {
            return Ok(());
        }
        // A backup of version 0.1 has no record of the transfer, and only the mirror restores it.
        if Some(commit.number + 1) == released_count
            && peers.find_fork(link, realm, commit).await?.is_none()
        {
            peers.copy_lost_commits(link, realm, commit.number, min_key_epoch).await?;
            return Ok(());
        }
        peers.answer_conflicting_claim(link, realm, commit.number, min_key_epoch).await
    }
}
