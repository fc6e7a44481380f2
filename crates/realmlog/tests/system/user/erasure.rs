//! Erasing record values, erasing in closed realms, and bodies that their station has expired.

use anyhow::ensure;
use realmlog_client::{BodyStatus, Client, RecordListQuery};
use realmlog_protocol::{
    Action, ErrorCode, EventId, ExpectedVersion, MessageReference, RealmId, Role,
};
use realmlog_testkit::{FederationOptions, LocalFederation, OrganizationSpec, retry_until_ok};

use super::{Project, get_error_code};
use crate::support::{BINARY, TIMEOUT, create_shared_realm, has_text};

async fn wait_for_status(reader: &Client, realm: RealmId, event_id: EventId, expected: BodyStatus) {
    let comparison = retry_until_ok(TIMEOUT, || async {
        let actual = reader.get_event(realm, event_id).await?.event.body_status;
        ensure!(actual == expected, "the body is {actual:?}, expected {expected:?}");
        Ok(())
    });
    comparison.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn old_values_and_the_bodies_of_a_closed_realm_leave_every_ledger() {
    let project = Project::start(3).await;
    let (Project { alice, bob, realm, tasks, .. }, cli) = (&project, project.create_cli());
    let put_value = async |value: &'static str| {
        bob.put_record(*realm, *tasks, "key", value, ExpectedVersion::Any).await.unwrap().event_id
    };
    let (replaced, last) = (put_value("confidential 1").await, put_value("confidential 2").await);
    let post = bob.post_message(*realm, *tasks, "confidential 3").await.unwrap().event_id;
    let kept = alice.post_message(*realm, *tasks, "public").await.unwrap().event_id;
    let message = MessageReference { author: bob.credential().identity(), post: last };
    assert_eq!(
        get_error_code(bob.redact_message(*realm, *tasks, message).await),
        ErrorCode::InvalidRequest
    );
    assert_eq!(cli.run_json("record erase shared/tasks key -c bob").await["erased_count"], 1);
    wait_for_status(alice, *realm, replaced, BodyStatus::Redacted).await;
    wait_for_status(bob, *realm, last, BodyStatus::Available).await;
    let query = RecordListQuery { after: Some(replaced), ..RecordListQuery::default() };
    alice.put_record(*realm, *tasks, "later", "public", ExpectedVersion::Any).await.unwrap();
    let records = alice.collect_records(*realm, *tasks, &query, 9).await.unwrap().records;
    assert_eq!(Vec::from_iter(records.iter().map(|view| view.key.as_deref())), [Some("later")]);

    alice.send(*realm, realm.get_root_circle(), Action::RealmClose, "").await.unwrap();
    let absent_node = project.federation.organization(1).node(2).clone();
    absent_node.stop().await.unwrap();
    cli.run_json(&format!("message redact shared {post} -c bob")).await;
    cli.assert_failure(&format!("message redact shared {kept} -c bob"), "insufficient_role").await;
    assert_eq!(cli.run_json("record erase shared/tasks key -c alice").await["erased_count"], 1);
    absent_node.start().unwrap();

    for (organization, ledger) in [(0, "governed"), (1, "mirror")] {
        for node in project.federation.organization(organization).nodes() {
            let directory = node.data_directory().join(ledger);
            let scan = retry_until_ok(TIMEOUT, || async {
                ensure!(!has_text(&directory, "confidential"), "{directory:?} has a redacted body");
                Ok(())
            });
            scan.await.unwrap();
        }
    }
    wait_for_status(bob, *realm, last, BodyStatus::Redacted).await;
    let record = bob.get_record(*realm, *tasks, "key").await.unwrap().unwrap();
    assert_eq!((record.body_status, record.value), (BodyStatus::Redacted, None));
    wait_for_status(bob, *realm, kept, BodyStatus::Available).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn later_member_does_not_get_an_expired_message_from_an_earlier_one() {
    let mut specs = OrganizationSpec::list_uniform(3, 1);
    specs[0].nodes[0].extra_config =
        "[storage]\nmessage_retention = \"1s\"\ncheckpoint_interval_seconds = 1\n".to_owned();
    let federation = LocalFederation::provision(FederationOptions::new(BINARY), specs).unwrap();
    federation.start_organizations(0..3).await.unwrap();
    let enroll =
        async |index| federation.organization(index).enroll_person("person").await.unwrap();
    let (alice, bob, carol) = (enroll(0).await, enroll(1).await, enroll(2).await);
    let realm = create_shared_realm(&alice, &bob).await;
    let root = realm.get_root_circle();
    // A shared realm connects Carol's organization to Bob's before she joins.
    create_shared_realm(&bob, &carol).await;
    let post = alice.post_message(realm, root, "expiring").await.unwrap().event_id;
    alice.put_record(realm, root, "key", "value", ExpectedVersion::Any).await.unwrap();
    wait_for_status(&alice, realm, post, BodyStatus::Gone).await;

    alice.add_member(realm, root, carol.credential().identity(), Role::Reader).await.unwrap();

    wait_for_status(&carol, realm, post, BodyStatus::Gone).await;
    wait_for_status(&bob, realm, post, BodyStatus::Available).await;
    assert!(carol.get_record(realm, root, "key").await.unwrap().unwrap().value.is_some());
}
