//! The web console in a real browser.

use realmlog_protocol::{ExpectedVersion, MessageReference, Permission};

use super::Project;
use super::browser::Browser;

const MARKUP: &str = "<img src=x onerror=\"document.title='injected'\"><b>&amp;</b>";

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
    browser.click_button("circles", "tasks").await;
    let timeline = browser.wait_for_text("#timeline", &format!("{MARKUP} = {MARKUP}")).await;
    assert!(timeline.contains(&format!("result {MARKUP}")) && !timeline.contains("budget figures"));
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
    assert!(page.contains("grant_revoked") && !page.contains("result"));
}
