# A former station without a member and without room releases nothing (open)

**Found by** a model acting as tester, in a review of 4df8514. 3790743 has it too.

**Symptom.** A realm of small messages filled 80% of the budget. After its transfer the use rose to 92%, and the station's other realm refused posts.

**Cause.** Without a member, the release first copies the log without bodies into the mirror. That copy waits for the room that the release would free.

**Status.** No fix was tried.

**Test.** `known/release_copy_fills_former_station`, expected to fail.
