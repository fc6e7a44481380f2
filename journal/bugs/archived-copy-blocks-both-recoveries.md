# An archived part of a transferred realm made two recoveries wait for each other

**Found by** a model that ran clients through simultaneous recoveries. The test is `recovery_transfer/archived_copy_blocks_both_recoveries`.

**How it showed.** Both stations of an idle realm's transfer were restored from earlier backups. The new station's archive had the realm's commits, except the last ones and the transfer. Neither station signed again, although all nodes ran and a third organization had every commit.

**Cause,** by the errors and the code. The new station lists the archived copy's last commit as a head of the former station's tenure, and cannot send it certified. The former station waits for that commit. The new station in turn waits for the former one's report and its confirmation of the transfer. `can_head_be_claim` excuses only a released commit or a transfer to the caller.

**Fix.** Open. `recover --skip-unreachable` at the former station ends the wait.
