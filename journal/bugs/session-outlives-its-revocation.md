# A sign-out, key rotation or `/revoke` left a session or key usable

**Found by** models that tested the access server and the console in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `person rotate-key`, a browser without a key got a new key and an agent | A session without a record counted as live | Sessions and consents name the hosting grant of their sign-in. A device's grant is checked against it after its basis is fixed | `persons/session_outlives_key_rotation` |
| An instance whose clock was ahead deleted all session records | It used its own clock | It uses the earlier of that and the station's | `persons/instance_clock_deletes_sessions` |
| After a recovery, a sign-out and `/revoke` answered 200 and revoked nothing, and a signed-out cookie worked | A missing record meant that there was no grant | A sign-out revokes a [marker](../scim-decides-from-grants.md), and finds the key's grant by its nonce. `/revoke` finds the agent by its derived key | `persons/recovery_keeps_sign_out_and_revocation` |
| `/revoke` answered 200 for a workload's bundle | It took the bundle for an invalid token | It answers `unsupported_token_type`. Other members see bundles, so one must not revoke | `persons/revocation_ignores_workload_token` |
| A sign-out left another tab's key live, and that tab then used the next person's cookie | A second sign-in replaced the cookie without ending its session | It ends that session. The page also names the session whose key it discards, and sends its session id with each request | "a sign-out leaves no tab's key live" in `tests/access/console.js` |
| "It may also post, and write records" also allowed edits, redactions and deletions | The label was incomplete | It names them. A narrower scope would have broken agents that complete tasks or correct their posts | "the write box names every action that it grants" |

**Cost.** A sign-out adds one entry to the revocation log, and each authenticated request of the console one read.
