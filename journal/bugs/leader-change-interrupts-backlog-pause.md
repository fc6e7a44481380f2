# Open: a change of leader interrupts the pause for a backlog, and with it the clients' writes

**Found by** a model acting as tester. [The pause for a backlog](backlog-without-room-is-not-paused.md) and [the expiry of a leader's refusal](siblings-keep-pause-for-lost-commits.md) caused it.

**Symptom.** A member of three nodes at 90% of its budget has paused a realm, and its clients can write. From about 10 s after a change of leader, their posts get the retryable `replica_behind` for about 12 s. A follower erased a body that was redacted during the change after about 30 s. Nothing stale is served.

**Cause.** A follower has only `Refusal::Gateway`, which ends 10 s after the former leader's last announcement. The new leader's own page times out later. `follow_missed_commits` meanwhile drops the entry with its scanned head, so only the floor remains, which also refuses the head. The next entry counts its 10 s of lag again.

**Possible fix.** Keep the entry while its scanned head is beyond the stored one and a page of the realm waits for room.

**Test.** `deletion/leader_change_interrupts_backlog_pause`.
