# Grants from the archive lack their names and agents' bundles (open)

**Found by** a model that reviewed the recovery of grants.

| Case | How it shows | Cause |
|---|---|---|
| `operator/recovered_grants_lose_names` | A repeated enrolment creates a second identity. `person offboard EMAIL` then succeeds while the first key still posts | `ArchivedGrant` has no name |
| `operator/recovered_agent_cannot_authenticate` | An agent without an archived event is listed as live, and gets `unauthenticated` | By reading, the archive omits an agent's bundle |

No fix is finished. The first is new: before, the whole grant was lost.
