//! Stores annotations, and logs their keys so that the archive can list them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use realmlog_archive::Annotation;
use realmlog_ledger::{Ledger, LedgerBatch, LedgerError};
use realmlog_protocol::{Hash, decode, encode};

use super::{Machine, RecordKey};

/// An item of a [`RecordKey::AnnotationBatch`].
#[derive(BorshSerialize, BorshDeserialize)]
struct LoggedKey {
    key: Hash,
    previous_key: Option<Hash>,
}

impl Machine {
    /// Stores each annotation whose key has no value, and whose `previous_key` has one.
    pub(super) fn put_annotations(
        &self,
        batch: &mut LedgerBatch<'_>,
        annotations: &[Annotation],
    ) -> Result<(), LedgerError> {
        let has_value =
            |key| RecordKey::Annotation(key).read_value(&self.ledger).map(|it| it.is_some());
        let mut logged_keys = Vec::new();
        for &Annotation { key, previous_key, ref value } in annotations {
            if !has_value(key)? && previous_key.map_or(Ok(true), has_value)? {
                RecordKey::Annotation(key).write_value(batch, value)?;
                logged_keys.push(LoggedKey { key, previous_key });
            }
        }
        if logged_keys.is_empty() {
            return Ok(());
        }
        RecordKey::AnnotationBatch(count_batches(&self.ledger)?)
            .write_value(batch, &encode(&logged_keys))
    }
}

/// Finds the first unused index of [`RecordKey::AnnotationBatch`], one bit at a time.
fn count_batches(ledger: &Ledger) -> Result<u32, LedgerError> {
    (0..u32::BITS).rev().try_fold(0, |count, bit| {
        let candidate = count | 1 << bit;
        let last_batch = RecordKey::AnnotationBatch(candidate - 1).read_value(ledger)?;
        Ok(if last_batch.is_some() { candidate } else { count })
    })
}

/// Reads the annotations that the command with `index` has stored, or `None` past the last one.
pub(crate) fn read_annotation_batch(
    ledger: &Ledger,
    index: u32,
) -> Result<Option<Vec<Annotation>>, LedgerError> {
    let Some(value) = RecordKey::AnnotationBatch(index).read_value(ledger)? else {
        return Ok(None);
    };
    let logged_keys: Vec<LoggedKey> = decode(&value).expect("`put_annotations` wrote this record");
    let read_annotation = |LoggedKey { key, previous_key }| {
        let value: Option<Bytes> = RecordKey::Annotation(key).read_value(ledger)?;
        Ok(Annotation { key, previous_key, value: value.expect("a logged key has a value") })
    };
    logged_keys.into_iter().map(read_annotation).collect::<Result<_, _>>().map(Some)
}
