//! Append-only logs of annotations, whose last value is one of the station's settings.

use bytes::Bytes;
use realmlog_archive::Annotation;
use realmlog_consensus::Priority;
use realmlog_protocol::{Domain, ErrorCode, Hash, KeyEpoch, Rejection, require};

use crate::Station;
use crate::control::check_annotation_limits;
use crate::errors::{convert_consensus_error, convert_ledger_error};
use crate::leader_requests::LeaderRequest;
use crate::machine::{Command, Proposal, RecordKey, StationState, read_last_recovery};
use crate::node::Node;

/// The name of a log.
#[derive(Clone, Copy)]
pub struct AnnotationLog(pub &'static str);

impl AnnotationLog {
    fn compute_key(self, index: u32) -> Hash {
        Domain::StateKey.hash(&(self.0, index))
    }
}

/// The end of a log in one node's applied state.
pub struct LogEnd {
    log: AnnotationLog,
    value_count: u32,
    /// `None` if the log is empty.
    pub last_value: Option<Bytes>,
}

impl LogEnd {
    fn build_annotation(&self, value: Vec<u8>) -> Annotation {
        Annotation {
            key: self.log.compute_key(self.value_count),
            previous_key: self.value_count.checked_sub(1).map(|index| self.log.compute_key(index)),
            value: value.into(),
        }
    }
}

impl Station {
    /// Reads the end of `log`, with a number of lookups that is logarithmic in its length.
    pub fn read_log_end(&self, log: AnnotationLog) -> Result<LogEnd, Rejection> {
        self.node.read_log_end(log)
    }

    /// Reads the value at `index` of `log`, or `None` beyond its end.
    pub fn read_log_value(
        &self,
        log: AnnotationLog,
        index: u32,
    ) -> Result<Option<Bytes>, Rejection> {
        let key = RecordKey::Annotation(log.compute_key(index));
        key.read_value(&self.node.ledgers.governed).map_err(convert_ledger_error)
    }

    /// Appends `value`, unless the log has grown beyond `end`. It passes on a full disk, which a setting
    /// may relieve. On return this node has applied the value that follows `end`.
    pub async fn append_to_log(&self, end: &LogEnd, value: Vec<u8>) -> Result<(), Rejection> {
        self.node.append_to_log(end, value).await
    }

    /// Like [`Self::append_to_log`], but leaves station time as it is, which a start with a wrong clock
    /// would otherwise advance for good. A leader of release 0.3.0 refuses it.
    pub async fn append_without_time(&self, end: &LogEnd, value: Vec<u8>) -> Result<(), Rejection> {
        if !self.node.has_machine_version(StationState::SUCCESSION_VERSION)? {
            return self.append_to_log(end, value).await;
        }
        let request = LeaderRequest::WriteAnnotationInReserve(end.build_annotation(value));
        self.node.call_leader_and_apply(request).await
    }

    /// Returns the key epoch of the station's current or last recovery, or zero without one. Fails while
    /// the station is halted or the archive may hold annotations that it lacks.
    pub fn read_adopted_recovery_epoch(&self) -> Result<KeyEpoch, Rejection> {
        self.node.read_adopted_recovery_epoch()
    }
}

impl Node {
    /// Returns the key epoch of the station's current or last recovery, or zero without one.
    pub fn read_recovery_epoch(&self) -> Result<KeyEpoch, Rejection> {
        let state = self.read_state();
        let recovering_epoch = state.recovery.as_ref().and(state.get_key_epoch());
        let is_signing = state.check_operational().is_ok();
        drop(state);
        let last = read_last_recovery(&self.ledgers.governed).map_err(convert_ledger_error)?;
        let last_epoch = last.map(|(key_epoch, _)| key_epoch).unwrap_or_default();
        let Some(recovering_epoch) = recovering_epoch else { return Ok(last_epoch) };
        // A recovery is recorded once the station signs. A key rotation before its end changes nothing.
        let is_recorded = is_signing && last_epoch > self.read_halt_key_epoch()?;
        Ok(if is_recorded { last_epoch } else { recovering_epoch })
    }

    pub fn read_adopted_recovery_epoch(&self) -> Result<KeyEpoch, Rejection> {
        let recovery_epoch = self.read_recovery_epoch()?;
        let state = self.read_state();
        if state.is_halted || state.recovery.is_none() {
            state.check_operational()?;
        }
        drop(state);
        self.require_adopted_archive().map(|()| recovery_epoch)
    }

    pub fn read_log_end(&self, log: AnnotationLog) -> Result<LogEnd, Rejection> {
        let mut end = LogEnd { log, value_count: 0, last_value: None };
        let (mut step, mut is_growing) = (1u32, true);
        while step > 0 {
            let value_count = end.value_count.saturating_add(step);
            let key = RecordKey::Annotation(log.compute_key(value_count - 1));
            match key.read_value(&self.ledgers.governed).map_err(convert_ledger_error)? {
                None => is_growing = false,
                last_value => end = LogEnd { log, value_count, last_value },
            }
            step = if is_growing { step << 1 } else { step >> 1 };
        }
        Ok(end)
    }

    pub async fn append_to_log(&self, end: &LogEnd, value: Vec<u8>) -> Result<(), Rejection> {
        let annotation = end.build_annotation(value);
        match self.write_annotations(vec![annotation.clone()]).await {
            Err(rejection) if rejection.code == ErrorCode::StorageUnavailable => {
                let request = LeaderRequest::WriteAnnotationInReserve(annotation);
                self.call_leader_and_apply(request).await
            }
            result => result,
        }
    }

    pub async fn write_annotations(&self, annotations: Vec<Annotation>) -> Result<(), Rejection> {
        check_annotation_limits(&annotations)?;
        let request = match self.has_machine_version(StationState::SUCCESSION_VERSION)? {
            true => LeaderRequest::WriteAnnotations(annotations),
            false => LeaderRequest::WriteUnloggedAnnotations(
                annotations.into_iter().map(|it| (it.key, it.value)).collect(),
            ),
        };
        self.call_leader_and_apply(request).await
    }

    pub async fn commit_annotation_in_reserve(
        &self,
        annotation: Annotation,
    ) -> Result<(), Rejection> {
        let annotations = vec![annotation];
        check_annotation_limits(&annotations)?;
        require!(
            self.has_machine_version(StationState::SUCCESSION_VERSION)?,
            UpgradeRequired,
            "a full station changes its settings once every node has reported this version"
        );
        let payload = Proposal::from(Command::PutAnnotations(annotations)).encode_with_entries(&[]);
        let result =
            self.proposer.propose_without_time(payload, Priority::High, Default::default());
        result.await.map_err(convert_consensus_error)?.map(drop)
    }
}
