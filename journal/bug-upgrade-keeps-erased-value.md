# A value that was erased before a node's upgrade stayed readable

**Found by** a model, from a caveat in the changelog.

**How it showed.** A member ran 0.1 during `record erase`, made a checkpoint and was upgraded. It kept the value on disk and served it as `available`.

**Cause.** Version 0.1 does not erase record values, and the upgraded node did not apply checkpointed redactions again.

**Fix.** A ledger that opens a checkpoint of an earlier version repeats its redactions once, in the background. That also covers restored backups and snapshots of siblings. Checkpoints save the progress.

**Test.** `operator/upgrade_keeps_erased_record_value`.

**Cost.** One read of the local commits of each realm with a redaction, for 1 s in every 10. A value stays readable until the pass has reached its redaction.

**Not covered.** The pass reads only local files. A value that a station's node redacted under 0.1, and archived and released under 0.2, stays in the archive and reads as `available`, and `archive verify` reports no overdue erasure.
The CLI cannot repeat the redaction: `record erase` prints `erased 0 values`, and `message redact` refuses a `record.put`. `known/released_legacy_erasure_stays_in_archive` is expected to fail.
