# An issuer whose ancestor was revoked got `unknown_grant`

**Found by** a model acting as tester: `persons/revoked_issuer_status`.

**How it showed.** `grant issue` and `grant renew --repeat` exited with 4 instead of 3, the latter after its whole retry timeout.

**Cause.** The control realm drops the descendants of a revoked grant, and expired grants, and then knows nothing of them.

**Fix.** Before the leader answers `unknown_grant`, it checks the signer's stored bundle, and answers `grant_revoked` or `grant_expired`. The replicated state is unchanged.

**Cost.** One read of the bundle for each such refusal.

**Test.** "an issuer whose ancestor is revoked gets grant_revoked" in `sdk/behaviour/cases/outcomes.toml`.
