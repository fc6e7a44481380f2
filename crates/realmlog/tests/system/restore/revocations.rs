//! Nothing undoes a confirmed revocation or redaction unnoticed.

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use realmlog_client::{Client, Credential, GrantRequest};
use realmlog_protocol::{Action, ErrorCode, MessageReference, SigningKey};
use realmlog_testkit::{FederationOptions, LocalFederation, OrganizationSpec, retry_until_ok};
use tempfile::TempDir;

use crate::partners::*;
use crate::support::*;

/// Starts one organization, which has `config` and no partner.
async fn start_lone_station(config: &str) -> Partners {
    let mut spec = OrganizationSpec::new("alpha", 1);
    spec.nodes[0].extra_config = config.to_owned();
    let federation =
        LocalFederation::provision(FederationOptions::new(BINARY), vec![spec]).unwrap();
    federation.start_organizations(0..1).await.unwrap();
    let (cli, organizations) = (Cli::new(), federation.list_organizations());
    let root_path = cli.directory().join("root0.key");
    realmlog_client::files::save_key(root_path, organizations[0].root_key()).unwrap();
    let owner = organizations[0].enroll_person("owner").await.unwrap();
    let realm = owner.create_realm("private", organizations[0].id()).await.unwrap();
    Partners { federation, organizations, persons: vec![owner], realm, cli }
}

/// Enrols a person, backs up the station, and revokes the person. Returns the log's length too.
async fn revoke_after_backup(partners: &Partners) -> (Client, u64) {
    let leaver = partners.organizations[0].enroll_person("leaver").await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    let revocation = leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    (leaver, revocation.revocation_count)
}

#[tokio::test]
async fn awaited_revocation_of_a_station_without_partners_survives_in_its_archive() {
    let directory = TempDir::new().unwrap();
    let config = format!("[archive]\ndirectory = {:?}\ninterval = \"1h\"\n", directory.path());
    let partners = start_lone_station(&config).await;
    // The first round of a new leader does not wait for the interval.
    let has_volume = || async {
        ensure!(fs::read_dir(directory.path())?.next().is_some(), "the archive is empty");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_volume).await.unwrap();
    let (leaver, revocation_count) = revoke_after_backup(&partners).await;
    partners.persons[0].wait_for_revocation(revocation_count).await.unwrap();

    partners.restore_station().await;
    partners.run_station_command(0, "recover key.json").await;

    assert_eq!(leaver.list_realms().await.unwrap_err().code(), ErrorCode::GrantRevoked);
}

#[tokio::test]
async fn station_that_knows_of_a_lost_revocation_signs_only_after_the_operator_accepts_that() {
    let partners = start_lone_station("").await;
    let (leaver, _) = revoke_after_backup(&partners).await;
    partners.restore_station().await;

    let recover = partners.format_station_command(0, "recover key.json");
    // The entries of the grant and of its person.
    partners.cli.assert_failure(&recover, "2 revocations after the backup").await;
    let reader = create_reader(&leaver, partners.organizations[0].node(0));
    assert_eq!(reader.list_realms().await.unwrap_err().code(), ErrorCode::AuthorityUnavailable);

    let result = partners.run_station_command(0, "recover key.json --skip-revocations").await;
    assert_eq!(result["lost_revocation_count"], 2);
    // The accepted loss does not stop the next recovery.
    fs::remove_file(partners.cli.directory().join("key.json")).unwrap();
    partners.restore_station().await;
    partners.run_station_command(0, "recover key.json").await;
}

#[tokio::test]
async fn skip_opens_no_realm_while_only_a_skipped_organization_holds_a_revocation() {
    let partners = Partners::start(1).await;
    let (owner, station) = (&partners.persons[0], &partners.organizations[0]);
    let realm = owner.create_realm("private", station.id()).await.unwrap();
    let (leaver, revocation_count) = revoke_after_backup(&partners).await;
    owner.wait_for_revocation(revocation_count).await.unwrap();
    partners.organizations[1..].iter().for_each(|peer| peer.node(0).kill().unwrap());
    partners.restore_station().await;

    let result = partners.recover_with_skip("").await;

    assert_eq!(result["lost_revocation_count"], 2);
    let error = create_reader(owner, station.node(0)).get_head(realm).await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::ReplicaBehind);
    for peer in &partners.organizations[1..] {
        peer.start().await.unwrap();
    }
    partners.wait_for_recovery_end().await;
    assert_eq!(leaver.list_realms().await.unwrap_err().code(), ErrorCode::GrantRevoked);
}

#[tokio::test]
async fn wait_for_a_revocation_names_the_station_of_a_lost_mirror() {
    let partners = Partners::start(1).await;
    let Partners { organizations, persons, .. } = &partners;
    let (member, node) = (&organizations[1], organizations[1].node(0));
    let leaver = member.enroll_person("leaver").await.unwrap();
    [0, 2].iter().for_each(|index| organizations[*index].node(0).kill().unwrap());
    node.stop().await.unwrap();
    fs::remove_dir_all(node.data_directory().join("mirror")).unwrap();
    member.start().await.unwrap();

    let revocation = leaver.revoke_grant(leaver.credential().grant_id()).await.unwrap();
    let delivery = persons[1].wait_for_revocation(revocation.revocation_count).await.unwrap();

    assert!(delivery.unreachable.contains(&organizations[0].id()), "{delivery:?}");
}

#[tokio::test]
async fn recovery_takes_the_redactions_of_a_closed_realm_back_from_a_member() {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let circle = realm.get_root_circle();
    let post = owner.post_message(realm, circle, "confidential").await.unwrap().event_id;
    owner.send(realm, circle, Action::RealmClose, "").await.unwrap();
    partners.run_station_command(0, "backup backup.bin").await;
    let message = MessageReference { post, author: owner.credential().identity() };
    owner.redact_message(realm, circle, message).await.unwrap();
    let check_redacted = async |reader: &Client| {
        let event = reader.get_event(realm, post).await?.event;
        ensure!(event.content.is_none(), "the post has content: {event:?}");
        Ok(())
    };
    partners.wait_for_equal_heads().await;
    retry_until_ok(TIMEOUT, || check_redacted(&partners.persons[1])).await.unwrap();

    partners.restore_station().await;
    partners.run_station_command(0, "recover key.json").await;

    check_redacted(owner).await.unwrap();
}

#[tokio::test]
async fn expired_credential_of_a_revoked_person_is_not_renewed() {
    let federation = start_federation(1, 1).await;
    let administrator = federation.organization(0).connect_administrator().await.unwrap();
    let wait_for_expiry = async |credential: Credential| {
        let reader = Client::new(administrator.connection().clone(), credential.clone());
        let check_expired = || async {
            let code = reader.get_own_chain().await.err().map(|error| error.code());
            ensure!(code == Some(ErrorCode::GrantExpired), "the chain gives {code:?}");
            Ok(())
        };
        retry_until_ok(TIMEOUT, check_expired).await.unwrap();
        credential
    };
    let key = SigningKey::generate();
    let request =
        GrantRequest::person("leaver", key.public_key()).with_lifetime(Duration::from_secs(5));
    let first = wait_for_expiry(administrator.issue_credential(key, request).await.unwrap()).await;
    let current = administrator.renew_grant(&first, TIMEOUT).await.unwrap();
    administrator.revoke_grant(current.grant_id()).await.unwrap();
    // This is what `person rotate-key --previous-bundle` does.
    let key = SigningKey::generate();
    let request = GrantRequest::renewal(first.grant(), key.public_key());
    let request = request.with_lifetime(Duration::from_secs(5));
    let bundle = administrator.replace_grants(request, 1, None).await.unwrap();
    let restored = wait_for_expiry(Credential::new(key, bundle).unwrap()).await;

    let error = administrator.renew_credential(&first).await.unwrap_err();

    assert_eq!(error.code(), ErrorCode::GrantRevoked);
    administrator.renew_credential(&restored).await.unwrap();
}
