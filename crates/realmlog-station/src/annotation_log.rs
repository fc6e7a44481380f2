//! Append-only logs of annotations, whose last value is one of the station's settings.

use bytes::Bytes;
use realmlog_archive::Annotation;
use realmlog_consensus::Priority;
use realmlog_protocol::{Domain, ErrorCode, Hash, Rejection, require};

use crate::Station;
use crate::control::check_annotation_limits;
use crate::leader_requests::LeaderRequest;
use crate::machine::{Command, StationState};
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

impl Station {
    /// Reads the end of `log`, with a number of lookups that is logarithmic in its length.
    pub fn read_log_end(&self, log: AnnotationLog) -> Result<LogEnd, Rejection> {
        let mut end = LogEnd { log, value_count: 0, last_value: None };
        let (mut step, mut is_growing) = (1u32, true);
        while step > 0 {
            let value_count = end.value_count.saturating_add(step);
            match self.read_annotation(&log.compute_key(value_count - 1))? {
                None => is_growing = false,
                last_value => end = LogEnd { log, value_count, last_value },
            }
            step = if is_growing { step << 1 } else { step >> 1 };
        }
        Ok(end)
    }

    /// Appends `value`, unless the log has grown beyond `end`. It passes on a full disk, which a setting
    /// may relieve. On return this node has applied the value that follows `end`.
    pub async fn append_to_log(&self, end: &LogEnd, value: Vec<u8>) -> Result<(), Rejection> {
        let annotation = Annotation {
            key: end.log.compute_key(end.value_count),
            previous_key: end.value_count.checked_sub(1).map(|index| end.log.compute_key(index)),
            value: value.into(),
        };
        match self.write_annotations(vec![annotation.clone()]).await {
            Err(rejection) if rejection.code == ErrorCode::StorageUnavailable => {
                let request = LeaderRequest::WriteAnnotationInReserve(annotation);
                self.node.call_leader_and_apply(request).await
            }
            result => result,
        }
    }
}

impl Node {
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
        self.replicate_command(Command::PutAnnotations(annotations), Priority::High).await.map(drop)
    }
}
