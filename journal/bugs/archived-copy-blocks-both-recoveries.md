# An archived part of a transferred realm made two recoveries wait for each other

**Found by** a model that ran clients through simultaneous recoveries. The test is `recovery_transfer/archived_copy_blocks_both_recoveries`.

**How it showed.** Both stations of an idle realm's transfer were restored from earlier backups. The new station's archive had the realm's commits, except the last ones and the transfer. Neither station signed again, although all nodes ran and a third organization had every commit.

**Cause,** by the errors and the code. The new station lists the archived copy's last commit as a head of the former station's tenure, and cannot send it certified. The former station waits for that commit. The new station in turn waits for the former one's report and its confirmation of the transfer. `can_head_be_claim` excused only a released commit or a transfer to the caller.

**Fix.** A head that a node cannot send no longer fails its report if the local log has the same hash at that number and the commit is irreplaceable: it is final, or precedes a transfer in the mirror. `settle_claims` stops the realm at a fork before either, so the unknown key of that head cannot select another history. The mirror's claim is replicated first, for the next leader. The node is still asked for its bodies. `recovery_transfer/archived_copy_after_backup_blocks_recoveries` tests the commit in the mirror.

**Rejected.** Skipping every head that the mirror holds: a later key's certificate of such a commit can outrank a longer branch.

**Cost.** If the skipped certificate is the only proof that an earlier recovery has abandoned a conflicting branch, the realm stops for the operator, where it could have opened once that node sent the commit.
