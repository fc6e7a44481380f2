//! Measures the CPU time in which a gateway's mirror verifies, applies and stores live traffic, and
//! in which a sibling appends its copies.
//!
//! Consecutive events share no realm or signer, so cache misses dominate, as they do on a node.

mod traffic;

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use realmlog_core::testing::TestRealm;
use realmlog_core::{EvidenceCache, SignaturePolicy, VerifiedRun, Verifier};
use realmlog_ledger::{CopyDecoder, CopyFrame, Ledger, LedgerKind, LedgerOptions, RunInput};
use realmlog_protocol::CertifiedRun;
use realmlog_store::disk::Disk;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use traffic::{Traffic, generate_traffic};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const EVENT_COUNT: usize = 128_000;
const CHUNK_LENGTH: usize = 128;

struct Gateway<'a> {
    ledger: Arc<Ledger>,
    is_copying: bool,
    input: &'a [u8],
    frames: Vec<Vec<u8>>,
    /// The CPU time of verifying, of applying and of the checkpoint.
    times: [Duration; 3],
    _directory: TempDir,
}

fn main() {
    let traffic = generate_traffic(EVENT_COUNT);
    for _ in 0..3 {
        measure_sibling(&traffic, &measure_gateways(&traffic));
    }
}

/// Feeds a gateway without siblings and one with siblings in turns, so that both meet the same
/// noise. Returns the frames of the copy stream, of which the first holds the setup.
#[inline(never)]
fn measure_gateways(traffic: &Traffic) -> Vec<Vec<u8>> {
    let mut gateways = [false, true].map(|is_copying| {
        let ((directory, ledger), mut frame) = (open_mirror(traffic), Vec::new());
        apply_runs(
            &ledger,
            verify_runs(&ledger, traffic.setup_runs.clone()),
            is_copying,
            &mut frame,
        );
        let (input, times) = (traffic.live_runs.as_slice(), [Duration::ZERO; 3]);
        Gateway { ledger, is_copying, input, frames: vec![frame], times, _directory: directory }
    });
    let mut frame = Vec::new();
    for _ in 0..EVENT_COUNT / CHUNK_LENGTH {
        for Gateway { ledger, is_copying, input, frames, times, .. } in &mut gateways {
            let runs = (0..CHUNK_LENGTH).map(|_| CertifiedRun::deserialize(input).unwrap());
            let runs = add_cpu_time(&mut times[0], || verify_runs(ledger, runs.collect()));
            add_cpu_time(&mut times[1], || apply_runs(ledger, runs, *is_copying, &mut frame));
            frames.push(frame.clone());
        }
    }
    for Gateway { ledger, frames, times, .. } in &mut gateways {
        add_cpu_time(&mut times[2], || ledger.begin_checkpoint("".into()).write().unwrap());
        let [verify, apply, checkpoint] = times.map(|time| time / EVENT_COUNT as u32);
        let frame_bytes = frames[1..].iter().map(Vec::len).sum::<usize>() / EVENT_COUNT;
        println!(
            "gateway: decode and verify {verify:.2?}, apply {apply:.2?}, checkpoint {checkpoint:.2?}, \
             {frame_bytes} copied bytes per event"
        );
    }
    std::mem::take(&mut gateways[1].frames)
}

fn verify_runs(ledger: &Ledger, runs: Vec<CertifiedRun>) -> Vec<VerifiedRun> {
    let verifier = Verifier::new(ledger.get_evidence_cache(), SignaturePolicy::Verify);
    verifier.verify_runs(runs).into_iter().map(Result::unwrap).collect()
}

#[inline(never)]
fn measure_sibling(traffic: &Traffic, frames: &[Vec<u8>]) {
    let ((_directory, ledger), mut decoder) = (open_mirror(traffic), CopyDecoder::default());
    let mut apply_frame = |frame: &Vec<u8>| {
        let (mut batch, frame) = (ledger.begin_batch(), CopyFrame::parse(frame).unwrap());
        let has_evidence = |id: &_| ledger.has_evidence(id).unwrap();
        assert_eq!(batch.apply_copies(&mut decoder, &frame, |_| true, has_evidence), []);
        batch.finish().unwrap();
    };
    apply_frame(&frames[0]);
    let mut times = [Duration::ZERO; 2];
    add_cpu_time(&mut times[0], || frames[1..].iter().for_each(apply_frame));
    add_cpu_time(&mut times[1], || ledger.begin_checkpoint("".into()).write().unwrap());
    let [apply, checkpoint] = times.map(|time| time / EVENT_COUNT as u32);
    println!("sibling: apply {apply:.2?}, remaining deltas and checkpoint {checkpoint:.2?}");
}

fn open_mirror(traffic: &Traffic) -> (TempDir, Arc<Ledger>) {
    let (directory, cache) = (tempfile::tempdir().unwrap(), Arc::<EvidenceCache>::default());
    cache.insert_trusted(&traffic.evidence);
    let (kind, options) = (LedgerKind::Mirror, LedgerOptions::default());
    let ledger = Ledger::open(directory.path(), kind, cache, Disk::new(), options).unwrap();
    let mut batch = ledger.begin_batch();
    batch.put_evidence(&traffic.evidence).unwrap();
    batch.finish().unwrap();
    (directory, ledger)
}

#[inline(never)]
fn apply_runs(ledger: &Ledger, runs: Vec<VerifiedRun>, is_copying: bool, frame: &mut Vec<u8>) {
    let (mut batch, body) = (ledger.begin_batch(), TestRealm::build_default_body());
    let inputs = runs.into_iter().map(|run| RunInput {
        realm: run.commits[0].get_header().realm,
        commits: run.commits,
        bodies: vec![Some(body.clone())],
        certificate: Some(run.certificate),
        is_for_siblings: is_copying,
    });
    let outcomes = batch.apply_runs(inputs.collect()).unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.failure.is_none()));
    batch.finish().unwrap();
    frame.clear();
    ledger.take_copy_frame(frame);
}

fn add_cpu_time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    let value = work();
    *total += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start_time).unwrap();
    value
}
