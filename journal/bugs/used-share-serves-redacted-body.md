# A paused mirror served redacted text to a removed person

**Found by** a model acting as tester.

**How it showed.** Another realm had used the station's disk share, and the node stayed ready.

**Cause.** Reads ignored the pause.

**Fix.** Once the node has refused a commit of a realm for the share, reads of that realm get `replica_behind`.

**Test.** `deletion/used_share_serves_redacted_body`.

**Cost.** That realm is unreadable there until the pause ends. The text stays in the files meanwhile, as under `max_bytes_per_station` (`deletion/paused_realm_serves_redacted_body`, open).

**Open.** The refusal also covers the head and the lookups that a client needs to sign, so its clients cannot redact in that realm or leave it (`deletion/used_share_blocks_redaction`). The fix stays, because that fails visibly and the leak did not.
