//! Histories that a dishonest member builds with another organization's retired keys.

use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_core::{Head, SignaturePolicy, Verifier};
use realmlog_federation::wire::{
    CommitReference, Message, Request, Response, RunWithBodies, STREAM_CHANNEL, encode_page,
};
use realmlog_federation::{FederationError, RealmCondition};
use realmlog_ledger::EvidenceClosure;
use realmlog_protocol::{
    Action, CertifiedRun, Commit, EvidenceId, GrantKind, KeyEpoch, RULES_VERSION, Signable,
    Transfer, decode, encode,
};
use realmlog_transport::Link;

use crate::support::{Consortium, Node, TIMEOUT, copy_from_peer, recover_from_peer, wait_until};
use crate::tenures::{append_transfer, import_runs, rotate_key};

const STATION: usize = 0;
const MEMBER: usize = 1;
const FORGER: usize = 2;

/// An idle realm whose station has published a new root since its last commit.
struct Fixture {
    consortium: Consortium,
    realm: TestRealm,
    log: CertifiedRun,
    /// The retired root key, and a station key that it has certified.
    retired_keys: TestOrganization,
}

impl Fixture {
    async fn start() -> Self {
        let mut consortium = Consortium::start(&[1, 1, 1]);
        let owner = &consortium.organizations[STATION];
        let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
        let root = realm.get_root_circle();
        for member in [MEMBER, FORGER] {
            consortium.add_member(&mut realm, STATION, root, member);
        }
        let log = consortium.commit_at_station(&mut realm, STATION);
        consortium.wait_for_head(&realm, &[MEMBER, FORGER]).await;
        let mut retired_keys = consortium.get_keys(STATION).clone();
        retired_keys.seed = 9;
        retired_keys.rotate_station_key();
        consortium.organizations[STATION].keys.rotate_root_key();
        rotate_key(&mut consortium, STATION, MEMBER).await;
        Self { consortium, realm, log, retired_keys }
    }

    fn get_member(&self) -> &Node {
        self.consortium.get_gateway(MEMBER)
    }

    /// Makes the station sign with its new key.
    fn commit_key(&self) {
        let station = &self.consortium.organizations[STATION];
        station.nodes[0].store_evidence(&station.keys.evidence);
        *station.station.signer.lock() = station.keys.clone();
    }

    /// The retired root binds a key of its own to the owner.
    fn forge_owner(&mut self) -> TestSigner {
        let nonce = self.consortium.organizations[STATION].person.grant.identity_nonce;
        let keys = &mut self.retired_keys;
        keys.add_grant(None, GrantKind::Person, |terms| terms.identity_nonce = nonce).unwrap()
    }

    fn forge_transfer(&mut self, new_station: usize) -> (TestRealm, CertifiedRun) {
        let owner = self.forge_owner();
        let (consortium, mut forged) = (&self.consortium, self.realm.clone());
        let keys = &self.retired_keys;
        let (target, tenure) = (consortium.get_keys(new_station), 1);
        let acceptance = target.sign_leaf(Transfer::hash_acceptance(forged.id, target.id, tenure));
        let transfer = Transfer { station: target.id, tenure, acceptance };
        let (root, action) = (forged.get_root_circle(), Action::RealmTransfer(Box::new(transfer)));
        forged.submit_action(&owner, keys, root, action).unwrap();
        let transfer_run = forged.take_run(keys);
        forged.handoff = Some(transfer_run.certificate.clone());
        consortium.get_gateway(FORGER).store_evidence(&keys.evidence);
        (forged, transfer_run)
    }

    /// Offers the member a forged transfer to the forger, and returns that once it is refused.
    async fn expect_refused_transfer(&mut self) -> TestRealm {
        let (mut forged, transfer_run) = self.forge_transfer(FORGER);
        let consortium = &self.consortium;
        consortium.append_posts(&mut forged, FORGER, 1);
        import_runs(consortium, FORGER, vec![self.log.clone(), transfer_run]);
        consortium.connect_all(&[MEMBER, FORGER]).await;
        let member = consortium.get_gateway(MEMBER);
        consortium.commit_at_station(&mut forged, FORGER);

        let is_applied = || member.get_head_hash(&forged) != Some(self.realm.get_head().hash);
        let is_judged = || is_applied() || member.find_refusal(&forged).is_some();
        wait_until("the member has judged the history", is_judged).await;
        assert!(!is_applied(), "the member applied the forged transfer");
        let reason = member.find_refusal(&forged).unwrap();
        assert!(reason.contains("has not confirmed"), "{reason}");
        forged
    }
}

#[tokio::test]
async fn station_confirms_no_transfer_that_its_retired_root_forged() {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    fixture.consortium.connect_all(&[STATION, MEMBER]).await;

    fixture.expect_refused_transfer().await;

    fixture.consortium.commit_posts(&mut fixture.realm, STATION, 3);
    fixture.consortium.wait_for_head(&fixture.realm, &[MEMBER]).await;
}

#[tokio::test]
async fn member_renews_its_head_certificate_and_refuses_a_forged_transfer_without_the_station() {
    let mut fixture = Fixture::start().await;
    let (member, head) = (fixture.get_member(), fixture.realm.get_head().header);
    // The member's first request for a new certificate precedes the commit of the new key.
    let initial_count = member.get_counters().history_pages_fetched;
    wait_until("the member has asked for a new certificate", || {
        member.get_counters().history_pages_fetched > initial_count
    })
    .await;
    fixture.commit_key();
    let expected = fixture.consortium.get_keys(STATION).control.get_checkpoint();
    wait_until("the member has a certificate of the new key", || {
        let certificate = member.ledgers.mirror.read_certificate(&head.realm, head.number);
        certificate.unwrap().unwrap().station_certificate == expected.station_certificate
    })
    .await;
    fixture.consortium.block_links(STATION, &[MEMBER, FORGER]);

    fixture.expect_refused_transfer().await;
}

#[tokio::test]
async fn station_that_has_lost_the_realm_confirms_no_forged_transfer() {
    let mut fixture = Fixture::start().await;
    fixture.consortium.block_links(STATION, &[MEMBER, FORGER]);
    let mut batch = fixture.consortium.get_gateway(STATION).ledgers.governed.begin_batch();
    batch.drop_realm(&fixture.realm.id).unwrap();
    batch.finish().unwrap();
    fixture.commit_key();
    fixture.consortium.block_links(STATION, &[FORGER]);
    fixture.consortium.connect_all(&[STATION, MEMBER]).await;

    fixture.expect_refused_transfer().await;
}

#[tokio::test]
async fn only_the_operator_confirms_a_transfer_in_place_of_an_unreachable_station() {
    let mut fixture = Fixture::start().await;
    fixture.consortium.block_links(STATION, &[MEMBER, FORGER]);

    let transferred = fixture.expect_refused_transfer().await;

    let (number, consortium) = (transferred.get_head().header.number - 1, &mut fixture.consortium);
    let header =
        consortium.get_gateway(FORGER).ledgers.governed.read_commit_header(&transferred.id, number);
    let hash = header.unwrap().unwrap().compute_hash();
    let reason = consortium.get_gateway(MEMBER).find_refusal(&transferred).unwrap();
    assert!(reason.contains(&hash.to_string()), "{reason}");
    consortium.organizations[MEMBER].config.confirmed_transfers.insert(hash);
    consortium.restart_node(MEMBER, 0, true).await;
    consortium.wait_for_head(&transferred, &[MEMBER]).await;
}

#[tokio::test]
async fn former_station_cannot_disown_a_transfer_that_its_current_key_has_confirmed() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let (successor, owner) = (FORGER, &consortium.organizations[STATION]);
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    append_transfer(&consortium, &mut realm, successor, 1);
    let first_tenure = consortium.commit_at_station(&mut realm, STATION);
    let number = realm.get_head().header.number;
    let commit = CommitReference { realm: realm.id, number };
    let request = Request::TransferCertificate { commit, hash: realm.get_head().hash };
    realm.handoff = Some(first_tenure.certificate.clone());
    import_runs(&consortium, successor, vec![first_tenure]);
    rotate_key(&mut consortium, STATION, MEMBER).await;
    let station = &consortium.organizations[STATION];
    station.nodes[0].store_evidence(&station.keys.evidence);
    *station.station.signer.lock() = station.keys.clone();
    consortium.connect_all(&[MEMBER, successor]).await;
    let has_certificate = async {
        while consortium.send_request(MEMBER, successor, &request).await == Response::NotFound {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, has_certificate).await.unwrap();
    // The former station returns to a log in which it still governs.
    consortium.block_links(STATION, &[successor]);
    let mut earlier = TestRealm::create(&station.keys, &station.person, &station.keys);
    for ledger in [&station.nodes[0].ledgers.governed, &station.nodes[0].ledgers.mirror] {
        let mut batch = ledger.begin_batch();
        batch.drop_realm(&realm.id).unwrap();
        batch.finish().unwrap();
    }
    consortium.commit_at_station(&mut earlier, STATION);
    assert_eq!(earlier.id, realm.id);

    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, STATION, root, MEMBER);
    consortium.commit_at_station(&mut realm, successor);

    consortium.wait_for_head(&realm, &[MEMBER]).await;
}

/// Appends `certified` to the mirror of `node`, whichever key has certified it.
fn append_to_mirror(node: &Node, certified: CertifiedRun) {
    let verifier = Verifier::new(&node.cache, SignaturePolicy::Trusted);
    let (realm, commits) = (certified.run.realm, certified.run.commits.iter());
    let ids = commits.flat_map(Commit::list_evidence_ids);
    let ids = Vec::from_iter(ids.chain([certified.certificate.station_certificate]));
    let is_stored = |id: &EvidenceId| node.ledgers.mirror.has_evidence(id).unwrap();
    let closure = EvidenceClosure::find(&*node.ledgers.governed, &ids, is_stored).unwrap();
    let objects =
        Vec::from_iter(closure.collect_objects().unwrap().into_iter().map(|(_, object)| object));
    let run = verifier.verify_runs(vec![certified]).remove(0).unwrap();
    let bodies = vec![Some(TestRealm::build_default_body()); run.commits.len()];
    let mut batch = node.ledgers.mirror.begin_batch();
    batch.put_evidence(&objects).unwrap();
    let outcome = batch.apply_commits(&realm, run.commits, bodies, Some(run.certificate)).unwrap();
    assert_eq!(outcome.failure, None);
    batch.finish().unwrap();
}

/// Gives only the forger's mirror a commit after the head of `realm`, certified by `retired_keys`.
fn forge_post(consortium: &Consortium, realm: &TestRealm, retired_keys: &TestOrganization) {
    consortium.block_links(MEMBER, &[FORGER]);
    let (forger, mut forged) = (consortium.get_gateway(FORGER), realm.clone());
    consortium.append_posts(&mut forged, FORGER, 1);
    forger.store_evidence(&retired_keys.evidence);
    forger.store_evidence(&consortium.get_keys(FORGER).evidence);
    append_to_mirror(forger, forged.take_run(retired_keys));
}

#[tokio::test]
async fn recovery_takes_no_commit_of_a_key_that_its_own_log_has_retired() {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    consortium.commit_posts(realm, STATION, 1);
    consortium.wait_for_head(realm, &[MEMBER, FORGER]).await;
    forge_post(consortium, realm, retired_keys);
    // The station has lost a commit of the key that it had before the recovery.
    consortium.append_posts(realm, STATION, 1);
    let lost_run = realm.take_run(consortium.get_keys(STATION));
    append_to_mirror(consortium.get_gateway(MEMBER), lost_run);
    rotate_key(consortium, STATION, MEMBER).await;
    consortium.connect_all(&[STATION, MEMBER]).await;
    consortium.connect_all(&[STATION, FORGER]).await;

    let station = consortium.get_gateway(STATION);
    for peer in [FORGER, MEMBER] {
        recover_from_peer(&station.federation, consortium.get_keys(peer).id, Default::default())
            .await
            .unwrap();
    }

    let recovered = station.ledgers.mirror.get_head(&realm.id).unwrap();
    assert_eq!(recovered.commit_hash, realm.get_head().hash);
}

#[tokio::test]
async fn recovery_takes_no_commit_of_a_key_that_a_recovered_commit_has_retired() {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    consortium.append_posts(realm, STATION, 1);
    let lost_run = realm.take_run(consortium.get_keys(STATION));
    consortium.block_links(STATION, &[FORGER]);
    consortium.block_links(MEMBER, &[FORGER]);
    for node in [MEMBER, FORGER].map(|index| consortium.get_gateway(index)) {
        node.store_evidence(&consortium.get_keys(STATION).evidence);
        append_to_mirror(node, lost_run.clone());
    }
    forge_post(consortium, realm, retired_keys);
    rotate_key(consortium, STATION, MEMBER).await;
    consortium.block_links(STATION, &[]);

    let station = consortium.get_gateway(STATION);
    for peer in [MEMBER, FORGER] {
        consortium.connect_all(&[STATION, peer]).await;
        let peer = consortium.get_keys(peer).id;
        recover_from_peer(&station.federation, peer, Default::default()).await.unwrap();
    }

    assert_eq!(station.get_head_hash(realm), Some(realm.get_head().hash));
}

#[tokio::test]
async fn recovery_takes_no_commit_of_another_stations_retired_key() {
    let mut fixture = Fixture::start().await;
    let (_, transfer_run) = fixture.forge_transfer(MEMBER);
    let Fixture { consortium, realm, .. } = &fixture;
    consortium.get_gateway(FORGER).store_evidence(&consortium.get_keys(MEMBER).evidence);
    append_to_mirror(consortium.get_gateway(FORGER), transfer_run);
    consortium.connect_all(&[MEMBER, FORGER]).await;

    let member = fixture.get_member();
    recover_from_peer(&member.federation, consortium.get_keys(FORGER).id, Default::default())
        .await
        .unwrap();

    assert_eq!(member.get_head_hash(realm), Some(realm.get_head().hash));
}

#[tokio::test]
async fn recovery_takes_no_commit_of_a_key_retired_before_the_loss_in_an_idle_realm() {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    let min_key_epoch = consortium.get_keys(STATION).identity.certificate.key_epoch;
    forge_post(consortium, realm, retired_keys);
    consortium.append_posts(realm, STATION, 1);
    let (member, keys) = (consortium.get_gateway(MEMBER), consortium.get_keys(STATION));
    member.store_evidence(&keys.evidence);
    append_to_mirror(member, realm.take_run(keys));
    rotate_key(consortium, STATION, MEMBER).await;
    consortium.connect_all(&[STATION, MEMBER]).await;
    consortium.connect_all(&[STATION, FORGER]).await;

    let station = consortium.get_gateway(STATION);
    for peer in [FORGER, MEMBER].map(|index| consortium.get_keys(index).id) {
        recover_from_peer(&station.federation, peer, min_key_epoch).await.unwrap();
    }

    let recovered = station.ledgers.mirror.get_head(&realm.id).unwrap();
    assert_eq!(recovered.commit_hash, realm.get_head().hash);
}

#[tokio::test]
async fn recovery_extends_a_quarantined_realm_only_up_to_an_own_commit() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(STATION, &[MEMBER, FORGER]);
    consortium.wait_for_head(&realm, &[MEMBER, FORGER]).await;
    let (last_good_hash, mut invalid) = (realm.get_head().hash, realm.clone());
    let (member, forger) = (consortium.get_gateway(MEMBER), consortium.get_gateway(FORGER));
    let (station_keys, member_keys) = (consortium.get_keys(STATION), consortium.get_keys(MEMBER));
    consortium.append_posts(&mut invalid, STATION, 1);
    invalid.run.commits[0].entries.clear();
    consortium.connect_all(&[STATION, MEMBER, FORGER]).await;
    consortium.send_run(STATION, MEMBER, &station_keys.certify_run(invalid.run)).await;
    consortium
        .wait_for_nodes(&[MEMBER, FORGER], "quarantines the realm", |node| {
            node.federation.check_realm(&realm.id).is_err()
        })
        .await;
    append_transfer(&consortium, &mut realm, MEMBER, 1);
    let transfer_run = realm.take_run(station_keys);
    realm.handoff = Some(transfer_run.certificate.clone());
    forger.store_evidence(&member_keys.evidence);
    append_to_mirror(forger, transfer_run);
    let recover_head_hash = async || {
        let peer = consortium.get_keys(FORGER).id;
        recover_from_peer(&member.federation, peer, Default::default()).await.unwrap();
        member.ledgers.mirror.get_head(&invalid.id).unwrap().commit_hash
    };

    assert_eq!(recover_head_hash().await, last_good_hash);

    consortium.append_posts(&mut realm, STATION, 1);
    append_to_mirror(forger, realm.take_run(member_keys));
    assert_eq!(recover_head_hash().await, realm.get_head().hash);
}

#[tokio::test]
async fn dry_run_finds_no_duplicate_in_commits_that_the_mirror_applies_meanwhile() {
    let consortium = Consortium::start(&[1]);
    let (owner, node) = (&consortium.organizations[STATION], consortium.get_gateway(STATION));
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    node.store_evidence(&owner.keys.evidence);
    // Only an event whose basis precedes the head is looked up in the mirror.
    let event = realm.build_event(&owner.person, realm.get_root_circle(), Action::MessagePost);
    consortium.append_posts(&mut realm, STATION, 1);
    append_to_mirror(node, realm.take_run(&owner.keys));
    realm.commit_entry(owner.keys.admit_event(event.sign(&owner.person.key))).unwrap();
    let page = RunWithBodies { certified: realm.take_run(&owner.keys), bodies: vec![None] };
    let (peer, mut requests) = consortium.start_mock_peer();
    let mut page_count = 0;
    let answer_requests = async {
        while let Some(frame) = requests.recv().await {
            let response = match decode(&frame.payload).unwrap() {
                Request::MirroredHeads => Response::MirroredHeads(vec![(realm.id, 2)]),
                Request::History(_) => {
                    page_count += 1;
                    // The first page has shown a retired key, and the dry run has copied the state.
                    if page_count == 2 {
                        append_to_mirror(node, page.certified.clone());
                    }
                    Response::History(encode_page(&page))
                }
                _ => Response::NotFound,
            };
            frame.responder.unwrap().respond(&encode(&response));
        }
    };

    let min_key_epoch = KeyEpoch { root_generation: 0, counter: 1 };
    let recovery = copy_from_peer(&node.federation, peer.local_node().organization, min_key_epoch);
    tokio::select! {
        result = recovery => result.unwrap(),
        () = answer_requests => panic!("the mock peer has stopped"),
    }

    assert_eq!(page_count, 2);
}

/// Organization 0 transfers a realm to organization 1 in commit `transfer_number`, and the handoff
/// has a conflicting key. The next commit adds organization 2.
pub async fn transfer_with_conflicting_handoff(transfer_number: usize) -> (Consortium, TestRealm) {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let owner = &consortium.organizations[0];
    let mut realm = TestRealm::create(&owner.keys, &owner.person, &owner.keys);
    consortium.append_posts(&mut realm, 0, transfer_number - 1);
    append_transfer(&consortium, &mut realm, 1, 1);
    consortium.block_links(0, &[1]);
    let mut first_tenure = consortium.commit_at_station(&mut realm, 0);
    // The new station gets this certificate before it learns of the genuine rotation.
    let conflicting = consortium.get_keys(0).fork_lineage(9, 1);
    first_tenure.certificate = conflicting.sign_leaf(realm.get_head().hash);
    realm.handoff = Some(first_tenure.certificate.clone());
    consortium.get_gateway(1).store_evidence(&conflicting.evidence);
    import_runs(&consortium, 1, vec![first_tenure]);
    consortium.organizations[0].keys.rotate_root_key();
    rotate_key(&mut consortium, 0, 2).await;
    let former = &consortium.organizations[0];
    former.nodes[0].store_evidence(&former.keys.evidence);
    *former.station.signer.lock() = former.keys.clone();

    let root = realm.get_root_circle();
    consortium.add_member(&mut realm, 0, root, 2);
    consortium.commit_at_station(&mut realm, 1);
    (consortium, realm)
}

#[tokio::test]
async fn new_member_replays_a_genuine_transfer_whose_handoff_has_a_conflicting_key() {
    let (consortium, realm) = transfer_with_conflicting_handoff(1).await;

    consortium.wait_for_head(&realm, &[2]).await;
}

/// The lost commits are `transfers` as (from, to) and two posts, and the peer has a forged one after them.
async fn recover_page_with_forged_end(transfers: &[(usize, usize)]) {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    let (keys, peer) = (consortium.get_keys(STATION), consortium.get_gateway(FORGER));
    consortium.block_links(STATION, &[FORGER]);
    consortium.block_links(MEMBER, &[FORGER]);
    peer.store_evidence(&keys.evidence);
    peer.store_evidence(&consortium.get_keys(MEMBER).evidence);
    for (tenure, &(from, to)) in (1..).zip(transfers) {
        append_transfer(consortium, realm, to, tenure);
        let run = realm.take_run(consortium.get_keys(from));
        realm.handoff = Some(run.certificate.clone());
        append_to_mirror(peer, run);
    }
    for _ in 0..2 {
        consortium.append_posts(realm, STATION, 1);
        append_to_mirror(peer, realm.take_run(keys));
    }
    forge_post(consortium, realm, retired_keys);
    let min_key_epoch = keys.identity.certificate.key_epoch;
    rotate_key(consortium, MEMBER, STATION).await;
    consortium.block_links(STATION, &[]);
    consortium.connect_all(&[STATION, FORGER]).await;

    let (station, peer) = (consortium.get_gateway(STATION), consortium.get_keys(FORGER).id);
    recover_from_peer(&station.federation, peer, min_key_epoch).await.unwrap();

    let recovered = station.ledgers.mirror.get_head(&realm.id).unwrap();
    assert_eq!(recovered.commit_hash, realm.get_head().hash);
}

#[tokio::test]
async fn recovery_takes_the_genuine_commits_of_a_page_that_ends_with_a_forged_one() {
    recover_page_with_forged_end(&[]).await;
}

#[tokio::test]
async fn recovery_takes_the_genuine_commits_between_a_retired_tenure_and_a_forged_commit() {
    recover_page_with_forged_end(&[(STATION, MEMBER), (MEMBER, STATION)]).await;
}

/// One member has the genuine lost commit, and another has applied two of a retired key instead.
async fn recover_with_diverged_member(is_transfer_lost: bool) {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    let (keys, member) = (consortium.get_keys(STATION), consortium.get_gateway(MEMBER));
    let (diverged_member, mut fork) = (consortium.get_gateway(FORGER), realm.clone());
    consortium.block_links(MEMBER, &[FORGER]);
    diverged_member.store_evidence(&retired_keys.evidence);
    diverged_member.store_evidence(&consortium.get_keys(FORGER).evidence);
    consortium.append_posts(&mut fork, FORGER, 2);
    append_to_mirror(diverged_member, fork.take_run(retired_keys));
    match is_transfer_lost {
        true => append_transfer(consortium, realm, MEMBER, 1),
        false => consortium.append_posts(realm, STATION, 1),
    }
    member.store_evidence(&consortium.get_keys(MEMBER).evidence);
    member.store_evidence(&keys.evidence);
    append_to_mirror(member, realm.take_run(keys));

    let station = consortium.get_gateway(STATION);
    for peer in [MEMBER, FORGER] {
        consortium.connect_all(&[STATION, peer]).await;
        let (peer, key_epoch) = (consortium.get_keys(peer).id, keys.identity.certificate.key_epoch);
        recover_from_peer(&station.federation, peer, key_epoch).await.unwrap();
    }

    let recovered = station.ledgers.mirror.get_head(&realm.id).unwrap();
    assert_eq!(recovered.commit_hash, realm.get_head().hash);
}

#[tokio::test]
async fn member_that_applied_a_longer_fork_of_a_retired_key_can_report_to_a_recovery() {
    tokio::join!(recover_with_diverged_member(false), recover_with_diverged_member(true));
}

/// Lets the station recover `realm` through its head from a mock peer, which answers the history
/// requests with `pages` in order. Returns the error.
async fn expect_failed_recovery(fixture: &Fixture, pages: &[&CertifiedRun]) -> String {
    let Fixture { consortium, realm, retired_keys, .. } = fixture;
    let (keys, station) = (consortium.get_keys(STATION), consortium.get_gateway(STATION));
    station.store_evidence(&retired_keys.evidence);
    station.store_evidence(&consortium.get_keys(FORGER).evidence);
    append_to_mirror(station, fixture.log.clone());
    let ((peer, mut requests), mut pages) = (consortium.start_mock_peer(), pages.iter());
    let answer_requests = async {
        while let Some(frame) = requests.recv().await {
            let response = match decode(&frame.payload).unwrap() {
                Request::MirroredHeads => {
                    Response::MirroredHeads(vec![(realm.id, realm.get_head().header.number)])
                }
                Request::History(_) if let Some(run) = pages.next() => {
                    let (certified, bodies) = ((*run).clone(), vec![None; run.run.commits.len()]);
                    Response::History(encode_page(&RunWithBodies { certified, bodies }))
                }
                _ => Response::NotFound,
            };
            frame.responder.unwrap().respond(&encode(&response));
        }
    };
    let (peer, key_epoch) = (peer.local_node().organization, keys.identity.certificate.key_epoch);
    tokio::select! {
        result = copy_from_peer(&station.federation, peer, key_epoch) => {
            result.unwrap_err().to_string()
        }
        () = answer_requests => panic!("the mock peer has stopped"),
    }
}

#[tokio::test]
async fn covered_page_is_refused_if_its_second_copy_has_a_retired_certificate() {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    let initial_number = realm.get_head().header.number;
    consortium.append_posts(realm, FORGER, 1);
    let current = realm.take_run(consortium.get_keys(STATION));
    let retired = retired_keys.certify_run(current.run.clone());

    let error = expect_failed_recovery(&fixture, &[&retired, &current, &retired]).await;

    assert!(error.contains("has changed"), "{error}");
    let head = fixture.consortium.get_gateway(STATION).ledgers.mirror.get_head(&fixture.realm.id);
    assert_eq!(head.unwrap().number, initial_number);
}

#[tokio::test]
async fn current_key_covers_no_page_that_its_commit_does_not_follow() {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    let (initial_number, mut fork) = (realm.get_head().header.number, realm.clone());
    consortium.append_posts(&mut fork, FORGER, 1);
    let forged = fork.take_run(retired_keys);
    let [_, genuine] = [(); 2].map(|()| {
        consortium.append_posts(realm, STATION, 1);
        realm.take_run(consortium.get_keys(STATION))
    });

    let pages = [&forged, &forged, &genuine, &forged, &genuine];
    let error = expect_failed_recovery(&fixture, &pages).await;

    assert!(error.contains("follows"), "{error}");
    let head = fixture.consortium.get_gateway(STATION).ledgers.mirror.get_head(&fixture.realm.id);
    assert_eq!(head.unwrap().number, initial_number);
}

/// Offers the member an upgrade to an unknown `rules_version` and then a transfer, both certified
/// by a retired key, and a first commit of the next station. Returns the member's condition once
/// it has paused the realm or refused the transfer.
async fn offer_retired_upgrade(is_transfer_confirmed: bool) -> Option<RealmCondition> {
    let mut fixture = Fixture::start().await;
    let owner = fixture.forge_owner();
    let (_, transfer_run) = fixture.forge_transfer(FORGER);
    let Fixture { consortium, realm, retired_keys, .. } = &mut fixture;
    let (root, rules_version) = (realm.get_root_circle(), RULES_VERSION + 1);
    realm
        .submit_action(&owner, retired_keys, root, Action::RealmUpgrade { rules_version })
        .unwrap();
    // No reducer of this build can make the later commits.
    let mut run = realm.take_run(retired_keys).run;
    let transfer_commit = transfer_run.run.commits[0].clone();
    let Head { header, hash, .. } = *realm.get_head();
    let hash = transfer_commit.compute_header(realm.id, header.number + 1, hash).compute_hash();
    let handoff = realmlog_protocol::Handoff::from_parts(Some(retired_keys.sign_leaf(hash)), None);
    let next_commit = Commit { handoff, ..run.commits[0].clone() };
    run.commits.extend([transfer_commit, next_commit]);
    let (certified, bodies) = (consortium.get_keys(FORGER).certify_run(run), vec![None; 3]);
    if is_transfer_confirmed {
        consortium.organizations[MEMBER].config.confirmed_transfers.insert(hash);
        consortium.restart_node(MEMBER, 0, true).await;
    }
    let member = consortium.get_gateway(MEMBER);
    member.store_evidence(&retired_keys.evidence);
    member.store_evidence(&consortium.get_keys(FORGER).evidence);
    let page = RunWithBodies { certified, bodies };
    let (peer, mut requests) = consortium.start_mock_peer();
    let link = Link::Organization(consortium.get_keys(MEMBER).id);
    let session = peer.connect(link, TIMEOUT).await.unwrap();
    session.send(STREAM_CHANNEL, &encode(&Message::Runs(vec![page.clone()]))).unwrap();
    let answer_requests = async {
        while let Some(frame) = requests.recv().await {
            let response = match decode(&frame.payload).unwrap() {
                Request::History(_) => Response::History(encode_page(&page)),
                _ => Response::NotFound,
            };
            frame.responder.unwrap().respond(&encode(&response));
        }
    };
    let get_pause = || {
        let condition = member.get_condition(realm);
        condition.filter(|condition| matches!(condition, RealmCondition::UpgradeRequired { .. }))
    };
    let is_judged = || get_pause().is_some() || member.find_refusal(realm).is_some();
    tokio::select! {
        () = wait_until("the member has judged the history", is_judged) => get_pause(),
        () = answer_requests => panic!("the mock peer has stopped"),
    }
}

#[tokio::test]
async fn unknown_rules_version_in_a_retired_tenure_requires_an_upgrade() {
    let expected = RealmCondition::UpgradeRequired { rules_version: RULES_VERSION + 1 };

    assert_eq!(offer_retired_upgrade(true).await, Some(expected));
}

#[tokio::test]
async fn unknown_rules_version_that_only_a_retired_key_certified_pauses_no_realm() {
    assert_eq!(offer_retired_upgrade(false).await, None);
}

/// Lets the station recover from a mock peer that claims to have dropped commits through 1,000, and
/// that certifies that commit with `keys`. Own keys below `min_key_epoch` were retired before the loss.
async fn report_dropped_commits(
    fixture: &Fixture,
    keys: &TestOrganization,
    min_key_epoch: KeyEpoch,
) -> Result<(), FederationError> {
    let (station, realm) = (fixture.consortium.get_gateway(STATION), fixture.realm.id);
    station.store_evidence(&keys.evidence);
    let mut run = fixture.log.run.clone();
    (run.first_number, run.commits) = (1_000, run.commits.split_off(2));
    let page = RunWithBodies { certified: keys.certify_run(run), bodies: vec![None] };
    let (peer, mut requests) = fixture.consortium.start_mock_peer();
    let answer_requests = async {
        while let Some(frame) = requests.recv().await {
            let response = match decode(&frame.payload).unwrap() {
                Request::MirroredHeads => Response::MirroredHeads(vec![(realm, 1_000)]),
                Request::History(request) if request.first_number == 1_000 => {
                    Response::History(encode_page(&page))
                }
                Request::History(_) => Response::Dropped,
                _ => Response::NotFound,
            };
            frame.responder.unwrap().respond(&encode(&response));
        }
    };
    let peer = peer.local_node().organization;
    tokio::select! {
        result = recover_from_peer(&station.federation, peer, min_key_epoch) => result,
        () = answer_requests => panic!("the mock peer has stopped"),
    }
}

#[tokio::test]
async fn report_of_dropped_commits_needs_a_key_that_the_recovery_accepts() {
    for case_index in 0..4 {
        let fixture = Fixture::start().await;
        let Fixture { consortium, retired_keys, .. } = &fixture;
        let keys = consortium.get_keys(STATION);
        let conflicting = retired_keys.fork_lineage(9, 1);
        let (keys, min_key_epoch, is_accepted) = [
            // The peer has reported. The station makes no claim of this key's commit.
            (retired_keys, keys.identity.certificate.key_epoch, true),
            (&conflicting, KeyEpoch::default(), false),
            (consortium.get_keys(FORGER), KeyEpoch::default(), false),
            (retired_keys, KeyEpoch::default(), true),
        ][case_index];

        match report_dropped_commits(&fixture, keys, min_key_epoch).await {
            Ok(()) => assert!(is_accepted, "{case_index}"),
            Err(error) => assert!(
                !is_accepted && error.to_string().contains("shows no valid certificate"),
                "{case_index}: {error}"
            ),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum TransferDefect {
    KeyRetiredBeforeLoss,
    SignerIsNoOwner,
    ForkBeforeLoss,
}

/// Returns whether the station, which has continued the realm, stops it for a report of a transfer.
async fn is_stopped_by_reported_transfer(defect: Option<TransferDefect>) -> bool {
    let mut fixture = Fixture::start().await;
    fixture.commit_key();
    let (forged, mut transfer_run) = fixture.forge_transfer(FORGER);
    let Fixture { consortium, realm, retired_keys, log } = &mut fixture;
    if defect == Some(TransferDefect::SignerIsNoOwner) {
        let (forger, mut run) = (&consortium.organizations[FORGER], transfer_run.run);
        let action = run.commits[0].entries[0].event.action.clone();
        let event = realm.clone().build_event(&forger.person, realm.get_root_circle(), action);
        run.commits[0].entries[0] = forger.keys.admit_event(event.sign(&forger.person.key));
        let header = run.commits[0].compute_header(run.realm, run.first_number, run.previous_hash);
        transfer_run =
            CertifiedRun { run, certificate: retired_keys.sign_leaf(header.compute_hash()) };
    }
    consortium.commit_posts(realm, STATION, 1);
    let (organization, number) =
        (&consortium.organizations[STATION], forged.get_head().header.number);
    *organization.station.last_kept_commit.lock() =
        Some(number - u64::from(defect != Some(TransferDefect::ForkBeforeLoss)));
    let min_key_epoch = match defect {
        Some(TransferDefect::KeyRetiredBeforeLoss) => {
            organization.keys.identity.certificate.key_epoch
        }
        _ => KeyEpoch::default(),
    };

    let (station, (mock, mut requests)) =
        (consortium.get_gateway(STATION), consortium.start_mock_peer());
    station.store_evidence(&retired_keys.evidence);
    let serve_requests = async {
        while let Some(frame) = requests.recv().await {
            let response = match decode(&frame.payload).unwrap() {
                Request::MirroredHeads => Response::MirroredHeads(vec![(realm.id, number)]),
                Request::History(page) => {
                    let certified =
                        if page.first_number == 0 { log.clone() } else { transfer_run.clone() };
                    let bodies = vec![None; certified.run.commits.len()];
                    Response::History(encode_page(&RunWithBodies { certified, bodies }))
                }
                _ => Response::NotFound,
            };
            frame.responder.unwrap().respond(&encode(&response));
        }
    };
    // The first session can be replaced, and a recovery repeats a failed report.
    let receive_report = async {
        let link = Link::Organization(mock.local_node().organization);
        let answer_claim = async || {
            station.federation.fetch_mirrored_heads(link).await?;
            station.federation.answer_conflicting_claim(link, realm.id, number, min_key_epoch).await
        };
        while let Err(error) = answer_claim().await {
            assert!(matches!(error, FederationError::Transport(_)), "{error}");
        }
    };
    tokio::select! {
        () = serve_requests => panic!("the mock peer has stopped"),
        result = tokio::time::timeout(TIMEOUT, receive_report) => result.unwrap(),
    }
    assert_eq!(station.federation.get_status().realms_with_diverged_members, [realm.id]);
    !organization.station.forks.lock().is_empty()
}

#[tokio::test]
async fn lost_transfer_stops_a_reopened_realm() {
    assert!(is_stopped_by_reported_transfer(None).await);
}

#[tokio::test]
async fn transfer_under_a_key_retired_before_the_loss_stops_no_realm() {
    assert!(!is_stopped_by_reported_transfer(Some(TransferDefect::KeyRetiredBeforeLoss)).await);
}

#[tokio::test]
async fn transfer_without_an_owner_stops_no_realm() {
    assert!(!is_stopped_by_reported_transfer(Some(TransferDefect::SignerIsNoOwner)).await);
}

#[tokio::test]
async fn transfer_that_replaces_a_kept_commit_stops_no_realm() {
    assert!(!is_stopped_by_reported_transfer(Some(TransferDefect::ForkBeforeLoss)).await);
}
