# `replace-key` after a recovery discards the accounts, and can leave the stolen key's grants live

**Found by** a model acting as tester, by combining `replace-key` with a recovery.

**How it showed.** A station was restored from a backup that preceded `access-server replace-key`. The new state realm was lost, as it is until the next backup, or for 15 to 25 minutes with an archive. The server did not start, or answered `unknown_realm`.

- If a partner or the archive had restored the revocations, a repetition of the command discarded every account, although the backup held them. Each person signed in under a new id, without memberships.
- If the revocations were lost too, the repetition advised revoking the stolen enrolling grant, and then printed "all grants are revoked". The stolen hosting keys and all devices stayed live.

**Cause.** The command overwrites `keys.json`, whose secret and `state_realm` are the only way to the earlier accounts and hosting grants. `is_state_unreadable` takes `unknown_realm` for a thief's damage.

**Fix.** The command keeps each replaced file. If the present state realm is unreadable and such a file exists, it revokes the present key's grants, copies nothing and names the file to move back. It does not fall back by itself: a thief who leaves the state realm causes the same error, and would bring back old accounts. Both cases follow that remedy, and the second now also requires success.

**Test.** `persons/recovery_after_key_replacement_loses_accounts`, `persons/repeated_key_replacement_leaves_stolen_key`.
