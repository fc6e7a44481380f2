//! The console shows nothing false, omits nothing without a notice, and stays responsive.

use std::collections::BTreeSet;

use realmlog_client::{Client, Connection, ConnectionOptions, Draft};
use realmlog_protocol::{Action, ExpectedVersion, MessageReference, Permission, Role};

use super::{Browser, HOUR, Project, create_link};

const EDIT_MARK: &str = "[edited;";

async fn open_console(project: &Project, reader: &Client) -> Browser {
    let (browser, endpoint) = (Browser::start().await, &project.list_endpoints(reader)[0]);
    let token = reader.credential().create_read_token(HOUR);
    browser.open_url(&format!("{endpoint}/console/#token={token}")).await;
    browser.wait_for_text("#station", "Replicas").await;
    browser
}

async fn show_records(browser: &Browser) {
    browser.evaluate_expression("document.getElementById('show-records').click()").await;
}

async fn list_properties(browser: &Browser, selector: &str, property: &str) -> Vec<String> {
    let expression = format!(
        "[...document.querySelectorAll({selector:?})].map((element) => element.{property})"
    );
    serde_json::from_value(browser.evaluate_expression(&expression).await).unwrap()
}

/// Commits `count` events with `action` and the texts `<0>`, `<1>` and so on.
async fn send_numbered_events(project: &Project, action: Action, count: usize) {
    let drafts =
        (0..count).map(|index| Draft::new(project.tasks, action.clone(), format!("<{index}>")));
    for result in project.alice.send_all(project.realm, drafts.collect()).await.unwrap() {
        result.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn edited_post_is_marked_on_every_page() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let mut messages = Vec::new();
    for text in ["Pay 100 EUR", "second post", "third post", "unchanged post"] {
        let post = alice.post_message(*realm, *tasks, text).await.unwrap().event_id;
        messages.push(MessageReference { author: alice.credential().identity(), post });
    }
    let browser = open_console(&project, alice).await;
    browser.click_button("timeline", "Pay 100").await;
    browser.wait_for_text("#content", "Pay 100").await;
    alice.edit_message(*realm, *tasks, messages[0], "Pay 900 EUR").await.unwrap();
    let detail = browser.wait_for_text("#content", "Pay 900").await;
    assert!(detail.split_once("replaced text").unwrap().1.contains("Pay 100"), "{detail}");
    let rows = browser.wait_for_text("#timeline", EDIT_MARK).await;
    let message_id = messages[0].compute_message_id(*realm, *tasks).to_string();
    assert_eq!(rows.matches(message_id.get(..8).unwrap()).count(), 2, "{rows}");

    // The edit of the second post is neither on its page nor among the newest 100 edits.
    send_numbered_events(&project, Action::MessagePost, 150).await;
    alice.edit_message(*realm, *tasks, messages[1], "replacement").await.unwrap();
    send_numbered_events(&project, Action::MessageEdit(messages[0]), 150).await;
    browser.click_button("paging", "Oldest").await;
    browser.wait_for_text("#stream-state", "earlier events").await;
    let rows = browser.wait_for_text("#timeline", "second post").await;
    // Two posts and the first edit.
    assert_eq!(rows.matches(EDIT_MARK).count(), 3, "{rows}");
    alice.edit_message(*realm, *tasks, messages[2], "replacement").await.unwrap();
    let cursor = alice.get_event(*realm, messages[2].post).await.unwrap().event.cursor;
    browser.wait_for_text(&format!("[title='Position {cursor}']"), EDIT_MARK).await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn removal_from_the_selected_circle_or_realm_is_reported() {
    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let identity = bob.credential().identity();
    bob.create_realm("unrelated", bob.credential().organization_id()).await.unwrap();
    alice.put_record(*realm, *tasks, "job", "running", ExpectedVersion::Any).await.unwrap();
    let browser = open_console(&project, bob).await;
    browser.click_button("circles", "tasks").await;
    show_records(&browser).await;
    for (circle, description) in
        [(*tasks, "circle shared/tasks"), (realm.get_root_circle(), "realm shared")]
    {
        browser.wait_for_text("#timeline", "running").await;
        alice.remove_member(*realm, circle, identity).await.unwrap();
        browser
            .wait_for_text("#timeline", &format!("no longer a member of the {description}"))
            .await;
        let page = browser.wait_for_text("main", "no access").await;
        assert!(!page.contains("● live") && !page.contains("running"), "{page}");
        alice.add_member(*realm, circle, identity, Role::Writer).await.unwrap();
    }
    alice.add_member(*realm, *tasks, identity, Role::Writer).await.unwrap();
    browser.wait_for_text("#timeline", "running").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn long_lines_do_not_block_the_page() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let text = format!("start{}end", "\0".repeat(1_000_000));
    alice.put_record(*realm, *tasks, "key", text.clone(), ExpectedVersion::Any).await.unwrap();
    alice.post_message(*realm, *tasks, text).await.unwrap();
    let browser = open_console(&project, alice).await;
    browser.click_button("circles", "tasks").await;
    for row_text in ["message.post", "version"] {
        browser.click_button("timeline", row_text).await;
        browser.wait_for_text("#content", "start<U+0000>").await;
        let expression = "document.getElementById('content').textContent === `start${'<U+0000>'.repeat(1e6)}end`";
        assert_eq!(browser.evaluate_expression(expression).await, true);
        show_records(&browser).await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn denial_panel_states_whose_requests_it_covers() {
    let project = Project::start(1).await;
    let administrator = project.federation.organization(1).connect_administrator().await.unwrap();
    let browser = open_console(&project, &administrator).await;
    browser.wait_for_text("main", "Only this administrator's own requests").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn post_of_a_revoked_agent_is_not_listed_as_a_read() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let agent = project.create_agent(alice, "agent", &[Permission::MessagePost]).await;
    alice.revoke_grant(agent.credential().grant_id()).await.unwrap();
    agent.post_message(*realm, *tasks, "late").await.unwrap_err();
    let browser = open_console(&project, alice).await;
    let denials = browser.wait_for_text("#denials", "grant_revoked").await;
    assert!(denials.contains("lookup before a write"), "{denials}");
    agent.list_events(*realm, &Default::default()).await.unwrap_err();
    let denials = alice.list_denials().await.unwrap();
    assert_eq!(Vec::from_iter(denials.iter().map(|denial| &denial.action)), ["read", "lookup"]);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs chromium and chromedriver"]
async fn denial_list_without_a_node_is_marked_as_partial() {
    let project = Project::start(3).await;
    let Project { bob, realm, private, .. } = &project;
    let (browser, organization) = (Browser::start().await, project.federation.organization(1));
    let options = ConnectionOptions::new([organization.node(2).client_url()]);
    let client = Client::new(Connection::new(options).unwrap(), bob.credential());
    client.post_message(*realm, *private, "denied").await.unwrap_err();
    browser.open_url(&create_link(organization.node(0), bob)).await;
    browser.wait_for_text("#denials", "not_circle_member").await;
    organization.node(2).kill().unwrap();
    browser.wait_for_text("main", "partial: no answer from node 2.").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn records_of_a_realm_cover_every_readable_circle() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, private, .. } = &project;
    let mut drafts = Vec::new();
    for (circle, index) in (0..70).flat_map(|index| [(*tasks, index), (*private, index)]) {
        let key = format!("key-{index}");
        let draft = alice.create_record_draft(*realm, circle, &key, "value", ExpectedVersion::Any);
        drafts.push(draft.await.unwrap());
    }
    alice.send_all(*realm, drafts).await.unwrap();
    let agent = project.create_agent(alice, "reader", &[Permission::Read]).await;
    for (reader, page_lengths) in [(&agent, &[70][..]), (alice, &[100, 40])] {
        let (browser, mut ids) = (open_console(&project, reader).await, BTreeSet::new());
        show_records(&browser).await;
        for &length in page_lengths {
            if !ids.is_empty() {
                browser.click_button("paging", "Next").await;
            }
            browser.wait_for_text("#timeline", "version").await;
            let rows = list_properties(&browser, "#timeline button", "title").await;
            assert_eq!(rows.len(), length);
            assert!(rows.into_iter().all(|id| ids.insert(id)));
        }
    }
    let writer = project.create_agent(alice, "writer", &[Permission::RecordPut]).await;
    let browser = open_console(&project, &writer).await;
    show_records(&browser).await;
    browser.wait_for_text("#timeline", "Your grant does not allow reading shared").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn paging_from_the_oldest_event_lists_each_once() {
    let project = Project::start(1).await;
    send_numbered_events(&project, Action::MessagePost, 205).await;
    let (browser, mut positions) = (open_console(&project, &project.alice).await, BTreeSet::new());
    for (button, expected) in [("Oldest", "<0>"), ("Newer", "<150>"), ("Newer", "<204>")] {
        browser.click_button("paging", button).await;
        browser.wait_for_text("#timeline", expected).await;
        for position in list_properties(&browser, "#timeline button", "title").await {
            assert!(positions.insert(position.clone()), "{position} is repeated");
        }
    }
    let head = project.alice.get_head(project.realm).await.unwrap();
    assert_eq!(positions.len() as u64, head.event_count);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn click_selects_its_row_although_an_event_arrives() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    alice.post_message(*realm, *tasks, "first post").await.unwrap();
    let browser = open_console(&project, alice).await;
    browser.wait_for_text("#timeline", "first post").await;
    browser.press_mouse_button("#timeline button").await;
    alice.post_message(*realm, *tasks, "second post").await.unwrap();
    browser.wait_for_text("#timeline", "second post").await;
    browser.release_mouse_button().await;
    browser.wait_for_text("#content", "first post").await;
    browser.wait_for_text("#timeline :focus", "first post").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn redaction_in_a_closed_realm_hides_the_text() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, .. } = &project;
    let post = alice.post_message(*realm, *tasks, "a mistake").await.unwrap().event_id;
    alice.send(*realm, realm.get_root_circle(), Action::RealmClose, "").await.unwrap();
    let browser = open_console(&project, alice).await;
    browser.wait_for_text("#timeline", "a mistake").await;

    let message = MessageReference { author: alice.credential().identity(), post };
    alice.redact_message(*realm, *tasks, message).await.unwrap();

    let rows = browser.wait_for_text("#timeline", "[redacted]").await;
    assert!(!rows.contains("a mistake"), "{rows}");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn different_events_keys_circles_and_realms_are_distinguishable() {
    let project = Project::start(1).await;
    let Project { alice, realm, tasks, private, .. } = &project;
    for parent in [tasks, private] {
        alice.create_circle(*realm, *parent, "notes").await.unwrap();
    }
    alice.put_record(*realm, *tasks, "a  b", "todo", ExpectedVersion::Any).await.unwrap();
    let put = alice.put_record(*realm, *tasks, "a b", "todo", ExpectedVersion::Any).await.unwrap();
    alice
        .claim_record(*realm, *tasks, "a b", "todo", put.get_record_version(), HOUR)
        .await
        .unwrap();
    let post = alice.post_message(*realm, *tasks, "a mistake").await.unwrap().event_id;
    let message = MessageReference { author: alice.credential().identity(), post };
    alice.redact_message(*realm, *tasks, message).await.unwrap();
    alice.post_message(*realm, *tasks, "[redacted]").await.unwrap();
    alice.send(*realm, realm.get_root_circle(), Action::RealmClose, "").await.unwrap();

    let browser = open_console(&project, alice).await;
    let rows = browser.wait_for_text("#timeline", "realm.close").await;
    for (text, count) in [
        ("record.put", 2),
        ("claim until", 1),
        ("a b = todo", 2),
        ("a<U+0020><U+0020>b = todo", 1),
        ("shared/tasks/notes", 1),
        ("shared/private/notes", 1),
        ("[redacted]", 2),
    ] {
        assert_eq!(rows.matches(text).count(), count, "{text:?} in {rows}");
    }
    assert_eq!(
        list_properties(&browser, "#timeline .placeholder", "innerText").await,
        ["[redacted]"]
    );
    browser.wait_for_text("#realms", "shared [closed]").await;
    browser.wait_for_text("#stream-state", "this realm is closed").await;
}
