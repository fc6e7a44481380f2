# A redaction during a backup made the restored realm unreadable

**Found by** a model acting as tester: `recovery_bodies/redaction_during_backup_blocks_reads`.

**How it showed.** After the restore, `events`, `record list` and `record get` failed with `replica_behind` for good, and a record's current value was lost.

**Cause.** Erasure postponed the zeroing in a file that a backup had open, but wrote the marker, and reads trusted the marker alone. The backup lacked the redaction, so the ledger
reported the body as not yet received. By reading, a body was also zeroed if its redaction committed between the start of the backup's checkpoint and the export.

**Fix.** A marked body stays readable while its checksum is valid; the erasure queue hides it wherever the log has the redaction. That also repairs existing backups, and a marker byte that damage has inverted.
A backup suspends erasure until it has opened its files. A mirror syncs a redaction before it erases the body. A zeroed body that no redaction covers, as after a forced recovery from a checkpoint or snapshot, reads as `gone`.

**Cost.** One sync of the mirror in each maintenance pass that erases a body. Erasure waits for a backup's checkpoint.

**Test.** The case, and the two `export_*` tests in the ledger's `tests/ledger/erasure.rs`. No test covers the mirror's sync.

Damage that set a body's first byte to the marker and also changed its content read as `gone`, and passed the scrub, like an interrupted erasure. That was [fixed later](damaged-body-passes-scrub.md).
