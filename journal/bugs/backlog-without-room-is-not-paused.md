# A node without room for a backlog serves its stored state

**Found by** a model that tested [the rule for paused realms](paused-mirror-forgets-its-pause.md). The bug is older than that rule.

**Symptom.** A member at 90% of its budget missed 8 MiB of posts, a redaction and a removal in a partition. After the heal it went on serving the redacted body to the removed person.

**Cause.** History pages stop at 90% of the budget, and a pause begins at 95%. The timeout of `wait_for_room` records no refusal, so the node reads no missed commit.

**Fix.** That timeout records `Refusal::Page`, so the node pauses the realm and reads the missed commits, as for a lack of memory. Pulls go on. The refusal ends when a commit is stored or the page fits, so a backlog that a recovery loses does not pause a node with room. The usual 10 s of lag follow the timeout, because a station's share may admit the next attempt.

**Cost.** Such a realm gives `replica_behind` after about 20 s, until the node has stored the commits that it has read.

**Test.** `deletion/member_without_backlog_room_serves_redacted_body`.
