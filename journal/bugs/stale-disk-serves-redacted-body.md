# A node with a stale disk served a closed realm's redacted message again

**Found by** a model acting as a tester.

**How it showed.** A member's node served a message as `redacted`, got an older copy of its data directory, and served the text for some seconds.

**Cause.** Floors and stations' reports held only commit counts, which a redaction in a closed realm does not change.

**Fix.** Both count each such redaction as a commit. A node that has lost its floors asks on channel 47, and on channel 26 if the station's build lacks that.

**Cost.** A station of an earlier build cannot report the count, so its realms keep the fault until it upgrades. An earlier build cannot reach such a floor, so a downgraded node must accept its state of that realm.

**Test.** `deletion/stale_disk_serves_redacted_body`.
