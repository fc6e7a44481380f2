# A paused mirror served redacted text to a removed person

**Found by** a model acting as tester.

**How it showed.** Another realm had used the station's disk share, and the node stayed ready.

**Cause.** Reads ignored the pause.

**Fix.** Once the node has refused a commit of a realm for the share, reads of that realm get `replica_behind`.

**Test.** `deletion/used_share_serves_redacted_body`.

**Cost.** That realm's bodies are unreadable there until the pause ends.

**Later.** The refusal also kept clients from signing, and the text stayed in the files. See [the redactions of paused realms](paused-mirror-keeps-redacted-text.md).
