//! Decides whether this node may change the archive, which a restored or copied station shares with the
//! real one.
//!
//! Permission comes from the operator or from starting an archive. A site's marker keeps it for one
//! recovery epoch, and the Raft log spreads it to the siblings. A recovery inherits it only from the sites
//! that the archive lists. The archive's lease can only refuse it: a clone of a machine has the marker
//! too, and sees another process renew the lease. A replaced station finds a later recovery's epoch in it.

mod lease_observer;
mod site;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use realmlog_archive::{Archive, Lease, OwnerSites};
use realmlog_consensus::NodeIndex;
use realmlog_protocol::{Hash, KeyEpoch, Rejection, decode, encode, reject, require};
use tokio::time::sleep;

use self::lease_observer::{LeaseObserver, LeaseState, MAX_RENEWAL_INTERVAL};
pub use self::site::NodeSite;
use crate::errors::convert_archive_error;
use crate::leader_requests::LeaderRequest;
use crate::machine::StationState;
use crate::node::Node;
use crate::{AnnotationLog, LogEnd, Station};

const RECORD_LOG: AnnotationLog = AnnotationLog("archive ownership");
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than a lease needs to become silent or to show its third value.
const TAKE_OVER_TIMEOUT: Duration = Duration::from_secs(20);

const UNCONFIRMED_MESSAGE: &str = "this station is restored, copied or upgraded, so it only reads the archive, and archiving and erasure wait; if it is the real station, or a trial with its own copy of the archive, run `realmlog archive take-over`";
const CONTESTED_MESSAGE: &str = "another copy of this station still runs and uses the archive, or has done so, so this one only reads it, and archiving and erasure wait; if this is the real station, stop the other and run `realmlog archive take-over`";
const REPLACED_MESSAGE: &str = "a later recovery of this station has taken the archive over, so this one only reads it; if this is the real station, stop the other and run `realmlog archive take-over`";

/// An item of a log of annotations, of which the last counts. A single node needs none.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct OwnershipRecord {
    /// The record is void in any other recovery epoch.
    recovery_epoch: KeyEpoch,
    /// Whether a leader has seen another process renew the lease.
    is_contested: bool,
    instances: BTreeMap<NodeIndex, Instance>,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Instance {
    site_id: Hash,
    /// See [`NodeSite::instance`].
    id: u32,
    /// Whether it has permission, or only asks for it.
    is_granted: bool,
}

/// What this process knows.
#[derive(Default)]
pub(crate) struct ArchiveOwnership {
    state: Mutex<ProcessState>,
    /// The lease's holder when the operator last confirmed this station at this process.
    overridden_holder: Mutex<KeyEpoch>,
    /// Concurrent writes of the marker would share its temporary file.
    marker_lock: Arc<Mutex<()>>,
    /// The list that this node has last written to the archive, with the Raft term.
    published_sites: tokio::sync::Mutex<Option<(u64, OwnerSites)>>,
}

#[derive(Default)]
struct ProcessState {
    observer: LeaseObserver,
    /// The Raft term of the last observation.
    term: u64,
    /// The recovery epoch in which this process has found its marker and a silent lease.
    verified_epoch: Option<KeyEpoch>,
    /// The holder of the last lease that this process has read.
    lease_holder: KeyEpoch,
}

impl Station {
    /// Marks the site, shares the permission and renews the lease, for as long as the future is polled.
    pub async fn follow_archive_ownership(self) {
        self.node.follow_archive_ownership().await
    }

    /// Fails unless this node may change `archive`. After a reboot, that takes up to 13 s to learn.
    pub async fn require_archive_ownership(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        self.node.require_archive_ownership(archive).await
    }

    /// Records the operator's word that this is the real station. Fails while another one renews the lease.
    pub async fn take_over_archive(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        self.node.take_over_archive(archive).await
    }
}

impl Node {
    async fn follow_archive_ownership(&self) {
        let Ok(site) = self.get_site() else { return };
        let Some(archive) = self.maintenance.archive.get() else { return };
        let interval = archive.get_options().interval;
        let interval = interval.clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL);
        let follow_lease = async {
            loop {
                // The rounds report what is wrong with the archive.
                if let Err(rejection) = self.renew_lease(archive, interval).await {
                    tracing::debug!(%rejection, "cannot renew the archive's lease");
                    // A station that resumes after a pause begins no round for up to an interval.
                    if self.is_leader() && self.is_replaced() {
                        _ = self.halt_after_rollback(archive).await;
                    }
                }
                sleep(interval).await;
            }
        };
        let follow_record = async {
            loop {
                if let Err(rejection) = self.update_ownership_record(site).await {
                    tracing::debug!(%rejection, "cannot update the archive's ownership record");
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let follow_sites = async {
            let mut checked_epoch = None;
            loop {
                // `station recover` reports whether the permission is inherited.
                let recovery_epoch = self.read_recovery_epoch().ok();
                if std::mem::replace(&mut checked_epoch, recovery_epoch) != recovery_epoch {
                    _ = self.inherit_permission(archive).await;
                }
                if let Err(rejection) = self.publish_owner_sites(archive).await {
                    tracing::debug!(%rejection, "cannot write the station's sites to the archive");
                    sleep(interval).await;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::join!(follow_lease, follow_record, follow_sites);
    }

    pub async fn require_archive_ownership(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        while !self.check_ownership(archive).await? {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn take_over_archive(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        // A leader of an earlier release does not know the request.
        let can_call_leader =
            self.is_leader() || self.has_machine_version(StationState::RELEASE_0_4_VERSION)?;
        let can_share_permission = self.read_adopted_recovery_epoch().is_ok();
        require!(
            can_call_leader || can_share_permission,
            UpgradeRequired,
            "until every node of the station has this version, run the command on the leader"
        );
        if can_call_leader {
            self.call_leader_and_apply::<()>(LeaderRequest::TakeOverArchive).await?;
        }
        self.confirm_archive_ownership().await?;
        while self.is_contested()? {
            let (end, _) = self.read_ownership_record()?;
            self.append_to_log(&end, encode(&OwnershipRecord::default())).await?;
        }
        // A follower gets its permission from the leader. A recovery or an upgrade postpones that.
        if !(self.is_leader() || (can_call_leader && can_share_permission)) {
            return Ok(());
        }
        let deadline = Instant::now() + TAKE_OVER_TIMEOUT;
        loop {
            match self.require_archive_ownership(archive).await {
                Err(_) if Instant::now() < deadline && !self.is_contested()? => {
                    sleep(MIN_RENEWAL_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Records the operator's confirmation at this node's site.
    pub async fn confirm_archive_ownership(&self) -> Result<(), Rejection> {
        self.mark_site(self.read_recovery_epoch()?).await?;
        let ownership = &self.maintenance.archive_ownership;
        if let Some(archive) = self.maintenance.archive.get()
            && let Ok(holder) = self.read_lease_holder(archive).await
        {
            *ownership.overridden_holder.lock() = holder;
        }
        ownership.state.lock().observer.forget_renewals();
        Ok(())
    }

    /// Returns whether this node only reads the archive until `realmlog archive take-over`.
    pub fn is_archive_take_over_awaited(&self) -> bool {
        let is_awaited = || {
            let is_marked = self.get_site()?.read_marker() == Some(self.read_recovery_epoch()?);
            Ok::<_, Rejection>(self.is_contested()? || !(is_marked || self.has_permission()?))
        };
        self.maintenance.archive.get().is_some() && (self.is_replaced() || is_awaited() == Ok(true))
    }

    /// Returns whether the last lease was of a later recovery, which the operator has not overridden.
    fn is_replaced(&self) -> bool {
        let ownership = &self.maintenance.archive_ownership;
        let holder = ownership.state.lock().lease_holder;
        let is_overridden = holder == *ownership.overridden_holder.lock();
        !is_overridden && self.read_recovery_epoch().is_ok_and(|own_epoch| holder > own_epoch)
    }

    /// Bypasses the observer, which needs exactly one read between two of this node's renewals.
    async fn read_lease_holder(&self, archive: &Arc<Archive>) -> Result<KeyEpoch, Rejection> {
        let lease = archive.read_lease().await.map_err(convert_archive_error)?;
        let holder = lease.map(|lease| lease.holder).unwrap_or_default();
        self.maintenance.archive_ownership.state.lock().lease_holder = holder;
        Ok(holder)
    }

    /// Returns `false` while the lease is undecided.
    async fn check_ownership(&self, archive: &Arc<Archive>) -> Result<bool, Rejection> {
        require!(!self.is_contested()?, StorageUnavailable, "{CONTESTED_MESSAGE}");
        // A replaced station keeps its permission and its marker, and may not even have restarted.
        let holder = self.read_lease_holder(archive).await?;
        require!(!self.is_replaced(), StorageUnavailable, "{REPLACED_MESSAGE}");
        if holder <= self.read_recovery_epoch()? && self.has_permission()? {
            return Ok(true);
        }
        let (site, state) = (self.get_site()?, self.read_lease_state(archive).await?);
        require!(state != LeaseState::Running, StorageUnavailable, "{CONTESTED_MESSAGE}");
        let recovery_epoch = self.read_recovery_epoch()?;
        let is_marked = || site.read_marker() == Some(recovery_epoch);
        self.inherit_permission(archive).await?;
        // Whoever starts an archive owns it.
        if !is_marked()
            && self.read_adopted_recovery_epoch().is_ok()
            && archive.is_unused().await.map_err(convert_archive_error)?
        {
            self.read_authority().await?;
            self.mark_site(recovery_epoch).await?;
        }
        require!(is_marked(), StorageUnavailable, "{UNCONFIRMED_MESSAGE}");
        if state == LeaseState::Silent {
            self.maintenance.archive_ownership.state.lock().verified_epoch = Some(recovery_epoch);
        }
        Ok(state == LeaseState::Silent)
    }

    fn has_permission(&self) -> Result<bool, Rejection> {
        let (_, record) = self.read_ownership_record()?;
        let own_id = self.get_site()?.instance;
        let instance = record.instances.get(&self.transport.local_node().index);
        let is_granted = instance.is_some_and(|it| it.id == own_id && it.is_granted);
        let verified_epoch = self.maintenance.archive_ownership.state.lock().verified_epoch;
        Ok((is_granted || verified_epoch == Some(record.recovery_epoch))
            && !self.has_seen_other_writer()
            && !record.is_contested)
    }

    /// A follower cannot tell its leader's renewals from those of another station.
    fn has_seen_other_writer(&self) -> bool {
        let health = self.consensus.get_health();
        let state = self.maintenance.archive_ownership.state.lock();
        health.is_leader() && state.term == health.term && state.observer.is_writer_running()
    }

    fn is_contested(&self) -> Result<bool, Rejection> {
        Ok(self.read_ownership_record()?.1.is_contested)
    }

    fn read_ownership_record(&self) -> Result<(LogEnd, OwnershipRecord), Rejection> {
        let (end, recovery_epoch) = (self.read_log_end(RECORD_LOG)?, self.read_recovery_epoch()?);
        let record = end.last_value.as_ref().and_then(|value| decode(value).ok());
        let record = record.filter(|it: &OwnershipRecord| it.recovery_epoch == recovery_epoch);
        Ok((end, record.unwrap_or(OwnershipRecord { recovery_epoch, ..Default::default() })))
    }

    /// Renews a marker of an earlier recovery epoch, if the archive shows that this station has replaced the
    /// real one. The marker alone does not: the real station may have moved to other servers since.
    async fn inherit_permission(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        let (site, recovery_epoch) = (self.get_site()?, self.read_recovery_epoch()?);
        if site.read_marker().is_none_or(|marked_epoch| marked_epoch >= recovery_epoch) {
            return Ok(());
        }
        let sites = archive.read_owner_sites().await.map_err(convert_archive_error)?;
        let status = self.consensus.get_status();
        if sites.is_replaced_by(site.id, |index| status.has_member(index)) {
            self.mark_site(recovery_epoch).await?;
        }
        Ok(())
    }

    /// Keeps the archive's list of sites current, if this node is the leader and has permission.
    pub async fn publish_owner_sites(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        let mut published_sites = self.maintenance.archive_ownership.published_sites.lock().await;
        let may_publish = || {
            let is_running = self.is_leader() && self.read_adopted_recovery_epoch().is_ok();
            Ok::<_, Rejection>(is_running && self.has_permission()?)
        };
        if !may_publish()? {
            *published_sites = None;
            return Ok(());
        }
        let (status, (_, record)) = (self.consensus.get_status(), self.read_ownership_record()?);
        let find_site_id = |index| record.instances.get(&index).map(|instance| instance.site_id);
        let indexes = status.members.iter().map(|member| member.node_index);
        let mut sites = OwnerSites(indexes.map(|index| (index, find_site_id(index))).collect());
        sites.0.insert(status.node_index, Some(self.get_site()?.id));
        let current = Some((self.consensus.get_health().term, sites.clone()));
        if *published_sites != current {
            self.wait_for_barrier().await?;
            if self.check_ownership(archive).await? && may_publish()? {
                archive.write_owner_sites(sites).await.map_err(convert_archive_error)?;
                *published_sites = current;
            }
        }
        Ok(())
    }

    async fn read_lease_state(&self, archive: &Arc<Archive>) -> Result<LeaseState, Rejection> {
        let writer = self.get_site()?.instance;
        let lease = archive.read_lease().await.map_err(convert_archive_error)?;
        let term = self.consensus.get_health().term;
        let mut state = self.maintenance.archive_ownership.state.lock();
        if std::mem::replace(&mut state.term, term) != term {
            state.observer.forget_renewals();
        }
        Ok(state.observer.observe_lease(lease, writer, Instant::now()))
    }

    /// Any node without permission reads the lease, and a leader with permission renews it.
    async fn renew_lease(
        &self,
        archive: &Arc<Archive>,
        interval: Duration,
    ) -> Result<(), Rejection> {
        if !self.check_ownership(archive).await? || !self.is_leader() || self.read_state().is_halted
        {
            return Ok(());
        }
        self.read_lease_state(archive).await?;
        // The successor of a deposed leader would take its renewals for another station's.
        self.wait_for_barrier().await?;
        if self.is_leader() && self.has_permission()? {
            let lease = Lease {
                holder: self.read_recovery_epoch()?,
                nonce: rand::random(),
                writer: self.get_site()?.instance,
                interval_ms: interval.as_millis() as u32,
            };
            archive.write_lease(lease).await.map_err(convert_archive_error)?;
        }
        Ok(())
    }

    /// Asks for permission or passes it on, and publishes that the lease has another writer.
    async fn update_ownership_record(&self, site: &NodeSite) -> Result<(), Rejection> {
        let recovery_epoch = self.read_adopted_recovery_epoch()?;
        let (end, record) = self.read_ownership_record()?;
        let has_permission = self.has_permission()?;
        require!(record.recovery_epoch == recovery_epoch, StationUnavailable, "a recovery began");
        if has_permission && site.read_marker() != Some(recovery_epoch) {
            self.mark_site(recovery_epoch).await?;
        }
        let mut next = record.clone();
        let status = self.consensus.get_status();
        if self.is_contested()? {
            *self.maintenance.archive_ownership.state.lock() = ProcessState::default();
        } else if self.has_seen_other_writer() {
            next = OwnershipRecord { recovery_epoch, is_contested: true, ..Default::default() };
        } else if status.members.len() > 1 {
            next.instances.retain(|index, _| status.has_member(*index));
            let instance = Instance { site_id: site.id, id: site.instance, is_granted: false };
            next.instances.insert(status.node_index, instance);
            next.instances.values_mut().for_each(|it| it.is_granted |= has_permission);
        }
        if next != record {
            self.append_to_log(&end, encode(&next)).await?;
        }
        Ok(())
    }

    fn get_site(&self) -> Result<&NodeSite, Rejection> {
        let site = self.config.site.as_ref();
        site.ok_or_else(|| reject!(InvalidRequest, "the station's configuration has no site"))
    }

    async fn mark_site(&self, recovery_epoch: KeyEpoch) -> Result<(), Rejection> {
        let site = self.get_site()?.clone();
        let marker_lock = self.maintenance.archive_ownership.marker_lock.clone();
        let write = tokio::task::spawn_blocking(move || {
            let _guard = marker_lock.lock();
            site.write_marker(recovery_epoch)
        })
        .await;
        write.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            reject!(StorageUnavailable, "cannot write archive-owner.bin to identity/: {error}")
        })
    }
}
