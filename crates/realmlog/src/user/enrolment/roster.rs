//! An administrator's private file of imported people and their codes.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use realmlog_client::files::{FileLock, lock_file, read_json_file, write_json_file};
use realmlog_client::{
    Client, Connection, EnrolmentCode, GrantQuery, GrantRequest, GrantView, SaltedName,
    get_current_time, get_home_directory,
};
use realmlog_protocol::{
    ErrorCode, Grant, GrantId, GrantKind, GrantTerms, Hash, OrganizationId, PersonId, PublicKey,
    Timestamp, require,
};
use serde::{Deserialize, Serialize};

use super::spreadsheet::Person;
use crate::output::create_progress_bar;

const MAX_CONCURRENT_REQUESTS: usize = 256;
/// The `expires_at` of an entry that only records `enrolled_person`.
const UNOFFERED_CODE_EXPIRY: Timestamp = 0;

pub struct Roster {
    path: PathBuf,
    _lock: Option<FileLock>,
    /// By email address.
    pub entries: BTreeMap<String, RosterEntry>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RosterEntry {
    #[serde(flatten)]
    pub person: Person,
    pub code: EnrolmentCode,
    pub expires_at: Timestamp,
    /// Fixed here so that an interrupted approval issues the same grant again.
    #[serde(with = "hex")]
    grant_nonce: [u8; 16],
    #[serde(with = "hex")]
    name_salt: [u8; 16],
    /// Saved before the grant is submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approval_attempt: Option<ApprovalAttempt>,
    /// Whether the station has confirmed the grant of `approval_attempt`. Saved before its publication.
    #[serde(default)]
    pub is_grant_confirmed: bool,
    /// The person who was last seen with this address as their name, however they were enrolled.
    /// They may have been offboarded since, so the entry enrols no other person.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub enrolled_person: Option<PersonId>,
}

/// The grant that an approval may have issued. Both ids depend on its administrator.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ApprovalAttempt {
    pub grant_id: GrantId,
    pub person: PersonId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Invited,
    Expired,
    /// Approved from this roster, but a recovery has lost the redemption, and no grant is live.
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

impl Roster {
    /// Reads the roster of the organization that `client` administers. A missing file is empty.
    pub fn load(client: &Client) -> Result<Self> {
        Self::read_file(Self::get_path(client)?, None)
    }

    /// Like [`Self::load`]. Other updates wait until the result is dropped.
    pub fn load_for_update(client: &Client) -> Result<Self> {
        let path = Self::get_path(client)?;
        let lock = lock_file(&path)?;
        Self::read_file(path, Some(lock))
    }

    fn get_path(client: &Client) -> Result<PathBuf> {
        let credential = client.credential();
        require!(
            credential.grant().kind == GrantKind::Administrator,
            Forbidden,
            "this command needs an administrator's credential"
        );
        get_roster_path(credential.organization_id())
    }

    fn read_file(path: PathBuf, lock: Option<FileLock>) -> Result<Self> {
        let entries = if path.exists() { read_json_file(&path)? } else { BTreeMap::new() };
        Ok(Self { path, _lock: lock, entries })
    }

    pub fn save(&self) -> Result<()> {
        Ok(write_json_file(&self.path, &self.entries)?)
    }

    /// Sets `enrolled_person` for each address among the keys of `persons`, and saves any change.
    pub fn record_persons(&mut self, persons: &BTreeMap<String, PersonId>) -> Result<()> {
        let mut is_changed = false;
        for (email, &person) in persons.iter().filter(|(name, _)| name.contains('@')) {
            let entry = self.entries.entry(email.clone()).or_insert_with(|| {
                let person = Person { email: email.clone(), name: String::new() };
                RosterEntry::new(person, UNOFFERED_CODE_EXPIRY)
            });
            // The entry's own grant may be a duplicate of a recorded person who is now offboarded.
            let is_own = entry.approval_attempt.is_some_and(|attempt| attempt.person == person);
            if !is_own || entry.enrolled_person.is_none() {
                is_changed |= entry.enrolled_person.replace(person) != Some(person);
            }
        }
        if is_changed { self.save() } else { Ok(()) }
    }

    /// Returns the status of each imported entry, by email address.
    pub async fn fetch_statuses(&self, client: &Client) -> Result<BTreeMap<String, Status>> {
        let entries = Vec::from_iter(self.entries.iter().filter(|(_, entry)| entry.is_imported()));
        let progress = create_progress_bar(entries.len());
        let requests = entries.into_iter().map(|(email, entry)| async move {
            anyhow::Ok((email.clone(), entry.fetch_status(client.connection()).await?))
        });
        let mut statuses: BTreeMap<String, Status> = stream::iter(requests)
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .inspect(|_| progress.inc(1))
            .try_collect()
            .await?;
        // A recovery takes grants from the archive, which holds no redemptions.
        if statuses.values().any(|status| status.get_public_key().is_none()) {
            let grants = fetch_person_grants(client).await?;
            for (email, status) in &mut statuses {
                let entry = &self.entries[email];
                if status.get_public_key().is_some() {
                    continue;
                }
                if let Some(grant) = grants.get(&entry.compute_name_hash()) {
                    *status = Status::Approved(grant.subject_key);
                } else if entry.approval_attempt.is_some() {
                    *status = Status::Lost;
                }
            }
        }
        Ok(statuses)
    }
}

/// Returns the live grants of persons by their `name_hash`.
pub async fn fetch_person_grants(client: &Client) -> Result<BTreeMap<Hash, Grant>> {
    let query = GrantQuery { kind: Some(GrantKind::Person), ..GrantQuery::default() };
    let views = client.list_grants(query).await?;
    Ok(views.into_iter().map(|view| (view.grant.name_hash, view.grant)).collect())
}

/// Returns the persons with a live grant by their name in lower case, whichever roster enrolled them.
pub async fn fetch_persons_by_name(client: &Client) -> Result<BTreeMap<String, PersonId>> {
    Ok(index_persons_by_name(&client.list_person_grants(None).await?))
}

fn index_persons_by_name(views: &[GrantView]) -> BTreeMap<String, PersonId> {
    let build_pair =
        |view: &GrantView| Some((view.name.as_ref()?.to_lowercase(), view.grant.person));
    views.iter().filter_map(build_pair).collect()
}

/// Prevents this machine's roster from enrolling the person of `grants` again. `grants` is not empty.
pub fn record_offboarding(grants: &[GrantView]) -> Result<()> {
    let path = get_roster_path(grants[0].grant.organization)?;
    let lock = lock_file(&path)?;
    Roster::read_file(path, Some(lock))?.record_persons(&index_persons_by_name(grants))
}

fn get_roster_path(organization: OrganizationId) -> Result<PathBuf> {
    Ok(get_home_directory()?.join(format!("enrolment/{organization}.json")))
}

impl RosterEntry {
    pub fn new(person: Person, expires_at: Timestamp) -> Self {
        Self {
            person,
            code: EnrolmentCode::generate(),
            expires_at,
            grant_nonce: rand::random(),
            name_salt: rand::random(),
            approval_attempt: None,
            is_grant_confirmed: false,
            enrolled_person: None,
        }
    }

    /// Returns false if the entry only records `enrolled_person`.
    pub fn is_imported(&self) -> bool {
        self.expires_at != UNOFFERED_CODE_EXPIRY
    }

    fn build_name(&self) -> SaltedName {
        SaltedName { salt: self.name_salt, text: self.person.email.clone() }
    }

    /// Returns the `name_hash` of the grant that approves this entry.
    pub fn compute_name_hash(&self) -> Hash {
        self.build_name().compute_hash()
    }

    pub fn create_grant_request(&self, subject_key: PublicKey) -> GrantRequest {
        let name = self.build_name();
        let (name_hash, nonce) = (name.compute_hash(), self.grant_nonce);
        let terms = GrantTerms {
            name_hash,
            nonce,
            identity_nonce: nonce,
            ..GrantTerms::new(GrantKind::Person, subject_key)
        };
        GrantRequest { terms, name: Some(name) }
    }

    async fn fetch_status(&self, connection: &Connection) -> Result<Status> {
        let id = self.code.derive_id();
        let (redemption, is_approved, expires_at) = match connection.get_enrolment(id).await {
            Ok(view) => (view.redemption, view.bundle.is_some(), view.expires_at),
            // The import was interrupted before it offered this code.
            Err(error) if error.code() == ErrorCode::NotFound => return Ok(Status::Expired),
            Err(error) => return Err(error.into()),
        };
        let Some(redemption) = redemption else {
            return Ok(if get_current_time() < expires_at {
                Status::Invited
            } else {
                Status::Expired
            });
        };
        require!(
            redemption.is_valid_for(&id),
            InvalidSignature,
            "the server's key for {} is not signed with their code",
            self.person.email
        );
        Ok(if is_approved {
            Status::Approved(redemption.subject_key)
        } else {
            Status::Redeemed(redemption.subject_key)
        })
    }
}
