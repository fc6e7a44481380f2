//! A node never answers from a state older than one that it has served.

use std::fs;

use anyhow::ensure;
use realmlog_client::{Client, EventQuery};
use realmlog_protocol::{ErrorCode, Role};
use realmlog_testkit::{Node, partition_nodes, retry_until_ok};

use crate::partners::*;
use crate::support::*;

/// The commit number of a head, or the code of a refusal.
type Answer = Result<u64, ErrorCode>;

impl Partners {
    /// Returns the head that `node` serves to `person`, once it has a majority.
    async fn read_head(&self, person: &Client, node: &Node) -> Answer {
        let read = || async {
            let result = create_reader(person, node).get_head(self.realm).await;
            let result = result.map(|head| head.commit_number).map_err(|error| error.code());
            let is_final =
                |code: ErrorCode| !code.is_retryable() || code == ErrorCode::ReplicaBehind;
            ensure!(result.err().is_none_or(is_final), "{node} answers {result:?}");
            Ok(result)
        };
        retry_until_ok(TIMEOUT, read).await.unwrap()
    }

    async fn wait_for_answer(&self, person: &Client, node: &Node, expected: Answer) {
        let read = || async {
            let actual = self.read_head(person, node).await;
            ensure!(actual == expected, "{node} answers {actual:?}; expected {expected:?}");
            Ok(())
        };
        retry_until_ok(TIMEOUT, read).await.unwrap();
    }

    /// Waits for an answer other than `replica_behind`, which must be `expected`.
    async fn assert_next_answer(&self, person: &Client, node: &Node, expected: Answer) {
        let read = || async {
            let actual = self.read_head(person, node).await;
            ensure!(actual != Err(ErrorCode::ReplicaBehind), "{node} is behind");
            Ok(actual)
        };
        assert_eq!(retry_until_ok(TIMEOUT, read).await.unwrap(), expected, "{node}");
    }

    /// Adds a reader of organization `index`, and restarts its nodes so that their mirrors are durable.
    async fn add_guest(&self, index: usize) -> Client {
        let organization = &self.organizations[index];
        let guest = organization.enroll_person("guest").await.unwrap();
        let (circle, identity) = (self.realm.get_root_circle(), guest.credential().identity());
        self.persons[0].add_member(self.realm, circle, identity, Role::Reader).await.unwrap();
        self.wait_for_equal_heads().await;
        for node in organization.nodes() {
            node.stop().await.unwrap();
        }
        organization.start().await.unwrap();
        guest
    }

    /// Returns the commit of the removal once every node of organization `index` has served it.
    async fn remove_guest(&self, index: usize, guest: &Client) -> u64 {
        let (owner, circle) = (&self.persons[0], self.realm.get_root_circle());
        owner.post_message(self.realm, circle, "before the removal").await.unwrap();
        let removal = owner.remove_member(self.realm, circle, guest.credential().identity());
        let commit_number = removal.await.unwrap().commit_number;
        for node in self.organizations[index].nodes() {
            self.wait_for_answer(guest, node, Err(ErrorCode::NotRealmMember)).await;
        }
        commit_number
    }

    /// Transfers the realm from organization 0 to organization `index`.
    async fn transfer_realm(&self, index: usize) {
        self.persons[0].credential().save(self.cli.directory().join("owner.json")).unwrap();
        let acceptance = format!("accept-transfer {} --output acceptance.json", self.realm);
        self.run_station_command(index, &acceptance).await;
        let transfer = "realm transfer acceptance.json --credential owner.json --endpoint";
        let url = self.organizations[0].node(0).client_url();
        self.cli.run_json(&format!("{transfer} {url}")).await;
    }

    async fn isolate_organization(&self, index: usize) {
        let (mut others, nodes) =
            (self.federation.list_local_nodes(), self.organizations[index].nodes());
        others.retain(|node| node.id().organization != self.organizations[index].id());
        partition_nodes(nodes, &others).await.unwrap();
    }
}

#[tokio::test]
async fn killed_organization_serves_what_it_had_served_while_it_is_isolated() {
    let partners = Partners::start(3).await;
    let guest = partners.add_guest(1).await;
    let removal = partners.remove_guest(1, &guest).await;
    let organization = &partners.organizations[1];

    organization.nodes().iter().for_each(|node| node.kill().unwrap());
    partners.isolate_organization(1).await;
    organization.start().await.unwrap();

    for node in organization.nodes() {
        partners.assert_next_answer(&partners.persons[1], node, Ok(removal)).await;
        // A commit that the node has missed can have added the guest again.
        assert_eq!(partners.read_head(&guest, node).await, Err(ErrorCode::ReplicaBehind));
    }
    partners.federation.heal_partitions().await.unwrap();
    for node in organization.nodes() {
        partners.assert_next_answer(&guest, node, Err(ErrorCode::NotRealmMember)).await;
    }
}

#[tokio::test]
async fn two_wiped_nodes_and_a_power_loss_of_all_undo_no_removal() {
    let partners = Partners::start(3).await;
    let guest = partners.add_guest(1).await;
    partners.remove_guest(1, &guest).await;
    let nodes = partners.organizations[1].nodes();
    for node in &nodes[..2] {
        node.wipe_disk().unwrap();
        node.start().unwrap();
        node.wait_until_ready().await.unwrap();
        partners.assert_next_answer(&guest, node, Err(ErrorCode::NotRealmMember)).await;
    }

    partners.isolate_organization(1).await;
    for node in nodes {
        node.cut_power().await.unwrap();
    }
    partners.organizations[1].start().await.unwrap();

    for answer in
        futures::future::join_all(nodes.iter().map(|node| partners.read_head(&guest, node))).await
    {
        let expected = [Err(ErrorCode::ReplicaBehind), Err(ErrorCode::NotRealmMember)];
        assert!(expected.contains(&answer), "{answer:?}");
    }
    partners.federation.heal_partitions().await.unwrap();
    for node in nodes {
        partners.assert_next_answer(&guest, node, Err(ErrorCode::NotRealmMember)).await;
    }
}

#[tokio::test]
async fn commit_that_only_a_subscriber_received_is_not_undone_by_a_power_loss() {
    let partners = Partners::start(1).await;
    let guest = partners.add_guest(1).await;
    let (realm, node) = (partners.realm, partners.organizations[1].node(0));
    let after = Some(guest.get_head(realm).await.unwrap().get_cursor());
    let mut subscription = guest.subscribe(realm, EventQuery { after, ..EventQuery::default() });
    subscription.next_item().await.unwrap();
    let post = partners.persons[0].post_message(realm, realm.get_root_circle(), "live").await;
    subscription.next_event().await.unwrap();

    partners.isolate_organization(1).await;
    node.cut_power().await.unwrap();
    partners.organizations[1].start().await.unwrap();

    assert_eq!(partners.read_head(&guest, node).await, Err(ErrorCode::ReplicaBehind));
    partners.federation.heal_partitions().await.unwrap();
    partners.assert_next_answer(&guest, node, Ok(post.unwrap().commit_number)).await;
}

#[tokio::test]
async fn removal_that_a_follower_served_before_its_own_sync_is_not_undone_by_a_power_loss() {
    let partners = Partners::start(3).await;
    let guest = partners.add_guest(1).await;
    let (realm, organization) = (partners.realm, &partners.organizations[1]);
    let leader = organization.wait_for_leader().await.unwrap();
    let follower = organization.nodes().iter().find(|node| node.id() != leader.id()).unwrap();
    follower.update_faults(|faults| faults.disk.sync_delay_ms = 1_000).await.unwrap();
    let delegation = || async {
        let post = partners.persons[0].post_message(realm, realm.get_root_circle(), "text").await?;
        create_reader(&guest, follower).wait_for_commit(realm, post.commit_number).await?;
        let counters = follower.operator().get_counters().await?;
        ensure!(counters["station_read_gate_delegations"] > 0, "{follower} has delegated no floor");
        Ok(())
    };
    retry_until_ok(4 * TIMEOUT, delegation).await.unwrap();
    let identity = guest.credential().identity();
    partners.persons[0].remove_member(realm, realm.get_root_circle(), identity).await.unwrap();
    partners.wait_for_answer(&guest, follower, Err(ErrorCode::NotRealmMember)).await;

    follower.cut_power().await.unwrap();
    follower.update_faults(|faults| faults.disk.sync_delay_ms = 0).await.unwrap();
    partners.isolate_organization(1).await;
    for node in organization.nodes().iter().filter(|node| node.is_running()) {
        node.cut_power().await.unwrap();
    }
    organization.start().await.unwrap();

    let answer = partners.read_head(&guest, follower).await;
    assert!(answer.is_err(), "{follower} serves {answer:?} to a removed member");
    partners.federation.heal_partitions().await.unwrap();
    partners.assert_next_answer(&guest, follower, Err(ErrorCode::NotRealmMember)).await;
}

#[tokio::test]
async fn restored_disk_is_served_only_after_the_station_or_the_operator_confirms_it() {
    let partners = Partners::start(1).await;
    let guest = partners.add_guest(1).await;
    let (node, copy) = (partners.organizations[1].node(0), partners.cli.directory().join("copy"));
    let old_head = partners.read_head(&guest, node).await;
    node.stop().await.unwrap();
    node.copy_disk(&copy).unwrap();
    partners.organizations[1].start().await.unwrap();
    partners.remove_guest(1, &guest).await;

    node.restore_disk(&copy).unwrap();
    partners.isolate_organization(1).await;
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(1, "key.json").await;
    partners.run_station_command(1, "recover key.json --wait 0 --skip-unreachable").await;

    assert_eq!(partners.read_head(&guest, node).await, Err(ErrorCode::ReplicaBehind));
    let error = create_reader(&guest, node).find_realms("shared").await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::ReplicaBehind);
    partners.run_station_command(1, &format!("accept-state {}", partners.realm)).await;
    assert_eq!(partners.read_head(&guest, node).await, old_head);
    partners.federation.heal_partitions().await.unwrap();
    partners.wait_for_answer(&guest, node, Err(ErrorCode::NotRealmMember)).await;
}

#[tokio::test]
async fn restored_station_serves_no_realm_whose_member_has_not_reported() {
    let partners = Partners::start(1).await;
    let guest = partners.add_guest(0).await;
    let node = partners.organizations[0].node(0);
    partners.run_station_command(0, "backup backup.bin").await;
    partners.remove_guest(0, &guest).await;
    partners.wait_for_equal_heads().await;

    node.wipe_disk().unwrap();
    partners.isolate_organization(0).await;
    partners.run_station_command(0, "restore backup.bin").await;
    node.start().unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(0, "key.json").await;
    partners.run_station_command(0, "recover key.json --wait 0 --skip-unreachable").await;

    assert_eq!(partners.read_head(&guest, node).await, Err(ErrorCode::ReplicaBehind));
    partners.federation.heal_partitions().await.unwrap();
    partners.assert_next_answer(&guest, node, Err(ErrorCode::NotRealmMember)).await;
}

#[tokio::test]
async fn former_station_without_a_mirror_does_not_deny_the_realm_that_it_served() {
    let partners = Partners::start(1).await;
    let (owner, realm, node) =
        (&partners.persons[0], partners.realm, partners.organizations[0].node(0));
    partners.transfer_realm(1).await;
    let post = partners.persons[1].post_message(realm, realm.get_root_circle(), "moved").await;
    let has_released = || async {
        ensure!(get_counter(node, "realms_released").await > 0, "{node} still has its copy");
        Ok(())
    };
    retry_until_ok(TIMEOUT, has_released).await.unwrap();

    node.stop().await.unwrap();
    fs::remove_dir_all(node.data_directory().join("mirror")).unwrap();
    partners.isolate_organization(0).await;
    partners.organizations[0].start().await.unwrap();

    assert_eq!(partners.read_head(owner, node).await, Err(ErrorCode::ReplicaBehind));
    partners.federation.heal_partitions().await.unwrap();
    partners.wait_for_answer(owner, node, Ok(post.unwrap().commit_number)).await;
}

#[tokio::test]
async fn restored_disk_gets_a_floor_for_a_realm_that_was_left_and_then_transferred() {
    let partners = Partners::start(1).await;
    let (person, realm, node) =
        (&partners.persons[2], partners.realm, partners.organizations[2].node(0));
    let (circle, identity) = (realm.get_root_circle(), person.credential().identity());
    partners.persons[0].remove_member(realm, circle, identity).await.unwrap();
    partners.wait_for_answer(person, node, Err(ErrorCode::NotRealmMember)).await;
    partners.transfer_realm(1).await;
    partners.persons[1].post_message(realm, circle, "moved").await.unwrap();

    node.stop().await.unwrap();
    node.start_with_arguments(&["--restored"]).unwrap();
    retry_until_ok(TIMEOUT, || node.get_status()).await.unwrap();
    partners.certify_key(2, "key.json").await;
    partners.run_station_command(2, "recover key.json").await;

    partners.wait_for_answer(person, node, Err(ErrorCode::NotRealmMember)).await;
}

#[tokio::test]
async fn killed_node_without_a_file_of_floors_waits_for_the_station() {
    let partners = Partners::start(1).await;
    let (person, node) = (&partners.persons[1], partners.organizations[1].node(0));
    let head = partners.read_head(person, node).await;

    node.kill().unwrap();
    // Version 0.1 has no such file.
    fs::remove_file(node.data_directory().join("raft/served")).unwrap();
    partners.isolate_organization(1).await;
    partners.organizations[1].start().await.unwrap();

    assert_eq!(partners.read_head(person, node).await, Err(ErrorCode::ReplicaBehind));
    partners.federation.heal_partitions().await.unwrap();
    partners.wait_for_answer(person, node, head).await;
}

#[tokio::test]
async fn only_a_read_of_new_mirrored_commits_syncs() {
    let partners = Partners::start(1).await;
    let (realm, nodes) =
        (partners.realm, [0, 1].map(|index| partners.organizations[index].node(0)));
    let count_syncs = async || {
        [
            get_counter(nodes[0], "read_gate_syncs").await,
            get_counter(nodes[1], "read_gate_syncs").await,
        ]
    };
    let initial_counts = count_syncs().await;
    for _ in 0..5 {
        partners.persons[0].post_message(realm, realm.get_root_circle(), "unread").await.unwrap();
    }
    partners.wait_for_equal_heads().await;
    assert_eq!(count_syncs().await, initial_counts);

    for person in [0, 1, 1].map(|index| &partners.persons[index]) {
        person.get_head(realm).await.unwrap();
    }

    assert_eq!(count_syncs().await, [initial_counts[0], initial_counts[1] + 1]);
}

async fn get_counter(node: &Node, name: &str) -> u64 {
    node.operator().get_counters().await.unwrap()[&format!("station_{name}")]
}
