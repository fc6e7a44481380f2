//! `realmlog events` and `realmlog tail`.

use anyhow::Result;
use clap::Args;
use realmlog_client::{
    Client, DEFAULT_PAGE_ITEMS, EventPage, EventQuery, EventView, MAX_PAGE_ITEMS,
};
use realmlog_protocol::{Action, Cursor, EventId, RealmId};

use super::Session;
use super::grant::format_grants;
use crate::output::{
    escape_text, format_author, format_content, format_fields, format_name, format_table,
    format_time, shorten_id,
};

#[derive(Args)]
pub struct ListArguments {
    /// REALM for every circle that you may read, REALM/ for its root circle, or REALM/CIRCLE
    #[arg(value_name = "CIRCLE")]
    path: String,
    /// Start after this position, COMMIT.INDEX
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// The maximum number of events
    #[arg(long, default_value_t = DEFAULT_PAGE_ITEMS, value_name = "N")]
    limit: usize,
    /// Show only this event, with its delegation chain
    #[arg(long, value_name = "EVENT_ID", conflicts_with_all = ["after", "limit"])]
    id: Option<EventId>,
}

#[derive(Args)]
pub struct TailArguments {
    /// REALM for every circle that you may read, REALM/ for its root circle, or REALM/CIRCLE
    #[arg(value_name = "CIRCLE")]
    path: String,
    /// Start after this position, COMMIT.INDEX [default: the current head]
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// Start with the realm's first event
    #[arg(long, conflicts_with = "after")]
    from_start: bool,
    /// Exit after this many events
    #[arg(long, value_name = "N")]
    count: Option<u64>,
}

/// Resolves `path` to a query. A path without `/` selects every circle.
pub async fn resolve_query(
    client: &Client,
    path: &str,
    after: Option<Cursor>,
) -> Result<(RealmId, EventQuery)> {
    let (realm, circle) = client.resolve_circle(path).await?;
    Ok((
        realm,
        EventQuery { after, circle: path.contains('/').then_some(circle), ..EventQuery::default() },
    ))
}

/// Joins pages until there are `limit` events or the log ends.
pub async fn read_events(
    client: &Client,
    realm: RealmId,
    query: EventQuery,
    limit: usize,
) -> Result<EventPage> {
    let read_page = async |after, limit: usize| {
        client
            .list_events(
                realm,
                &EventQuery { after, limit: Some(limit.min(MAX_PAGE_ITEMS)), ..query },
            )
            .await
    };
    let mut result = read_page(query.after, limit).await?;
    while result.has_more && result.events.len() < limit {
        let mut page = read_page(Some(result.cursor), limit - result.events.len()).await?;
        result.events.append(&mut page.events);
        result = EventPage {
            events: result.events,
            skipped_count: result.skipped_count + page.skipped_count,
            ..page
        };
    }
    Ok(result)
}

pub async fn list_events(arguments: ListArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (realm, query) = resolve_query(&client, &arguments.path, arguments.after).await?;
    if let Some(event_id) = arguments.id {
        let detail = client.get_event(realm, event_id).await?;
        let fields = format_fields(
            ["cursor", "time", "author", "action", "detail"]
                .into_iter()
                .zip(format_columns(&detail.event)),
        );
        return session
            .output
            .print(&detail, format!("{fields}\n\n{}", format_grants(&detail.chain)));
    }
    let page = read_events(&client, realm, query, arguments.limit).await?;
    let table = format_table(
        ["CURSOR", "TIME", "AUTHOR", "ACTION", "DETAIL"],
        page.events.iter().map(format_columns),
    );
    let hint =
        page.has_more.then(|| format!("\nThere are more events: pass --after {}", page.cursor));
    session.output.print(&page, table + &hint.unwrap_or_default())
}

pub async fn follow_events(arguments: TailArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (realm, mut query) = resolve_query(&client, &arguments.path, arguments.after).await?;
    if query.after.is_none() && !arguments.from_start {
        query.after = Some(client.get_head(realm).await?.get_cursor());
    }
    let mut subscription = client.subscribe(realm, query);
    for _ in 0..arguments.count.unwrap_or(u64::MAX) {
        let event = subscription.next_event().await?;
        session.output.print(&event, escape_text(&format_columns(&event).join("  ")))?;
    }
    Ok(())
}

fn format_columns(event: &EventView) -> [String; 5] {
    let content = format_content(&event.content, event.body_status);
    let detail = match &event.action {
        Action::MemberAdd { member, role } | Action::MemberSetRole { member, role } => {
            format!("{} as {role}", shorten_id(member.person))
        }
        Action::MemberRemove { member } => shorten_id(member.person),
        Action::OrganizationRemove { organization } => shorten_id(organization),
        Action::RealmTransfer(transfer) => format!("to {}", shorten_id(transfer.station)),
        Action::RealmUpgrade { rules_version } => format!("to rules version {rules_version}"),
        Action::RecordPut { key, .. } => format!("{} = {content}", format_name(&event.key, key)),
        Action::RecordDelete { key, .. } => format_name(&event.key, key),
        _ => content,
    };
    [
        event.cursor.to_string(),
        format_time(event.timestamp),
        format_author(&event.author),
        event.action.get_permission().to_string(),
        detail,
    ]
}
