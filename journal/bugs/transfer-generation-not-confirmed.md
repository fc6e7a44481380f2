# After a transfer, the first read of a mirror needed the new station

**Found by** a model acting as tester: `transfer/realm_list_omits_transferred_realm` and `transfer/transferred_mirror_needs_station`.

**Symptom.** After a transfer to a station that had rotated its key, the first realm list at a member lacked the realm. If that station was down by then, the complete mirror could not be read.

**Cause.** The listener that confirms a new tenure's generation looked only at runs that changed membership. A handoff commit is usually a plain post, and a follower does not decode its copies at all.

**Fix.** The listener looks for a handoff in every run. On a follower, any copied run of an unconfirmed tenure counts if its station has had a second key. A list also waits up to 0.5 s for the realms that do not pass the gate.

**Cost.** That wait, in each list of a person with such a realm.

**Test.** `user::lagging_views::mirror_serves_a_realm_of_a_rotated_station_without_asking_at_the_first_read`.
