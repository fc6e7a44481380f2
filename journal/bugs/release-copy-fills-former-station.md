# A former station without a member and without room released nothing

**Found by** a model acting as tester, in a review of 4df8514. 3790743 has it too.

**Symptom.** A realm of small messages filled 80% of the budget. After its transfer the use rose to 92%, and the station's other realm refused posts.

**Cause.** Without a member, the release first copies the log without bodies into the mirror. That copy waited for the room that the release would free.

**Fix.** If the copy stalls for want of room, the station releases the realm, as it does with a member, and fetches the rest from the new station.

**Cost.** Posts can be refused for the roughly 25 s until then. The station has only a part of the log until it has fetched the rest. A realm in `kept_realms` still waits for room.

**Test.** `transfer/release_copy_fills_former_station`.
