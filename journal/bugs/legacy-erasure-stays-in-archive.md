# A value erased under version 0.1 stayed in the archive

**Found by** a model acting as tester, in a review of 003f051.

**Symptom.** A record value was erased while its station ran 0.1. After the upgrade reads answered `redacted`, but a `*.values` object kept the plaintext.

**Cause.** Version 0.2.0, or the first round after the upgrade, archived the value before the ledger had repeated the redaction. That repetition started no erasure in the archive.

**Fix.** Each node lists the bodies that it redacts in this way, in its checkpoints. As leader it erases them in the archive at the end of a round. An entry stays until its commit is archived, because another leader may write that commit before its own repetition.

**Test.** `upgrade/legacy_erasure_stays_in_archive`, also with `--via-release`.

**Cost.** About 200 bytes of checkpoint for each such body, until the node has led a round.

Released values had [a bug of their own](released-legacy-erasure.md).
