//! Keeps a copy of the roster's enrolments on an administrator's machine.
//!
//! A recovery without an archive loses those after the backup. They return from this file, so that
//! an import does not give an enrolled person a code for a second id. It holds no readable code.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use realmlog_client::files::{lock_file, read_json_file, write_json_file};
use realmlog_client::{
    Credential, EncodedRosterChange, Invitation, RosterAction, RosterChange, RosterFileState,
    get_home_directory,
};

use super::roster::Roster;

/// By address, an `Invite` whose `file_state` names the person.
type Approvals = BTreeMap<String, EncodedRosterChange>;

fn get_path(administrator: &Credential) -> Result<PathBuf> {
    let organization = administrator.organization_id();
    Ok(get_home_directory()?.join(format!("approvals/{organization}.json")))
}

fn read_approvals(administrator: &Credential) -> Result<Approvals> {
    let path = get_path(administrator)?;
    Ok(if path.exists() { read_json_file(&path)? } else { Approvals::new() })
}

fn get_invitation(EncodedRosterChange(change): &EncodedRosterChange) -> Option<&Invitation> {
    match &change.action {
        RosterAction::Invite(invitation) => Some(invitation),
        _ => None,
    }
}

impl Roster {
    /// Returns a change, signed by `administrator`, for each saved enrolment that the roster lacks.
    pub(super) fn list_lost_approvals(
        &self,
        administrator: &Credential,
    ) -> Result<Vec<RosterChange>> {
        let select_action = |email: &String, invitation: &Invitation| {
            let code_id = invitation.code_id;
            if !self.code_ids.contains(&code_id) {
                return Some(RosterAction::Invite(invitation.clone()));
            }
            let person = invitation.file_state?.approved_person?;
            let entry = self.entries.get(email).filter(|entry| entry.approval.is_none())?;
            entry.find_invitation(code_id).map(|_| RosterAction::Approve { code_id, person })
        };
        let build_change = |(email, saved): (String, EncodedRosterChange)| {
            let action = select_action(&email, get_invitation(&saved)?)?;
            Some(RosterChange::new(email, action, administrator))
        };
        Ok(read_approvals(administrator)?.into_iter().filter_map(build_change).collect())
    }

    /// Adds the roster's enrolments to the file, and deletes those that it has removed.
    pub fn save_approvals(&self, administrator: &Credential) -> Result<()> {
        let path = get_path(administrator)?;
        let _lock = lock_file(&path)?;
        let mut approvals = read_approvals(administrator)?;
        // A concurrent command may have saved changes that this roster does not have yet.
        approvals.retain(|_, saved| {
            get_invitation(saved).is_some_and(|it| !self.removed_code_ids.contains(&it.code_id))
        });
        for (email, entry) in &self.entries {
            let approved_invitation = entry.approval.and_then(|(code_id, person)| {
                // Its copy gets this administrator's signature.
                let signed = entry.find_invitation(code_id).filter(|it| self.is_authentic(it))?;
                let file_state =
                    RosterFileState { approved_person: Some(person), enrolled_person: None };
                Some(Invitation { file_state: Some(file_state), ..signed.invitation.clone() })
            });
            // A record of a person has no code that could be approved.
            let person_record = || entry.person_record.clone().filter(|it| it.expires_at == 0);
            if let Some(invitation) = approved_invitation.or_else(person_record)
                && approvals.get(email).and_then(get_invitation) != Some(&invitation)
            {
                let change = RosterChange::new(
                    email.clone(),
                    RosterAction::Invite(invitation),
                    administrator,
                );
                approvals.insert(email.clone(), EncodedRosterChange(change));
            }
        }
        Ok(write_json_file(&path, &approvals)?)
    }
}
