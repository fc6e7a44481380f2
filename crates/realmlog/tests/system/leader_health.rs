//! A leader that is cut off hands over. The simulation's tests have the other impairments.

use realmlog_server::operator::Finding;
use realmlog_testkit::{Impairment, retry_until_ok};

use crate::support::*;

#[tokio::test]
async fn leader_without_uplink_hands_over_and_doctor_says_why() {
    let federation = start_federation(2, 3).await;
    let organization = federation.organization(0);
    let owner = organization.enroll_person("alice").await.unwrap();
    let member = federation.organization(1).enroll_person("bob").await.unwrap();
    let realm = create_shared_realm(&owner, &member).await;
    let leader = organization.wait_for_leader().await.unwrap();

    let _impairment = leader.impair(Impairment::UplinkLoss).await.unwrap();

    let post = owner.post_message(realm, realm.get_root_circle(), "during the fault").await;
    let commit_number = post.unwrap().commit_number;
    let delivery = || async { Ok(member.wait_for_commit(realm, commit_number).await?) };
    retry_until_ok(TIMEOUT, delivery).await.unwrap();
    let findings: Vec<Finding> = leader.operator().get("/operator/diagnostics").await.unwrap();
    assert!(
        findings.iter().any(|it| it.message.contains("handed over leadership")),
        "{findings:?}"
    );
}
