# A delayed `realm.create` outlived an offboarding

**Found by** a model, by reading.

**Symptom.** The offboarding reported `has_left_all_realms`. The person's `realm.create`, held up on its way to another station, then committed and made them an owner.

**Cause.** An event that was admitted before a revocation commits until its station has stored the revocation. The command listed the realms before that.

**Fix.** After a complete list, it waits until the partners' stations have stored the revocation, and lists again. One that does not confirm is among the `unconfirmed_stations`.

**Test.** `offboarding/delayed_creation_outlives_offboarding`.

**Cost.** Two more rounds of calls to other stations.

**Open at the time.** A station that shares no realm gets no revocations, because each would then store the whole log. A node counts it as a partner once it has sent it an event's evidence, so a delay alone does not show the bug.
That list is kept only in memory. A model restarted the sender's node while a proxy held the event, and the realm escaped an offboarding that reported `has_left_all_realms` (`persons/delayed_creation_outlives_restart`). By reading, a change of leader has the same effect. No fix was tried.

**Superseded** by [one replicated fact](../person-revocation.md), which closes what is open here and replaces the cases that ran an old program.
