use realmlog_client::{Client, EventQuery, Result};

pub async fn answer_requests(client: &Client, path: &str) -> Result<()> {
    let (realm, circle) = client.resolve_circle(path).await?;
    let query = EventQuery { circle: Some(circle), ..EventQuery::default() };
    let mut subscription = client.subscribe(realm, query);
    loop {
        let Some(content) = subscription.next_event().await?.content else { continue };
        if let Some(text) = content.strip_prefix(b"uppercase ") {
            client.post_message(realm, circle, text.to_ascii_uppercase()).await?;
        }
    }
}
