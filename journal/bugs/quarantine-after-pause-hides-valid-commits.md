# A realm that is quarantined after a pause stays unreadable

**Found by** a model that tested [the rule for paused realms](paused-mirror-forgets-its-pause.md), which caused it.

**Symptom.** A paused node read an invalid commit. With room, it quarantined the realm, and then answered reads of its valid commits with the retryable `replica_behind`.

**Cause.** The scan checks only certificates, and makes the invalid commit a durable floor, which the node never reaches. `check_disk_share` waives that floor only for `forbidden`.

**Fix.** Neither the pause nor the scanned floor applies if the realm is quarantined at the commit after the stored head, since no valid commit is then missing. `doctor` names a running realm that waits for a scanned floor, and `accept-state`.

**Rejected.** Lowering the floor at every quarantine or divergence. A proof can arrive before the node has stored the valid commits that it has read, and those can hold a removal. In that case, and after a divergence, the floor stays until `accept-state`, like every other floor.

**Test.** `peers/quarantine_after_pause_hides_valid_commits`.
`reads/doctor_omits_scanned_floor` covers `doctor`.
