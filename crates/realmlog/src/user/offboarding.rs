//! `realmlog person offboard`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use realmlog_client::files::read_json_file;
use realmlog_client::{CircleReference, Client, Credential, GrantView, get_home_directory};
use realmlog_protocol::{
    ControlAction, ErrorCode, Grant, GrantId, Identity, OrganizationId, PersonId, Rejection,
    SigningKey, require,
};
use realmlog_tools::offboarding::{
    Departure, RealmOutcome, RealmPlan, is_temporary_grant, offboard_realms, restrict_request,
};
use serde_json::json;

use super::Session;
use super::grant::{load_root_key, revoke_grants, submit_grant};
use super::person::{create_renewal, list_person_grants};
use super::realm::format_organization;
use crate::output::create_progress_bar;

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
            let departure = async {
                let (_, bundle) = submit_grant(restrict_request(request), root_key, session).await?;
                let person = Client::new(session.create_connection()?, Credential::new(key, bundle)?);
                let progress = create_progress_bar(0);
                let report_progress = |realm_count| { progress.set_length(realm_count as u64); progress.inc(1); };
                anyhow::Ok(offboard_realms(&person, plan, report_progress).await?)
            };
            let (departure, commit) = departure.await.with_context(|| {
                format!("the keys are revoked; {}", format_repetition_hint(grant.person))
            })?;
            if wait {
                report.wait_for_later_revocation(client, &commit).await;
            }
            is_complete = !plan.keep_memberships && departure.is_complete();
            let Departure { outcomes, list, former_holds } = departure;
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
