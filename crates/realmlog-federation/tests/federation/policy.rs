//! Local reasons not to advance a realm.

use realmlog_federation::{MirrorPolicy, RealmCondition};
use realmlog_protocol::{Action, RULES_VERSION};

use crate::support::Consortium;

#[tokio::test]
async fn each_policy_refuses_the_realm_and_lifting_it_catches_up() {
    let mut consortium = Consortium::start(&[1, 1, 1]);
    let (station, other_station) = (consortium.get_keys(0).id, consortium.get_keys(2).id);
    let mut first_realm = consortium.create_realm(0, &[1]);
    consortium.commit_posts(&mut first_realm, 0, 200);
    consortium.wait_for_head(&first_realm, &[1]).await;
    let policies = [
        (
            "max_realms_per_station",
            MirrorPolicy { max_realms_per_station: 1, ..Default::default() },
        ),
        (
            "denied_stations",
            MirrorPolicy { denied_stations: [station].into(), ..Default::default() },
        ),
        (
            "allowed_stations",
            MirrorPolicy { allowed_stations: [other_station].into(), ..Default::default() },
        ),
        (
            "max_bytes_per_station",
            MirrorPolicy { max_bytes_per_station: Some(20_000), ..Default::default() },
        ),
    ];
    for (name, policy) in policies {
        consortium.organizations[1].config.mirror_policy = policy;
        consortium.restart_node(1, 0, true).await;
        let (refused_realm, allowed_realm) =
            (consortium.create_realm(0, &[1]), consortium.create_realm(2, &[1]));
        consortium.wait_for_head(&allowed_realm, &[1]).await;
        consortium.wait_for_nodes(&[1], name, |node| {
            matches!(node.get_condition(&refused_realm), Some(RealmCondition::RefusedByPolicy { reason }) if reason.contains(name))
        }).await;
        assert_eq!(consortium.get_gateway(1).get_head_number(&refused_realm), None);

        consortium.organizations[1].config.mirror_policy = MirrorPolicy::default();
        consortium.restart_node(1, 0, true).await;
        consortium.wait_for_head(&refused_realm, &[1]).await;
    }
}

#[tokio::test]
async fn an_unknown_rules_version_waits_without_a_verdict() {
    let mut consortium = Consortium::start(&[1, 1]);
    let mut realm = consortium.create_realm(0, &[1]);
    let (rules_version, root) = (RULES_VERSION + 1, realm.get_root_circle());
    consortium.append_action(&mut realm, 0, root, Action::RealmUpgrade { rules_version });
    let upgrade = consortium.commit_at_station(&mut realm, 0);
    consortium.wait_for_head(&realm, &[1]).await;
    consortium.connect_all(&[0, 1]).await;

    // Under the known rules this repeated commit would be invalid.
    realm.run.commits = upgrade.run.commits;
    consortium.send_run(0, 1, &consortium.get_keys(0).certify_run(realm.run.clone())).await;
    let expected = Some(RealmCondition::UpgradeRequired { rules_version });
    consortium
        .wait_for_nodes(&[1], "needs an upgrade", |node| node.get_condition(&realm) == expected)
        .await;
    assert!(consortium.get_gateway(1).federation.list_proofs().is_empty());
}
