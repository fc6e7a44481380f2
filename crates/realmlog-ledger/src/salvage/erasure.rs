//! Carries the ledgers' redactions and retention into the files of another ledger, which may be damaged.

use std::collections::BTreeSet;
use std::path::Path;

use realmlog_protocol::{BodyDigest, Cursor, Event, RealmId, Timestamp};
use realmlog_store::Store;

use super::inventory::Inventory;
use super::scan::{LogItem, LogScan};
use crate::commit_record::SALT_BYTES;
use crate::entry_reads::StoredEntry;
use crate::error::Result;
use crate::ledgers::Ledgers;
use crate::remote::allow_remote_wait;
use crate::side_record::SideRecord;

const MAX_EXPIRY_STEP_MS: u64 = 3_600_000;

impl Ledgers {
    /// Returns a number that changes with each redaction, and with each step of expiry: a tenth of the
    /// retention period, and an hour at most. Returns `None` if no body is redacted or expired.
    pub fn compute_erasure_version(&self) -> Option<u64> {
        let ledgers = [&self.governed, &self.mirror].into_iter();
        let realms = ledgers.flat_map(|ledger| ledger.shared.lock_content().list_realms());
        let versions = realms.filter_map(|realm| {
            let realm = realm.read();
            realm.summary.view.has_redactions.then_some(realm.redaction_version)
        });
        let expiry_step = self.governed.get_retention_policy().period_ms.map(|period_ms| {
            self.governed.get_expiry_cutoff() / (period_ms / 10).clamp(1, MAX_EXPIRY_STEP_MS)
        });
        versions.chain(expiry_step.filter(|step| *step > 0)).reduce(u64::wrapping_add)
    }

    /// Returns whether `event` has expired, or a redaction that this node has applied covers it.
    pub fn must_erase_body(&self, event: &Event, commit_time: Timestamp) -> Result<bool> {
        if self.governed.shared.lock_content().expiry_cutoffs.is_expired(event, commit_time) {
            return Ok(true);
        }
        let ledger = self.select_ledger(&event.realm);
        ledger.map_or(Ok(false), |ledger| ledger.is_redacted(&event.realm, event))
    }

    /// Returns the digest of the body at `position`, if [`Self::must_erase_body`] holds for it. Blocks.
    pub fn find_digest_to_erase(
        &self,
        realm: &RealmId,
        position: Cursor,
    ) -> Result<Option<BodyDigest>> {
        let Some(ledger) = self.select_ledger(realm) else { return Ok(None) };
        let stored = allow_remote_wait((), || ledger.read_entry(realm, position))?;
        let Some(StoredEntry { entry, timestamp, .. }) = stored else { return Ok(None) };
        let must_erase = self.must_erase_body(&entry.event, timestamp)?;
        Ok(entry.event.body.filter(|_| must_erase))
    }

    /// Erases those bodies, and all of `former_realms`, from the ledger in `directory`, which no
    /// process has open. Blocks while it reads every record there.
    pub fn erase_body_copies(
        &self,
        directory: &Path,
        former_realms: &BTreeSet<RealmId>,
    ) -> Result<()> {
        let store = Store::open_damaged(directory, self.governed.shared.disk.clone())?;
        let realms = Inventory::take(&store, Vec::new())?.realms;
        let (mut scan, mut bodies) = (LogScan::new(&store), Vec::new());
        while let Some(item) = scan.read_item()? {
            match item {
                LogItem::Commit(header, record) => {
                    let realm = realms.get(&header.realm_start).and_then(|salvaged| salvaged.realm);
                    let Some(realm) = realm else { continue };
                    let Some(commit) = scan.read_commit(realm, record)? else { continue };
                    let entries = &commit.run.commits[0].entries;
                    for (entry, (_, body)) in entries.iter().zip(commit.list_bodies()) {
                        if body.is_some()
                            && (former_realms.contains(&realm)
                                || self.must_erase_body(&entry.event, header.summary.timestamp)?)
                        {
                            bodies.extend(body);
                        }
                    }
                }
                LogItem::Side(_, SideRecord::LateBody { realm, body, .. })
                    if former_realms.contains(&realm) =>
                {
                    bodies.push(body)
                }
                // A recovery can have given the position to another event.
                LogItem::Side(_, SideRecord::LateBody { realm, position, body }) => {
                    let digest = self.find_digest_to_erase(&realm, position)?;
                    if digest.is_some_and(|it| it.length + SALT_BYTES as u32 == body.length) {
                        bodies.push(body);
                    }
                }
                _ => {}
            }
        }
        bodies.retain(|body| !matches!(scan.reader.read_body(body), Ok(None)));
        store.erase_bodies(bodies)?;
        Ok(store.sync()?)
    }
}
