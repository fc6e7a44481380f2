//! One pass over a damaged mirror, which moves what the new mirror can take. Passes are idempotent.

use realmlog_protocol::{Body, Commit, Cursor, Hash, RealmId};
use realmlog_store::{BodyLocation, Store, filter_local};

use super::inventory::SalvagedRealms;
use super::scan::{LogItem, LogScan, filter_readable};
use crate::batch::LedgerBatch;
use crate::commit_record::parse_body;
use crate::error::{LedgerError, Result};
use crate::history_reads::StoredCommit;
use crate::ledger::Ledger;
use crate::logged_commit::LoggedCommit;
use crate::side_record::SideRecord;

/// A step ends with the item that reaches either limit. Only one step's bodies are on disk twice.
const MAX_STEP_ITEMS: usize = 16_384;
const MAX_STEP_BODY_BYTES: usize = 32 << 20;

pub(super) struct Import<'a> {
    damaged: &'a Store,
    mirror: &'a Ledger,
    /// Holds the realms that have since left the mirror. `None` in the first pass.
    governed: Option<&'a Ledger>,
    realms: &'a mut SalvagedRealms,
    /// For each of `realms`, the commit from which the damaged mirror has something that the new one lacks.
    first_kept_numbers: foldhash::HashMap<RealmId, u64>,
    scan: LogScan<'a>,
    batch: LedgerBatch<'a>,
    /// The bodies to erase from the damaged mirror once the step is durable.
    obsolete_bodies: Vec<BodyLocation>,
    body_bytes: usize,
}

impl<'a> Import<'a> {
    pub fn new(
        damaged: &'a Store,
        mirror: &'a Ledger,
        governed: Option<&'a Ledger>,
        realms: &'a mut SalvagedRealms,
    ) -> Result<Self> {
        let mut supplied_commits = Vec::new();
        for salvaged in realms.values() {
            let Some(realm) = salvaged.realm else { continue };
            for number in &salvaged.unreadable_numbers {
                supplied_commits.extend(mirror.read_local_commit(&realm, *number)?);
            }
        }
        Ok(Self {
            damaged,
            mirror,
            governed,
            realms,
            first_kept_numbers: Default::default(),
            scan: LogScan::new(damaged).with_supplied_commits(supplied_commits),
            batch: mirror.begin_batch(),
            obsolete_bodies: Vec::new(),
            body_bytes: 0,
        })
    }

    /// Imports every readable item, and removes the realms of which nothing is left.
    pub fn run_pass(mut self) -> Result<()> {
        let mut item_count = 0;
        while let Some(item) = self.scan.read_item()? {
            self.import_item(item)?;
            item_count += 1;
            if item_count == MAX_STEP_ITEMS || self.body_bytes >= MAX_STEP_BODY_BYTES {
                self.finish_step()?;
                item_count = 0;
            }
        }
        self.finish_step()?;
        let mut realms = std::mem::take(self.realms);
        realms.retain(|start, salvaged| {
            salvaged.unreadable_numbers =
                self.scan.list_unreadable_numbers(*start, salvaged.commit_count);
            salvaged.realm.is_none_or(|realm| {
                self.first_kept_numbers.contains_key(&realm)
                    || self.find_holder(&realm, salvaged.commit_count - 1).is_none()
            })
        });
        *self.realms = realms;
        Ok(())
    }

    fn finish_step(&mut self) -> Result<()> {
        std::mem::replace(&mut self.batch, self.mirror.begin_batch()).finish()?;
        self.mirror.sync()?;
        self.body_bytes = 0;
        filter_readable(self.damaged.discard_bodies(std::mem::take(&mut self.obsolete_bodies)))?;
        Ok(())
    }

    fn import_item(&mut self, item: LogItem) -> Result<()> {
        match item {
            LogItem::Commit(header, record) => {
                let realm = self.realms.get(&header.realm_start).map(|salvaged| salvaged.realm);
                // Without an entry, the copy has been dropped or is imported already.
                if realm == Some(None) || (realm.is_none() && self.governed.is_some()) {
                    return Ok(());
                }
                let id = realm.flatten().unwrap_or(RealmId::ZERO);
                let Some(commit) = self.scan.read_commit(id, record)? else { return Ok(()) };
                let bodies = Vec::from_iter(commit.list_bodies().filter_map(|(_, body)| body));
                if realm.is_none() || self.import_commit(commit)? {
                    self.obsolete_bodies.extend(bodies);
                }
                Ok(())
            }
            LogItem::Side(location, record) => self.import_side_record(location, record),
            LogItem::Damage(_) => Ok(()),
        }
    }

    /// Returns whether a ledger now has `commit`, with every body of it that the damaged mirror had.
    fn import_commit(&mut self, commit: LoggedCommit) -> Result<bool> {
        let (realm, header) = (commit.run.realm, commit.chunks[0].header);
        let number = header.commit_number;
        let is_next = number == self.mirror.get_commit_count(&realm);
        if is_next && self.find_holder(&realm, number).is_none() && self.apply_commit(&commit)? {
            return Ok(true);
        }
        // A holder drops or archives only what another copy has, so it compares only what is local.
        if let Some(holder) = self.find_holder(&realm, number)
            && (holder.read_local_state_digest(&realm, number)?)
                .is_none_or(|digest| digest == header.summary.state_digest)
        {
            for (position, body) in commit.list_bodies() {
                body.map_or(Ok(()), |body| self.import_body(&realm, position, &body))?;
            }
            return Ok(true);
        }
        self.first_kept_numbers.entry(realm).or_insert(number);
        if let Some((salvaged, certificate)) =
            self.realms.get_mut(&header.realm_start).zip(commit.certificate)
        {
            let header =
                commit.run.commits[0].compute_header(realm, number, commit.run.previous_hash);
            salvaged.certified_header = Some((header, certificate));
        }
        Ok(false)
    }

    /// Returns `false` if the evidence of `commit` is damaged, or it does not extend the mirror's log.
    fn apply_commit(&mut self, commit: &LoggedCommit) -> Result<bool> {
        let realm = commit.run.realm;
        if !self.mirror.list_missing_evidence(&commit.list_evidence_ids())?.is_empty() {
            return Ok(false);
        }
        let mut bodies = Vec::new();
        for (_, location) in commit.list_bodies() {
            bodies.push(location.map(|location| self.read_body(&location)).transpose()?.flatten());
        }
        let shared = &self.mirror.shared;
        let verified = shared
            .read(|content| content.restore_commit(&shared.evidence_cache, commit.run.clone()))?;
        let certificate = commit.certificate.clone();
        let outcome = self.batch.apply_commits(&realm, vec![verified], bodies, certificate)?;
        // Listeners exist after the first pass, and must hear of this commit before a peer's next one.
        std::mem::replace(&mut self.batch, self.mirror.begin_batch()).finish()?;
        Ok(outcome.applied_count == 1)
    }

    fn import_side_record(&mut self, location: u64, record: SideRecord) -> Result<()> {
        match record {
            SideRecord::Evidence { id, object } => {
                match self.batch.put_identified_evidence([(id, &*object)]) {
                    Err(LedgerError::MissingEvidence(_)) => {}
                    result => result?,
                }
            }
            SideRecord::Revocations { last_id, segment } => {
                match self.batch.put_identified_segments(vec![(last_id, segment.into_owned())]) {
                    Err(LedgerError::MissingEvidence(_)) => {}
                    result => result?,
                }
            }
            SideRecord::LateBody { realm, position, body } => {
                if self.is_imported(&realm, position.commit_number, location) {
                    self.import_body(&realm, position, &body)?;
                } else if self.may_be_salvaged(&realm, location) {
                    return Ok(());
                }
                self.obsolete_bodies.push(body);
            }
            SideRecord::LateCertificate { realm, number, certificate }
                if self.governed.is_none() && self.is_imported(&realm, number, location) =>
            {
                self.batch.put_certificate(&realm, number, &certificate)?;
            }
            SideRecord::ClosedRedaction { entry, .. }
                if self.is_imported(&entry.event.realm, 0, location)
                    && self.mirror.has_evidence(&entry.event.evidence_id)?
                    && self
                        .mirror
                        .read_membership(&entry.event.realm, |state| state.is_closed())
                        == Some(true) =>
            {
                self.batch.store_closed_redaction(&entry)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the record at `location` belongs to the current copy of a realm that is left to
    /// import, or may do so.
    fn may_be_salvaged(&self, realm: &RealmId, location: u64) -> bool {
        let mut earlier_realms = self.realms.range(..location);
        earlier_realms.any(|(_, salvaged)| salvaged.realm.is_none_or(|other| other == *realm))
    }

    /// Returns whether the mirror has the commit `number` to which the record at `location` refers.
    fn is_imported(&self, realm: &RealmId, number: u64, location: u64) -> bool {
        self.realms.range(..location).any(|(_, salvaged)| salvaged.realm == Some(*realm))
            && number < self.mirror.get_commit_count(realm)
            && self.first_kept_numbers.get(realm).is_none_or(|first| number < *first)
    }

    fn import_body(&mut self, realm: &RealmId, position: Cursor, at: &BodyLocation) -> Result<()> {
        if position.commit_number < self.mirror.get_commit_count(realm)
            && let Some(body) = self.read_body(at)?
        {
            self.batch.put_body(realm, position, body)?;
        }
        Ok(())
    }

    fn read_body(&mut self, location: &BodyLocation) -> Result<Option<Body>> {
        self.body_bytes += location.length as usize;
        let bytes = filter_readable(self.scan.reader.read_body(location))?;
        Ok(bytes.flatten().as_ref().and_then(parse_body))
    }

    /// Returns a ledger that has a commit `number` of `realm`.
    fn find_holder(&self, realm: &RealmId, number: u64) -> Option<&'a Ledger> {
        let mut ledgers = [self.mirror].into_iter().chain(self.governed);
        ledgers.find(|ledger| number < ledger.get_commit_count(realm))
    }
}

impl Ledger {
    /// Returns `None` if this ledger lacks commit `number`, or has released it.
    fn read_local_commit(&self, realm: &RealmId, number: u64) -> Result<Option<Commit>> {
        if !(self.count_remote_commits(realm)..self.get_commit_count(realm)).contains(&number) {
            return Ok(None);
        }
        let stored = self.read_commit_without_bodies(realm, number)?;
        Ok(stored.map(|StoredCommit { header, handoff, entries, .. }| Commit {
            timestamp: header.timestamp,
            state_digest: header.state_digest,
            handoff,
            entries,
        }))
    }

    /// Returns `None` if commit `number`, which is at most the head's, has been released.
    pub(super) fn read_local_state_digest(
        &self,
        realm: &RealmId,
        number: u64,
    ) -> Result<Option<Hash>> {
        self.read_log(realm, number, |reader| {
            reader.may_fetch = false;
            Ok(filter_local(reader.locate_commit(number))?
                .map(|commit| commit.summary.state_digest))
        })
    }
}
