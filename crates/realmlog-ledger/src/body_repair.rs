//! Replaces damaged bodies by another replica's copies. No damage goes to the failure handler.

use bytes::Bytes;
use realmlog_protocol::{Body, Cursor, RealmId};
use realmlog_store::{Result, filter_local};

use crate::commit_record::parse_body;
use crate::content::Content;
use crate::ledger::Ledger;
use crate::realm_reader::{LocatedEntry, RealmReader};
use crate::scrub::BodyFault;

pub(crate) const MAX_DAMAGED_BODIES: usize = 1 << 16;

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
        content.repair_body(realm, position, Some(bytes)).map(drop)
    }

    /// Like [`Self::repair_body`] for one of [`crate::MirrorDamage::bodies`]. Returns whether the damage
    /// is gone, which an erasure can achieve without a `body`.
    pub fn repair_mirrored_body(
        &self,
        realm: &RealmId,
        position: Cursor,
        body: Option<&Body>,
    ) -> crate::Result<bool> {
        let bytes = body.map(|body| Bytes::from([&body.salt[..], &body.content].concat()));
        let _guard = self.shared.maintenance_lock.lock();
        self.shared.read(|content| -> Result<_> {
            let is_repaired = content.repair_body(realm, position, bytes.as_ref())?;
            if is_repaired {
                content.damage.lock().bodies.remove(&(*realm, position));
            }
            Ok(is_repaired)
        })
    }
}

impl Content {
    /// Returns `false` if the repair needs `bytes`. The caller holds the maintenance lock.
    pub fn repair_body(
        &self,
        realm: &RealmId,
        position: Cursor,
        bytes: Option<&Bytes>,
    ) -> Result<bool> {
        let Some((mut reader, entry)) = self.find_local_entry(realm, position)? else {
            return Ok(true);
        };
        let event = &entry.stored.entry.event;
        if let Some(bytes) = bytes {
            event.check_body(parse_body(bytes).as_ref()).map_err(std::io::Error::other)?;
        }
        let Some(location) = reader.locate_body(&entry)? else { return Ok(true) };
        // An erasure or a release may have removed the damage.
        if filter_local(reader.reader.read_body(&location))
            .is_ok_and(|body| body.flatten().is_none())
            && filter_local(reader.reader.require_complete_erasure(&location)).is_ok()
        {
            return Ok(true);
        }
        match bytes {
            _ if reader.is_redacted(event)? => drop(self.store.erase_bodies(vec![location])?),
            Some(bytes) => self.store.repair_body(location, bytes)?,
            None => return Ok(false),
        }
        Ok(true)
    }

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
