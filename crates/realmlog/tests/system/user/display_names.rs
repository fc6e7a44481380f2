//! The names that people share with a realm.

use std::time::Duration;

use futures::future::try_join_all;
use realmlog_client::{Author, Client, DisplayName, RecordWrite};
use realmlog_protocol::{ErrorCode, ExpectedVersion, Identity, Permission, RealmId, Role};
use realmlog_testkit::partition_nodes;
use tokio::time::{sleep, timeout};

use super::{Project, get_error_code};
use crate::support::{TIMEOUT, create_shared_realm, start_federation};

/// Returns the display name of `person` as `reader` sees it among the members of `realm`.
async fn read_member_name(reader: &Client, realm: RealmId, person: Identity) -> Option<String> {
    let members = reader.list_members(realm, realm.get_root_circle()).await.ok()?.members;
    members.into_iter().find(|view| view.member.get_identity() == person)?.member.display_name
}

async fn wait_for_name(reader: &Client, realm: RealmId, person: &Client, expected: Option<&str>) {
    let person = person.credential().identity();
    let wait = async {
        while read_member_name(reader, realm, person).await.as_deref() != expected {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap_or_else(|_| panic!("expected the name {expected:?}"));
}

#[tokio::test]
async fn display_name_appears_in_every_read_of_its_realm_only() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let cli = project.create_cli();
    let query = project.create_live_query(Some(*tasks)).await;
    // Two subscribers of a node share their rendered events.
    let mut subscriptions = [alice.subscribe(*realm, query), alice.subscribe(*realm, query)];
    for subscription in &mut subscriptions {
        subscription.next_item().await.unwrap();
    }
    let expected = Some("alice@alpha\"");
    cli.run_json("person share-name shared alice@alpha\" -c bob").await;
    wait_for_name(alice, *realm, bob, expected).await;
    let hold = RecordWrite { hold: Some(Duration::from_secs(60)), ..ExpectedVersion::Any.into() };
    let put = bob.put_record(*realm, *tasks, "key", "value", hold).await.unwrap();
    alice.wait_for_commit(*realm, put.commit_number).await.unwrap();

    let mut authors: Vec<Author> = vec![
        alice.list_events(*realm, &query).await.unwrap().events.remove(0).author,
        alice.get_event(*realm, put.event_id).await.unwrap().event.author,
        alice.get_record(*realm, *tasks, "key").await.unwrap().unwrap().holder.unwrap(),
        alice.list_records(*realm, *tasks, "key").await.unwrap().records.remove(0).holder.unwrap(),
    ];
    for mut subscription in subscriptions.into_iter().chain([alice.subscribe(*realm, query)]) {
        authors.push(subscription.next_event().await.unwrap().author);
    }
    for author in authors {
        assert_eq!((author.display_name.as_deref(), author.person_name), (expected, None));
    }
    let output = cli.build_command("events shared/tasks").output().await.unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains(r#"@beta "alice@alpha\"""#), "{text}");
    assert_eq!(
        get_error_code(alice.resolve_person("alice@alpha\"@beta").await),
        ErrorCode::NotFound
    );
    let other_realm = create_shared_realm(alice, bob).await;
    for reader in [alice, bob] {
        assert_eq!(read_member_name(reader, other_realm, bob.credential().identity()).await, None);
    }

    cli.run_json("person share-name shared --remove -c bob").await;
    wait_for_name(alice, *realm, bob, None).await;
}

#[tokio::test]
async fn name_of_a_reader_reaches_an_organization_that_was_cut_off_or_joins_later() {
    let federation = start_federation(3, 1).await;
    let [alpha, beta, gamma] = [0, 1, 2].map(|index| federation.organization(index));
    let alice = alpha.enroll_person("alice").await.unwrap();
    let bob = beta.enroll_person("bob").await.unwrap();
    let carol = gamma.enroll_person("carol").await.unwrap();
    let realm = alice.create_realm("shared", alpha.id()).await.unwrap();
    let add_reader = async |person: &Client| {
        let identity = person.credential().identity();
        let added = alice.add_member(realm, realm.get_root_circle(), identity, Role::Reader).await;
        person.wait_for_commit(realm, added.unwrap().commit_number).await.unwrap();
    };
    add_reader(&bob).await;

    partition_nodes(alpha.nodes(), beta.nodes()).await.unwrap();
    for name in ["Robert", "Bob"] {
        assert_eq!(bob.share_name(realm, name).await.unwrap().display_name.as_deref(), Some(name));
    }
    beta.node(0).restart().unwrap();
    beta.wait_for_leader().await.unwrap();
    federation.heal_partitions().await.unwrap();
    wait_for_name(&alice, realm, &bob, Some("Bob")).await;

    add_reader(&carol).await;
    wait_for_name(&carol, realm, &bob, Some("Bob")).await;

    // The receiver has stored the name, so it needs the person's organization no more.
    beta.node(0).kill().unwrap();
    gamma.node(0).restart().unwrap();
    wait_for_name(&carol, realm, &bob, Some("Bob")).await;
}

#[tokio::test]
async fn only_a_member_sets_a_valid_name_with_their_own_key() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, .. } = &project;
    let agent = project.create_agent(bob, "agent", &[Permission::Read]).await;
    let outsider = project.federation.organization(1).enroll_person("carol").await.unwrap();
    for (signer, name, expected) in [
        (&agent, "Bob", ErrorCode::Forbidden),
        (&outsider, "Carol", ErrorCode::NotRealmMember),
        (bob, "a\nb", ErrorCode::InvalidRequest),
        (bob, &"x".repeat(257), ErrorCode::InvalidRequest),
    ] {
        assert_eq!(get_error_code(signer.share_name(*realm, name).await), expected, "{name}");
    }
    let request = DisplayName::new(*realm, "Bob", alice.credential().key());
    let result = bob.post_query::<Author>("/v1/display-names", &request).await;
    assert_eq!(get_error_code(result), ErrorCode::InvalidSignature);
    assert_eq!(read_member_name(bob, *realm, bob.credential().identity()).await, None);

    // Reads find the last change by a search, and concurrent changes compete for its index.
    for number in 0..20 {
        let name = Some(number.to_string());
        assert_eq!(
            bob.share_name(*realm, name.as_ref().unwrap()).await.unwrap().display_name,
            name
        );
    }
    try_join_all(["a", "b", "c", "d"].map(|name| bob.share_name(*realm, name))).await.unwrap();
    let name = read_member_name(bob, *realm, bob.credential().identity()).await;
    wait_for_name(alice, *realm, bob, name.as_deref()).await;

    let longest_name = "\"".repeat(256);
    bob.share_name(*realm, &longest_name).await.unwrap();
    wait_for_name(alice, *realm, bob, Some(&longest_name)).await;
}
