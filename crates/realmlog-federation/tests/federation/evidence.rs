//! Evidence is transferred once per node, and only to entitled organizations.

use realmlog_federation::wire::{CommitReference, EvidenceRequest, Message, Request, Response};
use realmlog_protocol::{
    Action, Domain, EvidenceId, EvidenceObject, GrantId, HashedSegment, OrganizationId,
    RevocationEntry, RevocationSegment,
};

use crate::support::Consortium;

#[tokio::test]
async fn a_bundle_used_at_two_stations_is_pushed_once() {
    let mut consortium = Consortium::start(&[1, 1, 1, 2]);
    let mut realms = [0, 1].map(|station| consortium.create_realm(station, &[2, 3]));
    for realm in &realms {
        consortium.wait_for_head(realm, &[2, 3]).await;
    }
    consortium.connect_all(&[0, 1, 2, 3]).await;
    let (signer, receivers) = (&consortium.organizations[2], &consortium.organizations[3].nodes);
    let before = receivers[0].get_counters();
    let ids = [
        signer.person.evidence_id,
        signer.keys.control.get_checkpoint().station_certificate,
        EvidenceId::ZERO,
    ];
    signer.nodes[0].store_evidence(&signer.keys.evidence);

    for (station, realm) in realms.iter_mut().enumerate() {
        signer.nodes[0].federation.push_evidence_for_realms(&[(realm.id, ids)]);
        consortium
            .wait_for_nodes(&[3], "has the bundle", |node| {
                node.ledgers.mirror.has_evidence(&ids[0]).unwrap()
            })
            .await;
        consortium.append_posts(realm, 2, 3);
        consortium.commit_at_station(realm, station);
        consortium.wait_for_head(realm, &[3]).await;
    }
    let after = receivers[0].get_counters();
    assert_eq!(after.evidence_objects_received - before.evidence_objects_received, 3);
    assert_eq!(after.evidence_objects_requested, before.evidence_objects_requested);
}

#[tokio::test]
async fn lost_pushes_cause_one_fetch_per_node_and_one_build_per_object() {
    let mut consortium = Consortium::start(&[1; 5]);
    let members = [1, 2, 3, 4];
    let mut realms: Vec<_> = (0..10).map(|_| consortium.create_realm(0, &members)).collect();
    let signer = &mut consortium.organizations[0];
    let agents: Vec<_> = (0..50).map(|_| signer.keys.add_agent(&signer.person)).collect();
    consortium.connect_all(&[0, 1, 2, 3, 4]).await;
    for realm in &mut realms {
        for agent in &agents {
            realm
                .submit_action(
                    agent,
                    consortium.get_keys(0),
                    realm.get_root_circle(),
                    Action::MessagePost,
                )
                .unwrap();
        }
        consortium.commit_at_station(realm, 0);
    }
    for realm in &realms {
        consortium.wait_for_head(realm, &members).await;
    }
    let object_count = consortium.get_keys(0).evidence.len() as u64;
    assert_eq!(consortium.get_gateway(0).get_counters().evidence_objects_built, object_count);
    for member in members {
        assert_eq!(
            consortium.get_gateway(member).get_counters().evidence_objects_received,
            object_count
        );
    }
}

#[tokio::test]
async fn only_the_missing_suffix_of_a_revocation_log_is_fetched() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let mut received_counts = Vec::new();
    for revocation_count in [400, 3] {
        let signer = &mut consortium.organizations[0];
        for _ in 0..revocation_count {
            let agent = signer.keys.add_agent(&signer.person);
            signer.keys.revoke_grant(None, agent.grant_id).unwrap();
        }
        consortium.commit_posts(&mut realm, 0, 1);
        consortium.wait_for_head(&realm, &[1]).await;
        received_counts.push(consortium.get_gateway(1).get_counters().evidence_objects_received);
    }
    assert_eq!(received_counts, [403, 408]);
}

#[tokio::test]
async fn evidence_comes_from_the_station_if_the_sender_withholds_it() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let signer = &mut consortium.organizations[0];
    let agent = signer.keys.add_agent(&signer.person);
    signer.keys.revoke_grant(None, agent.grant_id).unwrap();
    signer.nodes[0].store_evidence(&signer.keys.evidence);
    consortium.append_posts(&mut realm, 0, 1);
    consortium.send_run(2, 1, &realm.take_run(consortium.get_keys(0))).await;
    consortium.wait_for_head(&realm, &[1]).await;
}

#[tokio::test]
async fn a_bundle_is_served_only_for_a_visible_commit_that_names_it() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let shared_realm = consortium.create_realm(0, &[1]);
    let mut private_realm = consortium.create_realm(0, &[2]);
    consortium.append_posts(&mut private_realm, 2, 1);
    consortium.commit_at_station(&mut private_realm, 0);
    let id = consortium.organizations[2].person.evidence_id;
    let naming_commit = Some(CommitReference { realm: private_realm.id, number: 2 });
    let other_commit = Some(CommitReference { realm: shared_realm.id, number: 1 });

    for (caller, named_by, expected_count) in
        [(2, naming_commit, 1), (1, naming_commit, 0), (1, other_commit, 0), (1, None, 0)]
    {
        let request = Request::Evidence(vec![EvidenceRequest::new(id, named_by)]);
        let Response::Evidence(objects) = consortium.send_request(caller, 0, &request).await else {
            panic!("wrong variant")
        };
        assert_eq!(objects.len(), expected_count, "caller {caller} named {named_by:?}");
    }
}

#[tokio::test]
async fn a_revocation_log_beyond_the_memory_bound_is_fetched_in_parts() {
    let mut consortium = Consortium::start(&[1, 1]);
    let (organization, mut previous) = (consortium.get_keys(0).id, EvidenceId::ZERO);
    let append_entry = |count: u64| {
        let grant = GrantId(Domain::Grant.hash(&count));
        let entry =
            EvidenceObject::Revocation(RevocationEntry { organization, count, previous, grant });
        previous = entry.compute_id();
        entry
    };
    consortium.get_gateway(0).store_evidence(&(1..=400_000).map(append_entry).collect::<Vec<_>>());
    consortium.create_realm(0, &[1]);
    consortium.connect_all(&[0, 1]).await;

    let receiver = consortium.get_gateway(1);
    receiver.federation.fetch_evidence(organization, vec![previous]).await.unwrap();
    assert!(receiver.ledgers.mirror.has_evidence(&previous).unwrap());
    assert!(receiver.get_counters().evidence_objects_received <= 2 * 400_000);
}

#[tokio::test]
async fn evidence_of_an_event_that_waited_for_a_partition_is_pushed_afterwards() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let realm = consortium.create_realm(0, &[1, 2]);
    consortium.wait_for_head(&realm, &[1, 2]).await;
    let signer = &consortium.organizations[1];
    signer.nodes[0].store_evidence(&signer.keys.evidence);
    let id = signer.person.evidence_id;
    let uses = [(realm.id, [id, EvidenceId::ZERO, EvidenceId::ZERO])];

    consortium.block_links(1, &[0, 2]);
    signer.nodes[0].federation.push_evidence_for_realms(&uses);
    consortium.block_links(1, &[]);
    consortium.connect_all(&[0, 1, 2]).await;
    signer.nodes[0].federation.push_evidence_for_realms(&uses);

    let has_bundle = |node: &crate::support::Node| node.ledgers.mirror.has_evidence(&id).unwrap();
    consortium.wait_for_nodes(&[2], "has the bundle", has_bundle).await;
}

fn build_log(organization: OrganizationId, length: u64) -> HashedSegment {
    let grants = (0..length).map(|index| GrantId(Domain::Grant.hash(&index))).collect();
    let previous = EvidenceId::ZERO;
    HashedSegment::new(RevocationSegment { organization, first_count: 1, previous, grants })
}

#[tokio::test]
async fn a_growing_revocation_log_reaches_every_node_once_and_without_a_fetch() {
    for uses_segments in [false, true] {
        let mut consortium = Consortium::start(&[1, 2]);
        let realm = consortium.create_realm(0, &[1]);
        consortium.wait_for_head(&realm, &[1]).await;
        let (sender, receivers) = (consortium.get_gateway(0), &consortium.organizations[1].nodes);
        if uses_segments {
            receivers.iter().for_each(|node| node.ledgers.governed.enable_revocation_segments());
        }
        let log = build_log(consortium.get_keys(0).id, 4_000);
        sender.store_evidence(&Vec::from_iter(log.list_objects().map(|(_, object)| object)));
        let before = Vec::from_iter(receivers.iter().map(|node| node.get_counters()));

        for id in [300, 301, 3_999].map(|index| log.get_ids()[index]) {
            sender.federation.push_evidence(consortium.get_keys(1).id, &[id]);
            let has_log = |node: &crate::support::Node| {
                node.federation.store_pushed_evidence(&[id]);
                node.ledgers.mirror.has_evidence(&id).unwrap()
            };
            consortium.wait_for_nodes(&[1], "has the log", has_log).await;
        }

        for (node, before) in receivers.iter().zip(before) {
            let after = node.get_counters();
            assert_eq!(after.evidence_objects_received - before.evidence_objects_received, 4_000);
            assert_eq!(node.ledgers.mirror.has_revocation_segments(), uses_segments);
        }
    }
}

#[tokio::test]
async fn a_pushed_segment_that_does_not_continue_its_log_is_dropped() {
    let mut consortium = Consortium::start(&[1, 1]);
    let realm = consortium.create_realm(0, &[1]);
    consortium.wait_for_head(&realm, &[1]).await;
    let log = build_log(consortium.get_keys(0).id, 30);
    let [first, second, third] =
        [0..10, 10..20, 20..30].map(|it| log.copy_range(it).into_segment());
    let invalid_segments = [
        third,
        RevocationSegment { first_count: 12, ..second.clone() },
        RevocationSegment { first_count: u64::MAX, ..second.clone() },
        RevocationSegment { first_count: 0, ..first.clone() },
        RevocationSegment { first_count: 2, ..first.clone() },
        RevocationSegment { organization: consortium.get_keys(1).id, ..second.clone() },
        RevocationSegment { grants: vec![GrantId::ZERO; 4_097], ..second.clone() },
    ];
    let empty = RevocationSegment { grants: Vec::new(), ..second.clone() };

    for segment in [&[first, empty], invalid_segments.as_slice(), &[second]].concat() {
        consortium.send_message(0, 1, &Message::Revocations(segment)).await;
    }

    let receiver = consortium.get_gateway(1);
    let is_stored = |id: &EvidenceId| receiver.ledgers.mirror.has_evidence(id).unwrap();
    let has_second = |node: &crate::support::Node| {
        node.federation.store_pushed_evidence(&[]);
        is_stored(&log.get_ids()[19])
    };
    consortium.wait_for_nodes(&[1], "has the second segment", has_second).await;
    for segment in invalid_segments {
        assert!(
            !segment.list_objects().any(|(id, _)| is_stored(&id) || receiver.cache.contains(&id))
        );
    }
}
