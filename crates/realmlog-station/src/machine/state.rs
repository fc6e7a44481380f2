//! The replicated state that lives outside the ledger's realms. A checkpoint holds it whole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use parking_lot::RwLock;
use realmlog_core::{ControlState, RealmState, VerifiedCheckpoint};
use realmlog_ledger::{Ledger, LedgerError};
use realmlog_protocol::{
    AuthorityCheckpoint, CommitCertificate, KeyEpoch, OrganizationId, RealmId, Rejection,
    StationIdentity, decode, reject, require,
};
use tokio::sync::watch;

use super::{MarkKind, Openings, RecordKey, SignedCheckpoint};
use crate::generations::HeadLog;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StationState {
    pub control: ControlState,
    /// The highest checkpoint that each other organization has pushed or committed an event at.
    foreign_checkpoints: HashMap<OrganizationId, (KeyEpoch, SignedCheckpoint)>,
    /// Realms that are partly imported or were released, which an entry could fork. Each has the
    /// lowest commit number at which an import can complete it: a mirror that is behind can end in
    /// the transfer that began a tenure which has since ended.
    pub incomplete_realms: BTreeMap<RealmId, u64>,
    /// For each realm transferred here, the former station's certificate, until the next commit.
    pub handoffs: BTreeMap<RealmId, CommitCertificate>,
    /// The number of realms that each organization's signers have created here.
    pub created_realm_counts: BTreeMap<OrganizationId, u64>,
    /// The highest `rules_version` that every replica supports.
    pub rules_version: u32,
    /// Data may be lost. Nothing is signed or ordered until a new key epoch starts recovery.
    pub is_halted: bool,
    pub recovery: Option<Recovery>,
    /// It must stay the last stored field.
    #[borsh(
        serialize_with = "Openings::write_last_field",
        deserialize_with = "Openings::read_last_field"
    )]
    pub openings: Openings,
    /// The realms whose metadata has a [`super::ScheduledSuccession`].
    #[borsh(skip)]
    pub scheduled_realms: BTreeSet<RealmId>,
    /// The highest version whose record has been found in the ledger.
    #[borsh(skip)]
    cached_machine_version: AtomicU32,
    /// The result of [`Self::read_retirement`], once it is known.
    #[borsh(skip)]
    pub(super) cached_retirement: RwLock<Option<Option<(KeyEpoch, KeyEpoch)>>>,
}

/// The progress of a station that is fetching lost commits and revocations from its peers.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recovery {
    /// This organization, and those whose copies have been imported.
    pub reported_organizations: BTreeSet<OrganizationId>,
    /// The operator has accepted that revocations known only to the others are lost.
    pub is_authority_restored: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecoveryProgress {
    OrganizationReported(OrganizationId),
    UnreachableOrganizationsSkipped,
    Completed,
    /// The organization has reported, and has then failed to send content that it may hold.
    OrganizationLost(OrganizationId),
}

impl Recovery {
    /// Returns the state after `progress`, or `None` if that ends the recovery.
    pub fn advance(mut self, progress: RecoveryProgress) -> Option<Self> {
        match progress {
            RecoveryProgress::OrganizationReported(id) => {
                _ = self.reported_organizations.insert(id)
            }
            RecoveryProgress::OrganizationLost(id) => _ = self.reported_organizations.remove(&id),
            RecoveryProgress::UnreachableOrganizationsSkipped => self.is_authority_restored = true,
            RecoveryProgress::Completed => return None,
        }
        Some(self)
    }

    /// Fails while this recovery keeps `realm` closed by the rules of version 0.3.0 and earlier, which
    /// hold until [`super::OpeningUpdate::BeginRecovery`].
    pub fn check_realm_open(
        &self,
        governed: &Ledger,
        control_realm: &RealmId,
        realm: &RealmId,
    ) -> Result<(), Rejection> {
        if MarkKind::Open.has_mark(governed, realm) {
            return Ok(());
        }
        let find_unreported_member = |state: &RealmState| {
            let members = state.list_organizations();
            members.filter(|member| !self.reported_organizations.contains(member)).min().copied()
        };
        if let Some(member) = governed.read_membership(realm, find_unreported_member).flatten() {
            return Err(reject!(
                StationUnavailable,
                "the station is recovering, and organization {member} has not reported its head of realm {realm}"
            ));
        }
        let is_known = match governed.get_head(realm) {
            Some(_) => true,
            None => MarkKind::Lost.has_mark(governed, &HeadLog::truncate_id(realm)),
        };
        require!(
            !(is_known && MarkKind::Open.has_mark(governed, control_realm)),
            StationUnavailable,
            "the station is recovering, and a skipped organization may hold later commits of realm {realm} or a revocation"
        );
        Ok(())
    }
}

impl StationState {
    /// The version of the state machine in which kept checkpoints respect lineages, and refused
    /// entries change nothing. Logs begin in version 1, so that older ones replay to the same commits.
    pub const LINEAGE_VERSION: u32 = 2;
    /// The version that has `Command::PutGenerations` and `RecoveryProgress::OrganizationLost`, and
    /// that stores the redactions of closed realms.
    pub const GENERATION_VERSION: u32 = 3;
    /// The version that has the commands after `Command::CompleteImport`, and the checks that 0.2.0
    /// lacks. Version 4 added the commands from `Command::UpdateArchive` on, and no rule.
    pub const INTEGRITY_VERSION: u32 = 5;
    /// The version that has the commands after `Command::DiscardPartialImport`, and the rules that
    /// 0.3.0 lacks.
    pub const SUCCESSION_VERSION: u32 = 6;
    /// The version that has the commands, stored values and rules that both builds of 0.3.0 lack:
    /// e6fd68b1 supports version 5, and 6391ee76 version 6.
    pub const RELEASE_0_4_VERSION: u32 = 7;
    pub const LATEST_VERSION: u32 = Self::RELEASE_0_4_VERSION;

    pub fn new(organization: OrganizationId) -> Self {
        Self {
            control: ControlState::new(organization),
            foreign_checkpoints: HashMap::default(),
            incomplete_realms: BTreeMap::new(),
            handoffs: BTreeMap::new(),
            created_realm_counts: BTreeMap::new(),
            rules_version: 1,
            is_halted: false,
            recovery: None,
            openings: Openings::default(),
            scheduled_realms: BTreeSet::new(),
            cached_machine_version: AtomicU32::default(),
            cached_retirement: RwLock::default(),
        }
    }

    /// Returns the current identity, or the reason why the station must neither sign nor order.
    pub fn check_operational(&self) -> Result<&StationIdentity, Rejection> {
        require!(
            !self.is_halted,
            AuthorityUnavailable,
            "the station may have lost data and waits for `realmlog station recover`"
        );
        require!(
            self.recovery.as_ref().is_none_or(|recovery| recovery.is_authority_restored),
            AuthorityUnavailable,
            "the station is recovering commits and revocations from its peers"
        );
        self.control.get_identity().ok_or_else(|| {
            reject!(AuthorityUnavailable, "the station has not committed its first key")
        })
    }

    /// Fails while the station's copy of `realm` may lack commits, so that it must not be extended.
    pub fn check_realm_complete(&self, ledger: &Ledger, realm: &RealmId) -> Result<(), Rejection> {
        require!(
            !self.incomplete_realms.contains_key(realm),
            StationUnavailable,
            "this station does not hold the whole log of realm {realm}"
        );
        self.check_recovery_allows(ledger, realm)
    }

    /// Fails while a recovery keeps `realm` closed.
    pub fn check_recovery_allows(&self, ledger: &Ledger, realm: &RealmId) -> Result<(), Rejection> {
        if let Some(opening) = self.openings.realms.get(realm) {
            // The mark stops the realm too, with a final error.
            let is_stopped = || MarkKind::LostTransfer.has_mark(ledger, realm);
            return opening.check_open(realm).or_else(|it| is_stopped().then_some(()).ok_or(it));
        }
        let Some(recovery) = &self.recovery else { return Ok(()) };
        if !self.openings.has_begun {
            let control_realm = self.control.get_organization().derive_control_realm();
            return recovery.check_realm_open(ledger, &control_realm, realm);
        }
        require!(
            ledger.get_head(realm).is_some()
                || !MarkKind::Lost.has_mark(ledger, &HeadLog::truncate_id(realm)),
            StationUnavailable,
            "the station is recovering, and a skipped organization may hold realm {realm}"
        );
        Ok(())
    }

    /// Returns whether a log of `realm` through `commit_number` covers every tenure of this station.
    pub fn covers_own_tenures(&self, realm: &RealmId, commit_number: u64) -> bool {
        self.incomplete_realms.get(realm).is_none_or(|min_number| commit_number >= *min_number)
    }

    pub fn get_key_epoch(&self) -> Option<KeyEpoch> {
        self.control.get_identity().map(|identity| identity.certificate.key_epoch)
    }

    /// Returns the highest checkpoint of `organization` in this state.
    pub fn get_checkpoint(
        &self,
        organization: &OrganizationId,
    ) -> Option<(KeyEpoch, AuthorityCheckpoint)> {
        match *organization == self.control.get_organization() {
            true => Some((self.get_key_epoch()?, self.control.get_checkpoint())),
            false => self
                .foreign_checkpoints
                .get(organization)
                .map(|(key_epoch, signed)| (*key_epoch, *signed.get_checkpoint())),
        }
    }

    pub fn get_foreign_checkpoint(
        &self,
        organization: &OrganizationId,
    ) -> Option<&SignedCheckpoint> {
        self.foreign_checkpoints.get(organization).map(|(_, signed)| signed)
    }

    pub fn count_foreign_revocations(&self) -> u64 {
        self.foreign_checkpoints
            .values()
            .map(|(_, signed)| signed.get_checkpoint().revocation_count)
            .sum()
    }

    /// Returns by how many entries the log of `checkpoint` is longer than the one in this state.
    pub fn count_new_revocations(&self, checkpoint: &AuthorityCheckpoint) -> u64 {
        let known = self.get_checkpoint(&checkpoint.organization);
        checkpoint
            .revocation_count
            .saturating_sub(known.map_or(0, |(_, known)| known.revocation_count))
    }

    /// Returns whether this state holds a checkpoint that ranks at least as high as `checkpoint`.
    /// That says nothing about `checkpoint` if their lineages conflict.
    pub fn reaches_rank(&self, checkpoint: &VerifiedCheckpoint) -> bool {
        let known = self.get_checkpoint(&checkpoint.get_checkpoint().organization);
        known.is_some_and(|(key_epoch, known)| {
            (key_epoch, known.revocation_count) >= compute_rank(checkpoint)
        })
    }

    /// Replaces the checkpoint of another organization.
    pub fn keep_checkpoint(&mut self, checkpoint: &VerifiedCheckpoint, signed: SignedCheckpoint) {
        let organization = checkpoint.get_checkpoint().organization;
        if organization != self.control.get_organization() {
            self.foreign_checkpoints
                .insert(organization, (checkpoint.get_station().key_epoch, signed));
        }
    }

    /// Returns whether the log has enabled `version` of the state machine. `ledger` is the governed one.
    pub fn has_machine_version(&self, ledger: &Ledger, version: u32) -> Result<bool, LedgerError> {
        let cached = &self.cached_machine_version;
        if cached.load(Ordering::Relaxed) < version
            && RecordKey::MachineVersion(version).read_value(ledger)?.is_some()
        {
            cached.fetch_max(version, Ordering::Relaxed);
        }
        Ok(cached.load(Ordering::Relaxed) >= version)
    }

    /// Returns the value of [`RecordKey::Retirement`]. `ledger` is the governed one.
    pub fn read_retirement(
        &self,
        ledger: &Ledger,
    ) -> Result<Option<(KeyEpoch, KeyEpoch)>, LedgerError> {
        if let Some(retirement) = *self.cached_retirement.read() {
            return Ok(retirement);
        }
        let stored = RecordKey::Retirement.read_value(ledger)?.and_then(|it| decode(&it).ok());
        Ok(*self.cached_retirement.write().get_or_insert(stored))
    }

    pub fn enable_rules_version(&mut self, version: u32) {
        self.rules_version = self.rules_version.max(version);
    }

    pub fn halt(&mut self, max_key_epoch: Option<KeyEpoch>) {
        if max_key_epoch.is_none() || self.get_key_epoch() <= max_key_epoch {
            self.is_halted = true;
            self.recovery = None;
            self.openings.end_recovery();
        }
    }

    pub fn advance_recovery(&mut self, progress: RecoveryProgress) {
        self.recovery = self.recovery.take().and_then(|recovery| recovery.advance(progress));
        if matches!(progress, RecoveryProgress::Completed) {
            self.openings.end_recovery();
        }
    }
}

/// Returns the value by which the checkpoints of one lineage are ordered.
pub(crate) fn compute_rank(checkpoint: &VerifiedCheckpoint) -> (KeyEpoch, u64) {
    (checkpoint.get_station().key_epoch, checkpoint.get_checkpoint().revocation_count)
}

/// The applied state, which only the state machine changes, and notifications of its changes.
pub(crate) struct SharedState {
    pub state: RwLock<StationState>,
    pub revocation_count: watch::Sender<u64>,
    pub mode: watch::Sender<Mode>,
    /// The sequencer's driver sets it. It selects threads, and no state depends on it.
    pub is_event_loop_busy: AtomicBool,
}

/// The rarely changing part of [`StationState`] to which background tasks react.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Mode {
    pub key_epoch: Option<KeyEpoch>,
    pub is_halted: bool,
    pub is_recovering: bool,
    pub is_operational: bool,
    pub has_openings: bool,
}

impl Mode {
    /// Returns whether the station signs and lacks no data.
    pub fn is_whole(&self) -> bool {
        self.is_operational && !self.is_recovering
    }
}

impl SharedState {
    pub fn new(organization: OrganizationId) -> Self {
        Self {
            state: RwLock::new(StationState::new(organization)),
            revocation_count: watch::Sender::default(),
            mode: watch::Sender::default(),
            is_event_loop_busy: AtomicBool::new(false),
        }
    }

    /// Returns the size of the largest job for the event loop, which is `limit` unless that is busy.
    pub fn scale_inline_limit(&self, limit: usize) -> usize {
        if self.is_event_loop_busy.load(Ordering::Relaxed) { limit / 8 } else { limit }
    }

    pub(super) fn publish_changes(&self) {
        let state = self.state.read();
        let revocation_count = state.control.get_checkpoint().revocation_count;
        let mode = Mode {
            key_epoch: state.get_key_epoch(),
            is_halted: state.is_halted,
            is_recovering: state.recovery.is_some(),
            is_operational: state.check_operational().is_ok(),
            has_openings: !state.openings.realms.is_empty(),
        };
        drop(state);
        publish_if_changed(&self.revocation_count, revocation_count);
        publish_if_changed(&self.mode, mode);
    }
}

fn publish_if_changed<T: Copy + PartialEq>(sender: &watch::Sender<T>, value: T) {
    sender.send_if_modified(|current| std::mem::replace(current, value) != value);
}
