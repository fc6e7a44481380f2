//! Tokens of a history that a restore has lost, through HTTP, the CLI and MCP.

use realmlog_client::{Client, Committed, EventQuery};
use realmlog_protocol::{Cursor, ErrorCode, ExpectedVersion, RealmId, Role};
use realmlog_testkit::{partition_nodes, retry_until_ok};
use rmcp::ServiceExt;
use rmcp::model::CallToolRequestParams;
use rmcp::transport::TokioChildProcess;
use serde_json::json;

use crate::partners::*;
use crate::support::*;

impl Partners {
    /// Destroys the data of organization 0, and starts it from `backup.bin`.
    pub async fn restore_backup(&self) {
        let nodes = self.organizations[0].nodes();
        nodes.iter().for_each(|node| node.wipe_disk().unwrap());
        self.run_station_command(0, "restore backup.bin").await;
        for node in nodes {
            node.start().unwrap();
            retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
        }
    }

    /// Restores organization 0 from `backup.bin`, and returns a new client of its person.
    async fn recover_from_backup(&self, key_file: &str) -> Client {
        self.restore_backup().await;
        self.federation.heal_partitions().await.unwrap();
        self.certify_key(0, key_file).await;
        self.run_station_command(0, &format!("recover {key_file}")).await;
        self.create_client(0, 0)
    }

    /// Returns a client that has seen nothing, and uses only one node.
    fn create_client(&self, organization_index: usize, node_index: usize) -> Client {
        let node = self.organizations[organization_index].node(node_index);
        Client::new(connect_to_node(node), self.persons[organization_index].credential())
    }

    /// Writes a record of `realm` while organization 0 is cut off, and leaves it so.
    async fn put_unpublished_record(&self, client: &Client, realm: RealmId) -> Committed {
        let (station, peers) = self.organizations.split_first().unwrap();
        for peer in peers {
            partition_nodes(station.nodes(), peer.nodes()).await.unwrap();
        }
        put_record(client, realm, ExpectedVersion::Any).await
    }

    /// Asserts that every node refuses the tokens of `lost`, and accepts those of `kept` and `reused`.
    async fn assert_tokens_at_all_nodes(
        &self,
        realm: RealmId,
        [kept, lost, reused]: [&Committed; 3],
    ) {
        assert_eq!(reused.receipt.get_cursor(), lost.receipt.get_cursor());
        for (organization_index, organization) in self.organizations.iter().enumerate() {
            for node_index in 0..organization.nodes().len() {
                let client = self.create_client(organization_index, node_index);
                assert_tokens_are_refused(&client, realm, lost).await;
                let (after, min_commit) = (Some(kept.get_cursor()), Some(reused.commit_number));
                let query = EventQuery { after, min_commit, ..EventQuery::default() };
                let page = client.list_events(realm, &query).await.unwrap();
                assert_eq!(page.events[0].cursor, reused.get_cursor());
            }
        }
    }
}

async fn put_record(client: &Client, realm: RealmId, expected: ExpectedVersion) -> Committed {
    client.put_record(realm, realm.get_root_circle(), "key", "value", expected).await.unwrap()
}

async fn assert_tokens_are_refused(client: &Client, realm: RealmId, lost: &Committed) {
    let (cursor, default) = (Some(lost.get_cursor()), EventQuery::default());
    let resuming_queries = [
        EventQuery { after: cursor, ..default },
        EventQuery { min_commit: Some(lost.commit_number), ..default },
    ];
    for query in resuming_queries {
        let error = client.subscribe(realm, query).next_event().await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::InvalidCursor, "{query:?}: {error}");
    }
    for query in resuming_queries.into_iter().chain([EventQuery { before: cursor, ..default }]) {
        let error = client.list_events(realm, &query).await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::InvalidCursor, "{query:?}: {error}");
    }
    let expected = ExpectedVersion::Exact(lost.get_record_version());
    let put = client.put_record(realm, realm.get_root_circle(), "key", "stale", expected);
    assert_eq!(put.await.unwrap_err().code(), ErrorCode::InvalidCursor);
}

#[tokio::test]
async fn tokens_of_a_lost_history_name_no_other_event_in_any_interface() {
    let partners = Partners::start(1).await;
    let Partners { persons, organizations, cli, .. } = &partners;
    let realm = persons[0].create_realm("private", organizations[0].id()).await.unwrap();
    let kept = put_record(&persons[0], realm, ExpectedVersion::Absent).await;
    partners.run_station_command(0, "backup backup.bin").await;
    let lost = put_record(&persons[0], realm, ExpectedVersion::Any).await;

    let client = partners.recover_from_backup("first.json").await;
    let reused =
        put_record(&client, realm, ExpectedVersion::Exact(kept.get_record_version())).await;

    assert_eq!(reused.receipt.get_cursor(), lost.get_cursor());
    assert_tokens_are_refused(&client, realm, &lost).await;
    let query = EventQuery { after: Some(kept.get_cursor()), ..EventQuery::default() };
    let page = client.list_events(realm, &query).await.unwrap();
    assert_eq!(page.events[0].cursor, reused.get_cursor());
    assert_eq!(page.cursor, page.head.get_cursor());
    let earlier = EventQuery { before: Some(reused.get_cursor()), ..EventQuery::default() };
    let page = client.list_events(realm, &earlier).await.unwrap();
    assert_eq!(page.events.iter().map(|event| event.cursor).max(), Some(kept.get_cursor()));
    let (records, mut changes) =
        client.list_then_watch(realm, realm.get_root_circle()).await.unwrap();
    let next = put_record(&client, realm, ExpectedVersion::Exact(records[0].version)).await;
    assert_eq!(changes.next_event().await.unwrap().cursor, next.get_cursor());
    assert!(client.get_head(partners.realm).await.unwrap().generation.is_original());

    client.credential().save(cli.directory().join("person.json")).unwrap();
    let options =
        format!("--credential person.json --endpoint {}", organizations[0].node(0).client_url());
    let format_put = |version| format!("record put private key text --expect {version} {options}");
    cli.assert_failure(&format_put(lost.get_record_version()), "lost history").await;
    let events = format!("events private --after {} {options}", lost.get_cursor());
    cli.assert_failure(&events, "lost history").await;
    let version = cli.run_json(&format_put(next.get_record_version())).await["version"].clone();
    cli.run_json(&format!("audit export --realm {realm} --output export.bin {options}")).await;

    cli.run_json(&format!("grant issue worker --circle private --output agent.json {options}"))
        .await;
    let mcp = cli.build_command(&format!("mcp {}", options.replace("person.json", "agent.json")));
    let service = ().serve(TokioChildProcess::new(mcp).unwrap()).await.unwrap();
    let build_put = |version| json!({ "key": "key", "value": "", "expected_version": version });
    for (tool, mut arguments, expected_code) in [
        ("read", json!({ "after": lost.get_cursor().to_string() }), json!("invalid_cursor")),
        ("put", build_put(json!(lost.get_record_version())), json!("invalid_cursor")),
        ("put", build_put(version), json!(null)),
    ] {
        arguments["circle"] = json!("private");
        let arguments = arguments.as_object().unwrap().clone();
        let result = service.call_tool(CallToolRequestParams::new(tool).with_arguments(arguments));
        let value = result.await.unwrap().structured_content.unwrap();
        assert_eq!(value["error"]["code"], expected_code, "{value}");
    }
    service.cancel().await.unwrap();

    // The backup knows nothing of the first recovery.
    let client = partners.recover_from_backup("second.json").await;
    put_record(&client, realm, ExpectedVersion::Any).await;
    for lost in [lost, reused] {
        assert_tokens_are_refused(&client, realm, &lost).await;
    }
}

#[tokio::test]
async fn cursor_beyond_the_head_is_final_only_at_the_station() {
    let partners = Partners::start(1).await;
    let after = Some(Cursor { commit_number: 50, entry_index: 0 });
    let query = EventQuery { after, ..EventQuery::default() };
    let read_codes = async |index: usize| {
        let reader = create_reader(&partners.persons[index], partners.organizations[index].node(0));
        let mut subscription = reader.subscribe(partners.realm, query);
        let results =
            tokio::join!(reader.list_events(partners.realm, &query), subscription.next_event());
        [results.0.unwrap_err().code(), results.1.unwrap_err().code()]
    };

    let codes = tokio::join!(read_codes(0), read_codes(1));

    assert_eq!(codes, ([ErrorCode::InvalidCursor; 2], [ErrorCode::ReplicaBehind; 2]));
}

#[tokio::test]
async fn tokens_of_commits_that_reached_no_member_are_refused_in_every_organization() {
    let partners = Partners::start(3).await;
    let Partners { persons, realm, .. } = &partners;
    let (realm, idle_realm) = (*realm, create_shared_realm(&persons[0], &persons[1]).await);
    partners.run_station_command(0, "backup backup.bin").await;
    let kept = put_record(&persons[0], realm, ExpectedVersion::Absent).await;
    partners.wait_for_equal_heads().await;
    let lost = partners.put_unpublished_record(&persons[0], realm).await;

    let owner = partners.recover_from_backup("key.json").await;

    // This client has seen only kept commits, and learns of the generation through its receipt.
    let reused = put_record(&persons[1], realm, ExpectedVersion::Any).await;
    partners.assert_tokens_at_all_nodes(realm, [&kept, &lost, &reused]).await;
    assert_eq!(put_record(&owner, idle_realm, ExpectedVersion::Any).await.commit_number, 2);
}

#[tokio::test]
async fn later_member_and_next_station_refuse_lost_tokens() {
    let partners = Partners::start(1).await;
    let Partners { persons, cli, .. } = &partners;
    let realm = create_shared_realm(&persons[0], &persons[1]).await;
    let kept = put_record(&persons[1], realm, ExpectedVersion::Absent).await;
    partners.run_station_command(0, "backup backup.bin").await;
    let lost = partners.put_unpublished_record(&persons[0], realm).await;
    let owner = partners.recover_from_backup("key.json").await;
    let reused = put_record(&owner, realm, ExpectedVersion::Any).await;

    let arguments = format!("accept-transfer {realm} --output acceptance.json");
    partners.run_station_command(1, &arguments).await;
    owner.credential().save(cli.directory().join("owner.json")).unwrap();
    let endpoint = partners.organizations[0].node(0).client_url();
    let options = format!("--credential owner.json --endpoint {endpoint}");
    cli.run_json(&format!("realm transfer acceptance.json {options}")).await;
    let newcomer = persons[2].credential().identity();
    let added = owner.add_member(realm, realm.get_root_circle(), newcomer, Role::Writer).await;
    persons[2].wait_for_commit(realm, added.unwrap().commit_number).await.unwrap();

    partners.assert_tokens_at_all_nodes(realm, [&kept, &lost, &reused]).await;
}

#[tokio::test]
async fn station_on_new_machines_starts_generations_as_its_members_report() {
    let partners = Partners::start(1).await;
    let Partners { persons, organizations, realm, .. } = &partners;
    let remove_head_log = || {
        organizations[0].node(0).kill().unwrap();
        std::fs::remove_file(organizations[0].node(0).directory().join("identity/heads.log"))
    };
    partners.run_station_command(0, "backup backup.bin").await;
    organizations[1].node(0).stop().await.unwrap();
    let kept = put_record(&persons[2], *realm, ExpectedVersion::Absent).await;
    persons[2].wait_for_commit(*realm, kept.commit_number).await.unwrap();
    organizations[2].node(0).stop().await.unwrap();
    let lost = put_record(&persons[0], *realm, ExpectedVersion::Any).await;
    remove_head_log().unwrap();

    // The only holder of `kept` reports after the station signs again.
    partners.restore_backup().await;
    organizations[1].start().await.unwrap();
    partners.certify_key(0, "first.json").await;
    partners.run_station_command(0, "recover first.json --wait 1 --skip-unreachable").await;
    organizations[2].start().await.unwrap();
    let reused = put_record(&partners.create_client(0, 0), *realm, ExpectedVersion::Any).await;
    partners.assert_tokens_at_all_nodes(*realm, [&kept, &lost, &reused]).await;

    // The members return every commit, and only they remember the first generation.
    remove_head_log().unwrap();
    partners.recover_from_backup("second.json").await;
    for organization_index in 0..3 {
        let client = partners.create_client(organization_index, 0);
        assert_tokens_are_refused(&client, *realm, &lost).await;
    }
}

#[tokio::test]
async fn token_far_beyond_a_mirror_is_final_only_if_the_station_lacks_it_too() {
    let partners = Partners::start(1).await;
    let Partners { persons, organizations, realm, .. } = &partners;
    partners.run_station_command(0, "backup backup.bin").await;
    partners.put_unpublished_record(&persons[0], *realm).await;
    let owner = partners.recover_from_backup("key.json").await;
    let token = put_record(&owner, *realm, ExpectedVersion::Any).await.commit_number;
    partners.wait_for_equal_heads().await;
    let reader = create_reader(&persons[1], organizations[1].node(0));
    retry_until_ok(TIMEOUT, || async { Ok(reader.get_head(*realm).await?) }).await.unwrap();
    let after = Some(Cursor { commit_number: token + 600_000, entry_index: 0 });
    let query = EventQuery { after, ..EventQuery::default() };
    let read_code = async || reader.list_events(*realm, &query).await.unwrap_err().code();

    assert_eq!(read_code().await, ErrorCode::InvalidCursor);
    organizations[0].node(0).kill().unwrap();
    assert_eq!(read_code().await, ErrorCode::ReplicaBehind);
}
