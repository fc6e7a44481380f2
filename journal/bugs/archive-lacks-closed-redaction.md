# A restore undid a redaction in a closed realm

**Found by** a model, from a caveat in the documentation.

**How it showed.** A realm without other members was closed, backed up, and a message was redacted. The archive erased the body. After a recovery from that backup, the station served it again.

**Cause.** Such a redaction is in no commit, so no volume held it.

**Fix.** A round writes the new redactions of closed realms to a manifest, and the adoption stores them again. It first archives the realm's remaining commits, whatever their age, since the realm would otherwise come back open.
The catalog counts a redaction as finished only once a listed volume has it. The erasure itself does not wait for that volume.

**Test.** `recovery_archive/archive_lacks_closed_redaction`.

**Cost.** One more volume in a round with such redactions, and about 600 bytes each. Manifests have a new trailing field, which is written once every node runs 0.3.0.
Redactions that 0.2.0 has finished are in no volume, so back up after the upgrade.

**What has no fix.** Without an archive or another member, or before the next round, no copy of the redaction survives the loss of all disks.
