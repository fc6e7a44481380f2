//! `realmlog person offboard`.
//!
//! Only a person or a realm's admin can end a membership. The command therefore binds a temporary
//! key to the person, which exists only in memory, and releases their holds and leaves each realm with it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::{StreamExt, stream};
use realmlog_client::files::read_json_file;
use realmlog_client::{
    CircleReference, Client, Credential, GrantRequest, GrantView, RealmList, get_current_time,
    get_home_directory,
};
use realmlog_protocol::{
    Action, ControlAction, ErrorCode, Grant, GrantId, Identity, OrganizationId, PersonId, RealmId,
    Rejection, Scope, SigningKey, require,
};
use serde::Serialize;
use serde_json::json;

use super::Session;
use super::circle_succession::hand_over_circles;
use super::grant::{load_root_key, revoke_grants, submit_grant};
use super::holds::{HoldReleaser, HoldReport};
use super::person::{create_renewal, list_person_grants};
use super::realm::format_organization;
use crate::output::create_progress_bar;

const TEMPORARY_KEY_LIFETIME: Duration = Duration::from_secs(60 * 60);
const MAX_CONCURRENT_REALMS: usize = 64;

#[derive(Args)]
pub struct Arguments {
    /// The person's name or id
    person: String,
    /// Also wait until the other organizations' stations have stored the revocation
    #[arg(long)]
    wait: bool,
    /// Only revoke the keys and release the holds, so that `person rotate-key` can later restore all access
    #[arg(long, conflicts_with = "new_owner")]
    keep_memberships: bool,
    /// Make this person an owner of each realm that would otherwise have none
    #[arg(long, value_name = "PERSON")]
    new_owner: Option<String>,
    /// Sign with the root key, if you are not the administrator who enrolled the person
    #[arg(long, value_name = "FILE")]
    root_key: Option<PathBuf>,
}

#[derive(Clone, Copy)]
struct RealmPlan {
    new_owner: Option<Identity>,
    keep_memberships: bool,
}

/// The result of leaving one realm.
#[derive(Serialize)]
struct RealmOutcome {
    realm: RealmId,
    /// Why the person is still a member, or may have further holds.
    error: Option<Rejection>,
    #[serde(flatten)]
    holds: HoldReport,
}

/// What the temporary key has done and found.
struct Departure {
    outcomes: Vec<RealmOutcome>,
    list: RealmList,
    /// Where the person holds records in realms that they had left before.
    former_holds: Vec<CircleReference>,
}

/// Succeeds once the keys are revoked. The output names the memberships that remain.
pub async fn offboard_person(
    arguments: Arguments,
    client: &Client,
    session: &Session,
) -> Result<()> {
    let root_key = load_root_key(arguments.root_key.as_deref())?;
    let (grant, live_ids) = find_grant(client, &arguments.person).await?;
    let (grant, root_key) = (&grant, root_key.as_ref());
    let new_owner = match &arguments.new_owner {
        Some(reference) => Some(resolve_new_owner(client, reference, grant).await?),
        None => None,
    };
    let (person, wait) = (Some(grant.person), arguments.wait);
    let mut report =
        revoke_grants(&live_ids, person, ControlAction::Revoke, root_key, wait, session).await?;

    let (key, mut is_complete) = (SigningKey::generate(), false);
    match create_renewal(client, grant, key.public_key(), root_key) {
        Err(_) => report.lines.push(
            "memberships and holds remain: ending them needs --root-key, or the administrator who enrolled the person".to_owned(),
        ),
        Ok(request) => {
            let plan = RealmPlan { new_owner, keep_memberships: arguments.keep_memberships };
            let departure = offboard_realms(request, key, plan, root_key, session).await;
            let Departure { outcomes, list, former_holds } = departure.with_context(|| {
                format!("the keys are revoked; {}", format_repetition_hint(grant.person))
            })?;
            is_complete = !plan.keep_memberships && !list.is_incomplete && outcomes.iter().all(|outcome| outcome.error.is_none());
            report.lines.extend(outcomes.iter().flat_map(|outcome| format_outcome(outcome, plan)));
            report.value["realms"] = json!(outcomes);
            report.lines.extend(former_holds.iter().map(|CircleReference { realm, circle }| {
                format!("may still hold records of circle {circle} in realm {realm}, which they have left; an admin there can pass --override-hold")
            }));
            report.value["former_realm_holds"] = json!(former_holds);
            let stations = [list.unreachable_stations, list.lagging_stations].concat();
            if list.is_incomplete {
                report.lines.push(format_incomplete_list(client, &stations).await);
            }
            report.value["may_have_other_realms"] = json!(list.is_incomplete);
            report.value["unconfirmed_stations"] = json!(stations);
        }
    }
    if !is_complete {
        report.lines.push(format_repetition_hint(grant.person));
    }
    report.value["has_left_all_realms"] = json!(is_complete);
    report.print_report(session)
}

/// Returns a grant of the person, which may have ended, and the ids of their live ones.
async fn find_grant(client: &Client, reference: &str) -> Result<(Grant, Vec<GrantId>)> {
    let error = match list_person_grants(client, reference).await {
        Ok(views) => return Ok((views[0].grant.clone(), views.iter().map(|it| it.id).collect())),
        Err(error) => error,
    };
    let has_no_live_grant =
        error.downcast_ref::<Rejection>().is_some_and(|it| it.code == ErrorCode::NotFound);
    let Some(person) = reference.parse().ok().filter(|_| has_no_live_grant) else {
        return Err(error);
    };
    let view = match read_offboarding_file(person)? {
        Some(view) => view,
        None => client.find_last_person_grant(person).await?.ok_or(error)?,
    };
    Ok((view.grant, Vec::new()))
}

/// Returns a grant of `person` from the file in which versions up to 0.3.0 kept an unfinished
/// offboarding. A recovery may have lost the station's copy. All grants of a person name them alike.
fn read_offboarding_file(person: PersonId) -> Result<Option<GrantView>> {
    let path = get_home_directory()?.join(format!("offboarding/{person}.json"));
    let views: Vec<GrantView> = if path.exists() { read_json_file(&path)? } else { Vec::new() };
    Ok(views.into_iter().find(|view| view.grant.person == person))
}

/// Nobody can replace a sole owner who has no key. Only the own organization's keys can be checked.
async fn resolve_new_owner(client: &Client, reference: &str, leaver: &Grant) -> Result<Identity> {
    let owner = client.resolve_person(reference).await?;
    require!(
        owner != leaver.get_identity(),
        InvalidRequest,
        "--new-owner is the person to offboard"
    );
    if owner.organization == leaver.organization {
        let grants = client.list_person_grants(Some(owner.person)).await?;
        require!(
            grants.iter().any(|view| !is_temporary_grant(&view.grant)),
            NotFound,
            "--new-owner {reference:?} has no live grant in your organization; a person of another \
             organization is PERSON_ID@ORGANIZATION"
        );
    }
    Ok(owner)
}

/// Returns whether `grant` has the terms of a temporary key, which outlives an interrupted command.
pub fn is_temporary_grant(grant: &Grant) -> bool {
    grant.is_offboarding_key(get_current_time())
}

/// Gives `request` the terms of a temporary key.
fn restrict_request(mut request: GrantRequest) -> GrantRequest {
    request.terms.delegation_depth = None;
    request.with_scope(Scope::for_offboarding()).with_lifetime(TEMPORARY_KEY_LIFETIME)
}

/// Grants `key` as `request`, carries out `plan` in every open realm with it and revokes it.
async fn offboard_realms(
    request: GrantRequest,
    key: SigningKey,
    plan: RealmPlan,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<Departure> {
    let (grant_id, bundle) = submit_grant(restrict_request(request), root_key, session).await?;
    let person = &Client::new(session.create_connection()?, Credential::new(key, bundle)?);
    let list = list_final_realms(person).await?;
    let former_holds = person.list_former_realm_holds().await?;
    let open_views = list.realms.iter().filter(|view| !view.settings.closed);
    let realms = Vec::from_iter(open_views.map(|view| view.id));
    let progress = create_progress_bar(realms.len());
    let releaser = &HoldReleaser::new(person);
    let outcomes = stream::iter(realms).map(|realm| async move {
        let mut holds = HoldReport::default();
        let mut result = releaser.release_holds(realm, &mut holds).await;
        // After leaving, a repetition of the command could no longer release the holds.
        if !plan.keep_memberships && result.is_ok() {
            result = leave_realm(person, realm, plan.new_owner).await;
        }
        RealmOutcome { realm, error: result.err().map(|error| error.to_rejection()), holds }
    });
    let outcomes =
        outcomes.buffered(MAX_CONCURRENT_REALMS).inspect(|_| progress.inc(1)).collect().await;
    person.revoke_grant(grant_id).await?;
    Ok(Departure { outcomes, list, former_holds })
}

/// Lists the realms of `person` once the partners' stations have stored the revocation. Until then,
/// a `realm.create` that was admitted earlier can still commit there.
async fn list_final_realms(person: &Client) -> realmlog_client::Result<RealmList> {
    let list = person.get_current_realm_list().await?;
    let directory = person.list_organizations().await?;
    if list.is_incomplete || directory.len() < 2 {
        return Ok(list);
    }
    // The node delivers all its revocations, whatever the count.
    let mut stations = match person.wait_for_revocation(0).await {
        // Only a station without partners waits for its archive.
        Err(error) if error.code() == ErrorCode::StorageUnavailable => return Ok(list),
        result => result?.unreachable,
    };
    // A withdrawn partner never answers.
    stations.retain(|id| directory.iter().any(|organization| organization.id == *id));
    let mut list = person.get_current_realm_list().await?;
    stations.retain(|id| !list.unreachable_stations.contains(id));
    list.is_incomplete |= !stations.is_empty();
    list.unreachable_stations.extend(stations);
    Ok(list)
}

async fn leave_realm(
    person: &Client,
    realm: RealmId,
    new_owner: Option<Identity>,
) -> realmlog_client::Result<()> {
    let send_departure =
        async || person.send(realm, realm.get_root_circle(), Action::MemberLeave, "").await;
    let leave = async {
        hand_over_circles(person, realm, new_owner).await?;
        match send_departure().await {
            // Another owner or admin has left since the handover.
            Err(error) if error.code() == ErrorCode::LastOwner && new_owner.is_some() => {
                person.get_station_head(realm).await?;
                hand_over_circles(person, realm, new_owner).await?;
                send_departure().await
            }
            result => result,
        }
    };
    match leave.await {
        // The list came from a node that had not yet applied an earlier removal.
        Err(error) if error.code() == ErrorCode::NotRealmMember => Ok(()),
        result => result.map(drop),
    }
}

fn format_outcome(
    RealmOutcome { realm, error, holds }: &RealmOutcome,
    plan: RealmPlan,
) -> Vec<String> {
    let mut lines = Vec::from_iter(holds.remaining_holds.iter().map(|hold| {
        let subject = match &hold.key {
            Some(key) => format!("still holds record {key:?}"),
            None => "may still hold records".to_owned(),
        };
        let (circle, code) = (hold.circle, hold.error.code);
        format!("{subject} of circle {circle} ({code}); an admin there can pass --override-hold")
    }));
    if holds.released_hold_count > 0 {
        lines.push(format!("released {} holds in realm {realm}", holds.released_hold_count));
    }
    lines.push(match error {
        None if plan.keep_memberships => return lines,
        None => format!("left realm {realm}"),
        Some(error) if error.code == ErrorCode::LastOwner => {
            format!("remains the only owner of realm {realm} or of circles in it ({}); add --new-owner PERSON", error.message)
        }
        Some(error) if error.code == ErrorCode::UnknownOutcome => {
            format!("may remain in realm {realm}: {error}")
        }
        Some(error) => format!("remains in realm {realm}: {error}"),
    });
    lines
}

async fn format_incomplete_list(client: &Client, stations: &[OrganizationId]) -> String {
    if stations.is_empty() {
        return "may remain in other realms: the node cannot list all of them yet".to_owned();
    }
    // Without the directory, the message has ids instead of names.
    let directory = client.list_organizations().await.unwrap_or_default();
    let names = Vec::from_iter(stations.iter().map(|id| format_organization(&directory, *id)));
    format!("may remain in other realms: the node lacks the current heads of {}", names.join(", "))
}

fn format_repetition_hint(person: PersonId) -> String {
    format!("to end the remaining memberships, run: realmlog person offboard {person}")
}
