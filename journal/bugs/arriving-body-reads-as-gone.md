# A body that arrived during a read was reported as gone

**Found by** a model acting as developer. A regression of 5af1777.

**How it showed.** `user::bodies::new_member_reads_every_body_of_the_history_at_once` failed in 2 of 19 runs.

**Cause**, by reading. The read missed a late body, and the next lookup located it. A located, unreadable and unredacted body counts as erased by a lost redaction.

**Fix.** That holds only for a body that was located before the read. It costs one more lookup for a late body.

**Test.** The same test, which depends on timing. It has since passed 60 of 60 runs.
