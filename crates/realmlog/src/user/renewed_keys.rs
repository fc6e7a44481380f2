//! Ends the keys that a person or administrator gains while their other keys are being revoked.
//!
//! The station commits a revoked person's renewal. So a renewal checks the old grant after its commit,
//! and a revocation lists the grants after its own: at least one of them sees the other.

use anyhow::{Context, Result};
use realmlog_client::{ControlCommit, GrantQuery};
use realmlog_protocol::{ControlAction, ErrorCode, Grant, GrantId, GrantKind, SigningKey, reject};

use super::Session;
use super::grant::submit_revocations;
use super::offboarding::is_temporary_grant;

const MAX_ROUND_COUNT: usize = 32;

/// Revokes the live grants of the subject of `grant`, other than `kept_id`, until none is listed.
/// Returns their ids and the last commit.
pub async fn revoke_remaining_keys(
    grant: &Grant,
    kept_id: Option<GrantId>,
    root_key: Option<&SigningKey>,
    session: &Session,
) -> Result<(Vec<GrantId>, Option<ControlCommit>)> {
    let (client, mut revoked_ids, mut commit) = (session.create_client()?, Vec::new(), None);
    let is_key_of_subject = |other: &Grant| match grant.kind {
        GrantKind::Person => !is_temporary_grant(other),
        _ => other.identity_nonce == grant.identity_nonce && other.agent == grant.agent,
    };
    for _ in 0..MAX_ROUND_COUNT {
        let query = GrantQuery {
            kind: Some(grant.kind),
            person: Some(grant.person),
            ..GrantQuery::default()
        };
        let mut views = match client.list_grants(query).await {
            // The command has revoked its own credential.
            Err(error) if error.code() == ErrorCode::GrantRevoked => Vec::new(),
            result => {
                result.context("cannot check for further keys to revoke; repeat the command")?
            }
        };
        views.retain(|view| Some(view.id) != kept_id && is_key_of_subject(&view.grant));
        if views.is_empty() {
            return Ok((revoked_ids, commit));
        }
        let ids = Vec::from_iter(views.iter().map(|view| view.id));
        commit = submit_revocations(&ids, ControlAction::Revoke, root_key, session).await?;
        revoked_ids.extend(ids);
    }
    let remedy = "stop the renewals and repeat the command";
    Err(reject!(Overloaded, "new keys appeared after {MAX_ROUND_COUNT} revocations; {remedy}")
        .into())
}
