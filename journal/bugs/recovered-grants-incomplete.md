# Grants from the archive lacked their names and agents' bundles

**Found by** a model that reviewed the recovery of grants.

| Case | How it showed | Cause |
|---|---|---|
| `recovery_evidence/recovered_grants_lose_names` | A repeated enrolment created a second identity. `person offboard EMAIL` then succeeded while the first key still posted | No manifest held names. The import also took a code that the station had lost for an unused one |
| `recovery_evidence/recovered_agent_cannot_authenticate` | An agent without an archived event was listed as live, and got `unauthenticated` | The archive omitted the bundle that the agent's token names |

**Fix.** An archived grant has its bundle, its name and its person's name. These are stored after the grant's commit, and a first version that ignored this failed in one of three runs. So the leader
remembers each grant that it has archived without them, and archives it again when one appears. A recovery also adds them to a grant that is already live.
`enrolment import`, `list` and `remove` recognize an approved person by the salted name hash of a live grant when the station has no record of the code's use.

**Cost.** Manifests hold names, such as email addresses, and about 1.5 KB for each agent grant. The unreleased encoding of archived grants has changed. Each round looks up three records for each unnamed live grant.
The enrolment commands list the persons' grants if any code is unredeemed.

**Tests.** Both cases, and `archive::recovery::name_that_is_stored_after_its_grant_was_archived_returns`.

**What remains.** The archive holds no redemptions. A code that was redeemed after the backup can be redeemed again until it expires, and then needs an administrator's approval again.
