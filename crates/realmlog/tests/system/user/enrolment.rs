//! A person's life cycle: import, redemption, approval, a new key and offboarding.

use std::fs;

use anyhow::ensure;
use realmlog_client::files::save_key;
use realmlog_client::{Client, Credential, EnrolmentCode, EnrolmentOffer, GrantQuery, RecordWrite};
use realmlog_protocol::{Action, ExpectedVersion, Identity, RealmId, Role, Scope};
use realmlog_testkit::retry_until_ok;
use serde_json::json;

use super::commands::{assert_exit_status, assert_private_file};
use super::{HOUR, Project};
use crate::support::{Cli, TIMEOUT, create_shared_realm};

/// Returns a command runner with an `admin` context, granted by the root key.
pub(super) async fn create_administrator_cli(project: &Project) -> Cli {
    let cli = project.create_cli();
    save_key(cli.directory().join("root.json"), project.federation.organization(0).root_key())
        .unwrap();
    cli.run_json("grant issue second-admin --root-key root.json --output admin.json").await;
    cli.run_json("context add admin --credential admin.json").await;
    cli
}

/// Imports `rows` and returns the unredeemed codes.
async fn import_people(cli: &Cli, rows: &str, lifetime: &str) -> Vec<String> {
    fs::write(cli.directory().join("people.csv"), format!("Name;E-mail\r\n{rows}")).unwrap();
    cli.run_json(&format!(
        "enrolment import people.csv --output codes.csv -c admin --lifetime {lifetime}"
    ))
    .await;
    assert_private_file(cli, "codes.csv");
    let codes = fs::read_to_string(cli.directory().join("codes.csv")).unwrap();
    codes.lines().skip(1).map(|line| line.split(',').nth(2).unwrap().to_owned()).collect()
}

#[tokio::test]
async fn imported_person_redeems_once_and_is_offboarded() {
    let project = Project::start(1).await;
    let cli = create_administrator_cli(&project).await;
    let rows = "Zoë Ito;zoe@example.org\r\nMax Roy;max@example.org\r\n";
    let codes = import_people(&cli, rows, "1h").await;
    assert_eq!(import_people(&cli, rows, "1h").await, codes);

    let redeem = format!("enrolment redeem {}", codes[0]);
    assert_eq!(cli.run_json(&redeem).await["status"], "redeemed");
    assert_exit_status(&cli, &format!("{redeem} --output other.json"), 3, "forbidden").await;
    assert_exit_status(&cli, &format!("enrolment redeem {}", "0".repeat(32)), 4, "not_found").await;
    assert_exit_status(&cli, "enrolment approve", 3, "forbidden").await;
    assert!(project.alice.offer_enrolments(&[create_offer()]).await.is_err());
    for expected in [json!(["zoe@example.org"]), json!([])] {
        assert_eq!(cli.run_json("enrolment approve -c admin").await["approved"], expected);
    }
    assert_eq!(cli.run_json(&redeem).await["context"], "zoe@example.org");

    cli.run_json("invite zoe@example.org shared/tasks").await;
    cli.run_json("realm accept shared -c zoe@example.org").await;
    cli.run_json("grant issue helper --output helper.json -c zoe@example.org").await;
    assert_private_file(&cli, "helper.json");
    cli.run_json("post shared/tasks text --credential helper.json").await;
    cli.run_json("person offboard zoe@example.org -c admin --wait").await;
    for signer in ["--credential helper.json", "-c zoe@example.org"] {
        assert_exit_status(&cli, &format!("post shared/tasks text {signer}"), 3, "grant_revoked")
            .await;
    }
    assert_eq!(import_people(&cli, rows, "1h").await, codes[1..]);
}

#[tokio::test]
async fn offboarding_ends_memberships_and_resumes_where_it_could_not() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm: owned_realm, .. } = &project;
    let cli = create_administrator_cli(&project).await;
    let joined_realm = create_shared_realm(bob, alice).await;
    let wait_until_only_bob_remains = async |realm: RealmId| {
        let comparison = retry_until_ok(TIMEOUT, || async {
            let members = bob.list_members(realm, realm.get_root_circle()).await?.members;
            ensure!(members.len() == 1 && members[0].role == Role::Owner, "{members:?}");
            Ok(())
        });
        comparison.await.unwrap();
    };

    // Another administrator enrolled Alice.
    let report = cli.run_json("person offboard alice -c admin").await;
    assert_eq!(report["has_left_all_realms"], false);
    assert_exit_status(&cli, "realm list", 3, "grant_revoked").await;

    let person = alice.credential().identity().person;
    let offboard = format!("person offboard {person} -c admin --root-key root.json");
    let report = cli.run_json(&offboard).await;
    assert_eq!(report["has_left_all_realms"], false);
    assert!(report["realms"].to_string().contains("last_owner"), "{report}");
    wait_until_only_bob_remains(joined_realm).await;
    assert!(!cli.directory().join("offboarding").exists());

    let Identity { organization, person } = bob.credential().identity();
    let report = cli.run_json(&format!("{offboard} --new-owner {person}@{organization}")).await;
    assert_eq!(report["has_left_all_realms"], true, "{report}");
    wait_until_only_bob_remains(*owned_realm).await;
    // The temporary grant lasts an hour, so only a revocation removes it from this list.
    let administrator = Credential::load(cli.directory().join("admin.json")).unwrap();
    let administrator = Client::new(alice.connection().clone(), administrator);
    let leaver = alice.credential().identity().person;
    let live_grants = administrator.list_person_grants(Some(leaver)).await.unwrap();
    assert!(live_grants.is_empty(), "{live_grants:?}");
    let report = cli.run_json(&offboard).await;
    assert_eq!(report["has_left_all_realms"], true);
    assert_eq!(report["realms"].as_array().map(Vec::len), Some(0));
}

fn create_offer() -> EnrolmentOffer {
    EnrolmentOffer { id: EnrolmentCode::generate().derive_id(), expires_at: u64::MAX }
}

#[tokio::test]
async fn expired_code_is_refused_and_replaced() {
    let project = Project::start(1).await;
    let cli = create_administrator_cli(&project).await;
    let expired_codes = import_people(&cli, "Max Roy;max@example.org", "0s").await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_exit_status(&cli, &format!("enrolment redeem {}", expired_codes[0]), 3, "forbidden")
        .await;
    let codes = import_people(&cli, "Max Roy;max@example.org", "1h").await;
    cli.run_json(&format!("enrolment redeem {}", codes[0])).await;
    assert_eq!(cli.run_json("enrolment list -c admin").await["people"][0]["status"], "redeemed");
}

#[tokio::test]
async fn rotated_key_keeps_memberships_and_ends_the_old_key() {
    let project = Project::start(1).await;
    let cli = create_administrator_cli(&project).await;
    let generated = cli.run_json("key generate new.json").await;
    assert_private_file(&cli, "new.json");
    let rotate = format!(
        "person rotate-key alice -c admin --output bundle.json --public-key {}",
        generated["public_key"].as_str().unwrap()
    );
    // Another administrator enrolled Alice.
    assert_exit_status(&cli, &rotate, 2, "invalid_request").await;
    cli.run_json(&format!("{rotate} --root-key root.json")).await;
    assert_exit_status(&cli, "key install bob.json bundle.json", 2, "invalid_request").await;
    cli.run_json("key install new.json bundle.json").await;
    cli.run_json("post shared/private text --credential new.json").await;
    assert_exit_status(&cli, "post shared/private text", 3, "grant_revoked").await;
}

#[tokio::test]
async fn a_person_without_a_live_grant_gets_a_new_key_from_an_earlier_credential() {
    let project = Project::start(1).await;
    let cli = create_administrator_cli(&project).await;
    let person = project.alice.credential().identity().person;
    cli.run_json("person offboard alice -c admin").await;
    let generated = cli.run_json("key generate new.json").await;
    let rotate = format!(
        "person rotate-key {person} -c admin --root-key root.json -o bundle.json --public-key {}",
        generated["public_key"].as_str().unwrap()
    );
    assert_exit_status(&cli, &format!("{rotate} --previous-bundle bob.json"), 2, "invalid_request")
        .await;
    cli.run_json(&format!("{rotate} --previous-bundle alice.json")).await;
    cli.run_json("key install new.json bundle.json").await;
    cli.run_json("post shared/private text --credential new.json").await;
}

#[tokio::test]
async fn rotation_from_an_earlier_credential_revokes_a_live_key() {
    let project = Project::start(1).await;
    let cli = create_administrator_cli(&project).await;
    let person = project.alice.credential().identity().person;
    let generated = cli.run_json("key generate new.json").await;
    let key = generated["public_key"].as_str().unwrap();
    let options = "-c admin --root-key root.json -o bundle.json --previous-bundle alice.json";
    cli.run_json(&format!("person rotate-key {person} --public-key {key} {options}")).await;
    cli.run_json("key install new.json bundle.json").await;
    cli.run_json("post shared text --credential new.json").await;
    assert_exit_status(&cli, "post shared text", 3, "grant_revoked").await;
}

#[tokio::test]
async fn offboarding_releases_the_holds_of_a_person_and_their_agents() {
    let project = Project::start(1).await;
    let Project { alice, bob, .. } = &project;
    let cli = create_administrator_cli(&project).await;
    let realm = create_shared_realm(bob, alice).await;
    let circle = realm.get_root_circle();
    let mut holders = vec![("person", alice.clone())];
    for (key, issuer_index) in [("agent", 0), ("sub-agent", 1), ("revoked", 0)] {
        let credential = holders[issuer_index].1.delegate(key, Scope::default(), HOUR).await;
        holders.push((key, Client::new(alice.connection().clone(), credential.unwrap())));
    }
    let hold = RecordWrite { hold: Some(720 * HOUR), ..ExpectedVersion::Any.into() };
    for (key, holder) in holders.iter().chain([&("other", bob.clone())]) {
        holder.put_record(realm, circle, key, *key, hold).await.unwrap();
    }
    alice.revoke_grant(holders[3].1.credential().grant_id()).await.unwrap();

    let report = cli.run_json("person offboard alice -c admin --root-key root.json").await;
    let outcomes = report["realms"].as_array().unwrap();
    let outcome = outcomes.iter().find(|outcome| outcome["realm"] == realm.to_string()).unwrap();
    assert_eq!(outcome["released_hold_count"], 3, "{outcome}");
    assert_eq!(outcome["remaining_holds"][0]["key"], "revoked");
    for key in ["person", "agent", "sub-agent"] {
        let view = bob.get_record(realm, circle, key).await.unwrap().unwrap();
        assert_eq!(view.value.unwrap().as_text(), Some(key));
        bob.put_record(realm, circle, key, "new", ExpectedVersion::Any).await.unwrap();
    }
    assert!(bob.get_record(realm, circle, "other").await.unwrap().unwrap().hold.is_some());
    let query =
        GrantQuery { person: Some(alice.credential().identity().person), ..Default::default() };
    let administrator = project.federation.organization(0).connect_administrator().await.unwrap();
    assert!(administrator.list_grants(query).await.unwrap().is_empty());
}

#[tokio::test]
async fn offboarding_lists_a_hold_in_a_circle_that_the_person_has_left() {
    let project = Project::start(1).await;
    let (cli, Project { alice, realm, private, tasks, .. }) =
        (create_administrator_cli(&project).await, &project);
    let hold = RecordWrite { hold: Some(HOUR), ..ExpectedVersion::Any.into() };
    alice.put_record(*realm, *private, "task", "held", hold).await.unwrap();
    alice.put_record(*realm, *tasks, "task", "free", ExpectedVersion::Any).await.unwrap();
    for circle in [private, tasks] {
        alice.send(*realm, *circle, Action::MemberLeave, "").await.unwrap();
    }

    let report = cli.run_json("person offboard alice -c admin --root-key root.json").await;
    let holds = report["realms"][0]["remaining_holds"].as_array().unwrap();
    assert_eq!(holds.len(), 1, "{report}");
    assert_eq!(holds[0]["circle"], private.to_string());
}

#[tokio::test]
async fn offboarding_leaves_no_circle_with_members_and_without_an_admin() {
    let project = Project::start(1).await;
    let (cli, Project { alice, bob, realm, tasks, .. }) =
        (create_administrator_cli(&project).await, &project);
    let member @ Identity { organization, person } = bob.credential().identity();
    let promotion = Action::MemberSetRole { member, role: Role::Owner };
    alice.send(*realm, realm.get_root_circle(), promotion, "").await.unwrap();
    let leaver = alice.credential().identity().person;
    let offboard = format!("person offboard {leaver} -c admin --root-key root.json");

    let report = cli.run_json(&offboard).await;
    assert_eq!(report["has_left_all_realms"], false, "{report}");
    assert!(report["realms"].to_string().contains(&tasks.to_string()), "{report}");

    let report = cli.run_json(&format!("{offboard} --new-owner {person}@{organization}")).await;
    assert_eq!(report["has_left_all_realms"], true, "{report}");
    bob.get_station_head(*realm).await.unwrap();
    let members = bob.list_members(*realm, *tasks).await.unwrap().members;
    assert_eq!(Vec::from_iter(members.iter().map(|view| view.role)), [Role::Owner]);
}
