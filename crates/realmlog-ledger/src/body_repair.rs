//! Replaces damaged bodies by another replica's copies. No damage goes to the failure handler.

use bytes::Bytes;
use realmlog_protocol::{Body, Cursor, RealmId};
use realmlog_store::{Result, filter_local};

use crate::commit_record::SALT_BYTES;
use crate::content::Content;
use crate::ledger::Ledger;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::scrub::BodyFault;

const MAX_DAMAGED_BODIES: usize = 1 << 16;

impl Ledger {
    /// Scrubs the files, and fails on any other damage than that of the listed bodies. Blocks.
    pub fn list_damaged_bodies(&self) -> Result<Vec<(RealmId, Cursor)>> {
        let mut bodies = Vec::new();
        self.scrub_with_handler(drop, |realm, position, fault| {
            if let BodyFault::Unreadable(error) = fault {
                if !error.is_corruption() || bodies.len() == MAX_DAMAGED_BODIES {
                    return Err(error);
                }
                bodies.push((realm, position));
            }
            Ok(())
        })?;
        Ok(bodies)
    }

    /// Returns the salt and the content of the body at `position`, if the local files have it intact.
    pub fn read_intact_body(&self, realm: &RealmId, position: Cursor) -> Result<Option<Bytes>> {
        let content = self.shared.lock_content();
        let Some((mut reader, entry)) = content.find_local_entry(realm, position)? else {
            return Ok(None);
        };
        let Some(location) = reader.locate_body(&entry)? else { return Ok(None) };
        match filter_local(reader.reader.read_body(&location)) {
            Err(error) if error.is_corruption() => Ok(None),
            result => result.map(Option::flatten),
        }
    }

    /// Overwrites the body at `position` with `bytes` of [`Self::read_intact_body`], or erases it if it
    /// is redacted. Fails if they do not match its event. Blocks.
    pub fn repair_body(&self, realm: &RealmId, position: Cursor, bytes: &Bytes) -> Result<()> {
        let (_guard, content) = (self.shared.maintenance_lock.lock(), self.shared.lock_content());
        let Some((mut reader, entry)) = content.find_local_entry(realm, position)? else {
            return Ok(());
        };
        let event = &entry.stored.entry.event;
        let body = bytes
            .first_chunk()
            .map(|salt| Body { salt: *salt, content: bytes.slice(SALT_BYTES..) });
        event.check_body(body.as_ref()).map_err(std::io::Error::other)?;
        let Some(location) = reader.locate_body(&entry)? else { return Ok(()) };
        // An erasure or a release may have removed the damage.
        if filter_local(reader.reader.read_body(&location))
            .is_ok_and(|body| body.flatten().is_none())
            && filter_local(reader.reader.require_complete_erasure(&location)).is_ok()
        {
            return Ok(());
        }
        match reader.is_redacted(event)? {
            true => content.store.erase_bodies(vec![location]).map(drop),
            false => content.store.repair_body(location, bytes),
        }
    }
}

impl Content {
    pub fn find_local_entry(
        &self,
        realm: &RealmId,
        position: Cursor,
    ) -> Result<Option<(RealmReader<'_>, LocatedEntry)>> {
        let reader = self.inspect_realm(realm, |realm| RealmReader::new(self, &realm.summary.view));
        let Some(mut reader) = reader else { return Ok(None) };
        Ok(filter_local(reader.read_entry(position))?.flatten().map(|entry| (reader, entry)))
    }
}
