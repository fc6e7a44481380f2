# A key rotation in an unfinished recovery stopped archiving

**Found by** `check simulate` with new seeds: 2 of 40 ended with "a later recovery of this station has taken the archive over". One of them also fails on 04353110.

**How it showed.** A station skipped a partner, signed again, and rotated its key. When that partner had reported, the station took itself for replaced, and neither archived nor erased until `archive take-over`.

**Cause.** During a recovery `read_recovery_epoch` returned the current key's epoch, and afterwards that of the key with which the station had begun to sign. The lease thus named a later epoch than the station's own.

**Fix.** The recorded epoch counts from the moment that it is recorded. Comparing the lease with the current key instead would let a replaced station hide the replacement by a rotation.

**Test.** `recovery_archive/rotation_in_recovery_stops_archiving`.
