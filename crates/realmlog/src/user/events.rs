//! `realmlog events` and `realmlog tail`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use realmlog_client::{
    AllRealmsItem, Client, DEFAULT_PAGE_ITEMS, EventOrder, EventPage, EventQuery, EventView,
    InRealm, MAX_PAGE_ITEMS, StaleReason, SubscriptionItem,
};
use realmlog_protocol::{Action, Cursor, EventId, Permission, RealmId, Timestamp};
use realmlog_tools::policies::format_policy;
use realmlog_tools::queries::{parse_time, resolve_author, resolve_query};
use serde_json::json;

use super::Session;
use super::cursor_file::CursorFile;
use super::grant::format_grants;
use super::listing::ListingPrinter;
use crate::output::{
    escape_text, format_author, format_content, format_fields, format_name, format_time, shorten_id,
};

#[derive(Args)]
pub struct ListArguments {
    /// REALM for every circle that you may read, REALM/ for its root circle, or REALM/CIRCLE
    #[arg(value_name = "CIRCLE")]
    path: String,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    filter: ActionAndTimeFilter,
    /// Show only this event, with its delegation chain
    #[arg(long, value_name = "EVENT_ID", conflicts_with_all = ["Selection", "ActionAndTimeFilter"])]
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
    /// Only events of this person and their agents: PERSON, or PERSON_ID@ORGANIZATION as the events show it
    #[arg(long, value_name = "PERSON")]
    author: Option<String>,
    /// Only this post, its edits and its redaction
    #[arg(long, value_name = "EVENT_ID", conflicts_with_all = ["author", "ActionAndTimeFilter"])]
    message: Option<EventId>,
}

// The options that `events` and `audit events` share.
#[derive(Args)]
pub struct ActionAndTimeFilter {
    /// Only this type of action, such as message.post
    #[arg(long)]
    pub action: Option<Permission>,
    /// Only events from this time on: 2027-01-31T09:00:00Z, 2027-01-31 (UTC), or an age such as 2h
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub since: Option<Timestamp>,
    /// Only events before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub until: Option<Timestamp>,
}

#[derive(Args)]
pub struct TailArguments {
    /// REALM for every circle that you may read, REALM/ for its root circle, or REALM/CIRCLE
    #[arg(value_name = "CIRCLE", required_unless_present = "all")]
    path: Option<String>,
    /// Follow all your realms in one stream, also those that you join later
    #[arg(long, conflicts_with_all = ["path", "after"])]
    all: bool,
    /// With --all, resume from this file unless it is absent or empty, and keep the position in it
    #[arg(long, value_name = "FILE", conflicts_with = "path")]
    cursor_file: Option<PathBuf>,
    /// Start after this position, COMMIT.INDEX [default: the current head]
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// Start with the realm's first event
    #[arg(long, conflicts_with = "after")]
    from_start: bool,
    /// Exit after this many events, or after the rest of the last one's transaction
    #[arg(long, value_name = "N")]
    count: Option<u64>,
}

pub async fn list_events(arguments: ListArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let Selection { newest, limit, after, before, author, message } = arguments.selection;
    let ActionAndTimeFilter { action, since, until } = arguments.filter;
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
        Some(reference) => Some(resolve_author(&client, realm, &query, &reference).await?),
        None => None,
    };
    let (order, option) =
        if newest { (EventOrder::Newest, "--before") } else { (EventOrder::Oldest, "--after") };
    let mut query = EventQuery { order, before, author, action, since, until, message, ..query };
    let header = ["CURSOR", "TIME", "AUTHOR", "ACTION", "DETAIL"];
    let mut printer = ListingPrinter::new(session.output, "events", header);
    let (mut remaining_count, mut skipped_count) = (limit, 0);
    loop {
        query.limit = Some(remaining_count.min(MAX_PAGE_ITEMS));
        let page = client.list_events(realm, &query).await?;
        printer.print_items(&page.events, format_columns)?;
        remaining_count = remaining_count.saturating_sub(page.events.len());
        skipped_count += page.skipped_count;
        let Some(next_query) = query.continue_after(&page).filter(|_| remaining_count > 0) else {
            let hint =
                page.has_more.then(|| format!("For more events, pass {option} {}", page.cursor));
            let summary = EventPage { events: Vec::new(), skipped_count, ..page };
            return printer.finish_listing(&summary, hint);
        };
        query = next_query;
    }
}

pub async fn follow_events(arguments: TailArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let Some(path) = &arguments.path else {
        return follow_all_realms(&arguments, &client, session).await;
    };
    let (realm, mut query) = resolve_query(&client, path, arguments.after).await?;
    if query.after.is_none() && !arguments.from_start {
        query.after = Some(client.get_head(realm).await?.get_cursor());
    }
    let mut subscription = client.subscribe(realm, query);
    let (mut remaining_count, mut reasons) =
        (arguments.count.unwrap_or(u64::MAX), StaleReasons::default());
    while remaining_count > 0 {
        match subscription.next_item().await? {
            SubscriptionItem::Event(event) => {
                session.output.print(&event, escape_text(&format_columns(&event).join("  ")))?;
                remaining_count = reduce_count(remaining_count, &event);
            }
            SubscriptionItem::Progress(progress) => {
                reasons.report_change(None, progress.stale_reason, session)
            }
        }
    }
    Ok(())
}

/// Counts `event` for `--count`, which never ends inside a transaction.
fn reduce_count(remaining_count: u64, event: &EventView) -> u64 {
    (remaining_count - 1).max(event.has_more_operations().into())
}

async fn follow_all_realms(
    arguments: &TailArguments,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let path = arguments.cursor_file.as_deref();
    let mut cursor_file = CursorFile::open(path, arguments.from_start, client).await?;
    let mut subscription = client.subscribe_to_all_realms(cursor_file.get_cursors());
    let (mut remaining_count, mut reasons) =
        (arguments.count.unwrap_or(u64::MAX), StaleReasons::default());
    while remaining_count > 0 {
        match subscription.next_item().await? {
            AllRealmsItem::Event(event) => {
                let text = format!(
                    "{}  {}",
                    shorten_id(event.realm),
                    format_columns(&event.item).join("  ")
                );
                session.output.print(&event, escape_text(&text))?;
                cursor_file.set_cursor(event.realm, Some(event.item.cursor), &mut subscription);
                cursor_file.save_cursors_if_due()?;
                remaining_count = reduce_count(remaining_count, &event.item);
            }
            AllRealmsItem::Progress(InRealm { realm, item }) => {
                cursor_file.set_cursor(realm, item.cursor, &mut subscription);
                reasons.report_change(Some(realm), item.stale_reason, session)
            }
            AllRealmsItem::Heartbeat(reason) => {
                reasons.report_change(None, reason, session);
                cursor_file.save_subscription(&subscription, &[])?;
            }
        }
    }
    cursor_file.save_subscription(&subscription, &[])
}

/// The last stale reason of each realm, and under `None` that of the whole stream.
#[derive(Default)]
pub struct StaleReasons(BTreeMap<Option<RealmId>, Option<StaleReason>>);

impl StaleReasons {
    pub fn report_change(
        &mut self,
        realm: Option<RealmId>,
        reason: Option<StaleReason>,
        session: &Session,
    ) {
        if self.0.insert(realm, reason).flatten() != reason {
            let subject =
                realm.map_or("the stream".to_owned(), |id| format!("realm {}", shorten_id(id)));
            let text = reason.map_or(format!("{subject} is current again"), |reason| {
                format!("warning: {subject} may be stale: {reason}")
            });
            session.output.print_notice(&json!({ "realm": realm, "stale_reason": reason }), text);
        }
    }
}

/// `content` is the event's formatted content, and `key_text` a record's plaintext key.
pub fn describe_action(action: &Action, key_text: &Option<String>, content: String) -> String {
    match action {
        Action::MemberAdd { member, role } | Action::MemberSetRole { member, role } => {
            format!("{} as {role}", shorten_id(member.person))
        }
        Action::MemberRemove { member } => shorten_id(member.person),
        Action::OrganizationRemove { organization } => shorten_id(organization),
        Action::RealmTransfer(transfer) => format!("to {}", shorten_id(transfer.station)),
        Action::RealmUpgrade { rules_version } => format!("to rules version {rules_version}"),
        Action::RecordPut { key, .. } => format!("{} = {content}", format_name(key_text, key)),
        Action::RecordDelete { key, .. } | Action::RecordCheck { key, .. } => {
            format_name(key_text, key)
        }
        Action::RecordProtect { key, policy }
        | Action::RecordReserve { key, policy: Some(policy) } => {
            format!("{}: {}", shorten_id(key), format_policy(policy))
        }
        Action::RecordReserve { key, policy: None } => format!("{}: ended", shorten_id(key)),
        Action::CircleSetMaxHold { max_hold_ms } => format!("{max_hold_ms} ms"),
        _ => action
            .get_task()
            .map_or(content, |task| format!("{}, attempt {}", shorten_id(task.key), task.attempt)),
    }
}

pub fn format_columns(event: &EventView) -> [String; 5] {
    let content = format_content(&event.content, event.body_status);
    let detail = describe_action(&event.action, &event.key, content);
    let step = event
        .transaction
        .filter(|it| it.count > 1)
        .map(|it| format!(" ({}/{})", it.index + 1, it.count));
    [
        event.cursor.to_string(),
        format_time(event.timestamp),
        format_author(&event.author),
        event.action.get_name().to_owned() + &step.unwrap_or_default(),
        detail,
    ]
}
