//! Determines how far the enrolment of each address has come.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::{AddressStatus, Client, EnrolmentView, Invitation, get_current_time};
use realmlog_protocol::{ErrorCode, Grant, Hash, PublicKey, Timestamp, require};

use super::roster::{Roster, RosterEntry, SignedInvitation};
use crate::output::create_progress_bar;

const MAX_CONCURRENT_REQUESTS: usize = 256;

/// Of several invitations of one address, the one with the greatest status counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    Expired,
    Invited,
    /// It may have been approved, but a recovery has lost the redemption, and no grant is live.
    Lost,
    Redeemed(PublicKey),
    Approved(PublicKey),
}

impl Status {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Invited => "invited",
            Self::Expired => "expired",
            Self::Lost => "lost",
            Self::Redeemed(_) => "redeemed",
            Self::Approved(_) => "approved",
        }
    }

    pub fn get_public_key(self) -> Option<PublicKey> {
        match self {
            Self::Redeemed(key) | Self::Approved(key) => Some(key),
            Self::Invited | Self::Expired | Self::Lost => None,
        }
    }
}

/// The state of one address.
#[derive(Default)]
pub struct Progress {
    /// The status of each of its invitations, in their order.
    pub statuses: Vec<Status>,
    /// The index of the invitation that counts.
    pub current_index: Option<usize>,
    /// The live grants of the persons who have the address as their name.
    pub live_grants: Vec<Grant>,
    /// Whether a person has had the address since it was last removed.
    pub was_enrolled: bool,
}

impl Progress {
    pub fn get_status(&self) -> Option<Status> {
        self.current_index.map(|index| self.statuses[index])
    }
}

/// Returns the progress of each of `emails`, which `roster` need not hold.
pub async fn fetch_progress(
    client: &Client,
    roster: &Roster,
    emails: Vec<String>,
) -> Result<BTreeMap<String, Progress>> {
    let empty_entry = RosterEntry::default();
    let get_entry = |email: &String| roster.entries.get(email).unwrap_or(&empty_entry);
    let invitations = emails.iter().flat_map(|email| &get_entry(email).invitations);
    let views = fetch_views(client, invitations.collect()).await?;
    // An offboarding between these two reads shows in the second.
    let grants = client.list_person_grants(None).await?;
    let addresses = client.list_address_statuses(&emails).await?;
    let (mut grants_by_name, mut keys_by_name_hash) =
        (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<Hash, _>::new());
    let time = get_current_time();
    for view in grants.into_iter().filter(|view| !view.grant.is_offboarding_key(time)) {
        keys_by_name_hash.insert(view.grant.name_hash, view.grant.subject_key);
        grants_by_name.entry(view.name.map(|it| it.to_lowercase())).or_default().push(view.grant);
    }
    let build_progress = |(email, address): (String, AddressStatus)| {
        let entry = get_entry(&email);
        let is_reserved = |invitation: &Invitation| {
            entry.approval.is_some_and(|(code_id, _)| code_id == invitation.code_id)
        };
        let statuses = Vec::from_iter(entry.invitations.iter().map(|signed| {
            let invitation = &signed.invitation;
            let granted_key = keys_by_name_hash.get(&signed.build_name().compute_hash()).copied();
            let view = views.get(&invitation.code_id);
            decide_status(invitation, view, granted_key, is_reserved(invitation), time)
        }));
        let current_index = (0..statuses.len()).max_by_key(|&index| {
            let is_approved = matches!(statuses[index], Status::Approved(_));
            (is_approved, is_reserved(&entry.invitations[index].invitation), statuses[index])
        });
        let was_enrolled = address.is_revoked
            || entry.person_record.is_some()
            || address.person.is_some() && !entry.was_removed;
        let live_grants = grants_by_name.get(&Some(email.clone())).cloned().unwrap_or_default();
        (email, Progress { statuses, current_index, live_grants, was_enrolled })
    };
    Ok(emails.into_iter().zip(addresses).map(build_progress).collect())
}

/// Returns the station's view of each of `invitations` that has been offered, by code id.
pub async fn fetch_views(
    client: &Client,
    invitations: Vec<&SignedInvitation>,
) -> Result<BTreeMap<PublicKey, EnrolmentView>> {
    let progress_bar = create_progress_bar(invitations.len());
    let fetch_view = async |signed: &SignedInvitation| {
        let id = signed.invitation.code_id;
        let view = match client.connection().get_enrolment(id).await {
            Err(error) if error.code() == ErrorCode::NotFound => return Ok(None),
            result => result?,
        };
        require!(
            view.redemption.as_ref().is_none_or(|redemption| redemption.is_valid_for(&id)),
            InvalidSignature,
            "the server's key for {} is not signed with their code",
            signed.build_name().text
        );
        anyhow::Ok(Some((id, view)))
    };
    let views = stream::iter(invitations).map(fetch_view).buffer_unordered(MAX_CONCURRENT_REQUESTS);
    let views: Vec<_> = views.inspect(|_| progress_bar.inc(1)).try_collect().await?;
    Ok(views.into_iter().flatten().collect())
}

/// `granted_key` is that of a live grant that approves `invitation`, and `is_reserved` says that an
/// approval of it has begun.
fn decide_status(
    invitation: &Invitation,
    view: Option<&EnrolmentView>,
    granted_key: Option<PublicKey>,
    is_reserved: bool,
    time: Timestamp,
) -> Status {
    let redeemed_key = view.and_then(|view| Some(view.redemption.as_ref()?.subject_key));
    // A roster file does not show what happened on other machines, or under version 0.2.0.
    let may_be_outdated = invitation.file_state.is_some()
        && view.is_none_or(|view| view.expires_at < invitation.expires_at);
    match (view, redeemed_key, granted_key) {
        (Some(view), Some(key), _) if view.bundle.is_some() => Status::Approved(key),
        (Some(view), Some(key), _) if !view.is_revoked => Status::Redeemed(key),
        // A recovery can return a grant without the record of its redemption.
        (_, _, Some(key)) => Status::Approved(key),
        _ if is_reserved || may_be_outdated => Status::Lost,
        (Some(view), ..) if !view.is_revoked && time < view.expires_at => Status::Invited,
        _ => Status::Expired,
    }
}

#[cfg(test)]
mod tests {
    use realmlog_client::{EnrolmentCode, RosterFileState};
    use realmlog_protocol::{EvidenceBundle, SigningKey};

    use super::Status::*;
    use super::*;

    #[test]
    fn status_follows_the_view_the_grant_and_the_reservation() {
        let (code, key) = (EnrolmentCode::generate(), SigningKey::generate().public_key());
        let invitation = Invitation {
            name: String::new(),
            code_id: code.derive_id(),
            encrypted_code: [0; 16],
            expires_at: 20,
            grant_nonce: [0; 16],
            name_salt: [0; 16],
            file_state: None,
        };
        let migrated =
            Invitation { file_state: Some(RosterFileState::default()), ..invitation.clone() };
        let offered =
            EnrolmentView { expires_at: 20, redemption: None, is_revoked: false, bundle: None };
        let recovered = EnrolmentView { expires_at: 5, ..offered.clone() };
        let redeemed =
            EnrolmentView { redemption: Some(code.sign_redemption(key)), ..offered.clone() };
        let removed = EnrolmentView { is_revoked: true, ..redeemed.clone() };
        let approved =
            EnrolmentView { bundle: Some(EvidenceBundle::default()), ..redeemed.clone() };
        let cases = [
            (&invitation, None, None, false, Expired),
            (&invitation, Some(&offered), None, false, Invited),
            (&invitation, Some(&redeemed), Some(key), true, Redeemed(key)),
            (&invitation, Some(&removed), None, false, Expired),
            (&invitation, Some(&approved), None, true, Approved(key)),
            (&invitation, Some(&recovered), None, false, Expired),
            (&invitation, Some(&recovered), None, true, Lost),
            (&invitation, Some(&recovered), Some(key), false, Approved(key)),
            (&migrated, Some(&offered), None, false, Invited),
            (&migrated, Some(&recovered), None, false, Lost),
            (&migrated, None, None, false, Lost),
        ];
        for (index, (invitation, view, key, is_reserved, expected)) in cases.into_iter().enumerate()
        {
            assert_eq!(decide_status(invitation, view, key, is_reserved, 10), expected, "{index}");
        }
    }
}
