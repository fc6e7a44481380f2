# Nodes with room keep each other paused for commits that a recovery has lost

**Found by** a model that tested [the rule for paused realms](paused-mirror-forgets-its-pause.md), which caused it.

**Symptom.** A full member of three nodes missed a commit, which the station's recovery then lost. After a rolling restart with room, one to three nodes refused the realm's events until its next commit. `accept-state` did not help.

**Cause.** `claimed_number` outlasts a recovery, and the gateway announces it. `Refusal::Gateway` never expires, and a follower that becomes the gateway announces it in turn.

**Fix.** A gateway announces a refusal only while it lacks room itself, and `Refusal::Gateway` ends 10 s after the last announcement. A follower that is full stays paused for its own lack of room, and one that has read a missed commit keeps its floor.

**Not changed.** A node that is still full keeps the claim of a lost or false commit until its restart or until it has room, and so does not serve the realm's events. Forgetting claims at a change of the station's key would end the first case. It was not tried: if no listing follows a routine rotation, a true claim would be lost, and the node would serve redacted text.

**Test.** `deletion/siblings_keep_pause_for_lost_commits`.
In `peers/false_claim_outlasts_lack_of_room`, one false head from an organization with a reader has the same effect, without a recovery.
