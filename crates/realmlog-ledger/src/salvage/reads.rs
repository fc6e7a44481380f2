//! Reads the commits that only a damaged mirror's files hold. Their import needs all earlier commits,
//! which a station cannot send before it has recovered these.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use realmlog_protocol::{Body, CommitCertificate, CommitRun, Cursor, Entry, EvidenceId, RealmId};
use realmlog_store::{BodyLocation, Store};

use super::scan::{LogItem, LogScan, filter_readable};
use super::{DamagedMirror, SalvagedRealm, open_damaged_store};
use crate::commit_record::parse_body;
use crate::error::Result;
use crate::history_reads::{HistoryPage, HistoryRequest, MAX_RUN_BYTES};
use crate::ledger::Ledger;
use crate::logged_commit::LoggedCommit;
use crate::side_record::SideRecord;

/// The result of [`Ledger::read_salvaged_page`].
#[derive(Debug)]
pub enum SalvagedPage {
    /// It ends with a certificate.
    Intact(Box<HistoryPage>),
    /// The mirror had dropped the first requested commit.
    Dropped,
    /// A commit up to the next certificate is unreadable.
    Damaged,
}

/// A damaged mirror's files, with an index of the realms that are left in them.
pub(super) struct SalvagedLog {
    store: Store,
    realms: HashMap<RealmId, RealmIndex>,
    damage_locations: BTreeSet<u64>,
}

#[derive(Default)]
struct RealmIndex {
    start_location: u64,
    /// The location of each commit by its number.
    commits: BTreeMap<u64, u64>,
    late_bodies: HashMap<Cursor, BodyLocation>,
    late_certificates: HashMap<u64, CommitCertificate>,
    closed_redactions: Vec<Entry>,
}

impl SalvagedLog {
    /// Reads every record of `store`.
    fn build(store: Store, mirror: &DamagedMirror) -> Result<Self> {
        let mut realms = HashMap::default();
        for (&start_location, salvaged) in &mirror.realms {
            let index = RealmIndex { start_location, ..RealmIndex::default() };
            realms.extend(salvaged.realm.map(|realm| (realm, index)));
        }
        let (mut scan, mut damage_locations) = (LogScan::new(&store), BTreeSet::new());
        while let Some(item) = scan.read_item()? {
            let (realm, location) = match &item {
                LogItem::Commit(header, _) => {
                    let salvaged = mirror.realms.get(&header.realm_start);
                    (salvaged.and_then(|salvaged| salvaged.realm), header.realm_start)
                }
                LogItem::Side(
                    location,
                    SideRecord::LateBody { realm, .. } | SideRecord::LateCertificate { realm, .. },
                ) => (Some(*realm), *location),
                LogItem::Side(location, SideRecord::ClosedRedaction { entry, .. }) => {
                    (Some(entry.event.realm), *location)
                }
                LogItem::Damage(location) => {
                    damage_locations.insert(*location);
                    continue;
                }
                LogItem::Side(..) => continue,
            };
            // An earlier record belongs to a copy of the realm that was dropped.
            let index = realm.and_then(|realm| realms.get_mut(&realm));
            let Some(index) = index.filter(|index| location >= index.start_location) else {
                continue;
            };
            match item {
                LogItem::Commit(header, record) => {
                    index.commits.insert(header.commit_number, record.location);
                }
                LogItem::Side(_, SideRecord::LateBody { position, body, .. }) => {
                    index.late_bodies.insert(position, body);
                }
                LogItem::Side(_, SideRecord::LateCertificate { number, certificate, .. }) => {
                    index.late_certificates.insert(number, certificate);
                }
                LogItem::Side(_, SideRecord::ClosedRedaction { entry, .. }) => {
                    index.closed_redactions.push(*entry);
                }
                _ => {}
            }
        }
        Ok(Self { store, realms, damage_locations })
    }

    /// Returns whether commit `number` is absent, with no damage between the commits around it.
    fn is_dropped(&self, realm: &RealmId, number: u64) -> bool {
        let RealmIndex { start_location, commits, .. } = &self.realms[realm];
        let start = commits.range(..number).next_back().map_or(start_location, |(_, at)| at);
        commits.range(number..).next().is_some_and(|(next_number, end)| {
            *next_number > number && self.damage_locations.range(start..end).next().is_none()
        })
    }

    /// Returns the commit with its latest certificate, or `None` if it is absent or damaged.
    fn read_commit(&self, realm: &RealmId, number: u64) -> Result<Option<LoggedCommit>> {
        let index = &self.realms[realm];
        let Some(location) = index.commits.get(&number) else { return Ok(None) };
        let mut reader = self.store.create_reader();
        let record = reader.read_record(*location);
        let commit = record.and_then(|record| LoggedCommit::read(&mut reader, *realm, record));
        Ok(filter_readable(commit)?.map(|commit| LoggedCommit {
            certificate: index.late_certificates.get(&number).cloned().or(commit.certificate),
            ..commit
        }))
    }

    /// Returns `None` if the body of entry `index` is absent, erased, expired or damaged.
    fn read_body(
        &self,
        ledger: &Ledger,
        commit: &LoggedCommit,
        index: usize,
    ) -> Result<Option<Body>> {
        let Some((position, location)) = commit.list_bodies().nth(index) else { return Ok(None) };
        let late_location = self.realms[&commit.run.realm].late_bodies.get(&position).copied();
        let commit = &commit.run.commits[0];
        let cutoffs = &ledger.shared.lock_content().expiry_cutoffs;
        let is_expired = cutoffs.is_expired(&commit.entries[index].event, commit.timestamp);
        let Some(location) = late_location.or(location).filter(|_| !is_expired) else {
            return Ok(None);
        };
        let bytes = filter_readable(self.store.create_reader().read_body(&location))?;
        Ok(bytes.flatten().as_ref().and_then(parse_body))
    }

    /// Ends the page at the last certificate within the limits of `request`, or else at the first one.
    fn read_page(
        &self,
        ledger: &Ledger,
        realm: &RealmId,
        request: &HistoryRequest,
    ) -> Result<Option<HistoryPage>> {
        let first_number = request.first_number;
        let (mut commits, mut bodies, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let (mut first_previous_hash, mut page_end) = (None, None);
        for number in first_number..=u64::MAX {
            let Some(commit) = self.read_commit(realm, number)? else { break };
            let include_bodies = request.include_bodies && byte_count < MAX_RUN_BYTES;
            for index in 0..commit.run.commits[0].entries.len() {
                let body = include_bodies.then(|| self.read_body(ledger, &commit, index));
                let body = body.transpose()?.flatten();
                let length = body.as_ref().map_or(0, |body| body.content.len());
                byte_count += HistoryRequest::estimate_entry_bytes(length);
                bodies.push(body);
            }
            if page_end.is_some()
                && (number > request.last_number || byte_count > request.max_bytes)
            {
                break;
            }
            let LoggedCommit { run, certificate, .. } = commit;
            first_previous_hash.get_or_insert(run.previous_hash);
            commits.extend(run.commits);
            if certificate.is_some() {
                page_end = Some((commits.len(), bodies.len(), run.previous_hash, certificate));
            }
        }
        let Some((previous_hash, (commit_count, body_count, last_previous_hash, certificate))) =
            first_previous_hash.zip(page_end)
        else {
            return Ok(None);
        };
        commits.truncate(commit_count);
        bodies.truncate(body_count);
        let last_number = first_number + commit_count as u64 - 1;
        let last_header =
            commits[commit_count - 1].compute_header(*realm, last_number, last_previous_hash);
        let run = CommitRun { realm: *realm, first_number, previous_hash, commits };
        let last_commit_hash = last_header.compute_hash();
        Ok(Some(HistoryPage { run, last_commit_hash, last_header, certificate, bodies }))
    }
}

impl Ledger {
    /// Returns the longest log of `realm` in [`Self::list_salvaged_realms`].
    pub fn get_salvaged_realm(&self, realm: &RealmId) -> Option<SalvagedRealm> {
        let mirrors = self.shared.damaged_mirrors.lock();
        let realms = mirrors.iter().flat_map(|mirror| mirror.realms.values());
        realms.filter(|it| it.realm == Some(*realm)).max_by_key(|it| it.commit_count).cloned()
    }

    /// Reads a page from the files of the damaged mirrors. The first read blocks while it indexes them.
    pub fn read_salvaged_page(
        &self,
        realm: &RealmId,
        request: &HistoryRequest,
    ) -> Result<SalvagedPage> {
        let logs = self.open_salvaged_logs(realm)?;
        for log in &logs {
            if let Some(page) = log.read_page(self, realm, request)? {
                return Ok(SalvagedPage::Intact(Box::new(page)));
            }
        }
        let is_dropped = logs.iter().any(|log| log.is_dropped(realm, request.first_number));
        Ok(if is_dropped { SalvagedPage::Dropped } else { SalvagedPage::Damaged })
    }

    /// Like [`Self::read_salvaged_page`], for the body at `position`.
    pub fn read_salvaged_body(&self, realm: &RealmId, position: Cursor) -> Result<Option<Body>> {
        for log in self.open_salvaged_logs(realm)? {
            if let Some(commit) = log.read_commit(realm, position.commit_number)?
                && let Some(body) = log.read_body(self, &commit, position.entry_index as usize)?
            {
                return Ok(Some(body));
            }
        }
        Ok(None)
    }

    /// Like [`Self::read_salvaged_page`], for the evidence id of each event of commit `number`.
    pub fn list_salvaged_signers(&self, realm: &RealmId, number: u64) -> Result<Vec<EvidenceId>> {
        let mut ids = Vec::new();
        for log in self.open_salvaged_logs(realm)? {
            let commits = log.read_commit(realm, number)?.into_iter().flat_map(|it| it.run.commits);
            ids.extend(commits.flat_map(|commit| commit.entries).map(|it| it.event.evidence_id));
        }
        Ok(ids)
    }

    /// Like [`Self::read_closed_redactions`], for the readable redactions in the damaged mirrors.
    pub fn read_salvaged_redactions(
        &self,
        realm: &RealmId,
        first_index: u64,
        max_count: usize,
    ) -> Result<Vec<Entry>> {
        let (logs, mut event_ids) = (self.open_salvaged_logs(realm)?, HashSet::default());
        let entries = logs.iter().flat_map(|log| &log.realms[realm].closed_redactions);
        let entries =
            entries.filter(|entry| logs.len() == 1 || event_ids.insert(entry.event.compute_id()));
        Ok(entries.skip(first_index as usize).take(max_count).cloned().collect())
    }

    fn open_salvaged_logs(&self, realm: &RealmId) -> Result<Vec<Arc<SalvagedLog>>> {
        let mirrors = self.shared.damaged_mirrors.lock();
        let has_realm = |mirror: &&DamagedMirror| {
            mirror.realms.values().any(|salvaged| salvaged.realm == Some(*realm))
        };
        let holders = Vec::from_iter(mirrors.iter().filter(has_realm).cloned());
        drop(mirrors);
        let mut logs = Vec::new();
        for mirror in holders {
            let mut log = mirror.log.lock();
            // The realm can have been identified since the index was built.
            if log.as_ref().is_none_or(|log| !log.realms.contains_key(realm)) {
                let store = open_damaged_store(&mirror.directory, &self.shared.disk)?;
                *log = Some(Arc::new(SalvagedLog::build(store, &mirror)?));
            }
            logs.extend(log.clone());
        }
        Ok(logs)
    }
}
