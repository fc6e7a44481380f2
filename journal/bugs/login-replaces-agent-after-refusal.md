# `login` made a new agent after any refusal of the renewal

**Found by** a model's review.

**Symptom.** A refusal that the next request did not meet, such as a limit, gave the caller a new agent without its claims and idempotency keys.

**Cause.** The access server took every status below 500 for a revocation of the agent.

**Fix.** Only `grant_revoked` starts a new agent.

**Test.** `only_a_revocation_replaces_the_agent` in `realmlog-access`.
