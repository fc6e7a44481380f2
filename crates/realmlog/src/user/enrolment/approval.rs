//! `realmlog enrolment approve`, which reserves addresses, issues grants and then publishes them.
//!
//! The roster reserves an address for one person id, so concurrent and repeated approvals enrol one
//! person. The station refuses that person's grant once they are offboarded.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{
    Client, EnrolmentApproval, GrantQuery, GrantRequest, RosterAction, RosterChange,
};
use realmlog_protocol::{
    ErrorCode, EvidenceBundle, Grant, GrantKind, PublicKey, Rejection, reject, require,
};
use serde_json::json;

use super::progress::{Progress, Status, fetch_progress, fetch_views};
use super::roster::Roster;
use crate::user::Session;

const MAX_CONCURRENT_GRANTS: usize = 16;
const REMEDY: &str = "to enrol them again, run `realmlog enrolment remove` and import them";

/// The grant that approves a redeemed code.
struct Candidate {
    email: String,
    code_id: PublicKey,
    request: GrantRequest,
    grant: Grant,
}

pub async fn approve_enrolments(emails: &[String], session: &Session) -> Result<()> {
    let client = session.create_client()?;
    let (mut roster, issuer) = (Roster::load(&client).await?, client.credential());
    let selected_emails = match emails {
        [] => roster.entries.keys().cloned().collect(),
        _ => emails.iter().map(|email| email.to_lowercase()).collect(),
    };
    let query = GrantQuery { kind: Some(GrantKind::Administrator), ..GrantQuery::default() };
    let administrators = client.list_grants(query).await?;
    let live_signer_keys =
        BTreeSet::from_iter(administrators.iter().map(|it| it.grant.subject_key));
    let (mut candidates, mut skipped) = (Vec::new(), BTreeMap::new());
    for (email, progress) in fetch_progress(&client, &roster, selected_emails).await? {
        require!(
            emails.is_empty() || progress.get_status().and_then(Status::get_public_key).is_some(),
            NotFound,
            "{email:?} has not redeemed a code"
        );
        let (Some(index), Some(Status::Redeemed(key))) =
            (progress.current_index, progress.get_status())
        else {
            continue;
        };
        let signed = &roster.entries[&email].invitations[index];
        let (code_id, request) = (signed.invitation.code_id, signed.create_grant_request(key));
        let grant =
            Grant::new(issuer.organization_id(), Some(issuer.grant()), request.terms.clone());
        let forgery = (!roster.is_authentic(signed)).then(|| {
            reject!(
                InvalidSignature,
                "no known administrator has signed the code of {email:?}; {REMEDY}"
            )
        });
        let mut refusal = forgery.or_else(|| find_conflict(&email, &progress, &grant));
        // With a live grant and no conflict, this repeats an approval that has issued it.
        let is_foreign = signed.get_signer_key() != issuer.grant().subject_key;
        if refusal.is_none() && is_foreign && progress.live_grants.is_empty() {
            if !live_signer_keys.contains(&signed.get_signer_key()) {
                refusal = Some(reject!(
                    GrantRevoked,
                    "the administrator who has signed the code of {email:?} has no live grant; {REMEDY}"
                ));
            } else if roster.has_reused_nonce(signed) || is_existing_person(&client, &grant).await?
            {
                refusal = Some(reject!(
                    InvalidRequest,
                    "the code of {email:?} has the identity nonce of another person; revoke its signer, key {}",
                    signed.get_signer_key()
                ));
            }
        }
        match refusal {
            Some(reason) => _ = skipped.insert(email, reason),
            None => candidates.push(Candidate { email, code_id, request, grant }),
        }
    }

    let unreserved = candidates.iter().filter(|it| roster.entries[&it.email].approval.is_none());
    let reservations = unreserved.map(|Candidate { email, code_id, grant, .. }| {
        let action = RosterAction::Approve { code_id: *code_id, person: grant.person };
        RosterChange::new(email.clone(), action, &issuer)
    });
    roster.append_changes(&client, reservations.collect()).await?;
    roster.save_approvals(&issuer)?;
    candidates.retain(|Candidate { email, code_id, grant, .. }| {
        let is_reserved = roster.entries[email].approval == Some((*code_id, grant.person));
        skipped.extend((!is_reserved).then(|| (email.clone(), describe_reservation(email))));
        is_reserved
    });
    // A deactivation revokes the code and then reads the reservations, so it or this read sees the other.
    let invitations =
        candidates.iter().filter_map(|it| roster.entries[&it.email].find_invitation(it.code_id));
    let views = fetch_views(&client, invitations.collect()).await?;
    candidates.retain(|Candidate { email, code_id, .. }| {
        let is_valid = views.get(code_id).is_some_and(|view| !view.is_revoked);
        if !is_valid {
            let reason = reject!(GrantRevoked, "the code of {email:?} has been revoked; {REMEDY}");
            skipped.insert(email.clone(), reason);
        }
        is_valid
    });

    let requests = candidates.iter().map(|candidate| candidate.request.clone()).collect();
    let bundles = issue_unrevoked_grants(&client, requests).await?;
    let (mut approved, mut approvals) = (Vec::new(), Vec::new());
    for (Candidate { email, code_id, .. }, bundle) in candidates.into_iter().zip(bundles) {
        match bundle {
            Ok(bundle) => {
                let evidence_id = bundle.compute_id().unwrap_or_default();
                approvals.push(EnrolmentApproval { id: code_id, evidence_id });
                approved.push(email);
            }
            Err(reason) => {
                let reason = reject!(GrantRevoked, "{email:?} gets no grant: {}", reason.message);
                skipped.insert(email, reason);
            }
        }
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

/// Returns why `grant` must not be issued for `email`. An interrupted approval may have issued it.
fn find_conflict(email: &str, progress: &Progress, grant: &Grant) -> Option<Rejection> {
    let is_other =
        |live: &&Grant| (live.person, live.subject_key) != (grant.person, grant.subject_key);
    if let Some(Grant { person, .. }) = progress.live_grants.iter().find(is_other) {
        return Some(reject!(
            InvalidRequest,
            "{email:?} is already enrolled as person {person}; if an approval was interrupted, its administrator can repeat it"
        ));
    }
    (progress.live_grants.is_empty() && progress.was_enrolled)
        .then(|| reject!(GrantRevoked, "the grant of {email:?} has been revoked; {REMEDY}"))
}

/// Returns whether `grant` would bind its key to a person whom this approval has not enrolled. The
/// signer of an invitation chooses the nonce from which the approver's key derives the person id.
async fn is_existing_person(client: &Client, grant: &Grant) -> Result<bool> {
    let last_grant = client.find_last_person_grant(grant.person).await?.map(|view| view.grant);
    Ok(last_grant.is_some_and(|last| {
        (last.name_hash, last.subject_key) != (grant.name_hash, grant.subject_key)
    }))
}

fn describe_reservation(email: &str) -> Rejection {
    reject!(
        InvalidRequest,
        "another approval or a removal of {email:?} has begun; its administrator can repeat it, or else, {REMEDY}"
    )
}

/// Returns the bundle of each request, or its refusal with `grant_revoked`.
async fn issue_unrevoked_grants(
    client: &Client,
    requests: Vec<GrantRequest>,
) -> Result<Vec<Result<EvidenceBundle, Rejection>>> {
    match client.issue_grants(requests.clone()).await {
        // The administrator's own revocation has that code too.
        Err(error) if error.code() == ErrorCode::GrantRevoked => client.get_own_chain().await?,
        result => return Ok(result?.into_iter().map(Ok).collect()),
    };
    let issue_grant = async |request| match client.issue_grants(vec![request]).await {
        Err(error) if error.code() == ErrorCode::GrantRevoked => Ok(Err(error.to_rejection())),
        result => anyhow::Ok(Ok(result?.swap_remove(0))),
    };
    stream::iter(requests).map(issue_grant).buffered(MAX_CONCURRENT_GRANTS).try_collect().await
}
