//! Authenticates read tokens, and orders each read after a check of the reader's grants.

mod state_loads;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use realmlog_client::{EventQuery, MAX_TOKEN_LIFETIME};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_ledger::Ledger;
use realmlog_protocol::{
    ErrorCode, GrantKind, ReadToken, RealmId, Rejection, Signed, Timestamp, decode, reject, require,
};
use realmlog_station::AuthorityView;

pub(crate) use self::state_loads::{detect_state_load, repeat_after_loads};
use crate::denials::TokenSigner;
use crate::error::{ApiError, Result};
use crate::read_memory::ReadResult;
use crate::read_pool::repeat_while_fetching;
use crate::{ApiState, NodeView};

/// The signer of a request's token. Its grants and the token's expiry are not checked yet.
#[derive(Clone)]
pub(crate) struct Reader {
    pub bundle: Arc<VerifiedBundle>,
    token_expiry: Timestamp,
    has_console_token: bool,
}

/// A [`Reader`] whose grants were live after the request arrived.
pub(crate) struct LiveReader(pub Reader);

/// A [`LiveReader`] with an administrator's grant, whose token is not a console's.
pub(crate) struct Administrator;

impl FromRequestParts<Arc<ApiState>> for Reader {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ApiState>) -> Result<Self> {
        let token = parse_token(parts).ok_or_else(|| {
            reject!(
                Unauthenticated,
                "expected `Authorization: Bearer` and a read token in base64url"
            )
        })?;
        let (audience, organization) = (token.audience, state.organization);
        require!(
            audience == organization,
            Unauthenticated,
            "the token's audience is {audience}, expected {organization}"
        );
        let mut bundle = state.station.resolve_bundle(&token.evidence_id);
        if bundle.is_err() {
            // This replica may not have applied the grant yet.
            state.station.read_authority().await?;
            bundle = state.station.resolve_bundle(&token.evidence_id);
        }
        let has_read_token = bundle.as_ref().is_ok_and(|bundle| token.is_signed_by(&bundle.key));
        match bundle {
            Ok(bundle)
                if bundle.get_organization() == organization
                    && (has_read_token
                        || bundle.key.verify(&token.compute_console_hash(), &token.signature)) =>
            {
                if let Some(TokenSigner(signer)) = parts.extensions.get() {
                    let _ = signer.set(token.evidence_id);
                }
                state.node.prepare_for_read().await;
                Ok(Self {
                    bundle,
                    token_expiry: token.expires_at,
                    has_console_token: !has_read_token,
                })
            }
            Err(rejection) if rejection.code.is_retryable() => Err(rejection.into()),
            _ => Err(reject!(
                Unauthenticated,
                "the token is not signed by a key that organization {organization} granted"
            )
            .into()),
        }
    }
}

impl FromRequestParts<Arc<ApiState>> for LiveReader {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ApiState>) -> Result<Self> {
        let reader = Reader::from_request_parts(parts, state).await?;
        reader.authorize(state).await?;
        Ok(Self(reader))
    }
}

impl FromRequestParts<Arc<ApiState>> for Administrator {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ApiState>) -> Result<Self> {
        let LiveReader(reader) = LiveReader::from_request_parts(parts, state).await?;
        require!(
            reader.is_administrator(),
            Forbidden,
            "grant {} is not an administrator's",
            reader.bundle.grant_id
        );
        require!(!reader.has_console_token, Forbidden, "the token of a console link is read-only");
        Ok(Self)
    }
}

fn parse_token(parts: &Parts) -> Option<Signed<ReadToken>> {
    let (scheme, token) = parts.headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(token).ok()?;
    decode(&bytes).ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

impl Reader {
    pub fn is_administrator(&self) -> bool {
        self.bundle.grant.kind == GrantKind::Administrator
    }

    pub fn check_token(&self, authority: &AuthorityView) -> Result<(), Rejection> {
        // Clients follow their clocks, so station time alone would lock them out after a correction.
        let result = self.check_token_at(authority.get_time());
        result.or_else(|_| self.check_token_at(authority.get_clock_time()))
    }

    fn check_token_at(&self, time: Timestamp) -> Result<(), Rejection> {
        let expiry = self.token_expiry;
        require!(
            time < expiry,
            Unauthenticated,
            "the token expired at {expiry}, and the time is {time}"
        );
        require!(
            u128::from(expiry - time) <= MAX_TOKEN_LIFETIME.as_millis(),
            Unauthenticated,
            "the token expires at {expiry}, more than {MAX_TOKEN_LIFETIME:?} after the time {time}"
        );
        Ok(())
    }

    pub fn check_liveness(&self, authority: &AuthorityView) -> Result<(), Rejection> {
        self.check_token(authority)?;
        authority.check_reader(&self.bundle)
    }

    /// Checks the token and the grants under a read barrier that begins now.
    pub async fn authorize(&self, state: &ApiState) -> Result<AuthorityView> {
        let authority = state.station.read_authority().await?;
        self.check_liveness(&authority)?;
        Ok(authority)
    }

    /// Runs `read` once `realm` has reached the token `min_commit`. Returns its result only if the reader's
    /// grants were live under a barrier that began after the last commit that `read` could see.
    /// `read` checks membership and scope.
    pub async fn read_realm<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read: impl Fn(&RealmSource<'_>) -> Result<T>,
    ) -> Result<T> {
        self.check_mirroring(state, &realm).await?;
        self.run_read(state, realm, min_commit, || read(&RealmSource::open(state, realm)?)).await
    }

    /// Like [`check_mirroring`], but only a reader with live grants learns the reason.
    pub async fn check_mirroring(&self, state: &ApiState, realm: &RealmId) -> Result<()> {
        let Err(error) = check_mirroring(&*state.node, realm) else { return Ok(()) };
        self.authorize(state).await?;
        Err(error)
    }

    /// Like [`Self::read_realm`], also for a realm that this node no longer mirrors.
    pub async fn read_stored_realm<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read: impl Fn(&RealmSource<'_>) -> Result<T>,
    ) -> Result<T> {
        let read_once = || read(&RealmSource::open_stored(state, realm)?);
        self.run_read(state, realm, min_commit, read_once).await
    }

    /// Like [`Self::read_realm`], for a `read_once` that opens the realm itself.
    pub async fn run_read<T: ReadResult>(
        &self,
        state: &ApiState,
        realm: RealmId,
        min_commit: Option<u64>,
        read_once: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let query = EventQuery { min_commit, ..EventQuery::default() };
        let read = || {
            repeat_after_loads(|| {
                repeat_while_fetching(|| {
                    detect_state_load(&read_once).map_or_else(|load| Ok(Err(load)), |it| it.map(Ok))
                })
            })
        };
        let measure = |result: &Result<T>| result.as_ref().map_or(0, T::estimate_heap_bytes);
        let attempt = || async {
            let start = self.start_read(state, realm, query).await?;
            let (result, _reservation) = state.read_pool.memory.reserve_result(read, measure).await;
            self.finish_read(state, &start, result).await
        };
        state.confirm_refusal(realm, attempt).await
    }

    /// Waits until `realm` has every commit that `query` names, and checks the reader's grants.
    pub async fn start_read(
        &self,
        state: &ApiState,
        realm: RealmId,
        query: EventQuery,
    ) -> Result<ReadStart> {
        self.refuse_outsider(state, realm, query).await?;
        let wait_result = state.wait_for_query(realm, query).await;
        let content = ContentVersion::read(state, &realm);
        self.authorize(state).await?;
        // After the barrier, which has connected this node to the siblings whose heads it needs.
        state.node.wait_for_catch_up(Some(realm)).await?;
        // After the gate, which may have learned of a generation.
        let query = state.confirm_query(realm, query, wait_result)?;
        Ok(ReadStart { realm, query, content })
    }

    /// Returns `result` once it may be sent. Takes a second barrier only if a commit or a body has
    /// arrived since the first began.
    pub async fn finish_read<T>(
        &self,
        state: &ApiState,
        &ReadStart { realm, content, .. }: &ReadStart,
        result: Result<T>,
    ) -> Result<T> {
        let check_grants = async {
            match ContentVersion::read(state, &realm) {
                current if current == content => Ok(()),
                current if current.commit_count < content.commit_count => {
                    Err(ApiError::from_lost_realm(&realm))
                }
                _ => self.authorize(state).await.map(drop),
            }
        };
        // A refusal reveals the state too.
        let record = async { Ok(state.station.record_served(&[realm]).await?) };
        futures::future::try_join(check_grants, record).await?;
        match content.commit_count {
            0 => result,
            _ => result.map_err(|error| error.adjust_for_known_realm(&realm)),
        }
    }
}

/// A read whose first barrier has completed.
pub(crate) struct ReadStart {
    realm: RealmId,
    /// Has positions in place of tokens.
    pub query: EventQuery,
    /// What the node held when the barrier began.
    content: ContentVersion,
}

/// Changes whenever a commit or a late body of a realm arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ContentVersion {
    commit_count: u64,
    missing_body_count: Option<u64>,
}

impl ContentVersion {
    fn read(state: &ApiState, realm: &RealmId) -> Self {
        let commit_count = state.hub.get_commit_count(realm);
        let ledger = state.ledgers.select_ledger(realm);
        let usage = ledger.and_then(|ledger| ledger.get_realm_usage(realm));
        Self { commit_count, missing_body_count: usage.map(|usage| usage.missing_body_count) }
    }
}

/// Fails if `realm` continues without this node, whose copy would give stale answers. A realm whose
/// station misbehaved stays readable, since its last applied commit is its last valid one.
pub(crate) fn check_mirroring(node: &dyn NodeView, realm: &RealmId) -> Result<()> {
    node.check_disk_share(realm)?;
    node.check_realm(realm).or_else(|rejection| match rejection.code {
        ErrorCode::ReplicaBehind if node.is_refused_by_policy(realm) => Err(rejection.into()),
        // `replica_behind` precedes both until the proof is durable.
        ErrorCode::Quarantined | ErrorCode::Diverged | ErrorCode::ReplicaBehind => Ok(()),
        _ => Err(rejection.into()),
    })
}

/// A realm that has passed the gate for reads, and the ledger that holds it.
pub(crate) struct RealmSource<'a> {
    pub api: &'a ApiState,
    pub ledger: &'a Ledger,
    pub realm: RealmId,
}

impl<'a> RealmSource<'a> {
    /// The way to a realm's state, unless the realm continues without this node. Call
    /// `Station::record_served` before answering from it.
    pub fn open(api: &'a ApiState, realm: RealmId) -> Result<Self> {
        check_mirroring(&*api.node, &realm)?;
        Self::open_stored(api, realm)
    }

    /// Like [`Self::open`], also for a copy that is known to be outdated. The answer must neither have
    /// a body of that copy nor present its head as the realm's.
    pub fn open_stored(api: &'a ApiState, realm: RealmId) -> Result<Self> {
        let ledger = api.station.select_readable_ledger(&realm)?;
        let ledger = ledger.ok_or_else(|| ApiError::from_unknown_realm(&realm))?;
        Ok(Self { api, ledger, realm })
    }

    /// Runs `read` under the realm's lock, so `read` must not call the ledger. Outside
    /// [`Reader::read_realm`] and [`Reader::read_page`], it blocks while the state is loaded.
    pub fn read_state<T>(&self, read: impl FnOnce(&RealmState) -> Result<T>) -> Result<T> {
        self.require_loaded_state()?;
        self.ledger.read_state(&self.realm, read).ok_or_else(|| self.build_state_error())?
    }

    /// Call it before using the whole state through `ledger`. The read is repeated after a failure.
    pub fn require_loaded_state(&self) -> Result<()> {
        state_loads::require_loaded_state(self.ledger, self.realm)
    }

    /// Like [`Self::read_state`], for what [`Ledger::read_partial_state`] has.
    pub fn read_partial_state<T>(&self, read: impl FnOnce(&RealmState) -> Result<T>) -> Result<T> {
        self.ledger.read_partial_state(&self.realm, read).ok_or_else(|| self.build_state_error())?
    }

    /// A state that cannot be read is no evidence that its realm is unknown.
    fn build_state_error(&self) -> ApiError {
        match self.ledger.get_head(&self.realm) {
            Some(_) => ApiError::from_lost_realm(&self.realm),
            None => ApiError::from_unknown_realm(&self.realm),
        }
    }
}
