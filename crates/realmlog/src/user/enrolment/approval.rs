//! `realmlog enrolment approve`, which issues grants and then publishes them.
//!
//! An earlier run may have ended between those steps. Its persons must not be enrolled again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{Client, EnrolmentApproval, GrantRequest};
use realmlog_protocol::{ErrorCode, EvidenceBundle, Grant, PersonId, Rejection, reject, require};
use serde_json::json;

use super::roster::{
    ApprovalAttempt, Roster, RosterEntry, Status, fetch_person_grants, fetch_persons_by_name,
};
use crate::user::Session;

const MAX_CONCURRENT_GRANTS: usize = 16;

pub async fn approve_enrolments(emails: &[String], session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let mut roster = Roster::load_for_update(&client)?;
    let mut statuses = roster.fetch_statuses(&client).await?;
    let emails = Vec::from_iter(emails.iter().map(|email| email.to_lowercase()));
    for email in &emails {
        require!(
            statuses.get(email).is_some_and(|status| status.get_public_key().is_some()),
            NotFound,
            "{email:?} has not redeemed a code"
        );
    }
    statuses.retain(|email, _| emails.is_empty() || emails.contains(email));

    let (issuer, live_grants) = (client.credential(), fetch_person_grants(&client).await?);
    let enrolled_persons = fetch_persons_by_name(&client).await?;
    roster.record_persons(&enrolled_persons)?;
    let (mut requests, mut skipped) = (BTreeMap::new(), BTreeMap::new());
    for (email, entry) in &mut roster.entries {
        let Some(Status::Redeemed(key)) = statuses.get(email) else { continue };
        let request = entry.create_grant_request(*key);
        let grant =
            Grant::new(issuer.organization_id(), Some(issuer.grant()), request.terms.clone());
        let other_person = entry.enrolled_person.filter(|person| *person != grant.person);
        let name_conflict = other_person.map(|person| match enrolled_persons.contains_key(email) {
            true => reject!(InvalidRequest, "{email:?} is already enrolled as person {person}"),
            false => describe_revocation(email),
        });
        let live_grant = live_grants.get(&grant.name_hash);
        if let Some(attempt) = entry.approval_attempt
            && entry.enrolled_person.is_some_and(|person| person != attempt.person)
            && live_grant.is_some()
            && !entry.is_grant_confirmed
        {
            revoke_duplicate_grants(&client, attempt.person, &grant).await?;
            skipped.insert(email.clone(), describe_duplicate(email));
            continue;
        }
        let conflict = find_conflict(&client, entry, &grant, live_grant).await?;
        match conflict.or(name_conflict) {
            Some(reason) => _ = skipped.insert(email.clone(), reason),
            None => {
                // Release 0.2.0 records no attempt, and may have published its grant.
                entry.is_grant_confirmed |=
                    live_grant.is_some() && entry.approval_attempt.is_none();
                entry.approval_attempt =
                    Some(ApprovalAttempt { grant_id: grant.compute_id(), person: grant.person });
                requests.insert(email.clone(), request);
            }
        }
    }
    if !requests.is_empty() {
        roster.save()?;
    }

    let bundles = issue_unrevoked_grants(&client, requests.values().cloned().collect()).await?;
    let duplicates = find_duplicate_persons(&client).await?;
    let (mut approved, mut approvals) = (Vec::new(), Vec::new());
    for (email, bundle) in requests.into_keys().zip(bundles) {
        let Some(bundle) = bundle else {
            skipped.insert(email.clone(), describe_revocation(&email));
            continue;
        };
        // Of two concurrent approvals, at least the later one sees the other's grant here.
        let grant = bundle.list_grants().next_back();
        if let Some(grant) = grant.filter(|grant| duplicates.contains(&grant.person)) {
            // An earlier run may have published a confirmed grant, which is then in use.
            if !(live_grants.contains_key(&grant.name_hash)
                && roster.entries[&email].is_grant_confirmed)
            {
                revoke_duplicate_grants(&client, grant.person, grant).await?;
            }
            skipped.insert(email.clone(), describe_duplicate(&email));
            continue;
        }
        let (id, evidence_id) =
            (roster.entries[&email].code.derive_id(), bundle.compute_id().unwrap_or_default());
        approvals.push(EnrolmentApproval { id, evidence_id });
        roster.entries.entry(email.clone()).and_modify(|entry| entry.is_grant_confirmed = true);
        approved.push(email);
    }
    if !approved.is_empty() {
        roster.save()?;
    }
    client.approve_enrolments(&approvals).await?;

    let mut lines = vec![format!("approved {} people", approved.len())];
    lines.extend(skipped.values().map(|reason| format!("skipped: {}", reason.message)));
    let mut value = json!({ "approved": approved });
    if !skipped.is_empty() {
        value["skipped"] = json!(skipped);
    }
    session.output.print(&value, lines.join("\n"))?;
    match skipped.into_values().next() {
        Some(reason) if !emails.is_empty() => Err(reason.into()),
        _ => Ok(()),
    }
}

/// Returns the persons with a live grant whose name another such person has, ignoring case.
async fn find_duplicate_persons(client: &Client) -> Result<BTreeSet<PersonId>> {
    let mut persons_by_name = BTreeMap::<_, BTreeSet<_>>::new();
    for view in client.list_person_grants(None).await? {
        let Some(name) = view.name else { continue };
        persons_by_name.entry(name.to_lowercase()).or_default().insert(view.grant.person);
    }
    Ok(persons_by_name.into_values().filter(|persons| persons.len() > 1).flatten().collect())
}

/// Revokes the grants that approvals of one roster entry have issued to `person`. They have the nonce
/// and key of `grant`, and one id for each administrator's grant under which an approval ran.
async fn revoke_duplicate_grants(client: &Client, person: PersonId, grant: &Grant) -> Result<()> {
    for view in client.list_person_grants(Some(person)).await? {
        if (view.grant.nonce, view.grant.subject_key) == (grant.nonce, grant.subject_key) {
            client.revoke_grant(view.id).await?;
        }
    }
    Ok(())
}

/// Returns why `grant` must not be issued for `entry`, whose name `live_grant` has.
async fn find_conflict(
    client: &Client,
    entry: &RosterEntry,
    grant: &Grant,
    live_grant: Option<&Grant>,
) -> Result<Option<Rejection>> {
    let email = &entry.person.email;
    if let Some(&Grant { person, subject_key, .. }) = live_grant {
        return Ok(((person, subject_key) != (grant.person, grant.subject_key)).then(|| {
            reject!(
                InvalidRequest,
                "an interrupted approval has enrolled {email:?} as person {person}; unless their key was replaced, its administrator can repeat it"
            )
        }));
    }
    let Some(attempt) = entry.approval_attempt else { return Ok(None) };
    // A recovery can return the revocation of a grant that it has lost, which refuses only that id.
    let has_lost_grant = entry.is_grant_confirmed && attempt.grant_id != grant.compute_id();
    match client.find_last_person_grant(attempt.person).await {
        // An earlier release lacks the route.
        Err(error) if error.code() == ErrorCode::NotFound => Ok(None),
        Ok(None) if has_lost_grant => Ok(Some(reject!(
            InvalidRequest,
            "a recovery has lost the approval of {email:?}; its administrator can repeat it, or else run `realmlog enrolment remove` and import them"
        ))),
        result => Ok(result?.map(|_| describe_revocation(email))),
    }
}

/// Returns the bundle of each request, or `None` if that grant has been issued and revoked before.
async fn issue_unrevoked_grants(
    client: &Client,
    requests: Vec<GrantRequest>,
) -> Result<Vec<Option<EvidenceBundle>>> {
    match client.issue_grants(requests.clone()).await {
        // The administrator's own revocation has that code too.
        Err(error) if error.code() == ErrorCode::GrantRevoked => client.get_own_chain().await?,
        result => return Ok(result?.into_iter().map(Some).collect()),
    };
    let issue_grant = async |request| match client.issue_grants(vec![request]).await {
        Err(error) if error.code() == ErrorCode::GrantRevoked => Ok(None),
        result => anyhow::Ok(result?.pop()),
    };
    stream::iter(requests).map(issue_grant).buffered(MAX_CONCURRENT_GRANTS).try_collect().await
}

fn describe_duplicate(email: &str) -> Rejection {
    reject!(InvalidRequest, "{email:?} is already enrolled as another person")
}

fn describe_revocation(email: &str) -> Rejection {
    let remedy = "to enrol them again, run `realmlog enrolment remove` and import them";
    reject!(GrantRevoked, "the grant of {email:?} has been revoked; {remedy}")
}
