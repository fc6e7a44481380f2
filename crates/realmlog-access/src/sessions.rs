//! A browser's sign-in: its cookie, and the one key that it may have granted.

use std::time::Duration;

use axum::http::header::{COOKIE, ORIGIN, SET_COOKIE};
use axum::http::{HeaderMap, HeaderName};
use realmlog_client::Client;
use realmlog_protocol::{
    ErrorCode, EvidenceBundle, ExpectedVersion, Grant, GrantId, GrantKind, PublicKey, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::accounts::Account;
use crate::directory::{MAX_WRITE_ATTEMPTS, issue_grant, report_contention};
use crate::error::{AccessError, Result};
use crate::keys::Claims;
use crate::server::Server;
use crate::store::build_temporary_key;

pub const SESSION_COOKIE: &str = "realmlog-session";
pub const LOGIN_COOKIE: &str = "realmlog-login";

#[derive(Serialize, Deserialize)]
pub struct Session {
    pub id: String,
    pub account_id: String,
    /// The person's, at the sign-in. A restoration therefore does not revive the session.
    pub revocation_count: u32,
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
            .load_unrevoked_host(&session.account_id, session.revocation_count)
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

    /// Checks only the cookie, not whether the session has been ended.
    pub fn verify_session_cookie(&self, headers: &HeaderMap) -> Result<Session> {
        self.verify_cookie(headers, SESSION_COOKIE).ok_or_else(report_ended_session)
    }

    pub async fn authenticate_person(&self, headers: &HeaderMap) -> Result<SignedInPerson> {
        let person = self.load_signed_in_person(self.verify_session_cookie(headers)?).await?;
        let (SignedInPerson { session, account, host }, directory) = (&person, &self.directory);
        let is_live = match directory.store.read_entry(session.build_record_key()).await?.value {
            None | Some(SessionRecord::Pending) => true,
            Some(SessionRecord::Granted(id)) => {
                let kind = if directory.is_enroller_of(account) {
                    GrantKind::Person
                } else {
                    GrantKind::Agent
                };
                let query = realmlog_client::GrantQuery {
                    kind: Some(kind),
                    person: Some(account.person),
                    ..Default::default()
                };
                host.list_grants(query).await?.iter().any(|view| view.id == id)
            }
            Some(SessionRecord::Ended) => false,
        };
        is_live.then_some(person).ok_or_else(report_ended_session)
    }

    /// Fails if the person has been revoked since they had `revocation_count` revocations.
    pub async fn load_unrevoked_host(
        &self,
        account_id: &str,
        revocation_count: u32,
    ) -> Result<(Account, Client)> {
        let account = self.directory.load_active_account(account_id).await?;
        let status = self.directory.enroller.get_person_status(account.person).await?;
        if status.is_revoked || status.revocation_count != revocation_count {
            return Err(AccessError::denied("the person has been revoked since the sign-in"));
        }
        let host = self.directory.load_host(&account).await?;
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
        let (issuer, request) =
            self.directory.request_device_grant(account, host, "console", key, session.expires_at);
        let bundle = issue_grant(&issuer, request).await?;
        let grant_id = get_last_grant(&bundle)?.compute_id();
        let entry = store.read_entry(record_key).await?;
        if matches!(entry.value, Some(SessionRecord::Pending))
            && store
                .write_value(&entry.key, entry.version, &SessionRecord::Granted(grant_id))
                .await?
        {
            return Ok(bundle);
        }
        self.revoke_grant(grant_id).await?;
        Err(report_ended_session())
    }

    /// Revokes the session's key, and makes copies of its cookie useless.
    pub async fn end_session(&self, session: &Session) -> Result<()> {
        let store = &self.directory.store;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let entry = store.read_entry(session.build_record_key()).await?;
            if let Some(SessionRecord::Granted(grant_id)) = entry.value {
                self.revoke_grant(grant_id).await?;
            }
            if store.write_value(&entry.key, entry.version, &SessionRecord::Ended).await? {
                return Ok(());
            }
        }
        Err(report_contention())
    }

    /// Succeeds also if the grant has ended with its issuer.
    pub async fn revoke_grant(&self, grant_id: GrantId) -> Result<()> {
        match self.directory.enroller.revoke_grant(grant_id).await {
            Err(error) if error.code() == ErrorCode::UnknownGrant => Ok(()),
            result => Ok(result.map(drop)?),
        }
    }
}
