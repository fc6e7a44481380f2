//! Decides whether this node may change the archive, which a restored or copied station shares with the
//! real one.
//!
//! Permission comes from a site's marker, which the real station or its operator writes, and spreads to
//! the siblings through the Raft log. The archive's lease can only refuse it: a clone of a machine has
//! the marker too, and sees another process renew the lease.

mod lease_observer;
mod site;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use realmlog_archive::{Archive, Lease};
use realmlog_consensus::NodeIndex;
use realmlog_protocol::{KeyEpoch, Rejection, decode, encode, reject, require};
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

const UNCONFIRMED_MESSAGE: &str = "this station is restored or copied, so it only reads the archive, and archiving and erasure wait; if it is the real station, or a trial with its own copy of the archive, run `realmlog archive take-over`";
const CONTESTED_MESSAGE: &str = "another copy of this station still runs and uses the archive, or has done so, so this one only reads it, and archiving and erasure wait; if this is the real station, stop the other and run `realmlog archive take-over`";

/// An item of a log of annotations, of which the last counts. A single node needs none.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct OwnershipRecord {
    /// The station's recovery epoch, if a leader has seen another process renew the lease.
    contested_epoch: Option<KeyEpoch>,
    /// Each node's [`NodeSite::instance`], and whether it has permission or only asks for it.
    instances: BTreeMap<NodeIndex, (u32, bool)>,
}

/// What this process knows.
#[derive(Default)]
pub(crate) struct ArchiveOwnership(Mutex<ProcessState>);

#[derive(Default)]
struct ProcessState {
    observer: LeaseObserver,
    /// The Raft term of the last observation.
    term: u64,
    /// Whether the site has its marker, and the lease has been silent since the process started.
    is_verified: bool,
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
        let Some(archive) = self.maintenance.archive.get() else {
            // The station may get an archive later.
            while self.mark_unrecovered_site(site).await.is_err() {
                sleep(MIN_RENEWAL_INTERVAL).await;
            }
            return;
        };
        let interval = archive.get_options().interval;
        let interval = interval.clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL);
        let follow_lease = async {
            loop {
                // The rounds report what is wrong with the archive.
                if let Err(rejection) = self.renew_lease(archive, interval).await {
                    tracing::debug!(%rejection, "cannot renew the archive's lease");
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
        tokio::join!(follow_lease, follow_record);
    }

    pub async fn require_archive_ownership(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        while !self.check_ownership(archive).await? {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn take_over_archive(&self, archive: &Arc<Archive>) -> Result<(), Rejection> {
        require!(
            self.is_leader() || self.has_machine_version(StationState::RELEASE_0_4_VERSION)?,
            UpgradeRequired,
            "until every node of the station has this version, run the command on the leader"
        );
        self.call_leader_and_apply::<()>(LeaderRequest::TakeOverArchive).await?;
        while self.is_contested()? {
            let (end, _) = self.read_ownership_record()?;
            self.append_to_log(&end, encode(&OwnershipRecord::default())).await?;
        }
        // A follower gets its permission from the leader, and a recovery postpones that.
        if !self.is_leader() && self.read_adopted_recovery_epoch().is_err() {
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

    /// Runs on the leader.
    pub async fn confirm_archive_ownership(&self) -> Result<(), Rejection> {
        mark_site(self.get_site()?).await?;
        self.maintenance.archive_ownership.0.lock().observer.forget_renewals();
        Ok(())
    }

    /// Returns whether this node only reads the archive until `realmlog archive take-over`.
    pub fn is_archive_take_over_awaited(&self) -> bool {
        let is_awaited = || {
            let is_marked = self.get_site()?.read_marker() == Some(true);
            Ok::<_, Rejection>(self.is_contested()? || !(is_marked || self.has_permission()?))
        };
        self.maintenance.archive.get().is_some() && is_awaited() == Ok(true)
    }

    /// Returns `false` while the lease is undecided.
    async fn check_ownership(&self, archive: &Arc<Archive>) -> Result<bool, Rejection> {
        require!(!self.is_contested()?, StorageUnavailable, "{CONTESTED_MESSAGE}");
        if self.has_permission()? {
            return Ok(true);
        }
        let (site, state) = (self.get_site()?, self.read_lease_state(archive).await?);
        require!(state != LeaseState::Running, StorageUnavailable, "{CONTESTED_MESSAGE}");
        self.mark_unrecovered_site(site).await?;
        // Whoever starts an archive owns it.
        if site.read_marker() != Some(true)
            && self.read_adopted_recovery_epoch().is_ok()
            && archive.is_unused().await.map_err(convert_archive_error)?
        {
            self.read_authority().await?;
            mark_site(site).await?;
        }
        require!(site.read_marker() == Some(true), StorageUnavailable, "{UNCONFIRMED_MESSAGE}");
        let is_silent = state == LeaseState::Silent;
        self.maintenance.archive_ownership.0.lock().is_verified |= is_silent;
        Ok(is_silent)
    }

    fn has_permission(&self) -> Result<bool, Rejection> {
        let (_, record) = self.read_ownership_record()?;
        let entry = record.instances.get(&self.transport.local_node().index);
        let is_granted = entry == Some(&(self.get_site()?.instance, true));
        Ok((is_granted || self.maintenance.archive_ownership.0.lock().is_verified)
            && !self.has_seen_other_writer()
            && !self.is_contested()?)
    }

    /// A follower cannot tell its leader's renewals from those of another station.
    fn has_seen_other_writer(&self) -> bool {
        let health = self.consensus.get_health();
        let state = self.maintenance.archive_ownership.0.lock();
        health.is_leader() && state.term == health.term && state.observer.is_writer_running()
    }

    fn is_contested(&self) -> Result<bool, Rejection> {
        let (_, record) = self.read_ownership_record()?;
        Ok(record.contested_epoch == Some(self.read_recovery_epoch()?))
    }

    fn read_ownership_record(&self) -> Result<(LogEnd, OwnershipRecord), Rejection> {
        let end = self.read_log_end(RECORD_LOG)?;
        let record = end.last_value.as_ref().map(|value| decode(value)).transpose()?;
        Ok((end, record.unwrap_or_default()))
    }

    /// A new or upgraded node of a station that has never been restored is the real one's.
    async fn mark_unrecovered_site(&self, site: &NodeSite) -> Result<(), Rejection> {
        let is_eligible = || {
            Ok::<_, Rejection>(
                site.read_marker().is_none()
                    && self.read_recovery_epoch()? == KeyEpoch::default()
                    && self.read_ownership_record()?.1.instances.values().all(|(_, it)| !it),
            )
        };
        if is_eligible()? {
            self.read_authority().await?;
            if is_eligible()? {
                mark_site(site).await?;
            }
        }
        Ok(())
    }

    async fn read_lease_state(&self, archive: &Arc<Archive>) -> Result<LeaseState, Rejection> {
        let writer = self.get_site()?.instance;
        let lease = archive.read_lease().await.map_err(convert_archive_error)?;
        let term = self.consensus.get_health().term;
        let mut state = self.maintenance.archive_ownership.0.lock();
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
        if has_permission && site.read_marker() != Some(true) {
            mark_site(site).await?;
        }
        let mut next = record.clone();
        let status = self.consensus.get_status();
        if self.is_contested()? {
            *self.maintenance.archive_ownership.0.lock() = ProcessState::default();
        } else if self.has_seen_other_writer() {
            next = OwnershipRecord { contested_epoch: Some(recovery_epoch), ..Default::default() };
        } else if status.members.len() > 1 {
            next.instances.retain(|index, _| status.has_member(*index));
            next.instances.insert(status.node_index, (site.instance, has_permission));
            next.instances.values_mut().for_each(|(_, is_granted)| *is_granted |= has_permission);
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
}

async fn mark_site(site: &NodeSite) -> Result<(), Rejection> {
    // Concurrent writes would share the temporary file.
    static WRITE_LOCK: Mutex<()> = Mutex::new(());
    let site = site.clone();
    let write = tokio::task::spawn_blocking(move || {
        let _guard = WRITE_LOCK.lock();
        site.write_marker()
    })
    .await;
    write.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
        reject!(StorageUnavailable, "cannot write archive-owner.bin to identity/: {error}")
    })
}
