# A body that arrived while its commit was being dropped outlasted its redaction

**Found by** a model that read the code. The body stayed in a mirror's files until its own span was released. Reads hid it.

**Cause.** A redaction finds a late body through its commit, so a compaction keeps such commits. Its plan did not know of a body that arrived after it began.

**Fix.** The compaction first extends the remote prefix, which takes no more message bodies, and is abandoned if a body has arrived for its commits since the plan began.
A prefix still takes record values, so replaced ones are refused while a compaction runs.

**Test.** `redaction_erases_a_body_that_arrives_while_its_commit_is_being_dropped`. The refusal of replaced values has none.

**Cost.** A repeated scan of one span.
