//! A client's current credential and read token, and the wait for their renewal.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use http::HeaderValue;
use realmlog_protocol::{ErrorCode, Timestamp};
use serde::de::IgnoredAny;

use crate::transport::Request;
use crate::{Client, ConsoleLink, Credential, Result, get_current_time, get_time_after};

const TOKEN_LIFETIME: Duration = Duration::from_secs(60 * 60);
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How long requests wait for the renewal of a grant that expired in use, as during a suspend.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);
const RENEWAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Signer {
    credential: Credential,
    /// The followed file and the time at which it was last read.
    file: Option<(PathBuf, Instant)>,
    /// The `Authorization` header and the time at which to replace it.
    token: Option<(HeaderValue, Timestamp)>,
    /// Each running [`Client::run_renewal`] holds a clone.
    pub renewer_handle: Arc<()>,
    /// Set while the first credential is in use, if it was loaded expired: nothing renews its file.
    was_expired_at_start: bool,
    /// Set by the first request that waits for the renewal of `credential`.
    renewal_deadline: Option<Instant>,
}

impl Signer {
    pub fn new(credential: Credential) -> Self {
        Self {
            was_expired_at_start: credential.is_expired(),
            credential,
            file: None,
            token: None,
            renewer_handle: Arc::default(),
            renewal_deadline: None,
        }
    }

    pub fn from_file(path: &Path) -> Result<Self> {
        // A pipe can be read only once.
        let followed_path = std::path::absolute(path).ok().filter(|path| path.is_file());
        let file = followed_path.map(|path| (path, Instant::now()));
        Ok(Self { file, ..Self::new(Credential::load(path)?) })
    }

    fn get_credential(&mut self) -> &Credential {
        if self.file.as_ref().is_some_and(|(_, loaded_at)| loaded_at.elapsed() >= RELOAD_INTERVAL) {
            self.reload_file();
        }
        &self.credential
    }

    /// A missing or partly written file does not invalidate the loaded grant.
    fn reload_file(&mut self) {
        let Some((path, loaded_at)) = &mut self.file else { return };
        *loaded_at = Instant::now();
        if let Ok(credential) = Credential::load(path) {
            self.replace_credential(credential);
        }
    }

    fn replace_credential(&mut self, credential: Credential) {
        if credential.evidence_id() != self.credential.evidence_id() {
            let (file, renewer_handle) = (self.file.take(), self.renewer_handle.clone());
            *self =
                Self { file, renewer_handle, was_expired_at_start: false, ..Self::new(credential) };
        }
    }

    fn expects_renewal(&mut self) -> bool {
        let (now, has_renewer) = (Instant::now(), Arc::strong_count(&self.renewer_handle) > 1);
        (has_renewer || (self.file.is_some() && !self.was_expired_at_start))
            && now < *self.renewal_deadline.get_or_insert(now + RENEWAL_TIMEOUT)
    }
}

fn create_authorization(token: &str) -> HeaderValue {
    let header = format!("Bearer {token}");
    let mut header = HeaderValue::try_from(header).expect("base64 is a valid header value");
    header.set_sensitive(true);
    header
}

/// Returns whether `code` says that a grant of the signer's chain has ended.
pub(super) fn is_grant_error(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::GrantExpired | ErrorCode::GrantRevoked | ErrorCode::UnknownGrant)
}

impl Client {
    /// Returns the credential in use.
    pub fn credential(&self) -> Credential {
        self.signer.lock().get_credential().clone()
    }

    /// Reads the followed file now, if there is one, and returns the credential in use.
    pub fn reload_credential(&self) -> Credential {
        let mut signer = self.signer.lock();
        signer.reload_file();
        signer.credential.clone()
    }

    /// Signs with `credential` from now on, and stops following a file. Subscriptions switch to it
    /// when the old grant ends, or soon if its scope differs.
    pub fn set_credential(&self, credential: Credential) {
        let mut signer = self.signer.lock();
        signer.file = None;
        signer.replace_credential(credential);
    }

    /// Returns a console token of the current credential once the node has served a read with one.
    pub async fn negotiate_console_token(&self, lifetime: Duration) -> Result<String> {
        let token = self.reload_credential().create_console_token(lifetime);
        let authorization = Some(create_authorization(&token));
        let request = Request { authorization, ..Request::get("/v1/chain", &())? };
        self.connection.fetch_json::<IgnoredAny>(&request).await.map(|_| token)
    }

    /// Gives the node a token of the current credential for the console page of `link`.
    pub async fn store_console_token(
        &self,
        link: ConsoleLink,
        expires_at: Timestamp,
    ) -> Result<()> {
        let lifetime = Duration::from_millis(expires_at.saturating_sub(get_current_time()));
        let authorization =
            Some(create_authorization(&self.negotiate_console_token(lifetime).await?));
        let request = Request { authorization, ..Request::post_json("/v1/console/tokens", &link) };
        self.connection.fetch_json::<ConsoleLink>(&request).await.map(drop)
    }

    pub(crate) fn get_authorization(&self) -> HeaderValue {
        let mut signer = self.signer.lock();
        signer.get_credential();
        let Signer { credential, token, .. } = &mut *signer;
        token.take_if(|(_, renewal_time)| get_current_time() >= *renewal_time);
        let create_token = || {
            (
                create_authorization(&credential.create_read_token(TOKEN_LIFETIME)),
                get_time_after(TOKEN_LIFETIME / 2),
            )
        };
        token.get_or_insert_with(create_token).0.clone()
    }

    /// Returns whether a request that `used` signed, and that failed with `code`, can be repeated
    /// with a newer credential. After an expiry it waits for a renewal that is expected.
    pub(super) async fn wait_for_renewal(&self, used: &Credential, code: ErrorCode) -> bool {
        if !is_grant_error(code) {
            return false;
        }
        // The control realm drops expired grants, and then reports them as unknown.
        let has_expired = code == ErrorCode::GrantExpired
            || (code == ErrorCode::UnknownGrant && used.is_expired());
        loop {
            let current = self.reload_credential();
            if current.evidence_id() != used.evidence_id() {
                return has_expired || current.grant().get_actor() == used.grant().get_actor();
            }
            if !has_expired || !self.signer.lock().expects_renewal() {
                return false;
            }
            tokio::time::sleep(RENEWAL_POLL_INTERVAL).await;
        }
    }

    /// Like [`Self::wait_for_renewal`], for a read with the header `used`, whose token can expire.
    pub(crate) async fn wait_for_authorization(&self, used: &HeaderValue, code: ErrorCode) -> bool {
        let credential = self.credential();
        if *used == self.get_authorization() {
            return self.wait_for_renewal(&credential, code).await;
        }
        code == ErrorCode::Unauthenticated || is_grant_error(code)
    }
}
