//! The frames in which a gateway copies its commits to a sibling.

#![no_main]

use libfuzzer_sys::fuzz_target;
use realmlog_core::{SignaturePolicy, Verifier};
use realmlog_fuzz::{Mutation, SAMPLE};
use realmlog_ledger::{CopyDecoder, CopyFrame, Ledger, LedgerKind, RunInput};
use realmlog_store::disk::Disk;
use std::sync::{Arc, LazyLock};
use tempfile::TempDir;

static FRAME: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let verifier = Verifier::new(&SAMPLE.station.cache, SignaturePolicy::Verify);
    let run = verifier.verify_runs(vec![SAMPLE.certified.clone()]).remove(0).unwrap();
    let input = RunInput {
        realm: SAMPLE.realm.id,
        commits: run.commits,
        bodies: SAMPLE.bodies.clone(),
        certificate: Some(run.certificate),
        is_for_siblings: true,
    };
    let ((_directory, ledger), mut frame) = (open_mirror(), Vec::new());
    ledger.begin_batch().apply_runs(vec![input]).unwrap();
    ledger.take_copy_frame(&mut frame);
    frame
});

fn open_mirror() -> (TempDir, Arc<Ledger>) {
    let (directory, kind) = (tempfile::tempdir().unwrap(), LedgerKind::Mirror);
    let ledger =
        Ledger::open(directory.path(), kind, Arc::default(), Disk::new(), Default::default());
    (directory, ledger.unwrap())
}

fuzz_target!(|mutation: Mutation| {
    let bytes = mutation.apply_to(&FRAME);
    let Ok(frame) = CopyFrame::parse(&bytes) else { return };
    let (_directory, ledger) = open_mirror();
    ledger.begin_batch().apply_copies(&mut CopyDecoder::default(), &frame, |_| true, |_| true);
    for head in ledger.list_heads() {
        ledger.read_state(&head.realm, |_| ());
        (0..=head.number).for_each(|number| drop(ledger.read_commit(&head.realm, number)));
    }
});
