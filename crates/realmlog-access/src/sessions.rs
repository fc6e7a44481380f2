//! A browser's sign-in: its cookie, and the one key that it may have granted.

use std::time::Duration;

use axum::http::header::{COOKIE, ORIGIN, SET_COOKIE};
use axum::http::{HeaderMap, HeaderName};
use realmlog_client::{Client, GrantQuery, GrantView};
use realmlog_protocol::{
    ErrorCode, EvidenceBundle, ExpectedVersion, Grant, GrantId, PersonId, PublicKey, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::accounts::Account;
use crate::directory::issue_hosted_grant;
use crate::error::{AccessError, Result};
use crate::keys::Claims;
use crate::server::Server;
use crate::store::build_temporary_key;

pub const SESSION_COOKIE: &str = "realmlog-session";
const SESSION_ID_HEADER: &str = "realmlog-session-id";
pub const LOGIN_COOKIE: &str = "realmlog-login";

/// The state of a person at their sign-in. A session or a consent ends when that state does.
#[derive(Clone, Serialize, Deserialize)]
pub struct SignIn {
    pub account_id: String,
    /// A restoration therefore does not revive the session.
    pub revocation_count: u32,
    /// It ends with the person's other keys. Earlier releases omit it, and `person`.
    pub hosting_grant: Option<GrantId>,
    pub person: Option<PersonId>,
}

#[derive(Serialize, Deserialize)]
pub struct Session {
    pub id: String,
    #[serde(flatten)]
    pub sign_in: SignIn,
    pub expires_at: Timestamp,
}

impl Claims for Session {
    const PURPOSE: &str = "session";

    fn get_expiry(&self) -> Timestamp {
        self.expires_at
    }
}

/// A sign-in that allows one consent to `realmlog login`, and nothing else. A [`Session`] does not
/// allow that consent, since a copy of its cookie would yield keys that outlive it.
#[derive(Serialize, Deserialize)]
pub struct LoginSession(pub Session);

impl Claims for LoginSession {
    const PURPOSE: &str = "login session";

    fn get_expiry(&self) -> Timestamp {
        self.0.expires_at
    }
}

impl Session {
    fn build_record_key(&self) -> String {
        build_temporary_key(self.expires_at, &self.id)
    }
}

/// What has happened to a session since the sign-in.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SessionRecord {
    /// A key is being granted.
    Pending,
    /// The session lasts as long as this grant.
    Granted(GrantId),
    /// Earlier releases write it. Now the revocation of a marker ends a session.
    Ended,
}

/// A person whose session and account are valid now.
pub struct SignedInPerson {
    pub session: Session,
    pub account: Account,
    pub host: Client,
}

fn report_ended_session() -> AccessError {
    AccessError::unauthenticated("the session has ended; sign in again")
}

pub fn get_last_grant(bundle: &EvidenceBundle) -> Result<&Grant> {
    bundle
        .list_grants()
        .next_back()
        .ok_or_else(|| AccessError::unavailable("a bundle has no grant"))
}

impl Server {
    /// Returns the cookie's name and its further attributes. A sibling host cannot set a `__Host-` cookie.
    fn qualify_cookie(&self, name: &str) -> (String, &'static str) {
        match self.config.public_url.starts_with("https:") {
            true => (format!("__Host-{name}"), "; Secure"),
            false => (name.to_owned(), ""),
        }
    }

    pub fn build_cookie(
        &self,
        name: &str,
        value: &str,
        lifetime: Duration,
    ) -> (HeaderName, String) {
        let ((name, attributes), seconds) = (self.qualify_cookie(name), lifetime.as_secs());
        (
            SET_COOKIE,
            format!(
                "{name}={value}; Max-Age={seconds}; Path=/; HttpOnly; SameSite=Lax{attributes}"
            ),
        )
    }

    /// Returns the unqualified names and the values of this server's cookies, the oldest first.
    pub fn list_cookies<'a>(&self, headers: &'a HeaderMap) -> Vec<(&'a str, &'a str)> {
        let (prefix, _) = self.qualify_cookie("");
        let lines = headers.get_all(COOKIE).iter().filter_map(|line| line.to_str().ok());
        let cookies = lines.flat_map(|line| line.split(';'));
        cookies.filter_map(|text| text.trim().strip_prefix(&prefix)?.split_once('=')).collect()
    }

    pub fn verify_cookie<T: Claims>(&self, headers: &HeaderMap, name: &str) -> Option<T> {
        let cookie = self.list_cookies(headers).into_iter().find(|cookie| cookie.0 == name)?;
        self.directory.secret.verify_token(cookie.1)
    }

    pub async fn authenticate_login(&self, headers: &HeaderMap) -> Result<SignedInPerson> {
        let session = self.verify_cookie::<LoginSession>(headers, LOGIN_COOKIE);
        self.load_signed_in_person(session.ok_or_else(report_ended_session)?.0).await
    }

    async fn load_signed_in_person(&self, session: Session) -> Result<SignedInPerson> {
        let (account, host) = self
            .load_unrevoked_host(&session.sign_in)
            .await
            .map_err(|error| error.convert_refusal(AccessError::unauthenticated))?;
        Ok(SignedInPerson { session, account, host })
    }

    /// Refuses a request that another site has made the browser send.
    pub fn check_origin(&self, headers: &HeaderMap) -> Result<()> {
        let is_own = headers.get(ORIGIN).is_some_and(|origin| *origin == *self.config.public_url);
        is_own
            .then_some(())
            .ok_or_else(|| AccessError::denied("the Origin header is not public_url"))
    }

    /// Checks only the cookie, not whether the session has been ended. It refuses a page whose cookie
    /// a sign-in in another tab has replaced.
    pub fn verify_session_cookie(&self, headers: &HeaderMap) -> Result<Session> {
        let session = self.verify_cookie::<Session>(headers, SESSION_COOKIE);
        session
            .filter(|session| headers.get(SESSION_ID_HEADER).is_none_or(|id| *id == *session.id))
            .ok_or_else(report_ended_session)
    }

    pub async fn authenticate_person(&self, headers: &HeaderMap) -> Result<SignedInPerson> {
        let person = self.load_signed_in_person(self.verify_session_cookie(headers)?).await?;
        let (SignedInPerson { session, account, .. }, store) = (&person, &self.directory.store);
        let is_live = match store.read_entry(session.build_record_key()).await?.value {
            None | Some(SessionRecord::Pending) => true,
            Some(SessionRecord::Granted(id)) => {
                self.list_live_grants(account.person).await?.iter().any(|view| view.id == id)
            }
            Some(SessionRecord::Ended) => false,
        };
        let is_live = is_live && !self.is_signed_out(&session.id).await?;
        is_live.then_some(person).ok_or_else(report_ended_session)
    }

    /// Returns the grants of `person` and of their agents.
    pub async fn list_live_grants(&self, person: PersonId) -> Result<Vec<GrantView>> {
        let query = GrantQuery { person: Some(person), ..GrantQuery::default() };
        Ok(self.directory.enroller.list_grants(query).await?)
    }

    fn derive_sign_out_marker(&self, session_id: &str) -> PersonId {
        self.directory.derive_marker("sign-out marker", session_id)
    }

    async fn is_signed_out(&self, session_id: &str) -> Result<bool> {
        self.directory.is_subject_revoked(self.derive_sign_out_marker(session_id)).await
    }

    /// Returns the nonce by which the grant of a session's key is found without a record.
    fn derive_key_nonce(&self, session_id: &str) -> [u8; 16] {
        self.directory.secret.derive_nonce("session key nonce", session_id)
    }

    /// Fails if the person has been revoked, or their keys replaced, since `sign_in`.
    pub async fn load_unrevoked_host(&self, sign_in: &SignIn) -> Result<(Account, Client)> {
        let (directory, enroller) = (&self.directory, &self.directory.enroller);
        let account = directory.load_active_account(&sign_in.account_id).await?;
        // The checks follow, so that whatever fails them later also revokes this grant.
        let host = directory.load_host(&account).await?;
        let status = enroller.get_person_status(account.person).await?;
        let mut is_current = status.revocation_count == sign_in.revocation_count;
        if let Some(id) = sign_in.hosting_grant.filter(|id| *id != host.credential().grant_id()) {
            let views = enroller.list_person_grants(Some(account.person)).await?;
            is_current &= views.iter().any(|view| view.id == id);
        }
        if status.is_revoked || !is_current {
            return Err(AccessError::denied(
                "the person's keys have been revoked since the sign-in",
            ));
        }
        Ok((account, host))
    }

    /// Grants the browser's `key` until the session ends. A session gets one key, so a script that
    /// can use the cookie cannot get a grant for a key that it can export.
    pub async fn grant_session_key(
        &self,
        person: &SignedInPerson,
        key: PublicKey,
    ) -> Result<EvidenceBundle> {
        let (SignedInPerson { session, account, host }, store) = (person, &self.directory.store);
        let record_key = session.build_record_key();
        if !store.write_value(&record_key, ExpectedVersion::Absent, &SessionRecord::Pending).await?
        {
            return Err(AccessError::unauthenticated(
                "the session already has a key; sign in again",
            ));
        }
        let (issuer, mut request) =
            self.directory.request_device_grant(account, host, "console", key, session.expires_at);
        request.terms.nonce = self.derive_key_nonce(&session.id);
        let bundle = issue_hosted_grant(&issuer, host, request).await?;
        let grant_id = get_last_grant(&bundle)?.compute_id();
        let entry = store.read_entry(record_key).await?;
        if matches!(entry.value, Some(SessionRecord::Pending))
            && store
                .write_value(&entry.key, entry.version, &SessionRecord::Granted(grant_id))
                .await?
            && !self.is_signed_out(&session.id).await?
        {
            self.session_limiter.refund_attempt(&account.id);
            return Ok(bundle);
        }
        self.revoke_grant(grant_id).await?;
        Err(report_ended_session())
    }

    /// Revokes the session's key, and makes copies of its cookie useless. It writes no record, so it
    /// succeeds on a full station.
    pub async fn end_session(&self, session: &Session) -> Result<()> {
        self.revoke_session(&session.id, session.sign_in.person).await?;
        match self.directory.store.read_entry(session.build_record_key()).await?.value {
            Some(SessionRecord::Granted(grant_id)) => self.revoke_grant(grant_id).await,
            _ => Ok(()),
        }
    }

    /// Ends the session `session_id`, and revokes its key if that is one of `person`.
    pub async fn revoke_session(&self, session_id: &str, person: Option<PersonId>) -> Result<()> {
        self.directory.revoke_subject(self.derive_sign_out_marker(session_id)).await?;
        let Some(person) = person else { return Ok(()) };
        let (views, nonce) =
            (self.list_live_grants(person).await?, self.derive_key_nonce(session_id));
        for view in views.iter().filter(|view| view.grant.nonce == nonce) {
            self.revoke_grant(view.id).await?;
        }
        Ok(())
    }

    /// Succeeds also if the grant has ended with its issuer.
    pub async fn revoke_grant(&self, grant_id: GrantId) -> Result<()> {
        match self.directory.enroller.revoke_grant(grant_id).await {
            Err(error) if error.code() == ErrorCode::UnknownGrant => Ok(()),
            result => Ok(result.map(drop)?),
        }
    }
}
