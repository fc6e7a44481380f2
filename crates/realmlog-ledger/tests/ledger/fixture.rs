//! Two organizations and a realm, whose commits both an in-memory model and a ledger build.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{EvidenceCache, SignaturePolicy, Verifier};
use realmlog_ledger::*;
use realmlog_protocol::*;
use realmlog_store::disk::Disk;
use tempfile::TempDir;

/// A ledger in a temporary directory.
pub struct TestLedger {
    ledger: Option<Arc<Ledger>>,
    pub disk: Disk,
    pub options: LedgerOptions,
    kind: LedgerKind,
    pub root: TempDir,
}

impl std::ops::Deref for TestLedger {
    type Target = Arc<Ledger>;

    fn deref(&self) -> &Arc<Ledger> {
        self.ledger.as_ref().expect("the ledger is open")
    }
}

impl TestLedger {
    /// Opens a ledger with small segments and, unless `configure` changes that, no timed work.
    pub fn new(kind: LedgerKind, configure: impl FnOnce(&mut LedgerOptions)) -> Self {
        let mut options = LedgerOptions {
            segment_bytes: 8192,
            maintenance_interval: Duration::from_secs(3600),
            mirror_checkpoint_interval: Duration::from_secs(3600),
            ..LedgerOptions::default()
        };
        configure(&mut options);
        let root = tempfile::tempdir().unwrap();
        let mut ledger = Self { ledger: None, disk: Disk::new(), options, kind, root };
        ledger.reopen().unwrap();
        ledger
    }

    pub fn close(&mut self) {
        self.ledger = None;
    }

    /// Opens the directory again, with an empty evidence cache and no disk faults.
    pub fn reopen(&mut self) -> Result<()> {
        self.close();
        self.disk = Disk::with_fault_injection();
        let (disk, options) = (self.disk.clone(), self.options.clone());
        self.ledger =
            Some(Ledger::open(&self.get_path(), self.kind, Arc::default(), disk, options)?);
        Ok(())
    }

    /// Opens the directory again as a node does.
    pub fn reopen_or_substitute(&mut self) {
        self.close();
        let (path, disk, options) = (self.get_path(), self.disk.clone(), self.options.clone());
        let result = Ledger::open_or_substitute(&path, self.kind, Arc::default(), disk, options);
        self.ledger = Some(result.unwrap().0);
    }

    pub fn get_path(&self) -> PathBuf {
        self.root.path().join("ledger")
    }

    pub fn write_checkpoint(&self, blob: &'static str) {
        self.begin_checkpoint(Bytes::from(blob)).write().unwrap();
    }

    /// Lists the files whose name ends with `suffix`, in name order.
    pub fn list_files(&self, suffix: &str) -> Vec<PathBuf> {
        let paths = fs::read_dir(self.get_path()).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.to_str().unwrap().ends_with(suffix)).collect();
        paths.sort();
        paths
    }

    pub fn has_text_on_disk(&self, text: &str) -> bool {
        let contents = self.list_files("").into_iter().filter_map(|path| fs::read(path).ok());
        contents.into_iter().any(|bytes| bytes.windows(text.len()).any(|at| at == text.as_bytes()))
    }

    /// Runs `write` in a batch of its own.
    pub fn write_batch<T>(&self, write: impl FnOnce(&mut LedgerBatch) -> Result<T>) -> T {
        let mut batch = self.begin_batch();
        let value = write(&mut batch).unwrap();
        batch.finish().unwrap();
        value
    }

    pub fn read_all_entries(&self, realm: &RealmId) -> Result<Vec<StoredEntry>> {
        let mut request =
            EntryRequest { start: Cursor::default(), max_entries: 7, max_bytes: 1 << 20 };
        let mut entries = Vec::new();
        loop {
            let page = self.read_entry_page(realm, &request, |_| EntryAccess::WithBody)?;
            assert!(page.entries.len() <= request.max_entries);
            entries.extend(page.entries);
            request.start = page.next;
            if page.next.commit_number > page.head.number {
                return Ok(entries);
            }
        }
    }

    pub fn read_body(&self, event: &StoredEntry) -> BodyStatus {
        self.read_event(&event.entry.event.realm, &event.event_id).unwrap().unwrap().body
    }
}

pub struct Fixture {
    pub cache: Arc<EvidenceCache>,
    pub station: TestOrganization,
    pub partner: TestOrganization,
    pub owner: TestSigner,
    pub guest: TestSigner,
    /// The model, which keeps its whole history in memory.
    pub realm: TestRealm,
    pub governed: TestLedger,
    /// Every committed entry with its original body.
    pub expected_entries: Vec<StoredEntry>,
}

impl Fixture {
    /// Commits a genesis and adds the guest as a writer.
    pub fn new() -> Self {
        Self::with_genesis_nonce([0; 8])
    }

    /// Like [`Self::new`]. Each `nonce` gives another realm.
    pub fn with_genesis_nonce(nonce: [u8; 8]) -> Self {
        let cache = Arc::default();
        let mut station = TestOrganization::new(1, &cache);
        let mut partner = TestOrganization::new(2, &cache);
        let (owner, guest) = (station.add_person(), partner.add_person());
        let genesis = Event { nonce, ..TestRealm::build_genesis(station.id, &owner) };
        let realm = TestRealm::new(RealmId(genesis.compute_hash()), &station);
        let governed = TestLedger::new(LedgerKind::Governed, |_| {});
        let entry = station.admit_event(genesis.sign(&owner.key));
        let expected_entries = Vec::new();
        let mut fixture =
            Self { cache, station, partner, owner, guest, realm, governed, expected_entries };
        fixture.store_evidence(&fixture.governed);
        fixture.commit_entries(vec![(entry, TestRealm::build_default_body())]);
        let member = fixture.guest.get_identity();
        fixture.commit_action(Action::MemberAdd { member, role: Role::Writer }, "");
        fixture
    }

    pub fn create_mirror(&self, configure: impl FnOnce(&mut LedgerOptions)) -> TestLedger {
        let mirror = TestLedger::new(LedgerKind::Mirror, configure);
        self.store_evidence(&mirror);
        mirror
    }

    pub fn store_evidence(&self, ledger: &TestLedger) {
        let objects = [&self.station.evidence[..], &self.partner.evidence].concat();
        ledger.write_batch(|batch| batch.put_evidence(&objects));
    }

    /// Builds an admitted event on the current head.
    pub fn build_entry(
        &mut self,
        signer: &TestSigner,
        action: Action,
        text: &str,
    ) -> (Entry, Body) {
        let body = Body::new(text.to_owned());
        let mut event = self.realm.build_event(signer, self.realm.get_root_circle(), action);
        event.body = Some(body.compute_digest());
        let is_local = signer.get_identity().organization == self.station.id;
        let organization = if is_local { &self.station } else { &self.partner };
        (organization.admit_event(event.sign(&signer.key)), body)
    }

    /// Builds one commit in the model and in the ledger, and checks that their results agree.
    pub fn commit_entries(&mut self, inputs: Vec<(Entry, Body)>) -> Vec<Option<ErrorCode>> {
        let (entries, bodies): (Vec<_>, Vec<_>) = inputs.iter().cloned().unzip();
        self.realm.time += 1000;
        let handoff = self.realm.get_next_handoff();
        let expected_verdicts = self.realm.commit_entries(entries.clone());
        let verified = Verifier::new(&self.cache, SignaturePolicy::Trusted).verify_entries(entries);
        let verified = verified.into_iter().map(|entry| entry.unwrap());
        let verified = verified.zip(bodies.into_iter().map(Some)).collect();
        let (realm, timestamp) = (self.realm.id, self.realm.time);
        let outcome = self.governed.write_batch(|batch| {
            batch.build_commit(&realm, &self.station.id, timestamp, handoff.as_deref(), verified)
        });
        let head = self.governed.get_head(&realm).unwrap();
        assert_eq!(head.commit_hash, self.realm.get_head().hash);

        let mut error_codes = Vec::new();
        for ((verdict, expected), (entry, body)) in
            outcome.verdicts.into_iter().zip(expected_verdicts).zip(inputs)
        {
            assert_eq!(verdict.as_ref().err(), expected.as_ref().err());
            if let (Ok(entry_index), Ok(event_id)) = (verdict.clone(), expected) {
                let position = Cursor { commit_number: head.number, entry_index };
                let body = BodyStatus::Present(body);
                self.expected_entries.push(StoredEntry {
                    position,
                    timestamp,
                    event_id,
                    entry,
                    body,
                });
            }
            error_codes.push(verdict.err().map(|rejection| rejection.code));
        }
        error_codes
    }

    pub fn commit_action_as(
        &mut self,
        signer: TestSigner,
        action: Action,
        text: &str,
    ) -> StoredEntry {
        let entry = self.build_entry(&signer, action, text);
        assert_eq!(self.commit_entries(vec![entry]), [None]);
        self.expected_entries.last().unwrap().clone()
    }

    /// Commits one event of the owner.
    pub fn commit_action(&mut self, action: Action, text: &str) -> StoredEntry {
        self.commit_action_as(self.owner.clone(), action, text)
    }

    /// Makes `commit_count` commits of `entry_count` posts each.
    pub fn commit_posts(&mut self, commit_count: usize, entry_count: usize) {
        let guest = self.guest.clone();
        for _ in 0..commit_count {
            let text = format!("post {}", self.expected_entries.len());
            let build_post = |_| self.build_entry(&guest, Action::MessagePost, &text);
            let entries = (0..entry_count).map(build_post).collect();
            self.commit_entries(entries);
        }
    }

    /// Copies the governed ledger's new commits to `mirror` in certified runs of five.
    pub fn synchronize(&self, mirror: &TestLedger, include_bodies: bool) {
        let realm = &self.realm.id;
        loop {
            let first_number = mirror.get_head(realm).map_or(0, |head| head.number + 1);
            let last_number = first_number + 4;
            let request =
                HistoryRequest { first_number, last_number, max_bytes: 1 << 20, include_bodies };
            let Some(page) = self.governed.read_history_page(realm, &request).unwrap() else {
                return assert_eq!(mirror.get_head(realm), self.governed.get_head(realm));
            };
            let outcome = self.apply_run(mirror, page.run, page.bodies);
            assert_eq!(outcome.failure, None);
        }
    }

    pub fn apply_run(
        &self,
        mirror: &TestLedger,
        run: CommitRun,
        bodies: Vec<Option<Body>>,
    ) -> ApplyOutcome {
        let verifier = Verifier::new(&self.cache, SignaturePolicy::Verify);
        let run = verifier.verify_runs(vec![self.station.certify_run(run)]).remove(0).unwrap();
        let realm = run.commits[0].get_header().realm;
        mirror.write_batch(|batch| {
            let (commits, certificate) = (run.commits, Some(run.certificate));
            let input = RunInput { realm, commits, bodies, certificate, is_for_siblings: true };
            Ok(batch.apply_runs(vec![input])?.remove(0))
        })
    }

    /// Checks that `ledger` returns exactly the first `entry_count` entries, by page and by id.
    pub fn assert_entries(&self, ledger: &TestLedger, entry_count: usize) {
        let expected = &self.expected_entries[..entry_count];
        assert!(ledger.read_all_entries(&self.realm.id).unwrap() == expected);
        for (index, entry) in self.expected_entries.iter().enumerate() {
            let found = ledger.read_event(&self.realm.id, &entry.event_id).unwrap();
            assert_eq!(found.as_ref(), expected.get(index));
        }
    }

    pub fn assert_all_entries(&self, ledger: &TestLedger) {
        self.assert_entries(ledger, self.expected_entries.len());
    }
}

pub fn wait_until(description: &str, condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << (offset % 8);
    fs::write(path, bytes).unwrap();
}
