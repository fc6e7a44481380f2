//! Writes annotations, such as labels and acceptances, to the archive, and stores them again in a recovery.

use realmlog_archive::Annotation;
use realmlog_consensus::Priority;
use realmlog_protocol::{Rejection, decode, require};

use super::archive_adoption::split_by_size;
use crate::errors::convert_ledger_error;
use crate::machine::{Command, RecordKey, StationState, read_annotation_batch};
use crate::node::Node;

/// A round takes whole batches until it has this many annotations. Each has at most 1 KiB.
const MAX_ANNOTATIONS_PER_ROUND: usize = 16_384;

/// The first annotations that no listed volume holds.
#[derive(Default)]
pub(crate) struct AnnotationListing {
    pub annotations: Vec<Annotation>,
    /// The number of batches through them, or `None` without annotations.
    pub batch_count: Option<u32>,
    pub has_backlog: bool,
}

impl Node {
    pub fn list_new_annotations(&self) -> Result<AnnotationListing, Rejection> {
        let ledger = &self.ledgers.governed;
        let value = RecordKey::ArchivedAnnotationBatchCount
            .read_value(ledger)
            .map_err(convert_ledger_error)?;
        let mut batch_count = value.map_or(Ok(0), |value| decode(&value))?;
        let mut annotations = Vec::new();
        while annotations.len() < MAX_ANNOTATIONS_PER_ROUND
            && let Some(batch) =
                read_annotation_batch(ledger, batch_count).map_err(convert_ledger_error)?
        {
            annotations.extend(batch);
            batch_count += 1;
        }
        let batch_count = (!annotations.is_empty()).then_some(batch_count);
        let has_backlog = annotations.len() >= MAX_ANNOTATIONS_PER_ROUND;
        Ok(AnnotationListing { annotations, batch_count, has_backlog })
    }

    pub(super) async fn recover_annotations(
        &self,
        annotations: Vec<Annotation>,
    ) -> Result<(), Rejection> {
        for annotations in split_by_size(annotations) {
            require!(
                self.has_machine_version(StationState::SUCCESSION_VERSION)?,
                UpgradeRequired,
                "the archived annotations return once every node of the station has reported this version"
            );
            self.replicate_command(Command::PutAnnotations(annotations), Priority::Normal).await?;
        }
        Ok(())
    }
}
