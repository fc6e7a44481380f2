//! Reads the roster file that versions up to 0.3.0 kept on an administrator's machine.
//!
//! The file is never changed, so its entries return to a station that a recovery has set back to
//! before their migration.

use std::collections::BTreeMap;

use anyhow::Result;
use realmlog_client::files::read_json_file;
use realmlog_client::{
    Credential, EnrolmentCode, Invitation, RosterAction, RosterChange, RosterFileState,
    get_home_directory,
};
use realmlog_protocol::{PersonId, PublicKey, Timestamp};
use serde::Deserialize;

use super::roster::create_invitation;

#[derive(Deserialize)]
struct FileEntry {
    name: String,
    code: EnrolmentCode,
    /// Zero if the entry only records `enrolled_person`.
    expires_at: Timestamp,
    #[serde(with = "hex")]
    grant_nonce: [u8; 16],
    #[serde(with = "hex")]
    name_salt: [u8; 16],
    approval_attempt: Option<ApprovalAttempt>,
    enrolled_person: Option<PersonId>,
}

#[derive(Deserialize)]
struct ApprovalAttempt {
    person: PersonId,
}

/// Returns a change, signed by `administrator`, for each entry whose code id `is_missing`.
pub fn list_file_changes(
    administrator: &Credential,
    is_missing: impl Fn(&PublicKey) -> bool,
) -> Result<Vec<RosterChange>> {
    let organization = administrator.organization_id();
    let path = get_home_directory()?.join(format!("enrolment/{organization}.json"));
    let mut entries: BTreeMap<String, FileEntry> =
        if path.exists() { read_json_file(&path)? } else { BTreeMap::new() };
    entries.retain(|_, entry| is_missing(&entry.code.derive_id()));
    let convert_entry = |(email, entry): (String, FileEntry)| {
        let invitation = Invitation {
            grant_nonce: entry.grant_nonce,
            name_salt: entry.name_salt,
            file_state: Some(RosterFileState {
                approved_person: entry.approval_attempt.map(|attempt| attempt.person),
                enrolled_person: entry.enrolled_person,
            }),
            ..create_invitation(&entry.name, entry.code, entry.expires_at, administrator)
        };
        RosterChange::new(email, RosterAction::Invite(invitation), administrator)
    };
    Ok(entries.into_iter().map(convert_entry).collect())
}
