//! A ledger's manifest, segments, indexes, snapshots and bodies.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_fuzz::{DirectoryImage, Mutation, SAMPLE};
use realmlog_ledger::{HistoryRequest, Ledger, LedgerKind, LedgerOptions, Result};
use realmlog_store::disk::Disk;
use std::path::Path;
use std::sync::{Arc, LazyLock};

static FILES: LazyLock<DirectoryImage> =
    LazyLock::new(|| DirectoryImage::capture(|directory| write_ledger(directory).unwrap()));

fn open_ledger(directory: &Path) -> Result<Arc<Ledger>> {
    Ledger::open(
        directory,
        LedgerKind::Mirror,
        Arc::default(),
        Disk::new(),
        LedgerOptions::default(),
    )
}

/// Writes a checkpoint, and a tail of two commits after it.
fn write_ledger(directory: &Path) -> Result<()> {
    let (ledger, realm) = (open_ledger(directory)?, &SAMPLE.realm.id);
    let verifier = Verifier::new(&SAMPLE.station.cache, SignaturePolicy::Verify);
    let mut run = verifier.verify_runs(vec![SAMPLE.certified.clone()]).remove(0).unwrap();
    let tail = run.commits.split_off(run.commits.len() - 2);
    let mut batch = ledger.begin_batch();
    batch.put_evidence(&SAMPLE.evidence)?;
    batch.apply_commits(realm, run.commits, SAMPLE.bodies[2..].to_vec(), None)?;
    batch.finish()?;
    ledger.begin_checkpoint("blob".into()).write()?;
    let mut batch = ledger.begin_batch();
    batch.apply_commits(realm, tail, SAMPLE.bodies[..2].to_vec(), Some(run.certificate))?;
    batch.finish()?;
    ledger.sync()?;
    read_ledger(&ledger)
}

fn read_ledger(ledger: &Ledger) -> Result<()> {
    let realm = &SAMPLE.realm.id;
    ledger.get_checkpoint_blob()?;
    ledger.read_state_with_history(realm, |_, _| ())?;
    let request = HistoryRequest {
        first_number: 0,
        last_number: u64::MAX,
        max_bytes: 1 << 20,
        include_bodies: true,
    };
    ledger.read_history_page(realm, &request)?;
    for commit in &SAMPLE.certified.run.commits {
        ledger.read_event(realm, &commit.entries[0].event.compute_id())?;
    }
    SAMPLE
        .evidence
        .iter()
        .try_for_each(|object| ledger.get_evidence(&object.compute_id()).map(drop))
}

fuzz_target!(|input: (u8, Mutation)| {
    let directory = FILES.write_mutated(input.0, &input.1);
    let _ = open_ledger(directory.path()).and_then(|ledger| read_ledger(&ledger));
});
