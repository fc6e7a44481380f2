//! `realmlog events` and `realmlog tail`.

use anyhow::Result;
use clap::Args;
use jiff::tz::TimeZone;
use realmlog_client::{
    Client, DEFAULT_PAGE_ITEMS, EventOrder, EventQuery, EventView, SubscriptionItem,
    get_current_time,
};
use realmlog_protocol::{Action, Cursor, EventId, Permission, RealmId, Timestamp};
use serde_json::json;

use super::Session;
use super::grant::format_grants;
use super::input::parse_duration;
use crate::output::{
    escape_text, format_author, format_content, format_fields, format_name, format_table,
    format_time, shorten_id,
};

#[derive(Args)]
pub struct ListArguments {
    /// REALM for every circle that you may read, REALM/ for its root circle, or REALM/CIRCLE
    #[arg(value_name = "CIRCLE")]
    path: String,
    #[command(flatten)]
    selection: Selection,
    /// Show only this event, with its delegation chain
    #[arg(long, value_name = "EVENT_ID", conflicts_with = "Selection")]
    id: Option<EventId>,
}

#[derive(Args)]
struct Selection {
    /// List the newest events first
    #[arg(long)]
    newest: bool,
    /// The maximum number of events
    #[arg(long, default_value_t = DEFAULT_PAGE_ITEMS, value_name = "N")]
    limit: usize,
    /// Only events after this position, COMMIT.INDEX
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// Only events before this position
    #[arg(long, value_name = "CURSOR")]
    before: Option<Cursor>,
    /// Only events of this person and their agents: PERSON, or PERSON_ID@ORGANIZATION
    #[arg(long, value_name = "PERSON")]
    author: Option<String>,
    /// Only this type of action, such as message.post
    #[arg(long)]
    action: Option<Permission>,
    /// Only events from this time on: 2027-01-31T09:00:00Z, 2027-01-31 (UTC), or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// Only events before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Only this post, its edits and its redaction
    #[arg(long, value_name = "EVENT_ID", conflicts_with_all = ["author", "action", "since", "until"])]
    message: Option<EventId>,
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

/// Parses a time with an offset, a time or date in UTC, or a duration before now.
pub fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    if let Ok(age) = parse_duration(text) {
        return Ok(get_current_time().saturating_sub(age.as_millis() as u64));
    }
    let time =
        text.parse::<jiff::Timestamp>().or_else(|_| TimeZone::UTC.to_timestamp(text.parse()?));
    time.map(|time| time.as_millisecond().max(0) as u64)
        .map_err(|_| "expected a time such as 2027-01-31T09:00:00Z, a date, or an age such as 2h")
}

pub async fn list_events(arguments: ListArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let Selection { newest, limit, after, before, author, action, since, until, message } =
        arguments.selection;
    let (realm, query) = resolve_query(&client, &arguments.path, after).await?;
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
    let author = match author {
        Some(reference) => Some(client.resolve_person(&reference).await?),
        None => None,
    };
    let (order, option) =
        if newest { (EventOrder::Newest, "--before") } else { (EventOrder::Oldest, "--after") };
    let query = EventQuery { order, before, author, action, since, until, message, ..query };
    let page = client.collect_events(realm, &query, limit).await?;
    let table = format_table(
        ["CURSOR", "TIME", "AUTHOR", "ACTION", "DETAIL"],
        page.events.iter().map(format_columns),
    );
    let hint = page.has_more.then(|| format!("\nFor more events, pass {option} {}", page.cursor));
    session.output.print(&page, table + &hint.unwrap_or_default())
}

pub async fn follow_events(arguments: TailArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (realm, mut query) = resolve_query(&client, &arguments.path, arguments.after).await?;
    if query.after.is_none() && !arguments.from_start {
        query.after = Some(client.get_head(realm).await?.get_cursor());
    }
    let mut subscription = client.subscribe(realm, query);
    let (mut remaining_count, mut stale_reason) = (arguments.count.unwrap_or(u64::MAX), None);
    while remaining_count > 0 {
        match subscription.next_item().await? {
            SubscriptionItem::Event(event) => {
                session.output.print(&event, escape_text(&format_columns(&event).join("  ")))?;
                remaining_count -= 1;
            }
            SubscriptionItem::Progress(progress) if progress.stale_reason != stale_reason => {
                stale_reason = progress.stale_reason;
                let text = stale_reason
                    .map_or("the stream is current again".to_owned(), |reason| {
                        format!("warning: the stream may be stale: {reason}")
                    });
                session.output.print_notice(&json!({ "stale_reason": stale_reason }), text);
            }
            SubscriptionItem::Progress(_) => {}
        }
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
