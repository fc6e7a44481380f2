//! Gives a CI job or a pod a short agent grant for the token of its platform.

use std::time::Instant;

use anyhow::{Context, ensure};
use realmlog_client::GrantRequest;
use realmlog_protocol::{EvidenceBundle, PublicKey, Selection};
use serde_json::Value;

use crate::accounts::{Account, AccountKey};
use crate::config::WorkloadRule;
use crate::directory::{MAX_WRITE_ATTEMPTS, check_name, issue_grant, report_contention};
use crate::error::{AccessError, Result};
use crate::jwt::{Token, list_items};
use crate::keys::hash_text;
use crate::login_renewal::LoginRenewal;
use crate::oauth::build_scope;
use crate::server::Server;

const MAX_NAME_BYTES: usize = 256;

/// `pattern` is an exact value, or a prefix that is followed by `*`. A boolean or a number matches as
/// its text, and a list if any item does.
fn matches_pattern(pattern: &str, claim: &Value) -> bool {
    let texts = list_items(claim).iter().filter_map(|item| match item {
        Value::Bool(_) | Value::Number(_) => Some(item.to_string()),
        _ => item.as_str().map(str::to_owned),
    });
    let prefix = pattern.strip_suffix('*');
    texts.into_iter().any(|text| prefix.map_or(text == pattern, |prefix| text.starts_with(prefix)))
}

/// Does not check the issuer and the audience, which the verification does.
fn check_rule(rule: &WorkloadRule, claims: Value) -> Result<Value> {
    let patterns = rule.claims.iter().map(|(name, pattern)| (name.as_str(), pattern));
    for (name, pattern) in [("sub", &rule.subject)].into_iter().chain(patterns) {
        let claim = if name.starts_with('/') { claims.pointer(name) } else { claims.get(name) };
        let claim = claim.unwrap_or(&Value::Null);
        if !matches_pattern(pattern, claim) {
            return Err(AccessError::denied(format!("claim {name:?} is {claim}, not {pattern:?}")));
        }
    }
    Ok(claims)
}

/// Enrols each rule's service person, so that others can invite them.
pub async fn enrol_workloads(server: &Server) -> anyhow::Result<()> {
    for WorkloadRule { name, .. } in &server.config.workloads {
        let account = server
            .load_workload_account(name)
            .await
            .with_context(|| format!("workload {name:?}"))?;
        ensure!(account.is_workload, "workload {name:?} has the name of a user");
        match server.directory.load_host(&account).await {
            Ok(_) => tracing::info!("workload {name:?} is person {}", account.person),
            Err(error) => tracing::warn!("workload {name:?} gets no grants: {error}"),
        }
    }
    Ok(())
}

impl Server {
    async fn load_workload_account(&self, name: &str) -> Result<Account> {
        check_name(name)?;
        let (directory, store) = (&self.directory, &self.directory.store);
        for _ in 0..MAX_WRITE_ATTEMPTS {
            if let Some((account, _)) = store.find_account(AccountKey::Name(name)).await? {
                return Ok(account);
            }
            // Instances that start together derive the same account.
            let id = hex::encode(&directory.secret.derive_bytes("workload id", name)[..16]);
            let entry = store.read_account(&id).await?;
            let account = Account { is_workload: true, ..directory.build_account(id, name) };
            store.save_account(&account, None, entry.version).await?;
        }
        Err(report_contention())
    }

    /// Grants `key` under the first rule that `token` satisfies, and returns the rule's name.
    pub async fn grant_workload(
        &self,
        token: &str,
        key: PublicKey,
        previous_nonces: &str,
    ) -> Result<(String, EvidenceBundle)> {
        let unverified_claims =
            Token::parse(token).map(|it| it.unverified_claims).unwrap_or_default();
        for (rule, issuer) in self.config.workloads.iter().zip(&self.workload_issuers) {
            // The subject is matched after the verification, whose failure must not depend on it.
            if unverified_claims["iss"] != *rule.issuer {
                continue;
            }
            let claims = issuer.verify_token(token, &rule.audience, None).await;
            match claims.and_then(|claims| check_rule(rule, claims)) {
                Ok(claims) => {
                    let subject = claims["sub"].as_str().unwrap_or_default();
                    // Without the signature, of which one token can have several encodings.
                    let token_hash = hash_text(&claims.to_string());
                    let (limiter, now) = (&self.workload_limiter, Instant::now());
                    limiter.count_attempt(token_hash.clone(), now, "grants for one token")?;
                    let result =
                        self.issue_workload_agent(rule, subject, key, previous_nonces).await;
                    let bundle = result.inspect_err(|_| limiter.refund_attempt(&token_hash))?;
                    return Ok((rule.name.clone(), bundle));
                }
                Err(error) if error.status.is_server_error() => return Err(error),
                Err(error) => tracing::info!("workload {:?} refuses a token: {error}", rule.name),
            }
        }
        // The cause stays in the log, because it would tell anyone which subjects have a rule.
        Err(AccessError::denied("no workload rule accepts the token"))
    }

    async fn issue_workload_agent(
        &self,
        rule: &WorkloadRule,
        subject: &str,
        key: PublicKey,
        previous_nonces: &str,
    ) -> Result<EvidenceBundle> {
        let host = self.directory.load_host(&self.load_workload_account(&rule.name).await?).await?;
        for realm in rule.list_realms().map_err(AccessError::unavailable)? {
            if host.get_realm(realm).await?.is_pending {
                host.accept_realm(&realm.to_string()).await?;
            }
        }
        let mut scope = build_scope(&host.resolve_circles(&rule.circles).await?)?;
        scope.actions = Selection::Only(rule.actions.clone());
        let name = subject.replace(char::is_control, " ");
        let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES)];
        let mut request =
            GrantRequest::agent(name, key).with_scope(scope).with_lifetime(rule.lifetime);
        request.terms.delegation_depth = Some(0);
        let (secret, person) = (&self.directory.secret, host.credential().identity().person);
        let renewal = LoginRenewal { secret, person, subject, previous_nonces };
        renewal.issue_grant(request, |request| issue_grant(&host, request)).await
    }
}
