# A stream sent a body after its redaction

**Found by** a model acting as a tester.

**How it showed.** With two subscribers, one that was behind got the text of a post that the same node already served as `redacted`.

**Cause.** Streams share renderings, which only a heartbeat cleared.

**Fix.** Each realm has a redaction version in memory, which changes under its lock, also in a closed realm. Shared renderings are dropped when it differs.

**Cost.** After a redaction, a subscriber that is behind renders its own messages until it has caught up.

**Test.** `deletion/shared_stream_serves_redacted_body`.
