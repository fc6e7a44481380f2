//! The Rust agent that `docs/sdks.md` shows.

#[path = "../../../../../examples/responder.rs"]
mod responder;

use realmlog_protocol::Permission;

use super::{Project, get_text};
use crate::support::TIMEOUT;

#[tokio::test]
async fn example_agent_answers_and_matches_the_manual() {
    let source = include_str!("../../../../../examples/responder.rs");
    assert!(source.lines().count() <= 15);
    assert!(include_str!("../../../../../docs/sdks.md").contains(source));

    let project = Project::start(1).await;
    let Project { alice, bob, realm, tasks, .. } = &project;
    let actions = [Permission::Read, Permission::MessagePost];
    let agent = project.create_agent(bob, "responder", &actions).await;
    alice.post_message(*realm, *tasks, "uppercase hello").await.unwrap();
    let mut subscription = alice.subscribe(*realm, project.create_live_query(Some(*tasks)).await);
    tokio::select! {
        result = responder::answer_requests(&agent, "shared/tasks") => panic!("{result:?}"),
        answer = tokio::time::timeout(TIMEOUT, subscription.next_event()) => {
            assert_eq!(get_text(&answer.unwrap().unwrap()), "HELLO");
        }
    }
}
