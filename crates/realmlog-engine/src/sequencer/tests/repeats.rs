//! Repeats of pending and committed events.

use realmlog_protocol::ReceiptBuilder;

use super::*;

const EVENT_COUNT: usize = 40;

/// Returns the events of one large batch, and its draft.
fn propose_batch(harness: &mut Harness) -> (Vec<SignedEvent>, Draft) {
    let events =
        Vec::from_iter((0..EVENT_COUNT).map(|_| harness.sign_event(EventAction::MessagePost)));
    harness.submit_entries(1, &events);
    (events, harness.drafts.remove(0))
}

/// Commits all entries of `draft` but the last, in one commit.
fn commit_draft(harness: &mut Harness, Draft { jobs, token, .. }: Draft) {
    let entries = Vec::from_iter(jobs.entries[..EVENT_COUNT - 1].iter().map(|job| &job.item));
    harness.realm.commit_entries(entries.iter().map(|entry| entry.get_entry().clone()).collect());
    let header = harness.realm.get_head().header;
    let hashes =
        entries.iter().map(|it| (it.get_event_id(), it.get_entry().compute_attestation_hash()));
    let receipts = ProposalReceipts::new(
        vec![ReceiptBuilder::new(header, None, hashes)],
        vec![harness.organization.sign_leaf(header.compute_hash())],
        [entries.iter().map(|entry| entry.get_event_id())].into_iter(),
    );
    harness.end_proposal(token);
    harness.refuse_jobs(jobs.entries);
    harness.send_input(Input::ProposalAnswered { token, receipts: Some(receipts) });
}

#[test]
fn a_repeat_waits_for_its_pending_copy_and_gets_its_receipt_without_replication() {
    let mut harness = Harness::new(TickState::Unpaced);
    let (events, draft) = propose_batch(&mut harness);
    harness.submit_entries(2, &events);
    assert!(harness.drafts.is_empty());
    commit_draft(&mut harness, draft);
    let ReadyJobs { entries, lookups, .. } = harness.drafts.remove(0).jobs;
    assert_eq!((entries.len(), lookups.len()), (1, EVENT_COUNT - 1));
    for Job { item: Lookup { key, receipts, .. }, slot, .. } in lookups {
        let receipt = receipts.unwrap().build_receipt(&key.event_id).unwrap();
        assert_eq!(receipt.entry_index, slot.get_index());
    }
}

#[test]
fn a_repeat_is_proposed_after_its_pending_copy_has_failed() {
    let mut harness = Harness::new(TickState::Unpaced);
    let (events, Draft { token, .. }) = propose_batch(&mut harness);
    harness.submit_entries(2, &events[..2]);
    harness.send_input(Input::ProposalEnded { token, apply_duration: None, admission_time: None });
    assert!(harness.drafts.is_empty());
    harness.send_input(Input::ProposalAnswered { token, receipts: None });
    assert_eq!(harness.finish_proposals(), [2]);
}

#[test]
fn receipts_end_with_their_retention_the_leadership_or_the_key() {
    let discards: [fn(&mut Harness); 3] = [
        |harness| harness.advance_time(harness.sequencer.poll_timeout().unwrap() - harness.now),
        |harness| {
            harness.is_leader = false;
            harness.advance_time(MILLISECOND);
            harness.is_leader = true;
        },
        |harness| harness.send_input(Input::ReceiptsOutdated),
    ];
    for discard_receipts in discards {
        let mut harness = Harness::new(TickState::Unpaced);
        let (events, draft) = propose_batch(&mut harness);
        commit_draft(&mut harness, draft);
        harness.submit_entries(2, &events[..1]);
        assert_eq!(harness.finish_proposals(), [0]);
        discard_receipts(&mut harness);
        harness.submit_entries(3, &events[..1]);
        assert_eq!(harness.finish_proposals(), [1]);
    }
}
