use std::cell::Cell;

use foldhash::HashMap;
use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{EvidenceCache, RealmState, SignaturePolicy, Verifier};
use realmlog_protocol::{self as protocol, CircleId, Hash, Role, Signable};

use super::*;

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const MEMBER_COUNT: usize = 4;

/// What a test compares of a [`StreamMessage`].
#[derive(Clone, Debug, PartialEq, Eq)]
enum Sent {
    /// Each run's realm index, first and last commit number, and number of bodies.
    Runs(Vec<(usize, u64, u64, usize)>),
    Heads(HeadsKind, Vec<u64>),
    Cursor(u64),
    Bodies(usize),
}

/// A station with two realms, of which [`MEMBER_COUNT`] other organizations are members.
struct Station {
    organization: TestOrganization,
    owner: TestSigner,
    cache: Arc<EvidenceCache>,
    members: Vec<TestSigner>,
    realms: Vec<TestRealm>,
    /// Each realm's head, and the sequence number of its last change.
    heads: HashMap<RealmId, (RealmHead, u64)>,
    removal_numbers: HashMap<OrganizationId, u64>,
    sequence: u64,
    can_sign: bool,
    signature_count: Cell<usize>,
}

impl Station {
    fn get_member_id(&self, index: usize) -> OrganizationId {
        self.members[index].get_identity().organization
    }

    fn find_realm_index(&self, id: &RealmId) -> usize {
        self.realms.iter().position(|realm| realm.id == *id).unwrap()
    }

    fn submit_action(
        &mut self,
        index: usize,
        circle: Option<CircleId>,
        action: protocol::Action,
    ) -> CircleId {
        let realm = &mut self.realms[index];
        let circle = circle.unwrap_or(realm.get_root_circle());
        CircleId(realm.submit_action(&self.owner, &self.organization, circle, action).unwrap().0)
    }

    /// Returns the commits of realm `index` since the last call, as a ledger reports them.
    fn apply_commits(&mut self, index: usize) -> (RealmHead, Vec<Arc<AppliedCommit>>) {
        let run = self.realms[index].take_run(&self.organization);
        let verifier = Verifier::new(&self.cache, SignaturePolicy::Trusted);
        let commits = verifier.verify_runs(vec![run]).remove(0).ok().unwrap().commits;
        let (realm, last) = (self.realms[index].id, self.realms[index].get_head());
        let (station, number) = (self.organization.id, last.header.number);
        let head =
            RealmHead { realm, station, number, commit_hash: last.hash, ..RealmHead::default() };
        self.sequence += 1;
        self.heads.insert(realm, (head, self.sequence));
        let bodies = vec![Some(TestRealm::build_default_body())];
        let commits =
            commits.into_iter().map(|commit| AppliedCommit { commit, bodies: bodies.clone() });
        (head, commits.map(Arc::new).collect())
    }

    fn get_cursor(&self) -> ChangeCursor {
        ChangeCursor { epoch: 1, sequence: self.sequence }
    }
}

impl Ledgers for Station {
    fn is_gateway(&self) -> bool {
        true
    }

    fn get_audience(&self, realm: &RealmId) -> Option<Arc<Audience>> {
        let (state, station) =
            (&self.realms[self.find_realm_index(realm)].state, self.organization.id);
        let mut organizations = Vec::from_iter(state.list_organizations().copied());
        organizations.retain(|id| *id != station);
        organizations.sort_unstable();
        let indexes = organizations.iter().filter_map(|id| self.find_peer_index(id)).collect();
        Some(Arc::new(Audience {
            station,
            station_index: None,
            tenure_start: 0,
            organizations,
            indexes,
        }))
    }

    fn find_peer_index(&self, peer: &OrganizationId) -> Option<usize> {
        (0..MEMBER_COUNT).find(|index| self.get_member_id(*index) == *peer)
    }

    fn supports_extended_format(&self, _: &OrganizationId) -> bool {
        true
    }

    fn certify_commits(&self, hashes: &[Hash]) -> Option<Vec<CommitCertificate>> {
        self.signature_count.set(self.signature_count.get() + 1);
        self.can_sign
            .then(|| hashes.iter().map(|hash| self.organization.sign_leaf(*hash)).collect())
    }

    fn read_membership<R>(
        &self,
        _: LedgerRole,
        realm: &RealmId,
        read: impl FnOnce(&RealmState) -> R,
    ) -> Option<R> {
        Some(read(&self.realms[self.find_realm_index(realm)].state))
    }

    fn get_last_visible_commit(&self, realm: &RealmId, peer: &OrganizationId) -> Option<u64> {
        Some(self.removal_numbers.get(peer).copied().unwrap_or(self.heads[realm].0.number))
    }

    fn list_governed_changes(
        &self,
        _: &OrganizationId,
        cursor: ChangeCursor,
    ) -> (Vec<RealmHead>, ChangeCursor) {
        let heads = self.realms.iter().map(|realm| self.heads[&realm.id]);
        let heads = heads.filter(|(_, sequence)| *sequence > cursor.sequence);
        (heads.map(|(head, _)| head).collect(), self.get_cursor())
    }

    fn get_mirror_cursor(&self) -> ChangeCursor {
        ChangeCursor::default()
    }

    fn list_mirror_changes(&self, _: ChangeCursor) -> Vec<RealmHead> {
        Vec::new()
    }

    fn has_unapplied_commits(&self, _: &RealmId, _: OrganizationId) -> bool {
        false
    }
}

struct Fixture {
    station: Station,
    publisher: Publisher,
    now: Instant,
    /// The actions other than [`Action::Send`].
    other_actions: Vec<Action>,
}

impl Fixture {
    /// Both realms are at commit 4, and every member has subscribed. The last publication was one
    /// tick ago, before any member had a stream.
    fn start(has_relays: bool) -> Self {
        let cache = Arc::default();
        let mut organization = TestOrganization::new(0, &cache);
        let owner = organization.add_person();
        let create_member = |seed| TestOrganization::new(seed as u64, &cache).add_person();
        let members = Vec::from_iter((1..=MEMBER_COUNT).map(create_member));
        let realms = Vec::from_iter((0..2).map(|nonce| {
            let mut genesis = TestRealm::build_genesis(organization.id, &owner);
            genesis.nonce[0] = nonce;
            let mut realm = TestRealm::new(RealmId(genesis.compute_hash()), &organization);
            realm.commit_entry(organization.admit_event(genesis.sign(&owner.key))).unwrap();
            realm
        }));
        let (heads, removal_numbers, signature_count) = Default::default();
        let mut station = Station {
            organization,
            owner,
            cache,
            members,
            realms,
            heads,
            removal_numbers,
            sequence: 0,
            can_sign: true,
            signature_count,
        };
        for index in 0..2 {
            for member in Vec::from_iter(station.members.iter().map(TestSigner::get_identity)) {
                station.submit_action(
                    index,
                    None,
                    protocol::Action::MemberAdd { member, role: Role::Writer },
                );
            }
        }
        let publisher = Publisher::new(RelayThresholds {
            min_organization_count: if has_relays { MEMBER_COUNT } else { usize::MAX },
            min_deliveries_per_second: 0,
            max_bytes_per_second: u64::MAX,
        });
        let mut fixture =
            Self { station, publisher, now: Instant::now(), other_actions: Vec::new() };
        fixture.station.apply_commits(0);
        fixture.apply_commits(1, false);
        fixture.end_tick();
        fixture.station.signature_count.set(0);
        for index in 0..MEMBER_COUNT {
            let expected = [Sent::Heads(HeadsKind::Complete, vec![4, 4]), Sent::Cursor(2)];
            assert_eq!(fixture.subscribe(index, ChangeCursor::default()), expected);
        }
        fixture
    }

    /// Returns the messages for each member.
    fn send_input(&mut self, input: Input<'_>) -> [Vec<Sent>; MEMBER_COUNT] {
        self.publisher.handle_input(input, &self.station, self.now);
        let mut sent = <[Vec<Sent>; MEMBER_COUNT]>::default();
        while let Some(action) = self.publisher.poll_action() {
            match action {
                Action::Send(peer, message) => sent[self.station.find_peer_index(&peer).unwrap()]
                    .push(self.describe_message(message)),
                action => self.other_actions.push(action),
            }
        }
        sent
    }

    fn describe_message(&self, message: StreamMessage) -> Sent {
        let describe_run = |run: RunSelection| {
            let headers =
                Vec::from_iter(run.get_commits().iter().map(|applied| applied.commit.get_header()));
            let index = self.station.find_realm_index(&headers[0].realm);
            (
                index,
                headers[0].number,
                headers[headers.len() - 1].number,
                run.list_bodies().flatten().count(),
            )
        };
        match message {
            StreamMessage::Runs(runs) => {
                let mut runs = Vec::from_iter(runs.into_iter().map(describe_run));
                runs.sort_unstable();
                Sent::Runs(runs)
            }
            StreamMessage::Heads { kind, heads } => {
                Sent::Heads(kind, heads.iter().map(|head| head.number).collect())
            }
            StreamMessage::Cursor { cursor, .. } => Sent::Cursor(cursor.sequence),
            StreamMessage::Bodies { bodies, .. } => Sent::Bodies(bodies.len()),
        }
    }

    fn subscribe(&mut self, index: usize, cursor: ChangeCursor) -> Vec<Sent> {
        let peer = self.station.get_member_id(index);
        self.send_input(Input::SessionOpened(peer));
        self.send_input(Input::Subscribed { peer, cursor })[index].clone()
    }

    fn apply_commits(
        &mut self,
        index: usize,
        has_membership_change: bool,
    ) -> [Vec<Sent>; MEMBER_COUNT] {
        let (head, commits) = &self.station.apply_commits(index);
        let run = CommitRun { head, commits };
        let sent = self.send_input(Input::RunGoverned { run, has_membership_change });
        self.send_input(Input::CursorAdvanced(self.station.get_cursor()));
        sent
    }

    fn commit_post(&mut self, index: usize) {
        self.station.submit_action(index, None, protocol::Action::MessagePost);
        self.apply_commits(index, false);
    }

    fn end_tick(&mut self) -> [Vec<Sent>; MEMBER_COUNT] {
        let sent = self.send_input(Input::Publish { tick_interval: Some(TICK_INTERVAL) });
        self.now += TICK_INTERVAL;
        sent
    }

    fn run_timeouts(&mut self) -> Vec<Sent> {
        let mut sent = Vec::new();
        while let Some(timeout) = self.publisher.poll_timeout() {
            self.now = self.now.max(timeout);
            sent.extend(self.send_input(Input::Timeout).concat());
        }
        sent
    }

    fn publish_unpaced(&mut self) -> [Vec<Sent>; MEMBER_COUNT] {
        self.send_input(Input::Publish { tick_interval: None })
    }
}

#[test]
fn three_ticks_share_one_signature_and_one_frame_per_peer() {
    let mut fixture = Fixture::start(false);
    for index in [0, 1] {
        fixture.commit_post(index);
        assert_eq!(fixture.publisher.count_due_deliveries(Some(TICK_INTERVAL), fixture.now), 0);
        assert_eq!(fixture.end_tick().concat(), []);
    }
    fixture.commit_post(0);
    assert_eq!(fixture.publisher.count_due_deliveries(Some(TICK_INTERVAL), fixture.now), 12);
    assert_eq!(
        fixture.end_tick().concat(),
        vec![Sent::Runs(vec![(0, 5, 6, 2), (1, 5, 5, 1)]); MEMBER_COUNT]
    );
    assert_eq!(fixture.station.signature_count.get(), 1);
}

#[test]
fn an_idle_node_publishes_at_once() {
    let mut fixture = Fixture::start(false);
    fixture.commit_post(0);
    assert_eq!(fixture.publish_unpaced()[0], [Sent::Runs(vec![(0, 5, 5, 1)])]);
}

#[test]
fn a_commit_after_a_pause_is_not_held() {
    let mut fixture = Fixture::start(false);
    fixture.now += 2 * TICK_INTERVAL;
    fixture.commit_post(0);
    assert_eq!(fixture.end_tick()[0], [Sent::Runs(vec![(0, 5, 5, 1)])]);
}

#[test]
fn the_age_of_an_event_shortens_its_hold() {
    for (age_ms, expected_tick_count) in [(0, 2), (30, 2), (50, 1), (70, 0), (5_000, 0)] {
        let mut fixture = Fixture::start(false);
        fixture.station.realms[0].time += age_ms;
        fixture.commit_post(0);
        let tick_count = (0..5).position(|_| !fixture.end_tick()[0].is_empty());
        assert_eq!(tick_count, Some(expected_tick_count), "age_ms is {age_ms}");
    }
}

#[test]
fn a_removal_passes_the_held_runs_and_the_cursor_waits_for_them() {
    let mut fixture = Fixture::start(false);
    fixture.commit_post(0);
    fixture.commit_post(1);
    let organization = fixture.station.get_member_id(0);
    fixture.station.submit_action(1, None, protocol::Action::OrganizationRemove { organization });
    fixture.station.submit_action(1, None, protocol::Action::MessagePost);
    fixture.station.removal_numbers.insert(organization, 6);
    assert_eq!(fixture.apply_commits(1, true)[0], [Sent::Heads(HeadsKind::Changed, vec![6])]);
    let sent = fixture.end_tick();
    assert_eq!((&sent[0][..], &sent[1][..]), (&[][..], &[Sent::Runs(vec![(1, 5, 7, 3)])][..]));
    assert_eq!(fixture.send_input(Input::Maintenance).concat(), []);

    assert_eq!(fixture.publish_unpaced()[1], [Sent::Runs(vec![(0, 5, 5, 1)])]);
    assert_eq!(fixture.send_input(Input::Maintenance)[1], [Sent::Cursor(5)]);
    assert_eq!(fixture.send_input(Input::Maintenance)[1], []);
}

#[test]
fn a_circle_body_goes_only_to_the_members_of_its_circle() {
    let mut fixture = Fixture::start(false);
    let circle = Some(fixture.station.submit_action(0, None, protocol::Action::CircleCreate));
    let member = fixture.station.members[1].get_identity();
    fixture.station.submit_action(
        0,
        circle,
        protocol::Action::MemberAdd { member, role: Role::Writer },
    );
    fixture.station.submit_action(0, circle, protocol::Action::MessagePost);
    fixture.station.submit_action(0, None, protocol::Action::MessagePost);
    fixture.apply_commits(0, true);
    let expected = [1, 4, 1, 1].map(|body_count| vec![Sent::Runs(vec![(0, 5, 8, body_count)])]);
    assert_eq!(fixture.end_tick(), expected);
}

#[test]
fn held_commits_that_a_subscription_has_listed_are_not_pushed() {
    let mut fixture = Fixture::start(false);
    let cursor = fixture.station.get_cursor();
    fixture.commit_post(0);
    fixture.commit_post(1);
    assert_eq!(
        fixture.subscribe(0, cursor),
        [Sent::Heads(HeadsKind::Changed, vec![5, 5]), Sent::Cursor(4)]
    );
    fixture.commit_post(0);
    let sent = fixture.publish_unpaced();
    assert_eq!(sent[0], [Sent::Runs(vec![(0, 6, 6, 1)])]);
    assert_eq!(sent[1], [Sent::Runs(vec![(0, 5, 6, 2), (1, 5, 5, 1)])]);
}

#[test]
fn an_overflowed_stream_gets_the_heads_that_it_has_missed() {
    let mut fixture = Fixture::start(false);
    let peer = fixture.station.get_member_id(0);
    fixture.commit_post(1);
    fixture.publisher.handle_input(
        Input::Publish { tick_interval: None },
        &fixture.station,
        fixture.now,
    );
    let sent = fixture.send_input(Input::QueueOverflowed(peer));
    assert_eq!(sent.map(|messages| messages.len()), [0, 1, 1, 1]);
    fixture.commit_post(1);
    assert_eq!(fixture.publish_unpaced()[0], []);
    assert_eq!(fixture.send_input(Input::Maintenance)[0], []);
    let expected = [Sent::Heads(HeadsKind::Changed, vec![6]), Sent::Cursor(4)];
    assert_eq!(fixture.send_input(Input::QueueDrained(peer))[0], expected);
}

fn start_offload(fixture: &mut Fixture, index: usize) {
    let (peer, interval) = (fixture.station.get_member_id(index), Duration::from_millis(400));
    fixture.send_input(Input::Offload { peer, duration: 2 * interval, interval });
}

#[test]
fn an_offloaded_stream_gets_each_head_before_the_cursor_that_covers_it_and_then_runs_again() {
    let mut fixture = Fixture::start(false);
    start_offload(&mut fixture, 0);
    for _ in 0..2 {
        fixture.commit_post(1);
        assert_eq!(fixture.publish_unpaced().map(|messages| messages.len()), [0, 1, 1, 1]);
    }
    let expected = [Sent::Heads(HeadsKind::Offloaded, vec![6]), Sent::Cursor(4)];
    assert_eq!(fixture.send_input(Input::Maintenance)[0], expected);
    fixture.commit_post(1);
    assert_eq!(fixture.publish_unpaced()[0], []);
    assert_eq!(fixture.run_timeouts(), [Sent::Heads(HeadsKind::Offloaded, vec![7])]);
    fixture.commit_post(1);
    assert_eq!(fixture.publish_unpaced()[0], [Sent::Runs(vec![(1, 8, 8, 1)])]);
}

#[test]
fn an_offload_ends_with_its_session_and_withholds_nothing_from_a_relay() {
    let mut fixture = Fixture::start(false);
    start_offload(&mut fixture, 0);
    fixture
        .send_input(Input::SessionClosed { peer: fixture.station.get_member_id(0), push_count: 0 });
    fixture.subscribe(0, fixture.station.get_cursor());
    fixture.commit_post(1);
    assert_eq!(fixture.publish_unpaced()[0], [Sent::Runs(vec![(1, 5, 5, 1)])]);

    let mut fixture = Fixture::start(true);
    (0..MEMBER_COUNT).for_each(|index| start_offload(&mut fixture, index));
    fixture.commit_post(1);
    assert_eq!(fixture.publish_unpaced().concat(), vec![Sent::Runs(vec![(1, 5, 5, 1)]); 2]);
}

#[test]
fn a_station_that_cannot_sign_announces_its_heads() {
    let mut fixture = Fixture::start(false);
    fixture.station.can_sign = false;
    fixture.commit_post(0);
    assert_eq!(fixture.publish_unpaced()[0], [Sent::Heads(HeadsKind::Changed, vec![5])]);
}

#[test]
fn a_relayed_realm_is_not_held_and_its_plan_ends_when_it_is_idle() {
    let mut fixture = Fixture::start(true);
    let realm = fixture.station.realms[0].id;
    // The plan of the other realm ends.
    fixture.run_timeouts();
    fixture.commit_post(0);
    assert_eq!(fixture.publish_unpaced().concat().len(), 2);
    fixture.commit_post(0);
    assert_eq!(fixture.end_tick().concat(), vec![Sent::Runs(vec![(0, 6, 6, 1)]); 2]);
    assert!(fixture.publisher.has_relay_tree(&realm));

    assert_eq!(fixture.run_timeouts(), vec![Sent::Heads(HeadsKind::Relayed, vec![6]); 2]);
    let is_relay_probe =
        |action: &&Action| matches!(action, Action::Probe { commit_number: Some(6), .. });
    assert_eq!(fixture.other_actions.iter().filter(is_relay_probe).count(), 2);
    assert!(!fixture.publisher.has_relay_tree(&realm));
}

#[test]
fn members_that_return_from_an_outage_are_no_relays_of_a_tree_that_starts_afterwards() {
    for returning_indexes in [[0, 1], [2, 3]] {
        let mut fixture = Fixture::start(true);
        fixture.run_timeouts();
        for peer in returning_indexes.map(|index| fixture.station.get_member_id(index)) {
            fixture.send_input(Input::SessionClosed { peer, push_count: 0 });
        }
        fixture.now += Duration::from_secs(60);
        for index in returning_indexes {
            fixture.subscribe(index, fixture.station.get_cursor());
        }
        fixture.commit_post(1);
        let sent = fixture.publish_unpaced();
        assert_eq!(sent.concat().len(), 2);
        assert_eq!(returning_indexes.map(|index| sent[index].len()), [0, 0]);
    }
}

#[test]
fn a_relay_forwards_to_its_targets_until_they_are_withdrawn() {
    let mut fixture = Fixture::start(false);
    let (station, realm) = (fixture.station.organization.id, fixture.station.realms[0].id);
    let target = [fixture.station.get_member_id(2)];
    for (targets, expected) in [(&target[..], vec![Sent::Runs(vec![(0, 5, 5, 1)])]), (&[], vec![])]
    {
        fixture.send_input(Input::RelayAssigned { station, realm, targets, push_count: 0 });
        fixture.send_input(Input::PushesProcessed(0));
        assert_eq!(fixture.publisher.is_relaying(), !targets.is_empty());
        fixture.station.submit_action(0, None, protocol::Action::MessagePost);
        let (head, commits) = &fixture.station.apply_commits(0);
        let certificate = &fixture.station.organization.sign_leaf(head.commit_hash);
        let input = Input::RunMirrored { run: CommitRun { head, commits }, certificate };
        assert_eq!(fixture.send_input(input).concat(), []);
        assert_eq!(fixture.send_input(Input::Flush), [vec![], vec![], expected, vec![]]);
    }
}
