# A recovery restored a message that had expired before a transfer

**Found by** a model acting as tester. Release 3790743 has the bug.

**Symptom.** A message expired at the former station. After a backup and a recovery of the new one, which had no archive, a member who had joined after the expiry could read it.

**Cause.** The new station never held the body, so its ledger counted it as missing, and a member without retention returned it.

**Fix.** The import of a transfer replicates the number of the last commit that is past either station's retention and lacks a message. A recovery imports no missing message up to that commit. The release of the realm removes the mark.

**Cost.** One realm mark, and one proposal for each imported page with such a message.

**Test.** `recovery_archive/recovery_restores_message_expired_before_transfer`.

**What remains**, from reading. A takeover under version 0.2.0 or during a recovery leaves no mark: in a recovery, the former station may lack a body because it has deleted its copy. Supplements of the archive ignore the mark, and apply only the station's own retention.
