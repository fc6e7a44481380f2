# A refused realm was served during its replay

**Found by** a model that tested the [replay past a denied station](denied-former-station-blocks-replay.md).

**How it showed.** A node denied a station, which then redacted a message, removed a member and transferred the realm. During the replay that member read the message, 30 times in one run. Before the replay the read got `forbidden`.

**Cause.** The replay turns `forbidden` into `replica_behind`, and `check_mirroring` let that code pass, since it had meant only that a misbehaviour proof is being saved.

**Fix.** It does not pass while the policy refuses the realm. Reads and subscriptions share that check.

**Cost.** None.

**Test.** `transfer/denied_realm_is_served_during_replay`.
