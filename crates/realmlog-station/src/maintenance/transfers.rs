//! Moves a transferred realm into the new station's replicated state, and out of the former one's.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use realmlog_consensus::Priority;
use realmlog_core::RealmState;
use realmlog_ledger::{AppliedBatch, RealmHead};
use realmlog_protocol::{ErrorCode, OrganizationId, RealmId, Rejection, Transfer, reject, require};
use realmlog_transport::Link;

use super::archive_adoption::ArchiveSkip;
use super::body_fetcher::BodySource;
use super::importer::{BodyPolicy, Importer};
use super::jobs::JobSet;
use super::repeat_on_change;
use super::transfer_records::SignedLeaf;
use crate::Station;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, IncomingCopy, RecordKey};
use crate::node::Node;

const MAX_CONCURRENT_TRANSFERS: usize = 16;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn register_mirror_listener(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.ledgers.mirror.add_listener(Arc::new(move |batch: &Arc<AppliedBatch>| {
        let Some(node) = weak_node.upgrade() else { return };
        let has_transfer = batch.runs.iter().any(|run| {
            run.head.station == node.organization
                || run.commits.iter().any(|applied| applied.commit.get_handoff().is_some())
                // Recovery can import a realm beyond its handoff. Any later commit releases it.
                || node.ledgers.governed.get_head(&run.head.realm).is_some()
        });
        if has_transfer {
            node.maintenance.request_work();
        }
    }));
}

pub(super) async fn run_transfers(node: Arc<Node>) {
    let jobs = JobSet::new(MAX_CONCURRENT_TRANSFERS, node.maintenance.work_requested.clone());
    let step = |node| complete_transfers(node, &jobs);
    tokio::join!(repeat_on_change(node.clone(), "realm transfer", step), poll_releases(&node));
}

/// Releases the transferred realms whose mirror cannot reach the next station's first commit.
async fn poll_releases(node: &Node) {
    // A recovery may need the copies of a realm for a later own tenure.
    let may_release = |realm: &RealmId| {
        let state = node.read_state();
        state.check_operational().is_ok()
            && state.check_recovery_allows(&node.ledgers.governed, realm).is_ok()
    };
    let awaits_release = |head: &RealmHead| {
        head.station != node.organization
            && may_release(&head.realm)
            && node.ledgers.governed.get_head(&head.realm) == Some(*head)
            && node.ledgers.get_head(&head.realm) == Some(*head)
            && node.read_state().covers_own_tenures(&head.realm, head.number)
    };
    let try_release = async |head: RealmHead| {
        if let Some(peers) = node.peers.get()
            && let Ok(transfers) = node.ledgers.list_transfers(&head.realm, head.number..)
            && transfers.iter().any(|transfer| transfer.former_station == node.organization)
            && peers.prepare_release(head).await
            && awaits_release(&head)
            && let Err(rejection) = node.release_realm(head.realm).await
        {
            tracing::warn!(realm = %head.realm, %rejection, "cannot release a transferred realm");
        }
    };
    loop {
        tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        if let Some(peers) = node.peers.get()
            && node.shared_state.mode.borrow().is_operational
        {
            let mut realms = Vec::from_iter(node.read_state().incomplete_realms.keys().copied());
            realms.retain(|realm| {
                node.ledgers.governed.get_head(realm).is_none() && may_release(realm)
            });
            peers.drop_final_copies(&realms);
        }
        if node.is_leader() {
            let heads = node.ledgers.governed.list_heads().into_iter().filter(awaits_release);
            let attempts = stream::iter(Vec::from_iter(heads.map(&try_release)));
            attempts.buffer_unordered(MAX_CONCURRENT_TRANSFERS).collect::<()>().await;
        }
    }
}

async fn complete_transfers(node: Arc<Node>, jobs: &JobSet<RealmId>) -> Result<(), Rejection> {
    if !node.is_leader() || !node.shared_state.mode.borrow().is_operational {
        return Ok(());
    }
    let mut heads = node.list_mirrors_ahead(|head| head.station == node.organization);
    heads.retain(|head| {
        head.station == node.organization || !node.ledgers.governed.has_incoming_copy(&head.realm)
    });
    let transfers = heads.into_iter().map(|head| {
        let node = node.clone();
        (head.realm, async move { complete_transfer(&node, head).await })
    });
    let statuses = jobs.run_round(transfers.collect()).await.into_iter();
    let failures = Vec::from_iter(statuses.map(|(realm, status)| Some((realm, status.failure?))));
    let first_failure = failures.iter().flatten().min_by_key(|(realm, _)| *realm).cloned();
    {
        let known_failures = &mut *node.maintenance.transfer_failures.lock();
        // `open_returned_realms` renews the failures of the realms that it has yet to open.
        known_failures.retain(|realm, _| node.is_awaiting_archive(realm));
        known_failures.extend(failures.into_iter().flatten());
    }
    // A recovery and an earlier build release a realm without these records.
    let released_realms = Vec::from_iter(node.read_state().incomplete_realms.keys().copied());
    for realm in &released_realms {
        node.record_own_transfers(realm).await?;
    }
    node.open_returned_realms(&released_realms).await?;
    first_failure.map_or(Ok(()), |(_, rejection)| Err(rejection))
}

async fn complete_transfer(node: &Arc<Node>, mirror_head: RealmHead) -> Result<(), Rejection> {
    let realm = mirror_head.realm;
    if node.read_state().check_recovery_allows(&node.ledgers.governed, &realm).is_err() {
        return Ok(());
    }
    if mirror_head.station != node.organization {
        node.confirm_release(&mirror_head).await?;
        if let Some(peers) = node.peers.get() {
            peers.copy_governed_bodies(realm).await.map_err(|error| {
                reject!(
                    StorageUnavailable,
                    "realm {realm} is kept until its bodies are copied to the mirror: {error}"
                )
            })?;
        }
        return node.release_realm(realm).await;
    }
    let Some(peers) = node.peers.get() else { return Ok(()) };
    // Without a handoff these are the station's own lost commits, which recovery imports.
    if !node.is_incoming_transfer(&mirror_head) || node.is_left_to_recovery(&mirror_head)? {
        return Ok(());
    }
    node.check_own_acceptance(realm, mirror_head.number)?;
    if !peers.complete_bodies(realm).await && !node.has_body_skip(&mirror_head)? {
        return Err(reject!(
            StationUnavailable,
            "the former station has not sent all bodies of realm {realm}"
        ));
    }
    node.take_over_realm(mirror_head).await?;
    tracing::info!(%realm, commit_number = mirror_head.number, "this station has taken over a realm");
    Ok(())
}

impl Station {
    /// Returns whether the governed log of `realm` is an import that ends within a tenure that this
    /// station has released. A recovery settles such a log itself.
    pub fn is_importing_return(&self, realm: &RealmId) -> bool {
        let governed = &self.node.ledgers.governed;
        let Some(head) = governed.get_head(realm) else { return false };
        let state = self.node.read_state();
        !state.covers_own_tenures(realm, head.number)
            && state.check_operational().is_ok()
            && state.check_recovery_allows(governed, realm).is_ok()
            && RecordKey::for_released_realm(*realm)
                .read_value(governed)
                .is_ok_and(|it| it.is_some())
    }
}

impl Node {
    /// Succeeds if the station of `mirror_head`, which is beyond the governed copy, holds the log and
    /// the unexpired bodies. After an own commit, the next station's first commit proves that.
    ///
    /// A copy that ends in another station's tenure comes from a recovery, such as the archived part of
    /// a lost transfer. That station may have lost data too, and its recovery needs the copy's bodies.
    async fn confirm_release(self: &Arc<Self>, mirror_head: &RealmHead) -> Result<(), Rejection> {
        let RealmHead { realm, number, station, .. } = *mirror_head;
        let governed = &self.ledgers.governed;
        let last_station =
            governed.get_head(&realm).and_then(|it| governed.find_station_at(&realm, it.number));
        if last_station.is_none_or(|last_station| last_station == self.organization) {
            return Ok(());
        }
        let has_head = |(id, count): &(RealmId, u64)| *id == realm && *count > number;
        let heads = self.fetch_station_heads(station).await;
        require!(
            heads.is_ok_and(|heads| heads.is_complete && heads.commit_counts.iter().any(has_head)),
            StationUnavailable,
            "realm {realm} is kept until station {station} reports that it holds the realm and is not recovering"
        );
        Ok(())
    }

    /// Deletes the governed copy of `realm`.
    async fn release_realm(&self, realm: RealmId) -> Result<(), Rejection> {
        self.prepare_deletion(&realm).await?;
        let _import_guard = self.maintenance.import_lock.lock().await;
        self.replicate_command(Command::ReleaseRealm(realm), Priority::Removal).await.map(drop)
    }

    /// Syncs the mirror, which becomes this node's only copy of `realm`, and records the own transfers.
    pub(super) async fn prepare_deletion(&self, realm: &RealmId) -> Result<(), Rejection> {
        let mirror = self.ledgers.mirror.clone();
        let synced = tokio::task::spawn_blocking(move || mirror.sync()).await;
        synced.map_err(|error| reject!(Internal, "{error}"))?.map_err(convert_ledger_error)?;
        match self.record_own_transfers(realm).await {
            // `complete_transfers` adds the records once the deletion has freed space.
            Err(Rejection { code: ErrorCode::StorageUnavailable, .. }) => Ok(()),
            result => result,
        }
    }

    /// Lists the mirror's heads that are ahead of what this station has governed. `is_relevant`
    /// selects among the realms that are not in the governed ledger.
    pub(super) fn list_mirrors_ahead(
        &self,
        is_relevant: impl Fn(&RealmHead) -> bool,
    ) -> Vec<RealmHead> {
        let mut heads = self.ledgers.mirror.list_heads();
        heads.retain(|head| match self.ledgers.governed.get_head(&head.realm) {
            Some(governed_head) => governed_head.number < head.number,
            None => is_relevant(head),
        });
        heads.retain(|head| self.read_state().covers_own_tenures(&head.realm, head.number));
        heads
    }

    /// Returns whether the mirror of the realm of `mirror_head` ends in a transfer to this station.
    pub(super) fn is_incoming_transfer(&self, mirror_head: &RealmHead) -> bool {
        mirror_head.station == self.organization
            && self.ledgers.mirror.read_partial_state(&mirror_head.realm, RealmState::needs_handoff)
                == Some(true)
    }

    /// Returns the station that has certified `mirror_head`.
    pub(super) fn find_certifying_station(
        &self,
        mirror_head: &RealmHead,
    ) -> Option<OrganizationId> {
        let find_station = |state: &RealmState| state.find_station_at(mirror_head.number);
        self.ledgers.mirror.read_partial_state(&mirror_head.realm, find_station)?
    }

    /// Returns whether `realm` is imported through its transfer to this station, and still closed.
    pub(super) fn is_awaiting_archive(&self, realm: &RealmId) -> bool {
        let (head, state) = (self.ledgers.governed.get_head(realm), self.read_state());
        state.incomplete_realms.contains_key(realm)
            && state.handoffs.contains_key(realm)
            && head.is_some_and(|head| {
                head.station == self.organization
                    && state.covers_own_tenures(realm, head.number)
                    && self
                        .ledgers
                        .mirror
                        .get_head(realm)
                        .is_none_or(|mirrored| mirrored.number <= head.number)
            })
    }

    /// Opens those of `realms` that are imported, after a successful round of archiving. The former
    /// station deletes its copy at the first commit, and the realm's departure has erased the bodies
    /// that earlier backups list.
    async fn open_returned_realms(&self, realms: &[RealmId]) -> Result<(), Rejection> {
        let realms = Vec::from_iter(realms.iter().filter(|realm| self.is_awaiting_archive(realm)));
        if let Some(archive) = self.maintenance.archive.get().filter(|_| !realms.is_empty())
            && let Err(Rejection { message, .. }) = self.write_round(archive).await
        {
            let failure = reject!(
                StorageUnavailable,
                "a realm that has returned takes no commits until its history is archived again: {message}"
            );
            let failures = realms.iter().map(|realm| (**realm, failure.clone()));
            self.maintenance.transfer_failures.lock().extend(failures);
            return Err(failure);
        }
        for realm in realms {
            self.replicate_command(Command::CompleteImport(*realm), Priority::High).await?;
        }
        Ok(())
    }

    /// Imports the log of `mirror_head`, which ends in a transfer to this station, with all its bodies.
    pub(super) async fn take_over_realm(&self, mirror_head: RealmHead) -> Result<(), Rejection> {
        let realm = mirror_head.realm;
        // The copy has included the archive's part.
        let is_copied = IncomingCopy::read(&self.ledgers.governed, &realm)
            .is_some_and(|copy| copy.is_confirmable);
        // A restored station can still have its copy from before the realm left, with erased bodies.
        if let Some(former_station) = self.find_certifying_station(&mirror_head)
            && !is_copied
            && !self.has_body_skip(&mirror_head)?
        {
            let numbers = 0..self.count_commits_before_departure(&realm);
            let source = BodySource::Peer(Link::Organization(former_station));
            self.supplement_archive(source, realm, numbers, ArchiveSkip::default()).await?;
        }
        let awaits_archive = !is_copied
            && self.maintenance.archive.get().is_some()
            && self.count_commits_before_departure(&realm) > 0;
        let policy = self.select_body_policy(&mirror_head)?;
        Importer::new(self).import_from_mirror(mirror_head, policy, !awaits_archive).await
    }

    pub(super) fn select_body_policy(
        &self,
        mirror_head: &RealmHead,
    ) -> Result<BodyPolicy, Rejection> {
        Ok(match self.is_incoming_transfer(mirror_head) {
            false => BodyPolicy::Omit,
            true if self.has_body_skip(mirror_head)? => BodyPolicy::AskMembers,
            true => BodyPolicy::Require(BodySource::FormerStation),
        })
    }

    /// Returns the tenure that an acceptance of `realm` names, and whether its transfer has committed.
    /// Fails if it has not, and this station cannot copy the realm first.
    pub async fn find_accepted_tenure(&self, realm: RealmId) -> Result<(u32, bool), Rejection> {
        self.wait_for_transferable_state(&realm).await?;
        let read_tenure = |state: &RealmState| {
            let settings = state.get_settings()?;
            let is_committed = settings.station == self.organization && state.needs_handoff();
            Some((settings.tenure + u32::from(!is_committed), is_committed))
        };
        let ledger = self.ledgers.select_ledger(&realm);
        let tenure = ledger.and_then(|ledger| ledger.read_partial_state(&realm, read_tenure)?);
        let (tenure, is_committed) = tenure.ok_or_else(|| {
            reject!(UnknownRealm, "this organization has no member in realm {realm}")
        })?;
        if !is_committed {
            self.require_copy_support()?;
        }
        Ok((tenure, is_committed))
    }

    /// Signs this station's consent to be the next station of `realm`, or to take it over if the
    /// transfer has committed.
    pub async fn accept_transfer(&self, realm: RealmId) -> Result<Transfer, Rejection> {
        self.wait_for_authority().await?;
        let (tenure, is_committed) = self.find_accepted_tenure(realm).await?;
        if let Some(Err(Rejection { code, message, .. })) =
            self.peers.get().map(|peers| peers.check_realm(&realm))
        {
            let message = format!("{message}, so this station would not apply its transfer");
            return Err(Rejection::new(code, message));
        }
        if !is_committed {
            self.require_source_copy_support(realm, tenure).await?;
        }
        let leaf = Transfer::hash_acceptance(realm, self.organization, tenure);
        self.record_signature(SignedLeaf::Acceptance(leaf)).await?;
        self.maintenance.request_work();
        let acceptance = self.sign_leaves(&[leaf])?.swap_remove(0);
        // The owner's organization needs the certificate to admit the transfer.
        if let Some(peers) = self.peers.get() {
            peers.push_evidence_for_realms(&[(realm, [acceptance.station_certificate; 3])]);
        }
        Ok(Transfer { station: self.organization, tenure, acceptance })
    }
}
