# An election ends the leader's warning of a forked transfer (open)

**Found by** a model acting as tester. A regression of b612bbb; 3790743 warns on no node of that station.

**Symptom.** The new station's leader warned of the fork and was stopped. `doctor` then passed the realms on the next leader, while both stations confirmed commits.

**Cause.** Only the leader that received the proof stores it, and it is not sent again.

**Status.** No fix was tried. A sibling that governs the realm does not replay the former tenure, so it could get the proof.

**Test.** `known/election_ends_fork_warning`, expected to fail.
