use foldhash::HashMap;
use realmlog_protocol::{Hash, reject};

use super::*;

const REALM: RealmId = RealmId::ZERO;
const OTHER_REALM: RealmId = RealmId(Hash([1; 32]));
const STATION: u8 = 1;
const RELAY: u8 = 2;
const SIBLING: u8 = 3;

struct TestTypes;

impl IntakeTypes for TestTypes {
    type Link = u8;
    type Frame = ();
    type DecodedRun = TestRun;
    type IncompleteRun = TestRun;
    type VerifiedRun = TestRun;
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct TestRun {
    range: RunRange<u8>,
    certifier: u8,
    byte_count: usize,
}

fn get_organization(link: u8) -> OrganizationId {
    OrganizationId(Hash([link; 32]))
}

fn build_run(realm: RealmId, link: u8, number: u64) -> TestRun {
    let range = RunRange { realm, link, first_number: number, last_number: number };
    TestRun { range, certifier: STATION, byte_count: 1_000 }
}

impl Run<u8> for TestRun {
    fn get_range(&self) -> RunRange<u8> {
        self.range
    }

    fn estimate_bytes(&self) -> usize {
        self.byte_count
    }
}

impl VerifiedRun<u8> for TestRun {
    fn get_certifier(&self) -> OrganizationId {
        get_organization(self.certifier)
    }

    fn has_defect(&self) -> bool {
        false
    }

    fn is_relayed(&self) -> bool {
        self.range.link != self.certifier
    }
}

#[derive(Default)]
struct TestMirror {
    next_numbers: HashMap<RealmId, u64>,
    is_lagging: bool,
}

impl MirrorView for TestMirror {
    fn get_next_number(&self, realm: &RealmId) -> u64 {
        self.next_numbers.get(realm).copied().unwrap_or(0)
    }

    fn get_station(&self, _: &RealmId) -> Option<OrganizationId> {
        Some(get_organization(STATION))
    }

    fn is_lagging(&self, _: &RealmId) -> bool {
        self.is_lagging
    }
}

struct Fixture {
    machine: MirrorIntake<TestTypes>,
    mirror: TestMirror,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        Self {
            machine: MirrorIntake::default(),
            mirror: TestMirror::default(),
            now: Instant::now(),
        }
    }

    fn send_input(&mut self, input: Input<TestTypes>) -> Vec<Action<TestTypes>> {
        self.machine.handle_input(input, &self.mirror, self.now);
        Vec::from_iter(std::iter::from_fn(|| self.machine.poll_action()))
    }

    fn push_frame(&mut self, link: u8, byte_count: usize) -> Vec<Action<TestTypes>> {
        self.send_input(Input::PushedFrame { link, frame: (), byte_count })
    }

    fn copy_frame(&mut self, has_subscriber: bool) -> Vec<Action<TestTypes>> {
        let byte_count = 1 << 20;
        self.send_input(Input::CopiedFrame { link: SIBLING, frame: (), byte_count, has_subscriber })
    }

    fn take_batch(&mut self, is_paced: bool) -> Option<Box<Batch<TestTypes>>> {
        match self.send_input(Input::Tick { is_paced }).pop()? {
            Action::ProcessBatch(batch) => Some(batch),
            _ => panic!("a tick has caused another action than a batch"),
        }
    }

    fn get_delay(&self) -> Option<Duration> {
        self.machine.poll_timeout(self.now).map(|time| time - self.now)
    }

    fn decode_runs(&mut self, runs: &[TestRun]) -> Vec<Action<TestTypes>> {
        let mut chunk = Chunk::default();
        runs.iter().for_each(|run| chunk.add_run(*run, 1));
        self.send_input(Input::Decoded(chunk))
    }

    fn verify_runs(&mut self, runs: &[TestRun]) -> Vec<Action<TestTypes>> {
        self.send_input(Input::Verified { runs: runs.to_vec(), failures: Vec::new() })
    }

    fn fail_run(&mut self, failure: VerifyFailure<TestTypes>) -> Vec<Action<TestTypes>> {
        self.send_input(Input::Verified { runs: Vec::new(), failures: vec![failure] })
    }

    /// Executes the `Apply` actions of `actions` and all that follow. Returns the applied commits.
    fn apply_runs(&mut self, mut actions: Vec<Action<TestTypes>>) -> Vec<u64> {
        let mut numbers = Vec::new();
        while let Some(action) = actions.pop() {
            let Action::Apply { realms, runs: mut early_runs } = action else { continue };
            early_runs.retain(|TestRun { range, .. }| {
                assert!(realms.contains(&range.realm) && self.machine.has_writer(&range.realm));
                let next_number = self.mirror.next_numbers.entry(range.realm).or_default();
                if range.first_number == *next_number {
                    numbers.push(range.first_number);
                    *next_number += 1;
                }
                range.first_number > *next_number
            });
            actions.extend(self.send_input(Input::Applied { realms, early_runs }));
        }
        numbers
    }

    fn push_runs(&mut self, runs: &[TestRun]) -> Vec<u64> {
        let actions = self.verify_runs(runs);
        self.apply_runs(actions)
    }
}

#[test]
fn a_paced_node_takes_a_batch_on_every_second_tick() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.get_delay(), None);
    let frame_counts = [true, true, true, true, false, false].map(|is_paced| {
        fixture.push_frame(STATION, 100);
        assert_eq!(fixture.get_delay(), Some(Duration::ZERO));
        let batch = fixture.take_batch(is_paced)?;
        let frame_count = batch.pushes.frames.len();
        fixture.send_input(Input::BatchProcessed(batch));
        Some(frame_count)
    });
    assert_eq!(frame_counts, [None, Some(2), None, Some(2), Some(1), Some(1)]);
    assert_eq!(fixture.machine.get_processed_counts(), FrameCounts { copies: 0, pushes: 6 });
    assert_eq!(fixture.get_delay(), None);
}

#[test]
fn a_large_backlog_a_read_and_a_relayed_station_do_not_wait_for_the_second_tick() {
    let mut fixture = Fixture::new();
    fixture.push_frame(STATION, 1 << 20);
    assert!(fixture.take_batch(true).unwrap().is_large());

    fixture.machine.set_relayed_station(STATION, true);
    fixture.push_frame(RELAY, 100);
    fixture.push_frame(STATION, 100);
    let batch = fixture.take_batch(true).unwrap();
    assert_eq!(batch.pushes.frames, [(STATION, ()), (RELAY, ())]);
    assert_eq!(batch.relayed_frame_count, 1);

    fixture.push_frame(RELAY, 100);
    fixture.send_input(Input::Read);
    assert!(fixture.take_batch(true).is_some());
}

#[test]
fn a_flooding_peer_is_first_pulled_and_then_refused_without_affecting_others() {
    let mut fixture = Fixture::new();
    assert!(fixture.push_frame(RELAY, 65 << 20).is_empty());
    assert!(matches!(fixture.push_frame(RELAY, 1)[..], [Action::RefuseFrame(())]));
    assert!(fixture.push_frame(STATION, 1).is_empty());
    let mut batch = fixture.take_batch(false).unwrap();
    assert_eq!([RELAY, STATION].map(|link| batch.pushes.is_overloaded(link)), [true, false]);
    batch.pushes.charge_items(STATION, 1 << 18);
    assert!(batch.pushes.is_overloaded(STATION));
    assert!(fixture.push_frame(RELAY, 1).is_empty());
}

#[test]
fn a_busy_follower_defers_copies_only_while_it_has_no_reader() {
    let mut fixture = Fixture::new();
    let (no_delay, max_delay) = (Some(Duration::ZERO), Some(Duration::from_secs(1)));
    fixture.copy_frame(false);
    assert_eq!(fixture.get_delay(), no_delay);
    fixture.take_batch(false).unwrap();
    fixture.copy_frame(false);
    assert_eq!(fixture.get_delay(), max_delay);
    fixture.machine.request_copies();
    assert_eq!(fixture.get_delay(), no_delay);
    fixture.take_batch(false).unwrap();

    assert!(matches!(fixture.copy_frame(true)[..], [Action::ReportReader]));
    assert_eq!(fixture.get_delay(), no_delay);
    fixture.take_batch(false).unwrap();
    assert!(fixture.send_input(Input::Read).is_empty(), "the last report is still valid");
    fixture.copy_frame(false);
    assert_eq!(fixture.get_delay(), no_delay);
}

#[test]
fn a_reader_report_ends_the_copy_delay_until_it_expires() {
    let mut fixture = Fixture::new();
    fixture.send_input(Input::ReaderReport(SIBLING));
    let is_delayed = |link, seconds| {
        !fixture.machine.get_copy_delay(link, fixture.now + Duration::from_secs(seconds)).is_zero()
    };
    assert!(!is_delayed(SIBLING, 2) && is_delayed(SIBLING, 3) && is_delayed(SIBLING + 1, 0));
}

#[test]
fn runs_are_applied_in_order_whatever_their_order_of_arrival() {
    let mut fixture = Fixture::new();
    let build_runs = |numbers: [u64; 2]| numbers.map(|number| build_run(REALM, STATION, number));
    assert_eq!(fixture.push_runs(&build_runs([4, 2])), []);
    assert_eq!(fixture.machine.get_first_buffered_number(&REALM), Some(2));
    assert_eq!(fixture.push_runs(&build_runs([1, 0])), [0, 1, 2]);
    assert_eq!(fixture.push_runs(&build_runs([2, 3])), [3, 4]);
    assert_eq!(fixture.machine.get_first_buffered_number(&REALM), None);
    assert!(!fixture.machine.has_writer(&REALM));
}

#[test]
fn a_pulling_writer_applies_the_runs_that_were_pushed_meanwhile() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.machine.acquire_writers([REALM, REALM].into_iter()).0, [REALM]);
    assert!(fixture.machine.acquire_writers([REALM].into_iter()).1.contains(&REALM));
    let runs = [build_run(REALM, STATION, 1), build_run(OTHER_REALM, STATION, 0)];
    let actions = fixture.verify_runs(&runs);
    assert!(matches!(actions[0], Action::ClaimBufferedRun(range) if range == runs[0].range));
    assert_eq!(fixture.apply_runs(actions), [0]);

    let actions = fixture.send_input(Input::Pulled(build_run(REALM, RELAY, 0)));
    assert_eq!(fixture.apply_runs(actions), [0, 1]);
    assert!(!fixture.machine.has_writer(&REALM));
}

#[test]
fn only_an_applied_run_counts_as_pulled() {
    let mut fixture = Fixture::new();
    let pulled_numbers = [0, 1, 7].map(|number| {
        fixture.machine.acquire_writers([REALM].into_iter());
        let actions = fixture.send_input(Input::Pulled(build_run(REALM, RELAY, number)));
        fixture.apply_runs(actions);
        fixture.machine.get_last_pulled_number(&REALM)
    });
    assert_eq!(pulled_numbers, [Some(0), Some(1), Some(0)]);
}

#[test]
fn a_run_stays_buffered_only_with_a_claim_and_the_certificate_of_its_station() {
    let mut fixture = Fixture::new();
    let run = build_run(REALM, RELAY, 5);
    fixture.push_runs(&[TestRun { certifier: RELAY, ..run }]);
    assert_eq!(fixture.machine.get_first_buffered_number(&REALM), None);

    fixture.push_runs(&[run, build_run(REALM, RELAY, 6)]);
    fixture.send_input(Input::ClaimRefused(run.range));
    assert_eq!(fixture.machine.get_first_buffered_number(&REALM), Some(6));
    for (is_lagging, expected_number) in [(true, Some(6)), (false, None)] {
        fixture.mirror.is_lagging = is_lagging;
        fixture.send_input(Input::CatchUpEnded(REALM));
        assert_eq!(fixture.machine.get_first_buffered_number(&REALM), expected_number);
    }
}

#[test]
fn a_repeated_run_reaches_the_writer_although_its_claim_is_refused() {
    let mut fixture = Fixture::new();
    let run = build_run(REALM, STATION, 0);
    fixture.push_runs(&[run]);
    let (realms, _) = fixture.machine.acquire_writers([REALM].into_iter());
    fixture.verify_runs(&[run]);
    fixture.send_input(Input::ClaimRefused(run.range));
    let actions = fixture.send_input(Input::Applied { realms, early_runs: Vec::new() });
    assert!(matches!(&actions[..], [Action::Apply { runs, .. }] if runs == &[run]));
}

#[test]
fn a_run_that_cannot_be_kept_is_claimed_after_the_others_without_verification() {
    let mut fixture = Fixture::new();
    fixture.mirror.is_lagging = true;
    fixture.push_runs(&[TestRun { byte_count: 13 << 20, ..build_run(REALM, STATION, 1) }]);
    let runs = [(REALM, 2), (OTHER_REALM, 10_000), (OTHER_REALM, 2), (REALM, 0)]
        .map(|(realm, number)| build_run(realm, STATION, number));
    let [Action::Verify(kept), Action::Claim(first), Action::Claim(second)] =
        &fixture.decode_runs(&runs)[..]
    else {
        panic!("expected one verification and then two claims");
    };
    assert_eq!((&kept[..], *first, *second), (&runs[2..], runs[0].range, runs[1].range));
}

#[test]
fn the_sender_of_an_uncertified_run_is_isolated_until_10_seconds_after_its_last_one() {
    let mut fixture = Fixture::new();
    let runs = [build_run(REALM, RELAY, 0), build_run(OTHER_REALM, STATION, 0)];
    let build_failure =
        || VerifyFailure::Uncertified(runs[0].range, reject!(InvalidCertificate, "forged"));
    let actions = fixture.fail_run(build_failure());
    assert!(matches!(actions[..], [Action::ReportUncertifiedRun(..), Action::Claim(_)]));
    fixture.now += Duration::from_secs(5);
    assert!(matches!(fixture.fail_run(build_failure())[..], [Action::Claim(_)]));

    fixture.now += Duration::from_secs(9);
    assert!(matches!(
        &fixture.decode_runs(&runs)[..],
        [Action::VerifyIsolated(isolated, _), Action::Verify(others)]
            if isolated == &runs[..1] && others == &runs[1..]
    ));
    fixture.now += Duration::from_secs(1);
    assert!(matches!(&fixture.decode_runs(&runs)[..], [Action::Verify(all)] if all == &runs));
}

#[test]
fn runs_wait_for_evidence_within_the_bound_of_their_sender() {
    let mut fixture = Fixture::new();
    let mut request_evidence = |link, number| {
        let run = TestRun { byte_count: 9 << 20, ..build_run(REALM, link, number) };
        let mut actions = fixture.fail_run(VerifyFailure::MissingEvidence(run));
        assert!(matches!(actions.pop(), Some(Action::Claim(range)) if range == run.range));
        let Action::FetchEvidence(_, reservation) = actions.pop()? else { return None };
        Some(reservation)
    };
    let reservations = [(RELAY, 7), (RELAY, 5), (RELAY, 3), (STATION, 6)]
        .map(|(link, number)| request_evidence(link, number));
    assert_eq!(reservations.each_ref().map(Option::is_some), [true, true, false, true]);

    let mut actions = Vec::new();
    for reservation in reservations.into_iter().flatten() {
        assert_eq!(fixture.machine.get_first_waiting_number(&REALM), Some(5));
        actions.extend(fixture.send_input(Input::Released(reservation)));
    }
    assert!(matches!(actions[..], [Action::ObserveRealm(REALM)]));
    assert_eq!(fixture.machine.get_first_waiting_number(&REALM), None);
}

#[test]
fn a_realm_counts_as_relayed_for_10_seconds_after_a_run_from_a_relay() {
    let mut fixture = Fixture::new();
    fixture.push_runs(&[build_run(REALM, RELAY, 0), build_run(OTHER_REALM, STATION, 0)]);
    let mut is_relayed = |realm, seconds| {
        fixture.machine.is_relayed(&realm, fixture.now + Duration::from_secs(seconds))
    };
    assert!(is_relayed(REALM, 9) && !is_relayed(REALM, 10) && !is_relayed(OTHER_REALM, 0));
}
