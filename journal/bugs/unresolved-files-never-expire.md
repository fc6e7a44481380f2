# The files of unknown transactions never expired

**Found by** a model's review.

**Symptom.** `unresolved-transactions/` grew for good. A key that was used again after its 24 hours submitted the old transaction again.

**Fix.** A keyed call first removes the files that are older than 24 hours.

**Test.** `writes/unresolved_file_outlives_key`.
