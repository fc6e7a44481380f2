# A redaction list that 0.2.0 began cannot be refilled from a member (open)

**Found by** a model acting as tester. 3790743 always needs the station.

**Symptom.** A member that stored a closed realm's redaction under 0.2.0 and loses `mirror/` serves that realm again only from a sibling or the station.

**Cause.** Since 77809c8 a member's list must match the hash in the floor, and an earlier list has none.

**Status.** No fix was tried.

**Test.** `operator/upgraded_closed_redaction_needs_station`, expected to fail.
