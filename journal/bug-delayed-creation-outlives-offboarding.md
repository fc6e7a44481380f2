# A delayed `realm.create` outlived an offboarding

**Found by** a model, by reading.

**Symptom.** The offboarding reported `has_left_all_realms`. The person's `realm.create`, held up on its way to another station, then committed and made them an owner.

**Cause.** An event that was admitted before a revocation commits until its station has stored the revocation. The command listed the realms before that.

**Fix.** After a complete list, it waits until the partners' stations have stored the revocation, and lists again. One that does not confirm is among the `unconfirmed_stations`.

**Test.** `clients/delayed_creation_outlives_offboarding`.

**Cost.** Two more rounds of calls to other stations.

**Not covered.** A station that shares no realm gets no revocations, because each would then store the whole log. Attempts to show the bug there failed, so it has no case.
A model held the event's connection with a proxy, after the last shared realm was left and with no shared realm ever, at each of the connection's third to sixth chunks. No realm escaped an offboarding that reported `has_left_all_realms`.
In each run that read the station's `foreign_revocation_count`, it had the organization's revocations by the end.
