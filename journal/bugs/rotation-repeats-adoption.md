# A key rotation repeated the adoption of the archive

**Found by** a tester (a model), on real processes.

**How it showed.** After `station recover --skip-archive --skip-unreachable` and `install-key`, archiving stopped while `doctor` passed, and the late member could not report.

**Cause.** The steps of a recovery were recorded under the current key epoch.

**Fix.** A station that signs again has finished its adoption, and reads the skip under the key epoch of its recovery.

**Tests.** `recovery_archive/key_rotation_forgets_skipped_archive`.

**Cost.** None.
