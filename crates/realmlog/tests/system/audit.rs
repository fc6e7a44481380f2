//! `realmlog audit` against a station and a mirror, while the realm takes writes.

use std::fs;

use realmlog_client::Client;
use realmlog_testkit::Organization;

use crate::support::*;

/// Saves the client's credential as `name` and returns the flags that use it.
fn save_session(cli: &Cli, name: &str, client: &Client, organization: &Organization) -> String {
    client.credential().save(cli.directory().join(name)).unwrap();
    format!("--credential {name} --endpoint {}", organization.node(0).client_url())
}

#[tokio::test]
async fn exports_and_proofs_verify_after_the_federation_is_gone() {
    let (federation, cli) = (start_federation(2, 1).await, Cli::new());
    let (station, mirror) = (federation.organization(0), federation.organization(1));
    let owner = station.enroll_person("alice").await.unwrap();
    let member = mirror.enroll_person("bob").await.unwrap();
    let realm = create_shared_realm(&owner, &member).await;
    let root = realm.get_root_circle();
    let circle = owner.create_circle(realm, root, "private").await.unwrap();
    let mut private_posts = Vec::new();
    for _ in 0..3 {
        private_posts.push(owner.post_message(realm, circle, vec![b'x'; 700_000]).await.unwrap());
    }
    owner
        .put_record(realm, root, "key", "a\nb", realmlog_protocol::ExpectedVersion::Any)
        .await
        .unwrap();
    let public_post = member.post_message(realm, root, "approved").await.unwrap();
    member.wait_for_commit(realm, public_post.commit_number).await.unwrap();
    let as_owner = save_session(&cli, "alice", &owner, &station);
    let as_member = save_session(&cli, "bob", &member, &mirror);
    let as_operator = format!("--config {}", mirror.node(0).directory().display());
    let (export, prove) =
        (format!("audit export --realm {realm}"), format!("audit prove --realm {realm}"));

    let download_files = async {
        cli.run_json(&format!("{export} --bodies -o station.audit {as_owner}")).await;
        cli.run_json(&format!("{export} --bodies -o mirror.audit {as_operator}")).await;
        cli.run_json(&format!(
            "{prove} {} --body -o public.proof {as_member}",
            public_post.event_id
        ))
        .await;
        cli.run_json(&format!("{prove} {} -o private.proof {as_owner}", private_posts[0].event_id))
            .await;
    };
    let write_messages = async {
        loop {
            member.post_message(realm, root, "load").await.unwrap();
        }
    };
    tokio::select! { () = download_files => {}, () = write_messages => {} }
    cli.assert_failure(&format!("{export} -o denied {as_member}"), "admin role").await;
    cli.assert_failure(
        &format!("{prove} {} -o denied {as_member}", private_posts[0].event_id),
        "has no event",
    )
    .await;
    cli.assert_failure(&format!("{export} -o station.audit {as_owner}"), "already exists").await;
    assert!(!cli.directory().join("denied").exists());

    let outsider = station.enroll_person("carol").await.unwrap();
    let identity = outsider.credential().identity();
    owner.add_member(realm, root, identity, realmlog_protocol::Role::Admin).await.unwrap();
    let as_outsider = save_session(&cli, "carol", &outsider, &station);
    let head = outsider.get_head(realm).await.unwrap();
    let report = cli.run_json(&format!("{export} --bodies -o outsider.audit {as_outsider}")).await;
    // The circle's name and secret are a body too.
    assert_eq!(report["omitted_circles"], serde_json::json!({ circle.to_string(): 4 }));
    assert_eq!(report["omitted_body_count"], 4);
    federation.list_local_nodes().iter().for_each(|node| node.kill().unwrap());

    let verify =
        async |file: &str| cli.run_json(&format!("audit verify {file} --realm {realm}")).await;
    for (file, has_private_bodies) in
        [("station.audit", true), ("mirror.audit", false), ("outsider.audit", false)]
    {
        assert!(verify(file).await["commit_number"].as_u64() >= Some(public_post.commit_number));
        let length = fs::metadata(cli.directory().join(file)).unwrap().len();
        assert_eq!(length > 2_100_000, has_private_bodies, "{file} has {length} bytes");
    }
    assert!(verify("outsider.audit").await["commit_number"].as_u64() >= Some(head.commit_number));
    assert_eq!(verify("outsider.audit").await["omitted_body_count"], 4);
    assert_eq!(verify("station.audit").await["omitted_body_count"], 0);
    let list_events = async |options: &str| {
        let mut command = cli.build_command(&format!("audit events --realm {realm} {options}"));
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        Vec::from_iter(String::from_utf8(output.stdout).unwrap().lines().map(str::to_owned))
    };
    let lines = list_events("outsider.audit --json").await;
    assert_eq!(verify("outsider.audit").await["event_count"], lines.len());
    let bob = member.credential().identity();
    let lines = list_events(&format!("station.audit --author {bob} --since 1h --json")).await;
    let first: serde_json::Value = serde_json::from_str(&lines[0]).unwrap();
    assert_eq!(
        (&first["content"]["text"], &first["circle_path"]),
        (&"approved".into(), &"shared".into())
    );
    for (options, expected_count, expected_end) in [
        ("station.audit --circle shared/private --action message.post".to_owned(), 3, "xxx"),
        (format!("outsider.audit --circle {circle}"), 4, "[omitted]"),
        ("station.audit --action record.put".to_owned(), 1, "key = a\\nb"),
        ("station.audit --until 1h".to_owned(), 0, ""),
    ] {
        let lines = list_events(&options).await;
        assert!(
            lines.len() == expected_count && lines.iter().all(|line| line.ends_with(expected_end)),
            "{options}"
        );
    }
    let command = format!("audit events outsider.audit --realm {realm} --circle shared/private");
    cli.assert_failure(&command, "has no circle").await;
    let report = verify("public.proof").await;
    assert_eq!(report["commit_number"], public_post.commit_number);
    assert_eq!(report["content"]["text"], "approved");
    assert_eq!(report["signer"]["identity"]["organization"], mirror.id().to_string());
    assert!(verify("private.proof").await["content"].is_null());

    for (file, offset) in [("station.audit", 1_500_000), ("public.proof", 1000)] {
        let mut bytes = fs::read(cli.directory().join(file)).unwrap();
        bytes[offset] ^= 1;
        fs::write(cli.directory().join(file), bytes).unwrap();
        cli.assert_failure(
            &format!("audit verify {file} --realm {realm}"),
            &format!("offset {offset} "),
        )
        .await;
    }
    cli.assert_failure(&format!("audit events station.audit --realm {realm}"), "offset 1500000 ")
        .await;
}
