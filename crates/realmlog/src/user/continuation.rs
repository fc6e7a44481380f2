//! `realmlog realm continue`, `realm compare` and `grant move`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use realmlog_client::files::save_bundle;
use realmlog_client::{
    AcceptanceQuery, Client, Continuation, CopyObstacle, CopyOptions, CopyStage, Credential,
    EventQuery, EventView, GrantQuery, NamedHeadStatus, RealmView, is_id_prefix, select_by_name,
    verify_grant,
};
use realmlog_protocol::{
    CircleId, Cursor, ErrorCode, GrantKind, Predecessor, RealmId, Role, Selection, SigningKey,
    limits, reject, require,
};
use serde_json::json;

use super::Session;
use super::events::format_columns;
use super::grant::save_renewal;
use crate::output::{escape_lines, escape_text, format_author, format_table, shorten_id};

/// A station that answers within this time is not gone.
const STATION_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SHOWN_EVENTS: usize = 100;

#[derive(Args)]
pub struct ContinueArguments {
    /// The old realm's name, id or id prefix, or the id of its successor
    realm: String,
    /// The organization that orders a new successor [default: yours]
    #[arg(long, value_name = "ORGANIZATION")]
    station: Option<String>,
    /// Also add the persons of the old station's organization to a new successor
    #[arg(long)]
    keep_station_members: bool,
    /// Accept a successor that differs from the old realm, and copy circles that have changed since the named commit or lack values
    #[arg(long)]
    allow_differences: bool,
    /// Also copy the circles in which another member has a higher role
    #[arg(long)]
    ignore_roles: bool,
    /// Create a successor although the realm is open and its station answers
    #[arg(long)]
    force: bool,
    /// Continue a realm that is itself a successor, instead of resuming the copy to it
    #[arg(long)]
    new_successor: bool,
}

#[derive(Args)]
pub struct MoveArguments {
    /// The old realm or its accepted successor
    realm: String,
    /// Credential files of your agents, each of which gets a new key and grant
    #[arg(value_name = "FILE", required_unless_present = "output_directory")]
    files: Vec<PathBuf>,
    /// For each other live grant of your agents, write a bundle for `key install` to this directory
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

pub async fn continue_realm(
    arguments: ContinueArguments,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let successor = match find_realms(client, &arguments).await? {
        (_, Some(successor)) => successor,
        (view, None) => create_successor(&arguments, &view, client).await?,
    };
    let continuation = client.get_continuation(successor).await?;
    let is_creator = continuation.owner.get_identity() == client.credential().identity();
    // Nobody else copies a circle to a successor that they have not checked.
    if !is_creator {
        accept_realm(client, successor, arguments.allow_differences, session).await?;
    }
    let ContinueArguments { keep_station_members, allow_differences, ignore_roles, .. } = arguments;
    let options = CopyOptions { keep_station_members, allow_differences, ignore_roles };
    let report = client.copy_circles(successor, options).await.with_context(|| {
        format!("the copy to realm {successor} is incomplete; repeat the command to resume it")
    })?;
    let predecessor = continuation.predecessor.realm;
    if !is_id_prefix(&arguments.realm, successor)
        && client.get_realm(predecessor).await?.successor != Some(successor)
    {
        // Another owner can have created one meanwhile.
        select_successor(predecessor, &client.list_successors(predecessor).await?)?;
    }
    // `copy_circles` has checked a complete copy, which lacks erased values and the old station's persons.
    let circles = client.get_continuation(successor).await?.circles;
    let is_complete = circles.first().is_some_and(|root| root.stage == CopyStage::Complete);
    accept_realm(client, successor, allow_differences || is_complete, session).await?;
    let review = Review::read(client, successor).await?;
    let mut text = format!(
        "{}\ncopied {} circles and {} records",
        review.format_text(),
        report.copied_circle_count,
        report.copied_record_count
    );
    for (circle, obstacle) in &report.obstacles {
        text += &format!("\n{}: {}", review.format_path(circle), describe_obstacle(*obstacle));
    }
    let mut value = review.build_json();
    value["copied_circle_count"] = report.copied_circle_count.into();
    value["copied_record_count"] = report.copied_record_count.into();
    value["obstacles"] = json!(report.obstacles);
    session.output.print(&value, text)
}

/// Returns the realm that `reference` names, or the predecessor of a successor that it names, and
/// that realm's successor.
///
/// An open successor is continued in turn only with `new_successor`, so that a repeated command resumes.
async fn find_realms(
    client: &Client,
    arguments: &ContinueArguments,
) -> Result<(RealmView, Option<RealmId>)> {
    let reference = &arguments.realm;
    let views = client.find_realms(reference).await?;
    let view = select_by_name("realm", reference, views, |it| (it.id, it.name.as_deref()))?;
    if let Some(successor) = view.successor
        && !is_replaceable(client, successor).await?
    {
        return Ok((view, Some(successor)));
    }
    let successor = select_successor(view.id, &client.list_successors(view.id).await?)?;
    if successor.is_none()
        && let Some(Predecessor { realm, .. }) = view.settings.predecessor
        && !arguments.new_successor
        && client.find_continuation(view.id).await?.is_some()
    {
        // A closed successor has made way for its rival, if it has one.
        let successor = match view.settings.closed {
            true => select_successor(realm, &client.list_successors(realm).await?)?,
            false => Some(view.id),
        };
        if successor.is_some() {
            return Ok((client.get_realm(realm).await?, successor));
        }
    }
    Ok((view, successor))
}

/// Returns whether the acceptance of another realm can replace that of `successor`.
async fn is_replaceable(client: &Client, successor: RealmId) -> Result<bool> {
    match client.get_realm(successor).await {
        Err(error) if error.code() == ErrorCode::NotRealmMember => Ok(true),
        result => Ok(result.map(|view| view.settings.closed && view.successor.is_none())?),
    }
}

fn select_successor(realm: RealmId, successors: &[RealmId]) -> Result<Option<RealmId>> {
    require!(
        successors.len() <= 1,
        InvalidRequest,
        "realm {realm} has several successors: {}; agree on one, and run `realmlog realm continue` with its id",
        Vec::from_iter(successors.iter().map(RealmId::to_string)).join(", ")
    );
    Ok(successors.first().copied())
}

async fn is_station_answering(client: &Client, realm: RealmId) -> bool {
    matches!(tokio::time::timeout(STATION_TIMEOUT, client.get_station_head(realm)).await, Ok(Ok(_)))
}

async fn create_successor(
    arguments: &ContinueArguments,
    view: &RealmView,
    client: &Client,
) -> Result<RealmId> {
    let station = match &arguments.station {
        Some(reference) => client.resolve_organization(reference).await?,
        None => client.credential().organization_id(),
    };
    let is_ended = view.settings.closed
        || view.stop_reason.as_ref().is_some_and(|reason| reason.code != ErrorCode::ReplicaBehind);
    require!(
        is_ended
            || view.role != Role::Owner
            || !is_station_answering(client, view.id).await
            || arguments.force,
        InvalidRequest,
        "the station of realm {} answers; transfer the realm, close it first, or pass --force",
        view.id
    );
    Ok(client.begin_continuation(view.id, station).await?)
}

fn describe_obstacle(obstacle: CopyObstacle) -> &'static str {
    match obstacle {
        CopyObstacle::OtherCopier => {
            "its copy is not complete yet, or you are no longer a member of it"
        }
        CopyObstacle::MissingParent => "you are in no copy of its parent",
        CopyObstacle::LowerRole => "a member with a higher role copies it, or pass --ignore-roles",
        CopyObstacle::NotParentAdmin => "you need the admin role in the copy of its parent",
        CopyObstacle::Changed => {
            "it may have changed since the named commit; --allow-differences copies its present state"
        }
        CopyObstacle::DividedTransaction => {
            "its copy would have only a part of a transaction after the named commit; have an owner close both realms, and continue the old one again by its id"
        }
        CopyObstacle::InvalidName => "its name is lost, or is invalid for a new circle",
    }
}

/// Accepts `realm`. If it is a successor whose acceptance is refused, first prints how it differs.
pub async fn accept_realm(
    client: &Client,
    realm: RealmId,
    allow_differences: bool,
    session: &Session,
) -> Result<RealmView> {
    let result = client.submit_acceptance(realm, AcceptanceQuery { allow_differences }).await;
    if result.as_ref().is_err_and(|error| !error.is_retryable())
        && let Ok(review) = Review::read(client, realm).await
    {
        session.output.print(&review.build_json(), review.format_text())?;
    }
    Ok(result?)
}

pub async fn compare_realms(reference: &str, client: &Client, session: &Session) -> Result<()> {
    let review = Review::read(client, client.find_invitation(reference).await?.id).await?;
    session.output.print(&review.build_json(), review.format_text())
}

/// What a member sees before they accept a successor.
pub struct Review {
    successor: RealmId,
    continuation: Continuation,
    paths: BTreeMap<CircleId, String>,
    omitted_events: Vec<EventView>,
    has_more_omitted_events: bool,
    /// The position from which `realmlog events` lists the omitted events.
    named_cursor: Cursor,
}

impl Review {
    pub async fn read(client: &Client, successor: RealmId) -> Result<Self> {
        let continuation = client.get_continuation(successor).await?;
        let (named, head) = (continuation.predecessor, continuation.predecessor_head);
        let mut paths = BTreeMap::<_, String>::new();
        for view in client.list_circles(named.realm).await?.circles {
            let name = escape_text(&view.name.unwrap_or_else(|| shorten_id(view.id)));
            let parent_path = view.parent.and_then(|parent| paths.get(&parent));
            paths.insert(view.id, parent_path.map_or(name.clone(), |it| format!("{it}/{name}")));
        }
        let named_cursor = Cursor {
            commit_number: head.generation.encode_commit(named.commit_number),
            entry_index: limits::MAX_ENTRIES_PER_COMMIT as u32 - 1,
        };
        let (mut omitted_events, mut has_more_omitted_events) = (Vec::new(), false);
        if continuation.omitted_commit_count > 0 {
            let query = EventQuery { after: Some(named_cursor), ..EventQuery::default() };
            let mut query = Some(EventQuery { limit: Some(MAX_SHOWN_EVENTS), ..query });
            while let Some(page_query) = query.filter(|_| omitted_events.len() < MAX_SHOWN_EVENTS) {
                let page = match client.list_events(named.realm, &page_query).await {
                    // The next event's body can be lost with the station.
                    Err(error) if error.code() == ErrorCode::ReplicaBehind => break,
                    result => result?,
                };
                query = page_query.continue_after(&page);
                omitted_events.extend(page.events);
            }
            has_more_omitted_events = query.is_some();
        }
        Ok(Self {
            successor,
            continuation,
            paths,
            omitted_events,
            has_more_omitted_events,
            named_cursor,
        })
    }

    pub fn build_json(&self) -> serde_json::Value {
        json!({
            "realm": self.successor,
            "continuation": self.continuation,
            "omitted_events": self.omitted_events,
            "has_more_omitted_events": self.has_more_omitted_events,
        })
    }

    fn format_path(&self, circle: &CircleId) -> String {
        self.paths.get(circle).cloned().unwrap_or_else(|| shorten_id(circle))
    }

    pub fn format_text(&self) -> String {
        let Continuation { predecessor: named, predecessor_head, owner, .. } = &self.continuation;
        let mut lines = vec![
            format!(
                "realm {} continues realm {} from commit {}",
                self.successor, named.realm, named.commit_number
            ),
            format!(
                "its creator {} is {} owner at your latest commit, {}",
                escape_text(&format_author(owner)),
                if self.continuation.is_owner_valid { "an" } else { "no" },
                predecessor_head.commit_number
            ),
        ];
        lines.extend(match self.continuation.named_head_status {
            NamedHeadStatus::Verified => None,
            NamedHeadStatus::Missing => Some("your node does not have the named commit".into()),
            NamedHeadStatus::Conflicting => Some("your node has another history".into()),
        });
        if let count @ 1.. = self.continuation.omitted_commit_count {
            lines.push(format!("it omits {count} commits, of which you may read these events:"));
            let header = ["CURSOR", "TIME", "AUTHOR", "ACTION", "DETAIL"];
            lines.push(format_table(header, self.omitted_events.iter().map(format_columns)));
            lines.extend(self.has_more_omitted_events.then(|| {
                format!(
                    "For all, run `realmlog events {} --after {}`",
                    named.realm, self.named_cursor
                )
            }));
        }
        for circle in &self.continuation.circles {
            let path = self.format_path(&circle.original);
            let Some(differences) = &circle.differences else {
                lines.push(match &circle.copier {
                    Some(copier) => {
                        format!("{path}: you cannot read the copy by {}", format_author(copier))
                    }
                    None => format!("{path}: not copied; a member runs `realmlog realm continue`"),
                });
                continue;
            };
            let counts = [
                (differences.changed_record_count, "records are absent or have another value"),
                (differences.changed_policy_count, "keys have another policy"),
                (differences.added_record_count, "records are new"),
            ];
            let counts = counts.into_iter().filter(|(count, _)| *count > 0);
            lines.extend(counts.map(|(count, text)| format!("{path}: {count} {text}")));
            lines.extend(differences.changed_members.iter().map(|change| {
                let [before, after] = [change.original_role, change.role]
                    .map(|role| role.map_or("no member", Role::as_str));
                format!("{path}: {} was {before}, and is {after}", format_author(&change.member))
            }));
        }
        escape_lines(&lines.join("\n"))
    }
}

/// Issues a grant with the same identity, actions and expiry for each grant that lists the old realm.
pub async fn move_grants(arguments: MoveArguments, session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let view = client.get_realm(client.resolve_realm(&arguments.realm).await?).await?;
    let successor = view.successor.unwrap_or(view.id);
    let continuation = client.get_continuation(successor).await?;
    let predecessor = continuation.predecessor.realm;
    require!(
        client.get_realm(predecessor).await?.successor == Some(successor),
        InvalidRequest,
        "you have not accepted realm {successor} as the successor of realm {predecessor}"
    );
    let query = GrantQuery { kind: Some(GrantKind::Agent), ..GrantQuery::default() };
    let mut views = client.list_grants(query).await?;
    views.retain(|view| client.create_renewal(&view.grant, view.grant.subject_key).is_ok());
    let mut targets = BTreeMap::new();
    for path in &arguments.files {
        let credential = Credential::load(path)?;
        let id = credential.grant_id();
        verify_grant(credential.bundle(), id)?;
        views.iter().find(|view| view.id == id).ok_or_else(|| {
            reject!(InvalidRequest, "{} holds no live grant of one of your agents", path.display())
        })?;
        targets.insert(id, (path.clone(), credential));
    }
    let (mut results, mut lines) = (Vec::new(), Vec::new());
    for view in views {
        let (grant, target) = (&view.grant, targets.get(&view.id));
        let bundle_path = arguments.output_directory.as_ref();
        let bundle_path = bundle_path.map(|it| it.join(format!("{}.bundle", grant.subject_key)));
        let Some(path) = target.map(|(path, _)| path.clone()).or(bundle_path) else { continue };
        let name = escape_text(view.name.as_deref().unwrap_or_default());
        let scope = continuation.extend_scope(successor, &grant.scope);
        if let Selection::Only(items) = &scope.circles {
            let mut circles = continuation.circles.iter().filter(|circle| circle.copy.is_none());
            if circles.any(|circle| items.iter().any(|item| item.circle == circle.original)) {
                lines.push(format!("{name}: a circle has no copy yet; repeat this once it has"));
            }
        }
        if scope == grant.scope {
            continue;
        }
        let key = SigningKey::generate();
        let subject_key = if target.is_some() { key.public_key() } else { grant.subject_key };
        let request = client.create_renewal(grant, subject_key)?.with_scope(scope);
        let bundle = client.issue_grants(vec![request]).await?.swap_remove(0);
        match target {
            Some((_, previous)) => {
                let credential = Credential::new(key, bundle)?;
                save_renewal(&credential.with_lifetime(previous.find_lifetime()), &path)?;
            }
            None => {
                std::fs::create_dir_all(path.parent().expect("it is in `output_directory`"))?;
                save_bundle(&path, &bundle)?;
            }
        }
        lines.push(format!("{name}: wrote {}", path.display()));
        results.push(json!({ "name": view.name, "previous_grant_id": view.id, "path": path }));
    }
    lines.push(format!("moved {} grants to realm {successor}", results.len()));
    session.output.print(&json!({ "realm": successor, "grants": results }), lines.join("\n"))
}
