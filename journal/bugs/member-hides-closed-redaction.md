# A member could hide a closed realm's redaction from a node without its mirror

**Found by** a model, as the cost of [closed-redaction-needs-station.md](closed-redaction-needs-station.md).

**Cause.** The floor only counted the redactions, and any member can sign valid ones. While the station was down, the node would reach its floor and serve a redacted body.

**Fix.** The floor also holds a hash chain of the served list. A member's list is stored only if it starts with that chain. The existing XOR digest would not do, since a member can choose redactions that match it.

**Test.** `member_cannot_replace_a_lost_redaction_with_another`, and `deletion/closed_redaction_needs_station` for an honest member.

**Cost.** The hash takes the 20 unused bytes of a floor's record, which earlier versions ignore, and one metadata value per closed realm of a mirror.
A list that version 0.2 began, or that has another order at every member, needs a sibling or the station.
