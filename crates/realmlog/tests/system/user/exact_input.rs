//! Commands act on exactly the person and grant that the user means, or fail.

use realmlog_client::GrantRequest;
use realmlog_protocol::{ErrorCode, Scope, SigningKey};
use serde_json::json;

use super::commands::assert_exit_status;
use super::{HOUR, Project, get_error_code};

#[tokio::test]
async fn references_select_the_intended_person_or_fail() {
    let project = Project::start(1).await;
    let (organization, cli) = (project.federation.organization(0), project.create_cli());
    let administrator = organization.connect_administrator().await.unwrap();
    project.add_context(&cli, "admin", &administrator);
    let enroll = async |name| administrator.enroll_person(name).await.unwrap();
    let resolve = async |reference| project.alice.resolve_person(reference).await;

    let by_address = enroll("carol@alpha").await;
    assert_eq!(resolve("carol@alpha").await.unwrap(), by_address.identity());
    let (by_name, _) = (enroll("carol").await, enroll("dave@alpha").await);
    assert_eq!(get_error_code(resolve("carol@alpha").await), ErrorCode::InvalidRequest);
    assert_eq!(resolve("carol@alpha@alpha").await.unwrap(), by_address.identity());
    assert_eq!(resolve("carol").await.unwrap(), by_name.identity());
    administrator.revoke_grant(by_address.grant_id()).await.unwrap();
    assert_eq!(get_error_code(resolve("carol@alpha").await), ErrorCode::InvalidRequest);

    let foreign_id = project.bob.credential().identity().person;
    for arguments in [
        format!("invite {foreign_id} shared"),
        format!("member add shared {foreign_id}"),
        format!("person offboard alice -c admin --new-owner {foreign_id}"),
        format!("person offboard alice -c admin --new-owner {foreign_id}@alpha"),
    ] {
        assert_exit_status(&cli, &arguments, 4, "not_found").await;
    }
    let arguments = "person offboard alice -c admin --new-owner alice";
    assert_exit_status(&cli, arguments, 2, "invalid_request").await;
    project.alice.get_own_chain().await.unwrap();
}

#[tokio::test]
async fn rotated_key_has_the_terms_of_the_longest_own_grant() {
    let project = Project::start(1).await;
    let administrator = project.federation.organization(0).connect_administrator().await.unwrap();
    let cli = project.create_cli();
    project.add_context(&cli, "admin", &administrator);
    let generate_key = || SigningKey::generate().public_key();
    let request = GrantRequest::person("carol", generate_key()).with_lifetime(HOUR / 4);
    let bundles = administrator.issue_grants(vec![request]).await.unwrap();
    let first = bundles[0].list_grants().next_back().unwrap();
    let build_renewal =
        |lifetime| GrantRequest::renewal(first, generate_key()).with_lifetime(lifetime);
    let longest = build_renewal(HOUR / 2);
    let expected_expiry = longest.terms.expires_at;
    // What an interrupted offboarding leaves.
    let mut requests = vec![longest, build_renewal(HOUR).with_scope(Scope::for_offboarding())];
    requests.extend((0..30).map(|_| build_renewal(HOUR / 4)));
    administrator.issue_grants(requests).await.unwrap();

    let arguments =
        format!("person rotate-key carol -c admin -o new.json --public-key {}", generate_key());
    assert_eq!(cli.run_json(&arguments).await["expires_at"], json!(expected_expiry));
    let grants = administrator.list_person_grants(Some(first.person)).await.unwrap();
    assert_eq!(Vec::from_iter(grants.iter().map(|view| &view.grant.scope)), [&Scope::ANY]);
}
