//! Repeats, once and in the background, the redactions that an earlier version has applied.
//!
//! Version 0.1 erased no record value, and no post that followed its redaction. The files of version
//! 0.2 do not show whether 0.1 has written them.

use std::ops::Range;
use std::time::{Duration, Instant};

use realmlog_protocol::{Action, CircleId, MessageReference, RealmId, decode, encode};
use realmlog_store::{Result, filter_local};

use crate::Ledger;
use crate::content::Content;
use crate::realm_reader::RealmReader;

/// The realm metadata that holds the location of commit 0 and the commits that remain to be checked.
/// The name stays without values, which marks a ledger that has none.
const METADATA_NAME: &str = "legacy_redactions";
/// The metadata that holds a [`LegacyErasure`] under the id of each event whose body the pass has
/// redacted in a governed ledger, until this node has erased that body in the archive.
const ERASURES_METADATA_NAME: &str = "legacy_erasures";
/// Bounds the time for which one pass delays the other maintenance.
const MAX_PASS_DURATION: Duration = Duration::from_secs(1);

/// The realm, circle and message of a redacted body, and the number of its commit.
type LegacyErasure = (RealmId, CircleId, MessageReference, u64);

impl Ledger {
    /// Lists the archived messages that may have been archived before the pass redacted them.
    pub fn list_legacy_erasures(&self) -> Vec<(RealmId, CircleId, MessageReference)> {
        let values = self.list_realm_metadata(ERASURES_METADATA_NAME).into_iter();
        values
            .filter_map(|(_, value)| {
                let (realm, circle, message, number): LegacyErasure = decode(&value).ok()?;
                (number < self.count_remote_commits(&realm)).then_some((realm, circle, message))
            })
            .collect()
    }

    /// Removes `message` from [`Self::list_legacy_erasures`]. The next checkpoint saves the removal.
    pub fn finish_legacy_erasure(&self, message: &MessageReference) {
        self.shared.lock_content().set_legacy_erasure(message, None);
    }
}

impl Content {
    fn set_legacy_erasure(&self, message: &MessageReference, erasure: Option<LegacyErasure>) {
        let (key, value) = (RealmId(message.post.0), erasure.map(|it| encode(&it).into()));
        self.state.lock().set_metadata(key, ERASURES_METADATA_NAME.to_owned(), value);
    }

    /// Queues the commits of each realm with redactions, unless this version has written the checkpoint.
    pub fn queue_legacy_redactions(&self) {
        let views = self.list_realms().into_iter().map(|realm| realm.read().summary.view.clone());
        if !self.state.lock().metadata.contains_key(METADATA_NAME) {
            let values = views.filter(|view| view.has_redactions).map(|view| {
                (view.head.realm, encode(&(view.start_location, 0..view.head.number + 1)).into())
            });
            let values = values.collect();
            self.state.lock().metadata.insert(METADATA_NAME.to_owned(), values);
        }
    }

    /// Checks a bounded part of the queued commits.
    pub fn repeat_legacy_redactions(&self) -> Result<()> {
        let (values, start_time) =
            (self.state.lock().metadata.get(METADATA_NAME).cloned(), Instant::now());
        for (id, value) in values.into_iter().flatten() {
            let (start_location, mut numbers): (u64, Range<u64>) =
                decode(&value).map_err(|error| {
                    self.build_corruption_error(format!("{METADATA_NAME} of realm {id}: {error}"))
                })?;
            let reader =
                self.inspect_realm(&id, |realm| RealmReader::new(self, &realm.summary.view));
            let mut reader = reader.filter(|reader| reader.view.start_location == start_location);
            while let Some(reader) = &mut reader
                && start_time.elapsed() < MAX_PASS_DURATION
                && let Some(number) = numbers.next()
            {
                filter_local(self.repeat_commit_redactions(reader, number))?;
            }
            let is_unfinished = reader.is_some() && !numbers.is_empty();
            let value = is_unfinished.then(|| encode(&(start_location, numbers)).into());
            self.state.lock().set_metadata(id, METADATA_NAME.to_owned(), value);
            if is_unfinished {
                break;
            }
        }
        Ok(())
    }

    fn repeat_commit_redactions(&self, reader: &mut RealmReader, number: u64) -> Result<()> {
        let (head, start_location) = (reader.view.head, reader.view.start_location);
        let mut next = Some(reader.read_first_chunk(number, head.number)?);
        while let Some(record) = next {
            let chunk = reader.decode_local_chunk(&record)?;
            for entry in chunk.into_iter().flat_map(|chunk| chunk.into_located_entries()) {
                let event = &entry.stored.entry.event;
                if let Action::MessageRedact(message) = &event.action
                    && !reader.is_post_covered(message.post)?
                    && let Some(post) = reader.find_post(event.circle, message)?
                {
                    let _gate = self.write_gate.read();
                    let result = self.update_realm(&head.realm, |realm| {
                        if realm.summary.view.start_location != start_location {
                            return Ok(());
                        }
                        if self.kind == crate::LedgerKind::Governed {
                            let number = post.position.commit_number;
                            let erasure = (head.realm, event.circle, *message, number);
                            self.set_legacy_erasure(message, Some(erasure));
                        }
                        self.redact_post(realm, &post, message.post, entry.chunk_location)
                    });
                    result.transpose()?;
                }
            }
            next = reader.read_next_chunk(&record)?;
        }
        Ok(())
    }
}
