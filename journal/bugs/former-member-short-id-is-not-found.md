# `events --author` refused the short id of a former member

**Found by** a model acting as tester.

**Symptom.** The author that `events` printed gave status 4 once that person had left.

**Cause.** Short ids were matched only against current members.

**Fix.** If none matches, they are matched against the subjects and authors of the readable `member.add` events.

**Cost.** That lookup reads all those events.

**Test.** `clients/former_member_short_id_is_not_found`.
