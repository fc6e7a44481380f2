# Content used up a full station's room for erasures

**Found by** a model acting as tester, in a review of [an unreleased fix](budget-limits-erasures.md).

**Symptom.** A partner's writer sent requests of a post and a leave of one circle. The full station committed 1.8 MiB of posts, and then refused the owner's redaction.

**Cause.** That fix committed the events before a valid removal in the room of erasures, without disk shares.

**Fix.** That part is undone: a full station refuses all content. A cap would still have let content take room from erasures.

**Tests.** `disk/full_station_takes_content_before_removals`, and the quicker `disk/full_station_commits_post_before_removal`.

**Cost.** `disk/full_station_refuses_batched_removal` was open again, until [the removal could overtake](removal-behind-refused-content.md).
