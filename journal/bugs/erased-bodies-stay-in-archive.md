# Erased bodies stayed in the archive

**Found by** testers (models), on real processes.

**How it showed.** A redacted or expired body stayed in the store while `doctor` and `archive verify` passed: after the documented move of an archive, after a leader with a mistyped prefix,
after a key rotation during an upload, and after a recovery over a damaged index.

**Cause.** An erasure ran once, in the leader's location, and only in volumes that the index points to. Nothing compared the store with the ledger afterwards.

**Fix.**
- `archive verify` compares every body with the ledger and the catalog, and erases what is overdue. A body of a transferred realm needs the station's record of the release, not only the realm's absence.
- A node changes a location only if it holds a listed volume.
- The leader applies redactions and retention to unlisted volumes, in place and with their own keys, since a backup may list them. A transfer erases only the bodies there that a listed volume had; any other fails `doctor`.
- A recovery rebuilds a damaged index and lists the volume.

**Tests.** `archive/archive_move_keeps_redacted_body`, `retention/wrong_prefix_keeps_expired_messages`, `archive/key_rotation_leaves_unerasable_volume`, `recovery_archive/redaction_misses_unlisted_volume`,
and `tests/damaged_volumes.rs` in the archive crate.

**Cost.** The leader lists the whole archive once per start, and reads all unlisted volumes once per `interval`. Listed volumes are compared only by `archive verify`, which a move and a repair already required.
