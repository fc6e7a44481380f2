//! Generated histories of several realms, applied in groups and copied to a follower.

use std::sync::Arc;

use realmlog_core::testing::ChurnGenerator;
use realmlog_core::{CommitError, SignaturePolicy, Verifier};
use realmlog_ledger::*;
use realmlog_protocol::*;

use crate::fixture::TestLedger;

#[test]
fn groups_with_invalid_and_repeated_realms_match_the_stations_across_restarts() {
    let cache = Arc::default();
    let (mut generators, mut runs): (Vec<_>, Vec<_>) =
        (0..5).map(|seed| ChurnGenerator::new(seed, &cache)).unzip();
    let [mut gateway, follower] = [(); 2]
        .map(|()| TestLedger::new(LedgerKind::Mirror, |options| options.segment_bytes = 1 << 20));
    let (mut decoder, mut invalid_count) = (CopyDecoder::default(), 0);
    for step in 1..=150 {
        for organization in generators.iter_mut().flat_map(|generator| &mut generator.organizations)
        {
            let objects = std::mem::take(&mut organization.evidence);
            for ledger in [&gateway, &follower] {
                ledger.write_batch(|batch| batch.put_evidence(&objects));
            }
        }
        for outcome in apply_runs(&gateway, runs, true) {
            assert!(!matches!(outcome.failure, Some(CommitError::Pending(_))), "{outcome:?}");
            invalid_count +=
                usize::from(matches!(outcome.failure, Some(CommitError::Invalid { .. })));
        }
        copy_runs(&gateway, &follower, &mut decoder);
        for (generator, ledger) in
            generators.iter().flat_map(|at| [(at, &gateway), (at, &follower)])
        {
            let realm = &generator.realm;
            assert_eq!(ledger.get_head(&realm.id).unwrap().commit_hash, realm.get_head().hash);
            assert!(
                step % 15 > 0 || ledger.read_state(&realm.id, encode) == Some(encode(&realm.state))
            );
        }
        if step % 10 == 0 {
            // The evidence cache then lacks the revocation logs of all frontiers.
            gateway.write_checkpoint("");
            gateway.reopen().unwrap();
        }
        let lists = generators.iter_mut().map(ChurnGenerator::generate_runs);
        let mut ranked: Vec<_> = lists.flat_map(|runs| runs.into_iter().enumerate()).collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        runs = ranked.into_iter().map(|(_, run)| run).collect();
    }
    assert!(invalid_count > 100);
}

/// Applies the certified ones of `runs`, with only the evidence that they name added to the cache.
fn apply_runs(
    ledger: &TestLedger,
    runs: Vec<CertifiedRun>,
    is_for_siblings: bool,
) -> Vec<ApplyOutcome> {
    for CertifiedRun { run, certificate } in &runs {
        let ids = run.commits.iter().flat_map(Commit::list_evidence_ids);
        ids.chain([certificate.station_certificate])
            .for_each(|id| _ = ledger.load_evidence(&id).unwrap());
    }
    let verified =
        Verifier::new(ledger.get_evidence_cache(), SignaturePolicy::Verify).verify_runs(runs);
    let inputs = verified.into_iter().flatten().map(|run| RunInput {
        realm: run.commits[0].get_header().realm,
        commits: run.commits,
        bodies: Vec::new(),
        certificate: Some(run.certificate),
        is_for_siblings,
    });
    ledger.write_batch(|batch| batch.apply_runs(inputs.collect()))
}

/// Applies the gateway's next frame, and pulls the transfers, which no frame holds.
fn copy_runs(gateway: &TestLedger, follower: &TestLedger, decoder: &mut CopyDecoder) {
    let mut frame = Vec::new();
    gateway.take_copy_frame(&mut frame);
    if !frame.is_empty() {
        let (frame, has_evidence) =
            (CopyFrame::parse(&frame).unwrap(), |id: &_| follower.has_evidence(id).unwrap());
        let unapplied = follower
            .write_batch(|batch| Ok(batch.apply_copies(decoder, &frame, |_| true, has_evidence)));
        assert_eq!(unapplied, []);
    }
    for head in gateway
        .list_heads()
        .into_iter()
        .filter(|head| follower.get_head(&head.realm) != Some(*head))
    {
        let (first_number, last_number) = (head.number, head.number);
        let request =
            HistoryRequest { first_number, last_number, max_bytes: 0, include_bodies: false };
        let HistoryPage { run, certificate, .. } =
            gateway.read_history_page(&head.realm, &request).unwrap().unwrap();
        assert!(matches!(
            run.commits[0].entries.last().unwrap().event.action,
            Action::RealmTransfer(_)
        ));
        apply_runs(follower, vec![CertifiedRun { run, certificate: certificate.unwrap() }], false);
    }
}
