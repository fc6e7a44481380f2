# A member over its quota ignored redactions that were only pushed

**Found by** a model that tested the [pause of a follower](realm-without-memory-serves-redacted-body.md) with a single missed commit.

**Symptom.** A member's leader had reached `max_bytes_per_station`. The owner redacted a message. The leader kept the text, and its follower kept and served it.

**Cause.** `add_run` discarded a pushed run of a stopped realm without recording its claim, so the node never learned that it had missed a commit. The earlier cases passed because a removal, a restart or a relay also sends a list of heads.

**Fix.** A run of a realm that the quota has paused leaves a claim, like one that an overloaded node drops.

**Cost.** Such a node fetches each pushed commit again for its scan, as one without disk space does.

**Test.** `deletion/paused_member_ignores_pushed_redaction`.
