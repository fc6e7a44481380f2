//! Measures the CPU time in which a mirror decodes, verifies, applies and stores live traffic.
//!
//! Consecutive events share no realm or signer, so cache misses dominate, as they do on a node.

mod traffic;

use std::{sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use realmlog_core::{EvidenceCache, SignaturePolicy, Verifier, testing::TestRealm};
use realmlog_ledger::{Ledger, LedgerKind, LedgerOptions};
use realmlog_protocol::CertifiedRun;
use realmlog_store::disk::Disk;
use rustix::time::{ClockId, clock_gettime};
use traffic::{Traffic, generate_traffic};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const EVENT_COUNT: usize = 128_000;

fn main() {
    let traffic = generate_traffic(EVENT_COUNT);
    for policy in [SignaturePolicy::Verify, SignaturePolicy::Trusted] {
        for chunk_length in [16, 128, 1_024] {
            let mut costs = [Vec::new(), Vec::new()];
            for is_prefetching in [false, true].repeat(3) {
                let time = measure_mirror(&traffic, policy, chunk_length, is_prefetching);
                costs[usize::from(is_prefetching)].push(time / EVENT_COUNT as u32);
            }
            println!(
                "{policy:?}, chunks of {chunk_length}: {:.1?} per event, {:.1?} with prefetching",
                costs[0], costs[1]
            );
        }
    }
}

#[inline(never)]
fn measure_mirror(
    traffic: &Traffic,
    policy: SignaturePolicy,
    chunk_length: usize,
    is_prefetching: bool,
) -> Duration {
    let (directory, cache) = (tempfile::tempdir().unwrap(), Arc::<EvidenceCache>::default());
    cache.insert_trusted(&traffic.evidence);
    let ledger = Ledger::open(
        directory.path(),
        LedgerKind::Mirror,
        cache,
        Disk::new(),
        LedgerOptions::default(),
    )
    .unwrap();
    let mut batch = ledger.begin_batch();
    batch.put_evidence(&traffic.evidence).unwrap();
    batch.finish().unwrap();
    apply_runs(&ledger, traffic.setup_runs.clone(), SignaturePolicy::Trusted, false);

    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    let mut input = traffic.live_runs.as_slice();
    for _ in 0..EVENT_COUNT / chunk_length {
        let runs = (0..chunk_length).map(|_| CertifiedRun::deserialize(&mut input).unwrap());
        apply_runs(&ledger, runs.collect(), policy, is_prefetching);
    }
    (clock_gettime(ClockId::ThreadCPUTime) - start_time).try_into().unwrap()
}

fn apply_runs(
    ledger: &Ledger,
    runs: Vec<CertifiedRun>,
    policy: SignaturePolicy,
    is_prefetching: bool,
) {
    let results = Verifier::new(ledger.get_evidence_cache(), policy).verify_runs(runs);
    if is_prefetching {
        ledger.prefetch_commits(results.iter().flatten().flat_map(|run| &run.commits));
    }
    let (mut batch, body) = (ledger.begin_batch(), TestRealm::build_default_body());
    for run in results.into_iter().map(Result::unwrap) {
        let realm = run.commits[0].get_header().realm;
        let outcome = batch.apply_commits(
            &realm,
            run.commits,
            vec![Some(body.clone())],
            Some(run.certificate),
        );
        assert_eq!(outcome.unwrap().failure, None);
    }
    batch.finish().unwrap();
}
