//! The first step of a recovery: it takes back what the station archived after the restored state.
//!
//! The archive comes before the peers, because they may hold only the commits that follow it.

mod evidence_salvage;
mod interrupted_uploads;
mod rewrite;
mod unknown_generations;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::Mutex;
use realmlog_archive::{ArchiveError, Catalog, DamageSkip, LaterVolume, Recoverer, SkippedErrors};
use realmlog_consensus::Priority;
use realmlog_protocol::{
    AuthorityCheckpoint, Entry, ErrorCode, EvidenceId, EvidenceObject, GrantId, KeyEpoch, RealmId,
    Rejection, decode, encode, reject, require,
};

use self::evidence_salvage::EvidenceSalvage;
use super::importer::Importer;
use crate::errors::{convert_archive_error, convert_ledger_error};
use crate::leader_requests::LeaderRequest;
use crate::machine::{
    ArchiveStep, Command, MarkKind, Proposal, RecordKey, StationState, read_last_recovery,
};
use crate::node::Node;
use crate::{AdoptionStatus, Station};

/// The size at which a proposal takes no further run.
const PROPOSAL_BYTES: usize = 1 << 20;
/// The value of [`ArchiveStep::Finished`] if the operator has skipped an unreachable store. Any other
/// value is that of [`Node::encode_unimported_uploads`].
const STORE_SKIPPED: &[u8] = &[1];
/// Applies if [`ArchiveStep::DamageSkipped`] has an empty value in place of a read timeout.
const DEFAULT_READ_TIMEOUT_SECONDS: u32 = 60;
/// No policy comes if neither the backup nor the archive has the start of retention.
const RETENTION_POLICY_TIMEOUT: Duration = Duration::from_secs(2);

/// What the operator of a recovery has given up.
#[derive(Default)]
pub(super) struct ArchiveSkip {
    pub damage: Option<DamageSkip>,
    /// Whether that includes the intact objects, while the store is unreachable.
    pub includes_store: bool,
}

/// What this node knows of its attempts as the leader.
#[derive(Default)]
pub(crate) struct AdoptionProgress(Mutex<Progress>);

#[derive(Default)]
struct Progress {
    remaining_volume_count: u64,
    /// Of the last attempt.
    failure: Option<Failure>,
    /// When the consecutive failures of the whole store began.
    outage_start_time: Option<Instant>,
    /// Those of the recovery under this key epoch.
    skipped_errors: (Option<KeyEpoch>, Arc<SkippedErrors>),
}

#[derive(Clone)]
enum Failure {
    Archive(ArchiveError),
    Station(Rejection),
}

impl From<ArchiveError> for Failure {
    fn from(error: ArchiveError) -> Self {
        Self::Archive(error)
    }
}

impl From<Rejection> for Failure {
    fn from(rejection: Rejection) -> Self {
        Self::Station(rejection)
    }
}

impl Failure {
    fn is_store_unreachable(&self) -> bool {
        matches!(self, Self::Archive(ArchiveError::Unreachable(_)))
    }

    fn into_rejection(self) -> Rejection {
        match self {
            Self::Archive(error) => convert_archive_error(error),
            Self::Station(rejection) => rejection,
        }
    }
}

impl Station {
    /// Lets a recovery go on without the damaged volumes or, if it is unreachable, without the archive.
    /// An inaccessible object counts as damaged once its reads have failed for `read_timeout_seconds`.
    pub async fn skip_archive_failure(
        &self,
        read_timeout_seconds: Option<u32>,
    ) -> Result<(), Rejection> {
        let request = match read_timeout_seconds {
            Some(read_timeout_seconds) => {
                LeaderRequest::SkipArchiveFailureWithTimeout { read_timeout_seconds }
            }
            None => LeaderRequest::SkipArchiveFailure,
        };
        self.node.call_leader(request).await
    }
}

impl Node {
    /// A recovery keeps the key epoch in which the station began to sign again, also after a rotation.
    fn get_step_key(&self, step: ArchiveStep) -> Result<RecordKey, Rejection> {
        let (current_epoch, is_operational) = {
            let state = self.read_state();
            (state.get_key_epoch().unwrap_or_default(), state.check_operational().is_ok())
        };
        let last_recovery =
            read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        let key_epoch = last_recovery
            .filter(|_| is_operational)
            .map_or(current_epoch, |(key_epoch, _)| key_epoch);
        Ok(RecordKey::ArchiveRecovery(key_epoch, step))
    }

    /// Reads the operator's decision in the current or else the last recovery.
    pub(super) fn read_archive_skip(&self) -> Result<ArchiveSkip, Rejection> {
        let read_step = |step| {
            self.get_step_key(step)?
                .read_value(&self.ledgers.governed)
                .map_err(convert_ledger_error)
        };
        let includes_store = read_step(ArchiveStep::Finished)?.as_deref() == Some(STORE_SKIPPED)
            || read_step(ArchiveStep::SearchSkipped)?.is_some();
        let value = read_step(ArchiveStep::DamageSkipped)?.or(includes_store.then(Bytes::new));
        let damage = value.map(|value| {
            let seconds = decode(&value).unwrap_or(DEFAULT_READ_TIMEOUT_SECONDS);
            let read_timeout = Duration::from_secs(seconds.into());
            DamageSkip { read_timeout, errors: self.get_skipped_errors() }
        });
        Ok(ArchiveSkip { damage, includes_store })
    }

    /// Returns the errors that this node has skipped in the current key epoch.
    pub fn get_skipped_errors(&self) -> Arc<SkippedErrors> {
        let key_epoch = self.read_state().get_key_epoch();
        let skipped_errors = &mut self.maintenance.adoption.0.lock().skipped_errors;
        if skipped_errors.0 != key_epoch {
            *skipped_errors = (key_epoch, Arc::default());
        }
        skipped_errors.1.clone()
    }

    fn has_record(&self, key: RecordKey) -> Result<bool, Rejection> {
        Ok(key.read_value(&self.ledgers.governed).map_err(convert_ledger_error)?.is_some())
    }

    async fn put_record(&self, key: RecordKey, value: &[u8]) -> Result<(), Rejection> {
        self.replicate_command(
            Command::PutRecords(vec![(key, Bytes::copy_from_slice(value))]),
            Priority::High,
        )
        .await
        .map(drop)
    }

    /// Returns whether the station does not sign yet, and its recovery has not read all of the archive.
    pub fn is_history_provisional(&self) -> Result<bool, Rejection> {
        let is_operational = self.read_state().check_operational().is_ok();
        Ok(!is_operational
            && (self.require_adopted_archive().is_err()
                || self.read_archive_skip()?.damage.is_some()))
    }

    /// Fails while a recovery has yet to read the archive.
    pub fn require_adopted_archive(&self) -> Result<(), Rejection> {
        // `advance_recovery` restores the authority only after the adoption.
        let is_recovering =
            self.read_state().recovery.as_ref().is_some_and(|it| !it.is_authority_restored);
        require!(
            !is_recovering
                || (self.maintenance.archive.get().is_none()
                    && Catalog::read(&self.ledgers.governed).volume_count == 0)
                || self.has_record(self.get_step_key(ArchiveStep::Finished)?)?,
            AuthorityUnavailable,
            "the station is recovering commits and revocations from its archive"
        );
        Ok(())
    }

    pub fn get_adoption_status(&self) -> Option<AdoptionStatus> {
        self.require_adopted_archive().err()?;
        if !self.is_leader() {
            return Some(AdoptionStatus::default());
        }
        let progress = self.maintenance.adoption.0.lock();
        Some(AdoptionStatus {
            remaining_volume_count: progress.remaining_volume_count,
            error: progress.failure.clone().map(|failure| failure.into_rejection().message),
        })
    }

    pub async fn skip_archive_failure(
        &self,
        read_timeout_seconds: Option<u32>,
    ) -> Result<(), Rejection> {
        if let Some(Failure::Archive(error @ ArchiveError::LaterKeyEpoch { .. })) =
            &self.maintenance.adoption.0.lock().failure
        {
            return Err(reject!(InvalidRequest, "{error}"));
        }
        let timeout = Duration::from_secs(read_timeout_seconds.unwrap_or(0).into());
        let outage_start_time = self.maintenance.adoption.0.lock().outage_start_time;
        let value = read_timeout_seconds.as_ref().map(encode).unwrap_or_default();
        self.put_record(self.get_step_key(ArchiveStep::DamageSkipped)?, &value).await?;
        // The operator may have waited for another failure than this outage.
        if outage_start_time.is_some_and(|time| time.elapsed() >= timeout) {
            self.put_record(self.get_step_key(ArchiveStep::Finished)?, STORE_SKIPPED).await?;
        }
        if self.maintenance.archive_gaps.has_outage_lasted(timeout)
            && self.has_machine_version(StationState::INTEGRITY_VERSION)?
        {
            self.put_record(self.get_step_key(ArchiveStep::SearchSkipped)?, &[]).await?;
        }
        self.maintenance.request_work();
        Ok(())
    }

    pub(super) async fn adopt_archive(&self) -> Result<(), Rejection> {
        if self.require_adopted_archive().is_ok() {
            return Ok(());
        }
        let failure = self.import_later_volumes().await.err();
        // The server sets the policy once the archive is read, and imports from members need it.
        let deadline = Instant::now() + RETENTION_POLICY_TIMEOUT;
        while failure.is_none()
            && self.ledgers.governed.is_retention_start_pending()
            && Instant::now() < deadline
        {
            tokio::time::sleep(RETENTION_POLICY_TIMEOUT / 100).await;
        }
        let mut progress = self.maintenance.adoption.0.lock();
        let start_time = progress.outage_start_time.unwrap_or_else(Instant::now);
        progress.outage_start_time =
            failure.as_ref().is_some_and(Failure::is_store_unreachable).then_some(start_time);
        progress.failure.clone_from(&failure);
        failure.map_or(Ok(()), |failure| Err(failure.into_rejection()))
    }

    fn build_recoverer(&self, skip: Option<DamageSkip>) -> Result<Recoverer, Rejection> {
        let identity = self.read_state().control.get_identity().cloned();
        Ok(Recoverer {
            identity: identity.expect("a key's commit starts a recovery"),
            min_key_epoch: self.read_halt_key_epoch()?,
            secret: self.read_archive_secret()?,
            has_own_volumes: self.has_record(self.get_step_key(ArchiveStep::RewriteStarted)?)?,
            skip,
        })
    }

    async fn import_later_volumes(&self) -> Result<(), Failure> {
        let archive = self.maintenance.archive.get();
        let archive = archive.ok_or_else(|| {
            ArchiveError::Unreachable("node.toml has no [archive] table".to_owned())
        })?;
        let skip = self.read_archive_skip()?.damage;
        let recoverer = self.build_recoverer(skip.clone())?;
        let key_epoch = recoverer.identity.certificate.key_epoch;
        // Skipped damage and a replaced key must not count toward the duration of a later failure.
        self.maintenance.adoption.0.lock().failure.take_if(|failure| match failure {
            Failure::Archive(ArchiveError::Damaged { .. }) => skip.is_some(),
            Failure::Archive(ArchiveError::LaterKeyEpoch { own_epoch, .. }) => {
                *own_epoch != key_epoch
            }
            _ => false,
        });
        let mut adoption = archive.begin_adoption(recoverer).await?;
        // The store answers, so a skip must no longer give up the whole archive.
        {
            let mut progress = self.maintenance.adoption.0.lock();
            progress.failure.take_if(|failure| failure.is_store_unreachable());
            progress.outage_start_time = None;
        }
        let (volume_count, mut listed_count) = (adoption.count_remaining_volumes(), 0);
        let mut importer = Importer::new(self);
        let mut salvage = EvidenceSalvage::new(adoption.begin_evidence_search());
        let (mut claims, mut uploads) = (Vec::new(), Vec::new());
        while let Some(mut volume) = adoption.read_next_volume().await? {
            self.wait_for_content_room(0).await;
            if volume.checkpoint.is_none() {
                self.mark_unknown_generations(&volume).await?;
            }
            if skip.is_some() {
                salvage.complete_volume(self, &mut volume).await?;
            }
            let copied_bodies = std::mem::take(&mut volume.copied_bodies);
            uploads.extend(interrupted_uploads::list_uploaded_realms(&volume));
            match volume.interrupted_epoch.filter(|_| skip.is_none()) {
                Some(key_epoch) => claims.extend(
                    self.import_interrupted_upload(volume, key_epoch, &mut importer).await?,
                ),
                None => self.import_volume(volume, skip.as_ref(), &mut importer).await?,
            }
            if let Some(update) = adoption.prepare_listing().await? {
                self.replicate_command(Command::UpdateArchive(Box::new(update)), Priority::High)
                    .await?;
                listed_count += 1;
            } else {
                for (realm, bodies) in copied_bodies {
                    self.rewrite_bodies(archive, realm, bodies, skip.as_ref()).await?;
                }
                // The remaining volumes may fit without it.
                if self.ledgers.governed.is_disk_short()
                    && let Err(rejection) = self.rewrite_commits(archive).await
                {
                    tracing::warn!(%rejection, "cannot archive the imported commits again");
                }
            }
            let mut progress = self.maintenance.adoption.0.lock();
            progress.remaining_volume_count = adoption.count_remaining_volumes();
            // A retry reads the unlisted volumes again, which is no progress.
            progress.failure.take_if(|_| listed_count > 0);
        }
        self.claim_unimported_commits(claims).await?;
        tracing::info!(volume_count, listed_count, "the station has recovered from its archive");
        let value = self.encode_unimported_uploads(uploads);
        Ok(self
            .put_record(RecordKey::ArchiveRecovery(key_epoch, ArchiveStep::Finished), &value)
            .await?)
    }

    /// Lists, for each own key, the checkpoint with the longest log that an admission in `runs` names.
    fn list_admission_checkpoints(
        &self,
        runs: &[realmlog_archive::ArchivedRun],
    ) -> Vec<AuthorityCheckpoint> {
        let entries = runs.iter().flat_map(|run| &run.run.commits).flat_map(|it| &it.entries);
        let mut checkpoints = Vec::from_iter(entries.map(|entry| entry.admission.checkpoint));
        checkpoints.retain(|checkpoint| checkpoint.organization == self.organization);
        checkpoints
            .sort_by_key(|it| (it.station_certificate, std::cmp::Reverse(it.revocation_count)));
        checkpoints.dedup_by_key(|it| it.station_certificate);
        checkpoints
    }

    async fn import_volume(
        &self,
        volume: LaterVolume,
        skip: Option<&DamageSkip>,
        importer: &mut Importer<'_>,
    ) -> Result<(), Rejection> {
        let known_realms = self.list_known_generations(&volume);
        let LaterVolume {
            checkpoint,
            evidence,
            grants,
            mut generations,
            mut runs,
            closed_redactions,
            annotations,
            late_bodies,
            is_supplement,
            ..
        } = volume;
        let tolerate = |result: Result<(), Rejection>| match (result, skip) {
            (Err(rejection), Some(skip)) if is_gap(&rejection) => {
                skip.errors.record_error(rejection.message);
                Ok(())
            }
            (result, _) => result,
        };
        if let (None, Some(skip)) = (checkpoint, skip) {
            skip.errors.record_error(
                "the grants and the closed realms' redactions in a lost manifest; repeat those that no member returns",
            );
        }
        let checkpoints =
            checkpoint.map_or_else(|| self.list_admission_checkpoints(&runs), |it| vec![it]);
        let revocations = Vec::from_iter(
            checkpoints.into_iter().map(|it| (it, list_revoked_grants(&it, &evidence))),
        );
        for evidence in split_by_size(self.select_importable_evidence(evidence)?) {
            self.replicate(Proposal::from_evidence(evidence), Vec::new(), Priority::Normal).await?;
        }
        self.recover_annotations(annotations).await?;
        // Before the revocations, which may include the administrator who has enrolled a person.
        self.recover_grants(grants).await?;
        for (checkpoint, revoked_grants) in revocations {
            let Err(rejection) = self.recover_checkpoint(&checkpoint).await else { continue };
            tolerate(Err(rejection))?;
            // The manifest's signature authenticates the entries after a gap in the revocation log.
            for grants in split_by_size(revoked_grants) {
                self.replicate_command(Command::RecoverRevocations(grants), Priority::High).await?;
            }
        }
        // Tokens of the generations that the backup lacks must not become valid again.
        generations.retain(|(realm, generation)| {
            let known = self.get_generation(realm);
            known.is_original() || generation.first_commit < known.first_commit
        });
        if !generations.is_empty() {
            self.replicate_command(Command::PutGenerations(generations), Priority::High).await?;
        }
        self.remove_marks(MarkKind::UnknownGeneration, known_realms).await?;
        for (realm, bodies) in late_bodies {
            self.import_bodies(realm, bodies).await?;
        }
        self.remove_released_runs(&mut runs, is_supplement);
        let end_numbers = BTreeMap::from_iter(
            runs.iter().map(|it| (it.run.realm, it.run.first_number + it.run.commits.len() as u64)),
        );
        importer.import_from_archive(runs, tolerate).await?;
        for (realm, end_number) in end_numbers {
            let commit_count = self.ledgers.governed.get_commit_count(&realm);
            if let Some(skip) = skip.filter(|_| commit_count < end_number) {
                skip.errors.record_error(format!(
                    "the archived commits of realm {realm} from number {commit_count} on, which are lost unless a member holds them"
                ));
            }
        }
        for entries in split_by_size(self.select_importable_redactions(closed_redactions, skip)?) {
            require!(
                self.has_machine_version(StationState::INTEGRITY_VERSION)?,
                UpgradeRequired,
                "the archived redactions return once every node of the station has reported this version"
            );
            self.replicate_command(Command::ImportClosedRedactions(entries), Priority::Normal)
                .await?;
        }
        Ok(())
    }

    /// An upload that a transfer overtook can hold commits of a realm that has been released. So can an
    /// earlier recovery's supplement. A realm that has returned begins again at commit 0.
    fn remove_released_runs(
        &self,
        runs: &mut Vec<realmlog_archive::ArchivedRun>,
        is_supplement: bool,
    ) {
        let is_released = |realm: &RealmId| {
            self.ledgers.governed.get_head(realm).is_none()
                && self.read_state().incomplete_realms.contains_key(realm)
        };
        let mut released_realms = Vec::new();
        for runs in runs.chunk_by(|left, right| left.run.realm == right.run.realm) {
            let run = &runs[0].run;
            released_realms.extend(
                ((run.first_number > 0 || is_supplement) && is_released(&run.realm))
                    .then_some(run.realm),
            );
        }
        runs.retain(|run| !released_realms.contains(&run.run.realm));
    }

    /// Leaves out the redactions of released realms, and those whose close or evidence has been skipped.
    fn select_importable_redactions(
        &self,
        mut entries: Vec<Entry>,
        skip: Option<&DamageSkip>,
    ) -> Result<Vec<Entry>, Rejection> {
        let (governed, mut selected) = (&self.ledgers.governed, Vec::new());
        entries.retain(|entry| governed.get_head(&entry.event.realm).is_some());
        for entry in entries {
            let (realm, ids) = (entry.event.realm, Vec::from_iter(entry.list_evidence_ids()));
            if governed.is_closed(&realm) == Some(true)
                && governed.list_missing_evidence(&ids).map_err(convert_ledger_error)?.is_empty()
            {
                selected.push(entry);
                continue;
            }
            let message =
                format!("a redaction of realm {realm} lacks its evidence or the realm's close");
            skip.ok_or_else(|| reject!(Diverged, "{message}"))?.errors.record_error(message);
        }
        Ok(selected)
    }

    /// Leaves out what the ledger holds, and what depends on the evidence of a skipped volume.
    fn select_importable_evidence(
        &self,
        mut objects: Vec<EvidenceObject>,
    ) -> Result<Vec<EvidenceObject>, Rejection> {
        let (mut new_ids, mut error) = (HashSet::default(), None);
        let mut is_stored = |id: &EvidenceId| {
            self.ledgers.governed.has_evidence(id).map_err(|cause| error = Some(cause)) == Ok(true)
        };
        objects.retain(|object| {
            let id = object.compute_id();
            !is_stored(&id)
                && object.list_dependencies().all(|id| new_ids.contains(&id) || is_stored(&id))
                && new_ids.insert(id)
        });
        error.map_or(Ok(objects), |error| Err(convert_ledger_error(error)))
    }
}

/// Lists, in log order, the grants of the last entries of the log of `checkpoint` that `evidence` has.
fn list_revoked_grants(
    checkpoint: &AuthorityCheckpoint,
    evidence: &[EvidenceObject],
) -> Vec<GrantId> {
    let (mut grants, mut next_id) = (Vec::new(), checkpoint.revocation_hash);
    for object in evidence.iter().rev() {
        if let EvidenceObject::Revocation(entry) = object
            && object.compute_id() == next_id
        {
            grants.push(entry.grant);
            next_id = entry.previous;
        }
    }
    grants.reverse();
    grants
}

/// Returns whether `rejection` says that commits or evidence before the imported ones are missing.
fn is_gap(rejection: &Rejection) -> bool {
    matches!(rejection.code, ErrorCode::Diverged | ErrorCode::UnknownEvidence)
}

/// Splits `items` into lists that each fill one proposal.
pub(super) fn split_by_size<T: BorshSerialize>(items: Vec<T>) -> Vec<Vec<T>> {
    let (mut lists, mut byte_count) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let length = borsh::object_length(&item).unwrap_or(0);
        match lists.last_mut().filter(|_| byte_count + length <= PROPOSAL_BYTES) {
            Some(list) => list.push(item),
            None => {
                lists.push(vec![item]);
                byte_count = 0;
            }
        }
        byte_count += length;
    }
    lists
}
