//! The owner's station confirms commit `LOST`, loses it, and reuses its number.

use realmlog_protocol::{Cursor, Idempotency, TransactionId, TransactionLink};

use super::*;

const LOST: usize = POST + 1;
const OFFSET: u64 = 7_000_000_000;
const LOST_COMMIT: Basis = Basis { commit_number: LOST as u64, state_digest: create_hash(100) };

/// A history through the recovery, whose parts a test can replace.
struct Scenario {
    /// The lost organization.
    station: usize,
    skipped_holder: Option<usize>,
    has_commit_before_backup: bool,
    before_loss: fn(&mut HistoryBuilder),
    after_loss: fn(&mut HistoryBuilder),
    offset: u64,
}

const SCENARIO: Scenario = Scenario {
    station: OWNER,
    skipped_holder: None,
    has_commit_before_backup: false,
    before_loss: |_| {},
    after_loss: |_| {},
    offset: OFFSET,
};

impl Scenario {
    fn build_history(&self, history: &mut HistoryBuilder) {
        history.time += SECOND;
        let mut start = history.time;
        history.commit_action(OWNER, ROOT_CIRCLE, Action::MessagePost);
        history.log[LOST].timestamp = history.time / 1_000;
        let Some(Record::Request(request)) = history.records.last_mut() else { unreachable!() };
        let receipt = ReceiptSummary {
            state_digest: LOST_COMMIT.state_digest,
            commit_hash: create_hash(101),
            ..create_receipt(LOST)
        };
        (request.node, request.answers[0].1) = (self.station, Answer::Committed(receipt));
        if self.has_commit_before_backup {
            start = history.advance_time().end;
        }
        (self.before_loss)(history);
        history.log.truncate(LOST);
        history.time += 2 * SECOND;
        history.records.push(Record::StationLoss(StationLoss {
            station: get_identity(self.station).organization,
            interval: Interval { start, end: history.time },
            skipped_holder: self.skipped_holder.map(|node| get_identity(node).organization),
        }));
        history.time += SECOND;
        history.commit_action(OWNER, ROOT_CIRCLE, Action::MessagePost);
        let Some(Record::Request(request)) = history.records.last_mut() else { unreachable!() };
        request.node = OWNER;
        history.log[LOST].timestamp = history.time / 1_000;
        history.log[LOST].cursor.commit_number += self.offset;
        (self.after_loss)(history);
    }

    #[track_caller]
    fn assert_violations(&self, expected_rules: &[&str]) {
        assert_violations(expected_rules, |history| self.build_history(history));
    }
}

fn add_head(history: &mut HistoryBuilder, node: usize, head: Basis) {
    let interval = history.advance_time();
    history.records.push(Record::Heads { node, interval, heads: vec![(REALM, head)] });
}

/// The owner reads the last event of the log from their own node.
fn read_last_event(history: &mut HistoryBuilder, head: Basis, after: Cursor) {
    history.add_read(|read, log| {
        (read.node, read.grant, read.head) = (OWNER, get_grant(OWNER), Some(head));
        (read.after, read.through) = (Some(after), Some(log[log.len() - 1].cursor));
        read.events = vec![log[log.len() - 1]];
    });
}

fn read_lost_commit(history: &mut HistoryBuilder) {
    read_last_event(history, LOST_COMMIT, history.log[POST].cursor);
}

#[test]
fn commit_that_only_the_lost_station_held_may_be_missing() {
    let after_loss = |history: &mut HistoryBuilder| {
        read_last_event(history, get_basis(LOST), history.log[POST].cursor)
    };
    let scenario = Scenario { before_loss: read_lost_commit, after_loss, ..SCENARIO };
    scenario.assert_violations(&[]);
    let mut history = HistoryBuilder::new();
    scenario.build_history(&mut history);
    let observations = check_history(&history.build_records()).unwrap().observations;
    assert_eq!((observations["lost_commits"], observations["lost_receipts"]), (1, 1));
}

#[test]
fn loss_of_a_commit_that_a_peer_an_archive_or_the_backup_held_violates_p1() {
    Scenario { before_loss: |history| add_head(history, MEMBER, LOST_COMMIT), ..SCENARIO }
        .assert_violations(&["P1 held_commit_lost", "P2 different_digests"]);
    // The timestamp shows the replacement although the digests are equal.
    Scenario { before_loss: |history| add_head(history, MEMBER, get_basis(LOST)), ..SCENARIO }
        .assert_violations(&["P1 held_commit_lost"]);
    let before_loss = |history: &mut HistoryBuilder| {
        let (commit_number, time) = (LOST as u64, history.time);
        history.records.push(Record::Archived { realm: REALM, commit_number, time });
    };
    Scenario { before_loss, ..SCENARIO }.assert_violations(&["P1 held_commit_lost"]);
    Scenario { has_commit_before_backup: true, ..SCENARIO }.assert_violations(&[
        "P1 fork",
        "P1 held_commit_lost",
        "P1 lost_event",
        "P2 different_digests",
    ]);
}

#[test]
fn lost_commits_of_another_station_or_with_two_digests_are_violations() {
    Scenario { station: MEMBER, ..SCENARIO }
        .assert_violations(&["P1 invalid_receipt", "P1 second_station"]);
    Scenario { before_loss: |history| add_head(history, OWNER, get_basis(LOST)), ..SCENARIO }
        .assert_violations(&["P2 different_digests"]);
    let before_loss = |history: &mut HistoryBuilder| {
        let Some(Record::Request(mut request)) = history.records.last().cloned() else { return };
        let Answer::Committed(receipt) = &mut request.answers[0].1 else { return };
        receipt.commit_hash = Hash::ZERO;
        history.records.push(Record::Request(request));
    };
    Scenario { before_loss, ..SCENARIO }.assert_violations(&["P1 fork"]);
    // The station may not report its lost commit after the recovery either.
    Scenario { after_loss: |history| add_head(history, OWNER, LOST_COMMIT), ..SCENARIO }
        .assert_violations(&["P2 different_digests"]);
}

/// Signs two transactions with one key and fingerprint, and refuses the second with `code`.
fn refuse_repetition(history: &mut HistoryBuilder, code: ErrorCode) {
    let idempotency = Some(Idempotency { key: create_hash(1), fingerprint: create_hash(2) });
    let [_, repetition] = [3, 4].map(|number| {
        let mut event = history.sign_post();
        let id = TransactionId(create_hash(number));
        event.transaction = Some(TransactionLink { id, index: 0, count: 1, idempotency });
        history.records.push(Record::Event(event.clone()));
        event.id
    });
    history.add_request(vec![(repetition, Answer::Refused(code, String::new()))]);
}

#[test]
fn key_of_a_lost_commit_justifies_a_refusal_only_before_the_loss() {
    let refuse_duplicate =
        |history: &mut HistoryBuilder| refuse_repetition(history, ErrorCode::DuplicateTransaction);
    let refuse_conflict =
        |history: &mut HistoryBuilder| refuse_repetition(history, ErrorCode::IdempotencyConflict);
    Scenario { before_loss: refuse_duplicate, ..SCENARIO }.assert_violations(&[]);
    Scenario { before_loss: refuse_conflict, ..SCENARIO }
        .assert_violations(&["liveness unfounded_refusal"]);
    Scenario { after_loss: refuse_duplicate, ..SCENARIO }
        .assert_violations(&["liveness unfounded_refusal"]);
}

#[test]
fn skipped_holder_keeps_its_commits_and_need_not_catch_up() {
    let scenario = Scenario {
        skipped_holder: Some(MEMBER),
        before_loss: |history| add_head(history, MEMBER, LOST_COMMIT),
        ..SCENARIO
    };
    let after_loss = |history: &mut HistoryBuilder| {
        history.records.push(Record::Healed { time: history.time });
        add_head(history, OWNER, get_basis(LOST));
        add_head(history, MEMBER, LOST_COMMIT);
    };
    Scenario { after_loss, ..scenario }.assert_violations(&[]);
    Scenario { after_loss: |history| add_head(history, MEMBER, get_basis(POST)), ..scenario }
        .assert_violations(&["P1 undone_commit"]);
    Scenario { after_loss: |history| add_head(history, MEMBER, get_basis(LOST)), ..scenario }
        .assert_violations(&["P2 different_digests"]);
    // One that holds no lost commit is an ordinary member.
    let after_loss = |history: &mut HistoryBuilder| history.add_catch_up(0, POST);
    let mut history = HistoryBuilder::new();
    Scenario { before_loss: |_| {}, after_loss, ..scenario }.build_history(&mut history);
    let report = check_history(&history.build_records()).unwrap();
    assert_eq!(report.violations["P4 slow_catch_up"].count, 2);
}

#[test]
fn token_that_names_two_commits_or_continues_a_lost_one_violates_p2() {
    let scenario = Scenario { before_loss: read_lost_commit, ..SCENARIO };
    Scenario { offset: 0, ..scenario }.assert_violations(&["P2 reused_token"]);
    let after_loss = |history: &mut HistoryBuilder| {
        history.commit_action(OWNER, ROOT_CIRCLE, Action::MessagePost);
        history.log[LOST + 1].timestamp = history.log[LOST].timestamp;
        history.log[LOST + 1].cursor.commit_number += OFFSET;
        read_last_event(history, get_basis(LOST + 1), create_receipt(LOST).cursor);
    };
    Scenario { after_loss, ..scenario }.assert_violations(&["P2 lost_token_accepted"]);
}

#[test]
fn lost_revocation_that_a_partner_stored_violates_p1() {
    fn store_revocation(history: &mut HistoryBuilder, station: usize) {
        history.revoke_grant(OWNER);
        let (grant, stations) = (get_grant(OWNER), vec![get_identity(station).organization]);
        history.records.push(Record::RevocationStored { grant, stations, time: history.time });
    }
    let after_loss = |history: &mut HistoryBuilder| {
        let (time, grants) = (history.time, vec![get_grant(OWNER)]);
        history.records.push(Record::LiveGrants { node: OWNER, time, grants });
    };
    let scenario = Scenario { after_loss, ..SCENARIO };
    Scenario { before_loss: |history| history.revoke_grant(OWNER), ..scenario }
        .assert_violations(&[]);
    let scenario =
        Scenario { before_loss: |history| store_revocation(history, MEMBER), ..scenario };
    scenario.assert_violations(&["P1 lost_revocation", "P5 commit_after_revocation"]);
    Scenario { skipped_holder: Some(MEMBER), ..scenario }.assert_violations(&[]);
}

#[test]
fn body_of_a_kept_commit_may_be_gone_only_if_no_peer_has_served_it() {
    for (is_after_backup, is_served, expected) in
        [(true, false, &[][..]), (true, true, &["P1 lost_body"]), (false, false, &["P1 lost_body"])]
    {
        assert_violations(expected, |history| {
            if is_served {
                history.add_read(|_, _| {});
            }
            // Every commit has the timestamp 10 ms.
            let start = if is_after_backup { 0 } else { 20_000 };
            history.records.push(Record::StationLoss(StationLoss {
                station: get_identity(OWNER).organization,
                interval: Interval { start, end: 2 * SECOND },
                skipped_holder: None,
            }));
            history.log[POST].body = ReadBody::Gone;
        });
    }
}

/// Declares a second loss with the same backup. The member's node returns the receipt of the lost
/// commit only after the first recovery.
fn delay_receipt_into_second_loss(history: &mut HistoryBuilder) {
    let time = history.advance_time().end;
    find_lost_request(history).node = MEMBER;
    find_lost_request(history).interval.end = time;
    let first_loss = history.records.iter().find_map(|record| match record {
        Record::StationLoss(loss) => Some(*loss),
        _ => None,
    });
    let mut loss = first_loss.unwrap();
    history.time += 2 * SECOND;
    loss.interval.end = history.time;
    history.records.push(Record::StationLoss(loss));
}

fn find_lost_request(history: &mut HistoryBuilder) -> &mut Request {
    let mut requests = history.records.iter_mut().filter_map(|record| match record {
        Record::Request(request) => Some(request),
        _ => None,
    });
    requests.nth(LOST).unwrap()
}

#[test]
fn receipt_of_a_request_that_spans_two_losses_may_be_of_the_first() {
    let scenario = Scenario { after_loss: delay_receipt_into_second_loss, ..SCENARIO };
    scenario.assert_violations(&[]);
    Scenario { before_loss: read_lost_commit, ..scenario }.assert_violations(&[]);
    Scenario { before_loss: |history| add_head(history, MEMBER, LOST_COMMIT), ..scenario }
        .assert_violations(&["P1 held_commit_lost", "P2 different_digests"]);
    let before_loss = |history: &mut HistoryBuilder| {
        let (commit_number, time) = (LOST as u64, history.time);
        history.records.push(Record::Archived { realm: REALM, commit_number, time });
    };
    Scenario { before_loss, ..scenario }.assert_violations(&["P1 held_commit_lost"]);
    // The lost branch has another commit of that number.
    Scenario { before_loss: |history| add_head(history, OWNER, get_basis(LOST)), ..scenario }
        .assert_violations(&["P2 different_digests"]);
    // A request that starts after the first loss cannot get a receipt of its branch.
    let after_loss = |history: &mut HistoryBuilder| {
        delay_receipt_into_second_loss(history);
        let interval = &mut find_lost_request(history).interval;
        interval.start = interval.end - 1;
    };
    Scenario { after_loss, ..scenario }.assert_violations(&[
        "P1 fork",
        "P1 lost_event",
        "P2 different_digests",
    ]);
}

/// The owner's node serves the commit before the lost ones, and then refuses the owner.
fn refuse_owner(history: &mut HistoryBuilder) {
    history.add_read(|read, log| {
        (read.node, read.grant, read.head) = (OWNER, get_grant(OWNER), Some(get_basis(POST)));
        (read.after, read.through) = (Some(log[POST - 1].cursor), Some(log[POST].cursor));
        read.events = vec![log[POST]];
    });
    let (grant, interval) = (get_grant(OWNER), history.advance_time());
    let code = ErrorCode::NotRealmMember;
    history.records.push(Record::ReadRefusal { node: OWNER, grant, realm: REALM, interval, code });
}

#[test]
fn lost_removal_justifies_a_refusal_only_of_that_person_and_before_the_loss() {
    fn remove_owner(history: &mut HistoryBuilder) {
        history.commit_action(OWNER, ROOT_CIRCLE, Action::MemberLeave);
    }
    let before_loss = |history: &mut HistoryBuilder| {
        remove_owner(history);
        refuse_owner(history);
    };
    Scenario { before_loss, ..SCENARIO }.assert_violations(&[]);
    let before_loss = |history: &mut HistoryBuilder| {
        history.remove_member();
        refuse_owner(history);
    };
    Scenario { before_loss, ..SCENARIO }.assert_violations(&["P2 member_refused"]);
    Scenario { before_loss: remove_owner, after_loss: refuse_owner, ..SCENARIO }
        .assert_violations(&["P2 member_refused"]);
}

#[test]
fn lost_commit_of_a_realm_without_a_final_log_is_no_fork() {
    let list_rules = |scenario: Scenario| {
        let mut history = HistoryBuilder::new();
        scenario.build_history(&mut history);
        let report = check_history(&history.records).unwrap();
        Vec::from_iter(report.violations.keys().copied())
    };
    assert_eq!(list_rules(SCENARIO), ["liveness no_final_log"]);
    let before_loss = |history: &mut HistoryBuilder| add_head(history, MEMBER, LOST_COMMIT);
    let expected_rules = ["P2 different_digests", "liveness no_final_log"];
    assert_eq!(list_rules(Scenario { before_loss, ..SCENARIO }), expected_rules);
}
