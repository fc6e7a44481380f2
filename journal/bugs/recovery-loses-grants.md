# A recovery lost every grant after the backup

**Found by** a model that read the documents, and reproduced by a model acting as tester: `recovery_evidence/restore_loses_later_grants`.

**How it showed.** A person who was enrolled after the backup got `unknown_grant` after a recovery, although their posts returned from the archive.

**Cause.** A manifest held evidence and the revocation log, but not which grants were live.

**Fix.** Each round lists the new live grants in a manifest, and a new leader lists all of them again. The recovery commits them before that volume's revocations. The state machine checks each
issuer's signature and the usual rules of a grant, so a stolen station key cannot add one. Reviving the bundles in the evidence would have needed no new field, but a transferred realm can hold
bundles that this station never committed.

**Cost.** Manifests have a new optional field, which earlier versions cannot read, and there is a new command in the Raft log. Both wait until every node has this version.

**Test.** `archive::recovery::grants_after_the_backup_return_from_the_archive_unless_they_were_revoked`. The case fails on the release.

**What remains.** Without an archive, and for the last `interval`, grants are still lost. So are those of a second history in the archive, which the newest one could not have revoked.
A grant whose revocation reached neither the archive nor a peer is live again, like one from the backup.
