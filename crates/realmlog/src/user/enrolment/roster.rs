//! Reduces the station's log of roster changes to the invitations of each address.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use realmlog_client::{
    Client, Credential, EncodedRosterChange, EnrolmentCode, GrantRequest, Invitation,
    MAX_INVITATION_NAME_BYTES, RosterAction, RosterChange, RosterFileState, SaltedName,
    verify_administrator,
};
use realmlog_protocol::{GrantKind, GrantTerms, PersonId, PublicKey, Timestamp, require};

use super::roster_file::list_file_changes;

#[derive(Default)]
pub struct Roster {
    /// By email address.
    pub entries: BTreeMap<String, RosterEntry>,
    pub log_length: u32,
    /// The keys that the root has granted to the administrators who have signed changes.
    administrator_keys: BTreeSet<PublicKey>,
    /// Includes those of removed invitations, so that a repeated change adds none.
    pub code_ids: BTreeSet<PublicKey>,
    pub removed_code_ids: BTreeSet<PublicKey>,
    /// The address of the first invitation with each `grant_nonce`.
    emails_by_nonce: BTreeMap<[u8; 16], String>,
}

/// An address since its last removal.
#[derive(Default)]
pub struct RosterEntry {
    pub invitations: Vec<SignedInvitation>,
    /// The code id and the person for whom the address is reserved.
    pub approval: Option<(PublicKey, PersonId)>,
    /// An invitation that records a person with this address as their name.
    pub person_record: Option<Invitation>,
    pub was_removed: bool,
    /// The length of the log after the last change that took effect.
    log_length: u32,
}

pub struct SignedInvitation {
    pub invitation: Invitation,
    change: RosterChange,
}

impl Roster {
    /// Reads the roster of the organization that `client` administers, after adding to it what this
    /// machine's files have.
    pub async fn load(client: &Client) -> Result<Self> {
        let (mut roster, credential) = (Self::default(), client.credential());
        require!(
            credential.grant().kind == GrantKind::Administrator,
            Forbidden,
            "this command needs an administrator's credential"
        );
        roster.administrator_keys.insert(credential.grant().subject_key);
        roster.fetch_new_changes(client).await?;
        let changes = list_file_changes(&credential, |id| !roster.code_ids.contains(id))?;
        roster.append_changes(client, changes).await?;
        roster.append_changes(client, roster.list_lost_approvals(&credential)?).await?;
        Ok(roster)
    }

    /// Replicates `changes`, and applies them and any concurrent ones.
    pub async fn append_changes(
        &mut self,
        client: &Client,
        changes: Vec<RosterChange>,
    ) -> Result<()> {
        if !changes.is_empty() {
            client.append_roster_changes(changes).await?;
            self.fetch_new_changes(client).await?;
        }
        Ok(())
    }

    async fn fetch_new_changes(&mut self, client: &Client) -> Result<()> {
        let page = client.list_roster_changes(self.log_length).await?;
        let organization = client.credential().organization_id();
        let signers = page.signers.iter().filter_map(verify_administrator);
        let signers = signers.filter(|grant| grant.organization == organization);
        self.administrator_keys.extend(signers.map(|grant| grant.subject_key));
        page.changes.into_iter().for_each(|EncodedRosterChange(change)| self.apply_change(change));
        Ok(())
    }

    fn apply_change(&mut self, change: RosterChange) {
        let entry = self.entries.entry(change.email.clone()).or_default();
        self.log_length += 1;
        match change.action.clone() {
            RosterAction::Invite(invitation) if self.code_ids.insert(invitation.code_id) => {
                self.emails_by_nonce.entry(invitation.grant_nonce).or_insert(change.email.clone());
                let file_state = invitation.file_state.unwrap_or_default();
                let approval = file_state.approved_person.map(|it| (invitation.code_id, it));
                entry.approval = entry.approval.or(approval);
                if file_state.enrolled_person.is_some() {
                    entry.person_record.get_or_insert_with(|| invitation.clone());
                }
                // An invitation without an expiry only records its person.
                if invitation.expires_at > 0 {
                    entry.invitations.push(SignedInvitation { invitation, change });
                }
            }
            RosterAction::Approve { code_id, person }
                if entry.approval.is_none() && entry.find_invitation(code_id).is_some() =>
            {
                entry.approval = Some((code_id, person));
            }
            RosterAction::Remove { log_length, .. } if entry.log_length <= log_length => {
                let invitations = entry.invitations.iter().map(|it| &it.invitation);
                self.removed_code_ids
                    .extend(invitations.chain(&entry.person_record).map(|it| it.code_id));
                *entry = RosterEntry { was_removed: true, ..RosterEntry::default() };
            }
            _ => return,
        }
        entry.log_length = self.log_length;
    }

    /// Returns whether an administrator, and not the server, has created `invitation`.
    pub fn is_authentic(&self, SignedInvitation { change, .. }: &SignedInvitation) -> bool {
        self.administrator_keys.contains(&change.signer_key) && change.has_valid_signature()
    }

    /// Returns whether an earlier invitation of another address has the same `grant_nonce`.
    pub fn has_reused_nonce(&self, signed: &SignedInvitation) -> bool {
        self.emails_by_nonce.get(&signed.invitation.grant_nonce) != Some(&signed.change.email)
    }
}

impl RosterEntry {
    pub fn find_invitation(&self, code_id: PublicKey) -> Option<&SignedInvitation> {
        self.invitations.iter().find(|it| it.invitation.code_id == code_id)
    }
}

impl SignedInvitation {
    pub fn get_signer_key(&self) -> PublicKey {
        self.change.signer_key
    }

    /// Returns the code, if `administrator` has created it for this address.
    pub fn decrypt_code(&self, administrator: &Credential) -> Option<EnrolmentCode> {
        let Invitation { encrypted_code, code_id, .. } = &self.invitation;
        let code = EnrolmentCode::decrypt_with_key(*encrypted_code, code_id, administrator.key());
        let is_signer = self.change.signer_key == administrator.grant().subject_key;
        code.filter(|_| is_signer && self.change.has_valid_signature())
    }

    /// Returns the name in the grant that approves this invitation.
    pub fn build_name(&self) -> SaltedName {
        SaltedName { salt: self.invitation.name_salt, text: self.change.email.clone() }
    }

    pub fn create_grant_request(&self, subject_key: PublicKey) -> GrantRequest {
        let name = self.build_name();
        let (name_hash, nonce) = (name.compute_hash(), self.invitation.grant_nonce);
        let terms = GrantTerms {
            name_hash,
            nonce,
            identity_nonce: nonce,
            ..GrantTerms::new(GrantKind::Person, subject_key)
        };
        GrantRequest { terms, name: Some(name) }
    }
}

/// Returns an invitation with random nonces, whose `code` only `administrator` can read.
pub fn create_invitation(
    name: &str,
    code: EnrolmentCode,
    expires_at: Timestamp,
    administrator: &Credential,
) -> Invitation {
    Invitation {
        name: name[..name.floor_char_boundary(MAX_INVITATION_NAME_BYTES)].to_owned(),
        code_id: code.derive_id(),
        encrypted_code: code.encrypt_with_key(administrator.key()),
        expires_at,
        grant_nonce: rand::random(),
        name_salt: rand::random(),
        file_state: None,
    }
}

/// Returns a change that records `person`, whom no code has enrolled, as the holder of `email`.
pub fn create_person_record(
    email: &str,
    person: PersonId,
    administrator: &Credential,
) -> RosterChange {
    let invitation = Invitation {
        file_state: Some(RosterFileState { approved_person: None, enrolled_person: Some(person) }),
        ..create_invitation("", EnrolmentCode::generate(), 0, administrator)
    };
    RosterChange::new(email.to_owned(), RosterAction::Invite(invitation), administrator)
}
