# A redaction list that 0.2.0 began could not be refilled from a member

**Found by** a model acting as tester. 3790743 always needs the station.

**Symptom.** A member that had stored a closed realm's redaction under 0.2.0 and lost `mirror/` served that realm again only from a sibling or the station.

**Cause.** Since 77809c8 a member's list must match the hash in the floor, and an earlier list had none.

**Fix.** A mirror computes the hash of such a list when it opens. The floors of 0.2.0 count no redactions, so they need none.

**Cost.** Each start reads those lists, until the first checkpoint after the upgrade.

**Test.** `upgrade/upgraded_closed_redaction_needs_station`.
