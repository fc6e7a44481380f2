# A value that was erased before a node's upgrade stayed readable

**Found by** a model, from a caveat in the changelog.

**How it showed.** A member ran 0.1 during `record erase`, made a checkpoint and was upgraded. It kept the value on disk and served it as `available`.

**Cause.** Version 0.1 does not erase record values, and the upgraded node did not apply checkpointed redactions again.

**Fix.** A ledger that opens a checkpoint of an earlier version repeats its redactions once, in the background. That also covers restored backups and snapshots of siblings. Checkpoints save the progress.

**Test.** `upgrade/upgrade_keeps_erased_record_value`.

**Cost.** One read of the local commits of each realm with a redaction, for 1 s in every 10. A value stays readable until the pass has reached its redaction.

Released values had [a bug of their own](released-legacy-erasure.md).
