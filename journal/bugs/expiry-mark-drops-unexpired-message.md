# A recovery took a skipped body for an expired one

**Found by** a model acting as tester, in a review of [the fix](recovery-restores-message-expired-before-transfer.md) that caused it.

**How it showed.** A former station had retention for less than one period, and the takeover used `--skip-bodies`. A later recovery refused a body that the former station still held.

**Cause.** The import marked every absent body past retention as expired, also one that was absent because of the skip.

**Fix.** An import after a skip marks nothing.

**Cost.** After such a takeover, a recovery can restore a message that had expired.

**Test.** `recovery_bodies/expiry_mark_drops_unexpired_message`.
