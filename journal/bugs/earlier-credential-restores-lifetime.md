# An earlier credential file restored a shortened lifetime

**Found by** a model acting as tester.

**Symptom.** An issuer shortened 365 days to 1 hour. The agent put its earlier file back, and the next renewal lasted 365 days.

**Cause.** A renewal took its default lifetime from whichever of the agent's grants the file held.

**Fix.** The CLI and the SDKs ask `GET /v1/grants/{id}/latest-lifetime`, and use the shorter of that and the file's. Refusing a revoked file would not cover an expired one, and `--single-grant` must leave the agent renewable.

**Cost.** One more request per renewal without a stated lifetime. It scans the control log back to the agent's latest grant. A node of 0.2.0 lacks the route, and the file's lifetime then applies.

**Test.** `persons/earlier_credential_restores_lifetime`, `persons/sdk_renewal_restores_lifetime`.
