//! Carries out redactions in a mirror that has no room to store all of them.

use realmlog_protocol::{Action, CircleId, Entry, MessageReference, RealmId, RecordKey, Role};
use realmlog_store::{BodyLocation, Result, filter_local};

use crate::content::Content;
use crate::ledger::Ledger;
use crate::realm::RealmHead;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::redactions::is_replaceable_value;

/// What the commits that a mirror has read without storing them change for one member of its stored state.
#[derive(Clone, Copy, Debug)]
pub struct ScannedView {
    /// The last of those commits.
    pub head: RealmHead,
    pub is_removed: bool,
    /// The member's role in the root circle, if it has changed.
    pub role: Option<Role>,
    /// Whether the member's stored circles are outdated.
    pub has_changed_circles: bool,
    pub is_closed: bool,
    pub rules_version: Option<u32>,
    /// The number of transfers, and the first commit after the last one.
    pub transfers: Option<(u32, u64)>,
}

impl Ledger {
    /// Returns those of `entries` that redact a post, edit or record write in the local files of `realm`.
    pub fn select_local_redactions(
        &self,
        realm: &RealmId,
        entries: Vec<Entry>,
    ) -> crate::Result<Vec<Entry>> {
        let selected = self.read_log(realm, u64::MAX, |reader| {
            let mut selected = Vec::new();
            for entry in entries {
                let circle = entry.event.circle;
                if let Action::MessageRedact(message) = &entry.event.action
                    && (reader.find_post(circle, message)?.is_some()
                        || reader.has_edit(circle, message)?)
                {
                    selected.push(entry);
                }
            }
            Ok(Some(selected))
        })?;
        Ok(selected.unwrap_or_default())
    }

    /// Queues the bodies that `redactions` cover for erasure. They follow the head of `realm`, and
    /// `is_replaced` tells whether a commit after that head has written a record. A repetition is
    /// harmless, and is needed after a restart. Returns whether it has kept a record's current value. Blocks.
    pub fn erase_missed_redactions(
        &self,
        realm: &RealmId,
        redactions: &[(CircleId, MessageReference)],
        is_replaced: impl Fn(CircleId, RecordKey) -> bool,
    ) -> crate::Result<bool> {
        let _guard = self.shared.maintenance_lock.lock();
        self.shared.read(|content| -> Result<bool> {
            let reader =
                content.inspect_realm(realm, |it| RealmReader::new(content, &it.summary.view));
            let Some(mut reader) = reader else { return Ok(false) };
            let (mut bodies, mut has_kept_value) = (Vec::new(), false);
            for (circle, message) in redactions {
                if let Some(post) = reader.find_post(*circle, message)? {
                    match content.is_needed_value(realm, &post, &is_replaced)? {
                        true => has_kept_value = true,
                        false => bodies.extend(reader.locate_unerased_body(&post)?),
                    }
                }
                content.visit_edits(*realm, *circle, message, |edits| {
                    for edit in edits {
                        bodies.extend(reader.locate_unerased_body(edit)?);
                    }
                    Ok(())
                })?;
            }
            if bodies.is_empty() {
                return Ok(has_kept_value);
            }
            // Without the list the bodies read as gone, which is better than keeping them.
            if let Err(error) = content.store.list_missed_redactions(&bodies) {
                tracing::warn!(%realm, %error, "cannot list the bodies of missed redactions");
            }
            let _gate = content.write_gate.read();
            content.update_realm(realm, |realm| {
                realm.record_redaction();
                let erasures = &mut content.state.lock().erasures;
                bodies.into_iter().for_each(|body| _ = erasures.queue_expired_body(body));
            });
            Ok(has_kept_value)
        })
    }
}

impl Content {
    /// Returns whether `entry` is a mutable record's value that no later commit has replaced.
    fn is_needed_value(
        &self,
        realm: &RealmId,
        entry: &LocatedEntry,
        is_replaced: impl Fn(CircleId, RecordKey) -> bool,
    ) -> Result<bool> {
        let event = &entry.stored.entry.event;
        if !matches!(event.action, Action::RecordPut { key, .. } if !is_replaced(event.circle, key))
        {
            return Ok(false);
        }
        let _gate = self.write_gate.read();
        let result = self.update_realm(realm, |realm| {
            Ok(self.has_current_value(realm, entry)?
                && realm.get_loaded_state().is_some_and(|state| is_replaceable_value(state, entry)))
        });
        result.unwrap_or(Ok(true))
    }
}

impl RealmReader<'_> {
    /// A damaged body counts as not erased.
    fn locate_unerased_body(&mut self, entry: &LocatedEntry) -> Result<Option<BodyLocation>> {
        Ok(self.locate_body(entry)?.filter(|body| {
            !matches!(filter_local(self.reader.read_body(body)), Ok(None | Some(None)))
        }))
    }
}
