//! The web console in a real browser.

mod accuracy;

use std::time::Duration;

use realmlog_client::{Client, Connection, ConnectionOptions, Draft, RecordWrite};
use realmlog_protocol::{Action, ExpectedVersion, MessageReference, Permission, Role};
use realmlog_testkit::Node;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::agents::{load_credential, start_command, wait_until_expired};
use super::browser::Browser;
use super::{HOUR, Project};

const MARKUP: &str = "<img src=x onerror=\"document.title='injected'\"><b>&amp;";

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn console_shows_live_data_as_text_until_revocation() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, private, .. } = &project;
    let browser = Browser::start().await;
    browser.open_url(&project.list_endpoints(alice)[0]).await;
    assert!(!browser.wait_for_text("body", "Sign in").await.contains("shared"));

    alice.post_message(*realm, *private, "budget figures").await.unwrap();
    browser.open_url(project.create_cli().run_json("console").await["url"].as_str().unwrap()).await;
    for (selector, expected) in [
        ("#identity", "alice"),
        ("#timeline", "budget figures"),
        ("#station", "leader"),
        ("#peers", "beta"),
        ("#throughput", "/s"),
    ] {
        browser.wait_for_text(selector, expected).await;
    }
    assert_eq!(browser.evaluate_expression("location.hash").await, "");

    let agent = project.create_agent(alice, MARKUP, &[Permission::MessagePost]).await;
    agent.post_message(*realm, *private, "denied").await.unwrap_err();
    agent.post_message(*realm, *tasks, format!("result {MARKUP}")).await.unwrap();
    bob.put_record(*realm, *tasks, MARKUP, MARKUP, ExpectedVersion::Any).await.unwrap();
    alice.create_circle(*realm, *tasks, MARKUP).await.unwrap();
    alice.create_realm(MARKUP, alice.credential().organization_id()).await.unwrap();
    for selector in ["#realms", "#circles", "#grants", "#denials"] {
        browser.wait_for_text(selector, MARKUP).await;
    }
    let unsolicited = bob.create_realm("offer", bob.credential().organization_id()).await.unwrap();
    let identity = alice.credential().identity();
    bob.add_member(unsolicited, unsolicited.get_root_circle(), identity, Role::Reader)
        .await
        .unwrap();
    browser.wait_for_text("#realms", "offer (invitation, not accepted)").await;
    browser.click_button("circles", "tasks").await;
    let timeline = browser.wait_for_text("#timeline", &format!("{MARKUP} = {MARKUP}")).await;
    assert!(timeline.contains(&format!("result {MARKUP}")) && !timeline.contains("budget figures"));
    bob.share_name(*realm, "<b>Bob").await.unwrap();
    bob.post_message(*realm, *tasks, "hello").await.unwrap();
    browser.wait_for_text("#timeline", "@beta \"<b>Bob\"").await;
    browser.click_button("timeline", "result").await;
    assert!(
        browser.wait_for_text("#chain", &format!("agent {MARKUP}")).await.contains("person alice")
    );
    assert_eq!(browser.evaluate_expression("document.querySelectorAll('img, b').length").await, 0);
    assert_eq!(browser.evaluate_expression("document.title").await, "realmlog console");

    let post = alice.post_message(*realm, *tasks, "a mistake").await.unwrap().event_id;
    browser.wait_for_text("#timeline", "a mistake").await;
    alice
        .redact_message(
            *realm,
            *tasks,
            MessageReference { author: alice.credential().identity(), post },
        )
        .await
        .unwrap();
    assert!(!browser.wait_for_text("#timeline", "[redacted]").await.contains("a mistake"));

    alice.revoke_grant(alice.credential().grant_id()).await.unwrap();
    let page = browser.wait_for_text("body", "Sign in").await;
    assert!(page.contains("has been revoked") && !page.contains("result"));
}

fn create_link(node: &Node, reader: &Client) -> String {
    format!("{}/console/#token={}", node.client_url(), reader.credential().create_read_token(HOUR))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium and chromedriver"]
async fn console_at_a_follower_shows_frozen_and_killed_nodes() {
    let project = Project::start(3).await;
    let Project { bob, realm, private, .. } = &project;
    let (station, own) = (project.federation.organization(0), project.federation.organization(1));
    let leader = own.wait_for_leader().await.unwrap();
    let followers = Vec::from_iter(own.nodes().iter().filter(|node| node.id() != leader.id()));
    let browser = Browser::start().await;
    browser.open_url(&create_link(followers[0], bob)).await;
    let wait_for_health = async || {
        browser.wait_for_text("#station", "3 of 3 connected").await;
        browser.wait_for_text("#peers", "no lag").await;
        browser.wait_for_text("#stream-state", "live").await;
    };
    let wait_for_outdated_page = async || {
        browser.wait_for_text("#error", "The node does not answer. This page shows").await;
        let page = browser.wait_for_text("main", "may be out of date").await;
        for claim in ["● live", "follower", "leader", "connected", "no lag"] {
            assert!(!page.contains(claim), "{page}");
        }
    };
    wait_for_health().await;

    let options = ConnectionOptions::new([followers[1].client_url()]);
    let elsewhere = Client::new(Connection::new(options).unwrap(), bob.credential());
    elsewhere.post_message(*realm, *private, "denied").await.unwrap_err();
    browser.wait_for_text("#denials", "not_circle_member").await;

    followers[0].pause().unwrap();
    wait_for_outdated_page().await;
    followers[0].resume().await.unwrap();
    wait_for_health().await;

    followers[1].pause().unwrap();
    station.nodes().iter().for_each(|node| node.pause().unwrap());
    browser.wait_for_text("#station", "2 of 3 connected").await;
    browser.wait_for_text("#peers", "disconnected").await;
    browser.wait_for_text("#stream-state", "station alpha is unreachable").await;

    followers[0].kill().unwrap();
    wait_for_outdated_page().await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn console_marks_revoked_grants_and_lists_only_denials() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let (browser, cli) = (Browser::start().await, project.create_cli());
    let mut agents = Vec::new();
    for (person, text) in [(alice, "own agent"), (bob, "other agent")] {
        let agent = project.create_agent(person, "agent", &[Permission::MessagePost]).await;
        let post = agent.post_message(*realm, *tasks, text).await.unwrap();
        agents.push((person, text, agent, post.event_id));
    }
    browser.open_url(cli.run_json("console").await["url"].as_str().unwrap()).await;

    for (person, text, agent, post) in &agents {
        browser.click_button("timeline", text).await;
        browser.wait_for_text("#content", text).await;
        assert!(!browser.wait_for_text("#chain", "min left").await.contains("revoked"));
        person.revoke_grant(agent.credential().grant_id()).await.unwrap();
        assert!(!browser.wait_for_text("#chain", "revoked").await.contains("min left"));
        let output = cli.build_command(&format!("events shared --id {post}")).output().await;
        assert!(String::from_utf8(output.unwrap().stdout).unwrap().contains("revoked"));
    }

    let identity = bob.credential().identity();
    cli.run_json(&format!("invite {identity} shared/tasks")).await;
    project.add_context(&cli, "agent", &agents[0].2);
    cli.assert_failure("post -c agent shared/tasks late", "revoked").await;
    browser.wait_for_text("#denials", "grant_revoked").await;
    assert_eq!(
        browser.evaluate_expression("document.querySelectorAll('#denials tr').length").await,
        1
    );
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn console_pages_through_a_quiet_circle_and_its_records_in_many_tabs() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, private, .. } = &project;
    let texts = (0..250).map(|number| format!("<{number}>"));
    let texts =
        texts.chain(["x".repeat(5_000) + "the end", "a\u{202e}b".into(), "שלום abc!".into()]);
    let drafts = texts.map(|text| Draft::new(*tasks, Action::MessagePost, text));
    alice.send_all(*realm, drafts.collect()).await.unwrap();
    let hold = RecordWrite { hold: Some(Duration::from_secs(600)), ..ExpectedVersion::Any.into() };
    alice.put_record(*realm, *tasks, "job/1", "running", hold).await.unwrap();
    alice.put_record(*realm, *tasks, "note/1", "idle", ExpectedVersion::Any).await.unwrap();
    for _ in 0..210 {
        alice.post_message(*realm, *private, "noise").await.unwrap();
    }
    let (browser, organization) = (Browser::start().await, project.federation.organization(0));
    for _ in 0..7 {
        browser.open_window().await;
        browser.open_url(&create_link(organization.node(0), alice)).await;
        browser.wait_for_text("#stream-state", "live").await;
    }

    browser.click_button("circles", "tasks").await;
    let rows = browser.wait_for_text("#timeline", "<249>").await;
    assert!(
        rows.contains("a<U+202E>b") && rows.contains("… shortened") && !rows.contains("the end")
    );
    let first_row = browser.wait_for_text("#timeline li", "tasks").await;
    assert!(first_row.get(..10).unwrap().parse::<jiff::civil::Date>().is_ok(), "{first_row}");
    let expression = "document.querySelector('.content:dir(rtl)').textContent";
    assert_eq!(browser.evaluate_expression(expression).await, "שלום abc!");
    browser.click_button("timeline", "shortened").await;
    browser.wait_for_text("#content", "the end").await;
    for (button, expected) in [
        ("Older", "<154>"),
        ("Older", "circle.create"),
        ("Newer", "<154>"),
        ("Newest", "<249>"),
        ("Oldest", "<0>"),
    ] {
        browser.click_button("paging", button).await;
        browser.wait_for_text("#timeline", expected).await;
    }
    browser.wait_for_text("#stream-state", "earlier events").await;

    browser.evaluate_expression("document.getElementById('show-records').click()").await;
    assert!(
        browser
            .wait_for_text("#timeline", "held by alice@alpha, 9 min left")
            .await
            .contains("idle")
    );
    browser.type_text("prefix", "job").await;
    assert!(!browser.wait_for_text("#timeline", "running").await.contains("idle"));

    browser.open_url(&format!("{}/console/#token=é", organization.node(0).client_url())).await;
    browser.wait_for_text("#error", "This sign-in link has expired, is incomplete").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn console_link_follows_renewals_until_the_revocation() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let (browser, cli) = (Browser::start().await, project.create_cli());
    cli.run_json("grant issue viewer -o viewer.json --lifetime 5s").await;
    let first = load_credential(&cli, "viewer");
    let mut console = start_command(&cli, "console --follow --credential viewer.json");
    let mut lines = BufReader::new(console.stdout.take().unwrap()).lines();
    let url = lines.next_line().await.unwrap().unwrap();
    wait_until_expired(&first).await;
    browser.open_url(&url).await;
    browser.wait_for_text("#error", "waits for the renewal").await;

    cli.run_json("grant renew viewer.json --lifetime 1h").await;
    alice.post_message(*realm, *tasks, "after the expiry").await.unwrap();
    browser.wait_for_text("#timeline", "after the expiry").await;

    let replaced_id = load_credential(&cli, "viewer").grant_id();
    cli.run_json("grant renew viewer.json --lifetime 1h").await;
    cli.run_json(&format!("grant revoke --single-grant {replaced_id}")).await;
    alice.post_message(*realm, *tasks, "after the replacement").await.unwrap();
    browser.wait_for_text("#timeline", "after the replacement").await;
    cli.run_json("grant revoke viewer").await;
    browser.wait_for_text("#error", "has been revoked").await;
    assert_eq!(console.wait().await.unwrap().code(), Some(3));
}
