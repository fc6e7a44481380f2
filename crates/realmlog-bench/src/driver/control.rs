//! Grants and revocations, in bulk and for many issuers at once.

use std::sync::Arc;

use anyhow::{Context, Result};
use realmlog_client::{Connection, ControlSubmission, Credential};
use realmlog_protocol::{
    Basis, ControlAction, ControlEvent, ErrorCode, Grant, GrantKind, GrantTerms, Signable,
    SigningKey,
};

use super::{RevocationSample, Signer, Worker};
use crate::clock::get_time;

/// Keys that are generated and signed before other tasks of the thread run again.
const KEYS_PER_YIELD: usize = 32;

impl Worker {
    /// Grants one new key below each of `issuers`, which belong to one organization: a person below an
    /// administrator, an agent below a person. The keys are not yet part of the population.
    /// The result lacks the keys of persons who were revoked meanwhile.
    pub async fn issue_grants(&self, issuers: &[Arc<Signer>]) -> Result<Vec<Arc<Signer>>> {
        let Some(organization) = issuers.first().map(|issuer| issuer.organization) else {
            return Ok(Vec::new());
        };
        let connection = &self.connections[organization];
        let basis = connection.get_control_head().await?;
        let (mut keys, mut submissions) = (Vec::new(), Vec::new());
        for issuer in issuers {
            let (key, parent) = (SigningKey::generate(), issuer.credential.grant());
            let kind = if parent.kind == GrantKind::Administrator {
                GrantKind::Person
            } else {
                GrantKind::Agent
            };
            let grant = Grant::new(
                parent.organization,
                Some(parent),
                GrantTerms::new(kind, key.public_key()),
            );
            submissions.push(sign_action(
                issuer,
                basis,
                ControlAction::Grant(Box::new(grant.sign(issuer.credential.key()))),
            ));
            keys.push((key, (kind == GrantKind::Agent).then(|| issuer.clone())));
            if keys.len().is_multiple_of(KEYS_PER_YIELD) {
                tokio::task::yield_now().await;
            }
        }
        let mut signers = Vec::new();
        for ((key, owner), outcome) in
            keys.into_iter().zip(connection.submit_control(&submissions).await?)
        {
            let commit = match outcome.into_result() {
                Err(_)
                    if owner
                        .as_ref()
                        .is_some_and(|owner| owner.get_revocation_submit_time().is_some()) =>
                {
                    continue;
                }
                commit => commit?,
            };
            let bundle = commit.bundle.context("a committed grant has no bundle")?;
            signers.push(Signer::new(Credential::new(key, bundle)?, organization, owner));
        }
        Ok(signers)
    }

    /// Has the administrator revoke `subjects`, which belong to one local organization.
    /// They keep signing traffic until the revocation has committed.
    pub async fn revoke_grants(&self, subjects: &[Arc<Signer>]) -> Result<()> {
        let Some(organization) = subjects.first().map(|subject| subject.organization) else {
            return Ok(());
        };
        let connection = self.administrators.connections[organization].clone();
        let administrator = self.driver.lock_population(organization).administrator.clone();
        let revocation = submit_revocations(connection, administrator, subjects.to_vec());
        let sample = self.administrators.runtime.spawn(revocation).await??;
        self.tally.lock().revocations.push(sample);
        Ok(())
    }
}

async fn submit_revocations(
    connection: Connection,
    administrator: Arc<Signer>,
    subjects: Vec<Arc<Signer>>,
) -> Result<RevocationSample> {
    let (organization, basis) = (administrator.organization, connection.get_control_head().await?);
    let sign_revocation = |subject: &Arc<Signer>| {
        sign_action(&administrator, basis, ControlAction::Revoke(subject.credential.grant_id()))
    };
    let submissions: Vec<_> = subjects.iter().map(sign_revocation).collect();
    let submit_time = get_time();
    subjects.iter().for_each(|subject| subject.mark_revocation_submitted(submit_time));
    let outcomes = connection.submit_control(&submissions).await?;
    for (subject, outcome) in subjects.iter().zip(outcomes) {
        // A concurrent revocation of an agent's person removes the agent's grant.
        let may_be_removed =
            subject.is_agent() && subject.get_person().get_revocation_submit_time().is_some();
        match outcome.into_result() {
            Err(error) if may_be_removed && error.code() == ErrorCode::UnknownGrant => {}
            result => drop(result?),
        }
        subject.mark_revocation_committed();
    }
    Ok(RevocationSample {
        organization,
        station: organization,
        submit_time,
        commit_time: get_time(),
    })
}

fn sign_action(signer: &Signer, basis: Basis, action: ControlAction) -> ControlSubmission {
    let credential = &signer.credential;
    let event = ControlEvent {
        organization: credential.organization_id(),
        signer: Some(credential.grant_id()),
        basis,
        action,
    };
    event.sign(credential.key()).into()
}
