//! The order of a request's events when the same request is submitted again.

use anyhow::ensure;
use bytes::Bytes;
use realmlog_client::Client;
use realmlog_protocol::{
    Action, Cursor, ErrorCode, ExpectedVersion, MessageReference, Outcome, RealmId, Scope,
    Submission,
};
use realmlog_testkit::{partition_nodes_one_way, retry_until_ok};

use crate::partners::{Partners, connect_to_node};
use crate::support::*;

/// Signs a deletion of the absent record `key`, and a put that would let that deletion pass.
async fn sign_deletion_and_put(signer: &Client, realm: RealmId, key: &str) -> [Submission; 2] {
    let (circle, expected) = (realm.get_root_circle(), ExpectedVersion::Any);
    let key = signer.hash_record_key(realm, circle, key).await.unwrap();
    let basis = signer.get_head(realm).await.unwrap().get_basis();
    let deletion = Action::RecordDelete { key, expected, override_hold: false };
    let put = Action::RecordPut { key, expected, hold_until: None, override_hold: false };
    let sign =
        |action| signer.credential().sign_event(realm, circle, basis, action, Bytes::from("x"));
    [deletion, put].map(sign)
}

#[tokio::test]
async fn refused_event_of_a_repeated_request_does_not_commit_behind_its_successor() {
    let federation = start_federation(2, 1).await;
    let owner = federation.organization(0).enroll_person("owner").await.unwrap();
    let member = federation.organization(1).enroll_person("member").await.unwrap();
    let realm = create_shared_realm(&owner, &member).await;

    // Own station, a foreign station, and a relay through the station's organization.
    for (route, (signer, entry)) in
        [(&owner, &owner), (&member, &member), (&member, &owner)].into_iter().enumerate()
    {
        let batch = sign_deletion_and_put(signer, realm, &format!("repeated {route}")).await;
        let first = entry.connection().submit(&batch).await;
        let second = entry.connection().submit(&batch).await;
        for (outcomes, code) in [(first, ErrorCode::UnknownRecord), (second, ErrorCode::Overtaken)]
        {
            let is_expected = matches!(&outcomes[..], [Outcome::Refused(reason), Outcome::Committed(_)] if reason.code == code);
            assert!(is_expected, "route {route}: {outcomes:?}");
        }
        // Alone, it is another request, even beside a repetition of its successor.
        let (deletion, put) = batch.split_at(1);
        let (outcomes, _) = tokio::join!(
            entry.connection().submit_once(deletion),
            entry.connection().submit_once(put)
        );
        assert!(matches!(outcomes.unwrap()[..], [Outcome::Committed(_)]), "route {route}");

        let batch = sign_deletion_and_put(signer, realm, &format!("concurrent {route}")).await;
        let copies = (0..8).map(|_| entry.connection().submit_once(&batch));
        for outcomes in futures::future::try_join_all(copies).await.unwrap() {
            assert!(!matches!(outcomes[0], Outcome::Committed(_)), "route {route}: {outcomes:?}");
        }
    }
}

/// The former station answers the deletion `unknown`, because the realm has moved.
#[tokio::test]
async fn refused_event_does_not_commit_behind_its_successor_at_the_next_station() {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let arguments = format!("accept-transfer {realm} --output acceptance.json");
    let transfer = partners.run_station_command(1, &arguments).await["transfer"].take();
    let action = Action::RealmTransfer(serde_json::from_value(transfer).unwrap());
    let [deletion, put] = sign_deletion_and_put(owner, realm, "key").await;
    let (circle, basis) = (realm.get_root_circle(), put.event.basis);
    let transfer = owner.credential().sign_event(realm, circle, basis, action, Bytes::new());

    let outcomes = owner.connection().submit(&[deletion, put, transfer]).await;

    let is_committed: Vec<_> =
        outcomes.iter().map(|outcome| matches!(outcome, Outcome::Committed(_))).collect();
    assert_eq!(is_committed, [false, true, true], "{outcomes:?}");
}

/// The followers keep hearing the leader, so it gives up its role and regains it in the same term.
#[tokio::test]
async fn refused_event_does_not_commit_behind_its_successor_in_an_abandoned_proposal() {
    let federation = start_federation(1, 3).await;
    let organization = federation.organization(0);
    let owner = organization.enroll_person("owner").await.unwrap();
    let realm = owner.create_realm("notes", organization.id()).await.unwrap();
    let batch = sign_deletion_and_put(&owner, realm, "key").await;
    let leader = organization.wait_for_leader().await.unwrap();
    let mut followers = organization.nodes().to_vec();
    followers.retain(|node| node.id() != leader.id());
    let set_sync_delay = async |delay_ms| {
        for follower in &followers {
            follower.update_faults(|faults| faults.disk.sync_delay_ms = delay_ms).await.unwrap();
        }
    };
    let get_log_end = async || leader.get_status().await.unwrap().consensus.last_log_index;
    let (connection, log_end) = (connect_to_node(&leader), get_log_end().await);
    set_sync_delay(4_000).await;
    let cut_off_leader = async {
        let is_proposed = || async {
            ensure!(get_log_end().await > log_end, "the batch is not in the log");
            Ok(())
        };
        retry_until_ok(TIMEOUT, is_proposed).await.unwrap();
        partition_nodes_one_way(&followers, std::slice::from_ref(&leader)).await.unwrap();
    };
    let (first, ()) = tokio::join!(connection.submit_once(&batch), cut_off_leader);
    assert!(!matches!(first.as_deref(), Ok([Outcome::Committed(_), _])), "{first:?}");
    // Only the fsync in progress, which holds the first copy, stays slow.
    set_sync_delay(0).await;
    federation.heal_partitions().await.unwrap();

    let outcomes = connection.submit(&batch).await;

    // The SDK reports a refusal as `unknown` if an earlier attempt of the same call was unanswered.
    let [Outcome::Refused(reason) | Outcome::Unknown(reason), Outcome::Committed(_)] =
        &outcomes[..]
    else {
        panic!("{outcomes:?}")
    };
    assert_eq!(reason.code, ErrorCode::Overtaken);
}

async fn submit_request(client: &Client, batch: &[Submission]) -> Vec<Option<Cursor>> {
    let find_cursor = |outcome| match outcome {
        Outcome::Committed(receipt) => Some(receipt.get_cursor()),
        Outcome::Unknown(reason) if reason.code != ErrorCode::Timeout => panic!("{reason}"),
        _ => None,
    };
    client.connection().submit_once(batch).await.unwrap().into_iter().map(find_cursor).collect()
}

async fn sign_action(signer: &Client, realm: RealmId, action: Action, length: usize) -> Submission {
    let basis = signer.get_head(realm).await.unwrap().get_basis();
    let content = Bytes::from(vec![0; length]);
    signer.credential().sign_event(realm, realm.get_root_circle(), basis, action, content)
}

/// The station orders at most 4 MiB at once, and that boundary follows the deletion.
#[tokio::test]
async fn repeated_large_request_keeps_its_order() {
    let federation = start_federation(1, 1).await;
    let owner = federation.organization(0).enroll_person("owner").await.unwrap();
    let realm = owner.create_realm("notes", federation.organization(0).id()).await.unwrap();
    let key = owner.hash_record_key(realm, realm.get_root_circle(), "other").await.unwrap();
    let expected = ExpectedVersion::Any;
    let other_put = Action::RecordPut { key, expected, hold_until: None, override_hold: false };

    // Only after a post can the request be divided so that the put commits.
    for (filler, is_put_committed) in [(Action::MessagePost, true), (other_put, false)] {
        let mut batch = Vec::new();
        for _ in 0..4 {
            batch.push(sign_action(&owner, realm, filler.clone(), (1 << 20) - 1_400).await);
        }
        batch.extend(sign_deletion_and_put(&owner, realm, &format!("{is_put_committed}")).await);
        let cursors = submit_request(&owner, &batch).await;

        let is_committed = Vec::from_iter(cursors.iter().map(Option::is_some));
        assert_eq!(submit_request(&owner, &batch).await, cursors);
        assert_eq!(is_committed, [true, true, true, true, false, is_put_committed]);
        assert!(submit_request(&owner, &batch[5..]).await[0].is_some());
    }
}

#[tokio::test]
async fn refused_event_does_not_commit_behind_the_event_of_a_revoked_agent() {
    let federation = start_federation(2, 1).await;
    let owner = federation.organization(0).enroll_person("owner").await.unwrap();
    let member = federation.organization(1).enroll_person("member").await.unwrap();
    let realm = create_shared_realm(&owner, &member).await;

    for (key, person) in [("own", &owner), ("foreign", &member)] {
        let credential = person.delegate("agent", Scope::default(), TIMEOUT * 10).await.unwrap();
        let agent = Client::new(person.connection().clone(), credential);
        let [deletion, _] = sign_deletion_and_put(person, realm, key).await;
        let [_, put] = sign_deletion_and_put(&agent, realm, key).await;
        let batch = [deletion, put];
        let cursors = submit_request(person, &batch).await;
        assert!(matches!(cursors[..], [None, Some(_)]), "{key}: {cursors:?}");
        person.revoke_grant(agent.credential().grant_id()).await.unwrap();

        assert_eq!(submit_request(person, &batch).await, cursors, "{key}");
    }
}

#[tokio::test]
async fn events_of_two_organizations_commit_in_the_order_of_their_request() {
    let federation = start_federation(2, 1).await;
    let owner = federation.organization(0).enroll_person("owner").await.unwrap();
    let member = federation.organization(1).enroll_person("member").await.unwrap();
    let realm = create_shared_realm(&owner, &member).await;
    member.post_message(realm, realm.get_root_circle(), "first").await.unwrap();
    let mut batch = Vec::new();
    for signer in [&member, &owner, &member, &owner] {
        batch.push(sign_action(signer, realm, Action::MessagePost, 1).await);
    }

    let cursors = submit_request(&owner, &batch).await;

    assert!(cursors[0].is_some() && cursors.is_sorted(), "{cursors:?}");
}

#[tokio::test]
async fn one_request_deletes_a_record_and_redacts_its_value() {
    let federation = start_federation(1, 1).await;
    let owner = federation.organization(0).enroll_person("owner").await.unwrap();
    let realm = owner.create_realm("notes", federation.organization(0).id()).await.unwrap();
    let [deletion, put] = sign_deletion_and_put(&owner, realm, "key").await;
    let (author, post) = (owner.credential().identity(), put.event.compute_id());
    submit_request(&owner, &[put]).await;
    let redaction = Action::MessageRedact(MessageReference { author, post });
    let post = sign_action(&owner, realm, Action::MessagePost, 1).await;
    let batch = [deletion, sign_action(&owner, realm, redaction, 0).await, post];

    let cursors = submit_request(&owner, &batch).await;

    assert!(cursors[0].is_some() && cursors.is_sorted(), "{cursors:?}");
}

#[tokio::test]
async fn redaction_is_judged_with_the_events_of_its_own_request() {
    let federation = start_federation(1, 1).await;
    let owner = federation.organization(0).enroll_person("owner").await.unwrap();
    let realm = owner.create_realm("notes", federation.organization(0).id()).await.unwrap();
    let author = owner.credential().identity();
    let other_author = realmlog_protocol::Identity { person: Default::default(), ..author };
    let [deletion, put] = sign_deletion_and_put(&owner, realm, "key").await;
    let post = sign_action(&owner, realm, Action::MessagePost, 1).await;
    let sign_redaction = async |author, target: &Submission| {
        let message = MessageReference { author, post: target.event.compute_id() };
        sign_action(&owner, realm, Action::MessageRedact(message), 0).await
    };
    let batch = [
        put.clone(),
        sign_redaction(author, &put).await,
        deletion,
        sign_redaction(author, &put).await,
        post.clone(),
        sign_redaction(other_author, &post).await,
    ];

    let outcomes = owner.connection().submit(&batch).await;

    let is_committed = |outcome| matches!(outcome, &Outcome::Committed(_));
    let verdicts = Vec::from_iter(outcomes.iter().map(is_committed));
    assert_eq!(verdicts, [true, false, true, true, true, false], "{outcomes:?}");
}
