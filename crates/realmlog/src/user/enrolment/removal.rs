//! `realmlog enrolment remove`.

use anyhow::Result;
use realmlog_client::{RosterAction, RosterChange, derive_code_subject};
use realmlog_protocol::{Grant, reject, require};
use serde_json::json;

use super::progress::fetch_progress;
use super::roster::Roster;
use crate::user::Session;

/// Revokes the codes of `email` and any approval in progress, and lets the address be enrolled again.
pub async fn remove_address(email: &str, session: &Session) -> Result<()> {
    let (client, address) = (session.create_client()?, email.to_lowercase());
    let mut roster = Roster::load(&client).await?;
    let progress = fetch_progress(&client, &roster, vec![address.clone()]).await?;
    let (progress, entry) =
        (&progress[&address], roster.entries.entry(address.clone()).or_default());
    let has_code = !entry.invitations.is_empty();
    require!(has_code || progress.was_enrolled, NotFound, "{email:?} was not imported");
    let approved_person = entry.approval.map(|(_, person)| person);
    let is_approved = |grant: &&Grant| {
        approved_person == Some(grant.person)
            || entry.invitations.iter().any(|it| it.build_name().compute_hash() == grant.name_hash)
    };
    if let Some(Grant { person, .. }) = progress.live_grants.iter().find(is_approved) {
        Err(reject!(
            InvalidRequest,
            "the code of {email:?} is approved, and removing it would not end that person's access; first run `realmlog person offboard {person}`"
        ))?;
    }
    // Unlike the roster, the revocation log also returns from partners in a recovery.
    let code_subjects =
        entry.invitations.iter().map(|it| derive_code_subject(&it.invitation.code_id));
    let mut subjects = Vec::from_iter(code_subjects.chain(approved_person));
    // `grant issue` may have enrolled a person under the address. Their renewal would give it two ids.
    let recorded_person =
        entry.person_record.as_ref().and_then(|it| it.file_state?.enrolled_person);
    let statuses = client.list_address_statuses(std::slice::from_ref(&address)).await?;
    for person in recorded_person.into_iter().chain(statuses[0].person) {
        if client.list_person_grants(Some(person)).await?.is_empty() {
            subjects.push(person);
        }
    }
    for subject in subjects {
        if !client.get_person_status(subject).await?.is_revoked {
            client.revoke_person(subject).await?;
        }
    }
    let statuses = client.list_address_statuses(std::slice::from_ref(&address)).await?;
    let (log_length, revocation_count) = (roster.log_length, statuses[0].revocation_count);
    let action = RosterAction::Remove { log_length, revocation_count };
    let change = RosterChange::new(address.clone(), action, &client.credential());
    roster.append_changes(&client, vec![change]).await?;
    roster.save_approvals(&client.credential())?;
    let entry = &roster.entries[&address];
    require!(
        entry.was_removed && entry.invitations.is_empty(),
        VersionConflict,
        "{email:?} was imported or approved meanwhile; repeat the command"
    );
    let text = match has_code {
        true => format!("removed the code of {email}"),
        false => format!("removed the record of the enrolment of {email}, who had no code"),
    };
    session.output.print(&json!({ "removed": email }), text)
}
