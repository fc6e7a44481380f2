use super::*;

/// The restored log has commits 0 to 2 under key epoch 1. A branch is named by a letter, and shares
/// the commits before its fork with branch `a`.
const RESTORED_COUNT: u64 = 3;

fn build_epoch(counter: u32) -> KeyEpoch {
    KeyEpoch { root_generation: 0, counter }
}

fn build_commit(branch: u8, number: u64) -> CommitId {
    let mut hash = Hash([branch; 32]);
    hash.0[0] = number as u8;
    CommitId { number, hash }
}

fn build_claim(branch: u8, number: u64, epoch: u32) -> Claim {
    Claim::new(build_commit(branch, number), build_epoch(epoch))
}

fn build_forked_claim(fork_number: u64, number: u64, epoch: u32) -> Claim {
    Claim { fork: Some(build_commit(b'b', fork_number)), ..build_claim(b'b', number, epoch) }
}

fn build_opening(phase: RealmPhase, mut claims: Vec<Claim>) -> Opening {
    claims.sort_by_key(|claim| std::cmp::Reverse(claim.get_rank()));
    Opening {
        phase,
        revision: 0,
        claims,
        min_key_epoch: build_epoch(0),
        restored_count: RESTORED_COUNT,
        restored_epoch: build_epoch(1),
        is_reopened: false,
    }
}

/// Returns a log of branch `a`.
fn build_log(final_count: u64, commit_count: u64) -> LocalLog {
    let hashes = (0..commit_count).map(|number| (number, build_commit(b'a', number).hash));
    LocalLog { final_count, commit_count, hashes: hashes.collect(), ..LocalLog::default() }
}

#[derive(Debug, PartialEq)]
enum Summary {
    /// The commit count, and the number of abandoned claims.
    Chosen(u64, usize),
    /// The commit of the claim.
    Missing(CommitId),
    Conflict(CommitId),
}

fn summarize_settlement(claims: Vec<Claim>, log: &LocalLog) -> Summary {
    match settle_claims(&build_opening(RealmPhase::Collecting, claims), log) {
        Settlement::Chosen(history) => {
            let last_count = history.last_claim.map(|claim| claim.commit.number + 1);
            assert_eq!(last_count.unwrap_or(log.final_count), history.commit_count);
            Summary::Chosen(history.commit_count, history.abandoned_claims.len())
        }
        Settlement::Missing(claim) => Summary::Missing(claim.commit),
        Settlement::Conflict(claim, _) => Summary::Conflict(claim.commit),
    }
}

#[test]
fn claims_are_settled_by_rank_before_and_after_the_import() {
    use Summary::{Chosen, Conflict, Missing};
    let (in_log, forked) = (|number, epoch| build_claim(b'a', number, epoch), build_forked_claim);
    let with_transfer = |claim: Claim| Claim { last_transfer: Some(claim.commit), ..claim };
    let dropped = |claim: Claim| Claim { is_dropped: true, ..claim };
    let [a9, b6, b9] = [(b'a', 9), (b'b', 6), (b'b', 9)].map(|it| build_commit(it.0, it.1));
    let legacy_claim = Claim::new(CommitId { number: 5, hash: Hash::ZERO }, build_epoch(1));
    // The leader holds commits 0 to 7 of branch `a`.
    let cases = [
        ("no claim", vec![], Chosen(3, 0)),
        ("restored commit", vec![in_log(2, 1)], Chosen(3, 0)),
        ("longest extension", vec![in_log(4, 1), in_log(7, 1)], Chosen(8, 0)),
        ("extension of a later key's head", vec![in_log(4, 2), in_log(7, 1)], Chosen(8, 0)),
        ("unfetched extension", vec![in_log(4, 2), in_log(9, 1)], Missing(a9)),
        ("claim of an earlier version", vec![legacy_claim], Chosen(6, 0)),
        ("longer branch of an earlier key", vec![in_log(5, 2), forked(3, 9, 1)], Chosen(6, 1)),
        ("fork in the restored log", vec![forked(2, 9, 0)], Chosen(3, 1)),
        ("fork of the restored key", vec![forked(2, 9, 1)], Conflict(b9)),
        ("fork of a later key", vec![forked(2, 6, 2)], Conflict(b6)),
        ("fork of one key", vec![in_log(7, 2), forked(4, 6, 2)], Conflict(b6)),
        (
            "fork after the later key's head",
            vec![in_log(3, 3), in_log(7, 1), forked(5, 6, 1)],
            Conflict(b6),
        ),
        (
            "fork before the later key's head",
            vec![in_log(5, 3), in_log(7, 1), forked(4, 6, 2)],
            Chosen(8, 1),
        ),
        ("lost transfer", vec![in_log(5, 2), with_transfer(forked(3, 9, 1))], Conflict(b9)),
        ("conflict without a scan", vec![in_log(7, 2), build_claim(b'b', 6, 1)], Missing(b6)),
        ("better branch than the mirror's", vec![in_log(7, 1), forked(3, 6, 2)], Missing(b6)),
        (
            "false fork of a commit in the log",
            vec![in_log(2, 2), Claim { fork: Some(build_commit(b'b', 0)), ..in_log(7, 1) }],
            Chosen(8, 0),
        ),
        ("dropped extension", vec![in_log(4, 1), dropped(in_log(9, 1))], Chosen(5, 0)),
        ("dropped conflict", vec![in_log(7, 2), dropped(forked(4, 6, 2))], Chosen(8, 0)),
    ];
    for (name, claims, expected) in cases {
        let log = build_log(RESTORED_COUNT, 8);
        assert_eq!(summarize_settlement(claims.clone(), &log), expected, "{name}");
        if let Chosen(count, _) = expected {
            let imported_log = build_log(count, count);
            assert_eq!(summarize_settlement(claims, &imported_log), expected, "imported {name}");
        }
    }
}

#[test]
fn better_branch_does_not_replace_a_mirror_with_a_later_transfer() {
    let claims = vec![build_claim(b'a', 5, 1), build_forked_claim(4, 6, 2)];
    let commit = build_commit(b'b', 6);
    for (number, expected) in [(3, Summary::Missing(commit)), (5, Summary::Conflict(commit))] {
        let log = LocalLog { last_transfer_number: Some(number), ..build_log(RESTORED_COUNT, 8) };
        assert_eq!(summarize_settlement(claims.clone(), &log), expected);
    }
}

#[test]
fn key_that_an_admission_has_retired_extends_nothing() {
    let log = LocalLog { admission_epoch: build_epoch(2), ..build_log(RESTORED_COUNT, 8) };
    let (genuine, retired) = (build_claim(b'a', 5, 2), build_claim(b'a', 7, 1));
    let takeover = Claim { is_takeover: true, ..retired.clone() };

    assert_eq!(summarize_settlement(vec![genuine.clone(), retired], &log), Summary::Chosen(6, 0));
    assert_eq!(summarize_settlement(vec![genuine, takeover], &log), Summary::Chosen(8, 0));
}

#[test]
fn each_phase_has_one_next_action() {
    use RealmPhase::{Collecting, Departed, Imported};
    let claim = build_claim(b'a', 5, 1);
    let history = History { commit_count: 3, last_claim: None, abandoned_claims: Vec::new() };
    let extended = History { last_claim: Some(claim.clone()), ..history.clone() };
    let (chosen, import) = (Settlement::Chosen(history.clone()), Action::Import(history));
    let (missing, conflict) =
        (Settlement::Missing(claim.clone()), Settlement::Conflict(claim.clone(), 3));
    let (fetch, stop) = (Action::Fetch(claim.clone()), Action::Stop(claim, 3));
    let silent = RealmFacts::default();
    let reported = RealmFacts { has_all_reports: true, ..silent };
    let intact = RealmFacts { is_proven_intact: true, ..silent };
    let released = RealmFacts { is_partial_release: true, ..reported };
    let open = RealmPhase::Open { needs_succession: true };
    // The second column says whether the operator has reopened the realm.
    let cases = [
        (Collecting, false, &chosen, silent, Action::AwaitSources),
        (Collecting, false, &chosen, reported, import.clone()),
        (Collecting, true, &chosen, silent, import.clone()),
        (Collecting, false, &chosen, intact, import.clone()),
        (
            Collecting,
            false,
            &chosen,
            RealmFacts { is_later_takeover: true, ..silent },
            import.clone(),
        ),
        (Collecting, false, &chosen, RealmFacts { has_reported_successor: true, ..silent }, import),
        (Collecting, false, &missing, silent, fetch.clone()),
        (Collecting, true, &missing, reported, fetch),
        (Collecting, false, &conflict, intact, Action::AwaitSources),
        (Collecting, false, &conflict, reported, stop.clone()),
        (Collecting, true, &conflict, silent, stop),
        (Collecting, false, &chosen, released, Action::Discard),
        (
            Collecting,
            false,
            &Settlement::Chosen(extended.clone()),
            released,
            Action::Import(extended),
        ),
        (Imported, false, &chosen, silent, Action::AwaitSources),
        (Imported, false, &chosen, reported, Action::Open),
        (
            Imported,
            true,
            &chosen,
            RealmFacts { is_mirror_ahead: true, ..silent },
            Action::AwaitMirrorRemoval,
        ),
        (Departed, false, &chosen, silent, Action::None),
        (
            Departed,
            false,
            &chosen,
            RealmFacts { is_signing: true, ..silent },
            Action::ConfirmDeparture,
        ),
        (open, false, &chosen, silent, Action::None),
    ];
    for (index, (phase, is_reopened, settlement, facts, expected)) in cases.into_iter().enumerate()
    {
        let opening = Opening { is_reopened, ..build_opening(phase, Vec::new()) };
        assert_eq!(
            select_next_action(&opening, settlement.clone(), facts),
            expected,
            "row {index}"
        );
    }
}
